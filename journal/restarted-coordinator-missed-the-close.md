# A restarted coordinator ignored the latest close

- **Found by** an independent test with a rolling restart, a box that was still training, and `--collect-timeout 400`: a gap of 700 s, or an empty round after 582 s.
- **Cause.** Only a coordinator that had seen the previous commit shortened the collect timeout for P5. The opening time, which the other peers pass on, bounds that commit too.
- **Fix.** Every coordinator shortens it.
- **Cost.** That bound is up to one round period early, so the round of a restart can close sooner than necessary.
- **Test.** `test_restarted_coordinator_closes_as_early_as_one_that_saw_the_commit`.
