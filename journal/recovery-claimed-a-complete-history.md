# `recover` called the history complete while it abandoned rounds

**Found by** an independent test of `recover`, with survivors that had voted for the removal of one of them.

**Cause.** That peer counted as an intact survivor of a roster that no longer has it. **Fix.** Only members of the parent's roster count. **Cost.** None.

**Test.** `test_survivor_that_the_kept_round_removes_does_not_prove_the_history_complete` in `tests/simulation/test_recovery_leftovers.py`.
