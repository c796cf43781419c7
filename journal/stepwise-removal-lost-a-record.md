# Removing stopped holders one at a time lost a pruned migrated record

- **Found by** a review of [the previous rule](migrated-records-of-absent-peers.md), and shown in the simulator. Five removals of one stopped holder each named no round.
- **Cause.** A record that no peer lists was either deleted by an earlier release or is on absent peers. The check guessed from the number of absent leaving peers.
- **Fix.** Such a record counts whenever a leaving peer is absent, as any other round does, unless there is evidence of its deletion. A prune deletes a prefix of the rounds, up to a limit that follows from the log of changes.
  The ledger identifies a prune of store version 2. One of version 3 counts as deleting if no peer lists any record below its limit, 3 holders of one such record answer, and fewer than 3 leaving peers are absent.
- **Cost.** A box that was off from before a prune of store version 3 until after the upgrade still lists some of those records. The first removal of a dead box then names the others once.
  Removing 3 dead boxes after a prune of store version 2 no longer needs an option.
- **Limit.** The evidence misleads if every record of a prune is only on absent peers, although 3 of the current holders of one of them answer.
- **Rejected.** Counting the former members too: the third dead box that a fleet ever removes would be refused after any prune of store version 3.
- **Tests.** `test_stepwise_removal_of_the_stopped_holders_of_a_pruned_migrated_record_is_refused` and the two after it. On 15 real processes that began on release 0.2.4, the first removal names exactly that round.
