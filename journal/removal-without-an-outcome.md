# A removal through a leaving box got no outcome

- **Found by** seeds 1, 10, 11 and 12 of `test_rounds_are_handed_over_again_if_their_new_holder_is_wiped_before_the_commit`. The removal committed, and the command kept waiting.
- **Cause.** The outcome followed only from the box's ledger, and the members locked the box out before it had fetched the commit.
- **Fix.** The denial of a new connection carries the signed change that removed the peer. It already named that round. The peer reports the change as committed if it is the submitted one.
- **Cost.** A removed box can read that one change, including the names and addresses that it enrols.
- **Rejected.** The same in the denial of an open connection: a proof delays the close, so queued replies would still reach the removed box.
- **Tests.** Those seeds, and `test_removal_through_a_box_that_misses_the_commit_reports_its_round`.
