# After a recovery on a full archive, the last rounds kept one copy

- **Found by** an independent test of `recover --inventory` on real processes. Four of five full peers were lost, and two empty ones joined. A minute later, only the survivor had the last round before the recovery.
- **Cause.** The holders of a round that is not archived yet come from the peers that the latest record lists as present. A recovery's record lists only the survivors, and a full archive commits no further one.
- **Fix.** If too few present peers can hold such a round, the peers that the latest record enrols follow them. A present peer stays the first holder, since a new one may still be off.
- **Cost.** In that state, the first holder also sends requests to new peers that have not started, until they count as down.
- **Test.** `test_new_peers_of_a_recovery_copy_every_round_while_the_archive_stays_full`.
