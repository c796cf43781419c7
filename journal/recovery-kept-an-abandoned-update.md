# An update for an abandoned round was committed after a recovery

**Found by** an independent test of `recover` on real processes. A delta for round 10 outlasted a recovery at round 3, and counted as fresh for the new round 10.

**Cause.** The check for a survivor's later rounds, and the remedy that it names, covered records and models, but not updates.

**Fix.** A report has the highest base round of the update files, and the same check refuses a recovery that would use that number again.

**Cost.** One directory listing per report. The operator moves those files too.

**Test.** `test_recovery_is_refused_while_a_survivor_holds_an_update_for_an_abandoned_round`.
