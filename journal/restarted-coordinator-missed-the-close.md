# A restarted coordinator ignored the latest close

- **Found by** an independent test with a rolling restart, a box that was still training, and `--collect-timeout 400`: a gap of 700 s, or an empty round after 582 s.
- **Cause.** Only a coordinator that had seen the previous commit shortened the collect timeout for P5. The opening time, which the other peers pass on, bounds that commit too.
- **Fix.** Every coordinator shortens it.
- **What failed.** That bound alone is up to one round period early: a further independent test got a close after 229 s instead of at least 400 s.
  The coordinator now also derives a bound from the close time that its predecessor announced. Sending the age of the commit would be exact, but changes the wire format.
- **Open.** A restarted coordinator that has heard no plan, or takes over within one resend of the close, can still close early.
  That test still fails, with 254 s. Its restarts are quick, and in the simulator such a coordinator can succeed itself before it hears a plan. The first fix stays, since a missed P5 is worse.
- **Tests.** `tests/simulation/test_restarted_coordinator.py`, `test_restarted_coordinator_closes_as_early_as_one_that_saw_the_commit`.
