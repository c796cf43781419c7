# A removal of stopped peers lost a pruned migrated record without naming it

- **Found by** an independent test of the hand-over. With all 5 holders stopped, the removal needed only `--accept-update-loss`, and a box that returned from that round did not catch up.
- **Cause.** Such a record counted only if an answering peer listed it.
- **Fix.** It also counts while enough leaving peers are absent to have all 3 copies. Independent tests showed that two earlier versions,
  which counted one absent leaving peer, refused the ordinary removal of a dead box. Dead holders that are removed in groups of 1 or 2 needed [a further rule](stepwise-removal-lost-a-record.md).
- **Cost.** If an earlier release has deleted such records, the first removal of 3 or more dead boxes needs `--accept-round-loss` for those rounds.
- **Test.** `test_removal_of_the_stopped_holders_of_a_pruned_migrated_record_names_its_round` and `test_one_dead_peer_is_removed_after_an_older_release_has_deleted_pruned_records`.
