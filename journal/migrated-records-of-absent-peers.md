# A removal of stopped peers lost a pruned migrated record without naming it

- **Found by** an independent test of the hand-over. With all 5 holders stopped, the removal needed only `--accept-update-loss`, and a box that returned from that round did not catch up.
- **Cause.** Such a record counted only if an answering peer listed it.
- **Fix.** It also counts while a leaving peer does not answer.
- **Cost.** If an earlier release has deleted such records, the first removal of a dead box needs `--accept-round-loss` for those rounds.
- **Test.** `test_removal_of_the_stopped_holders_of_a_pruned_migrated_record_names_its_round`.
