# A last round waited for an update that was never acknowledged

- **Found by** the promise check's `black_hole_staleness`: inclusions of 63 to 74 s.
- **Cause.** The owner stops reporting an update once its request has timed out without a second copy, but only a new plan dropped the key.
- **Fix.** The coordinator drops a key that nobody has reported for 19.5 s, if its owner responds. A later 202 asks the coordinator again.
- **Result.** With the [fix of the probes](hub-with-a-slow-uplink.md), three runs had inclusions of at most 58, 28 and 31 s. One run without it had 91 s.
- **Cost.** A copy that takes over about 35 s in its last round, with a shorter collect timeout, gets 422 sooner.
- **Test.** `test_last_round_ends_its_wait_for_an_update_that_was_never_acknowledged`. The scripted peers of the unit tests now repeat their reports, as real holders do.
