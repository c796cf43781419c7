# A healthy peer answered 503 while its second copy progressed

- **Found by** the promise check's `dissemination_outages`: 15 violations of `availability` in one run.
- **Cause.** The wait for the second copy was 15 s plus two transfers at the *stated* rate. Without a stated rate, or towards a hub that every site sends to, a copy takes longer.
- **Fix.** Each confirmed block renews the 15 s, for at most 30 s more. The next run had no such violation.
- **Cost.** On a link that is too slow even for that, the 503 comes 30 s later, and the request holds its upload slot meanwhile.
- **A bug of the first attempt.** The update's last round stayed open for it until the later 503: a commit gap of 44 s in `slow_staleness`. That now ends after the first 15 s, as before.
- **Tests.** `test_last_round_does_not_wait_for_an_update_whose_first_copy_is_overdue`, `test_acknowledgement_waits_for_a_copy_that_makes_progress` and `test_wait_for_a_copy_is_bounded`.
