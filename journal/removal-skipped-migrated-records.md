# A removal did not hand over the records of pruned migrated rounds

- **Found by** reading the hand-over. In the simulator, such a record had 2 staying copies when the removal committed.
- **Cause.** The hand-over began at `oldest_record_round`, although a prune [keeps these older records](pruned-migrated-rounds.md).
- **Fix.** It also covers each of them that any peer lists. One that nobody lists does not block the removal, since earlier releases deleted them.
- **Cost.** Longer listings, and 3 verifications of each affected record.
- **Test.** `test_removal_hands_over_the_records_of_pruned_migrated_rounds`.
