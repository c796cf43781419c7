# `recover` did not list the lost records of pruned migrated rounds

- **Found by** reading the fix for [other pruned records](recovery-omitted-lost-pruned-records.md), and reproduced in the simulator: `missing_rounds` was empty with one record lost and one damaged.
- **Cause.** The reports and the plan began at `oldest_record_round`, although a prune [keeps these older records](pruned-migrated-rounds.md).
- **Fix.** Both take the kept records from one function.
- **Cost.** One read per record. Records that a prune of store version 3 has deleted are listed too, since the ledger does not show which release pruned them. Those of version 2 are not.
- **Test.** `test_recovery_lists_the_lost_records_of_pruned_migrated_rounds`.
