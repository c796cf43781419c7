# A restarted coordinator ignored the latest close

- **Found by** an independent test with a rolling restart, a box that was still training, and `--collect-timeout 400`: a gap of 700 s, or an empty round after 582 s.
- **Cause.** Only a coordinator that had seen the previous commit shortened the collect timeout for P5.
- **Fix.** A restarted coordinator derives a bound on that commit from the close time that its predecessor announced.
- **What failed.** A bound from the opening time is up to one round period early. A further independent test got a close after 229 s instead of at least 400 s, and slower trainers got 422. That was undone.
- **Open.** A coordinator that has heard no plan, as when it restarts quickly and succeeds itself, or that takes over within one resend of the close, still waits for the whole timeout.
  Sending the age of the commit would be exact, but changes the wire format.
- **Tests.** `tests/simulation/test_restarted_coordinator.py`, `tests/unit/core/test_unknown_commit_time.py`.
  `test_restarted_coordinator_closes_as_early_as_one_that_saw_the_commit` is expected to fail.

**A further open case.** An independent test showed that the inferred commit time can leave no wait for an update in its last round, which then expires
(2 of 2 runs with `--collect-timeout 240 --max-staleness 0`). `test_restarted_coordinator_keeps_the_wait_for_an_expiring_update` is expected to fail.
