# A missing round hid the state of updates in other rounds

**Found by** an independent test of `recover`: updates of kept rounds answered 503.

**Cause.** The scan of the staleness window failed at the first unavailable round, even one after the round that had included the update.

**Fix.** Only one round settles a key, so the scan continues for one request timeout, and fails only if no round has the key.
**Cost.** A 503 can come that much later.

**Test.** `test_update_state_does_not_depend_on_a_missing_round_that_did_not_include_it` in `tests/simulation/test_recovery_leftovers.py`.
