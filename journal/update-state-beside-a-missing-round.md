# A missing round hid the state of updates in other rounds

**Found by** an independent test of `recover`: updates of kept rounds answered 503.

**Cause.** The scan of the staleness window failed at the first unavailable round, even one after the round that had included the update.

**Fix.** Only one round settles a key, so the scan continues while the peer hears a quorum, and fails only if no round has the key.
A first version continued for one request timeout. Another independent test showed that one silent member uses that up.
**Cost.** A 503 comes after one search for each 16 rounds that include a missing one.

**Test.** `test_update_state_does_not_depend_on_a_missing_round_that_did_not_include_it` in `tests/simulation/test_recovery_leftovers.py`.
