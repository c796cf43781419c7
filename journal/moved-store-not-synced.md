# A power loss after a move emptied the moved files

- **Found by** an independent test of `prepare-move` on ext4. Every peer was moved, voted and acknowledged a retry. A power loss 10 s later destroyed that update and the saved rounds.
- **Cause.** A start synced only directories, since the peer names its own files after their fsync. `mv` and `cp` sync nothing. The same held for a round that was restored into `archive/`, and for a copied key.
- **Fix.** Each start calls `syncfs` for the peer directory and for `data/` before it reads them. `members` also syncs the final names of new directories. `init` already did. Fsyncs of single files [have replaced that](start-waited-for-other-programs.md).
- **Cost.** A start waits for all dirty data of those file systems, also that of other programs.
- **Rejected.** An fsync for each file takes a time that grows with the archive. Syncing only moved stores misses a restored round.
- **Test.** `test_moved_store_survives_a_power_loss_once_its_peer_votes`.
