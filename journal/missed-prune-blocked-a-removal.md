# A peer that missed a prune of store version 3 blocked the removal of a dead box

- **Found by** an independent test of the upgrade, as a regression of [the rule for stepwise removals](stepwise-removal-lost-a-record.md). On 9 real processes, the removal of one dead box asked for `--accept-round-loss 4-6`, which the earlier prune had deleted.
- **Cause.** The check inferred the release of a prune from the records that remained, and a peer that was off during the prune still had some.
- **Fix.** The ledger now identifies it: every prune of store version 4 [has `extends_window`](changes-expired-deferred-updates.md), and no earlier one has. The inference is gone, and with it its limit.
- **Cost.** A prune by an unreleased build of store version 4 from before that flag counts as deleting, so a removal does not name its migrated records that are only on absent peers.
- **Test.** `test_one_dead_peer_is_removed_although_another_missed_a_prune_of_store_version_3`. On the 9 processes, the removal commits.
