# Periodic scans of the whole history blocked the event loop

- **Found by** a review, and shown in the simulator with 105,120 rounds and `--keep-rounds 300`.
- **How it showed.** Every pass of the symbol refresh blocked each peer's event loop for 0.3 s, and that grew with the history.
- **Cause.** The pass tested every round from `pruned_round_count` on, which only `prune` raises. Without `--keep-rounds` it tested them all too.
- **Fix.** The refresh works on [segments](retention-lost-records.md) of 256 rounds, yields between them, and remembers the complete ones. It examines one again only after the quota has risen, or a verification has found damage.
- **Elsewhere.** After each round, the expiry of models tested every archived record, and the deletion of symbols called `is_pruned` for every file. They now consider only the rounds with a model, and only those below the expiry's limit.
  A holder's list of its own rounds computed a prune's limits for each round, and now does so once.
- **Measured** on a simulated peer with indexes of 105,120 rounds, in CPU time: 0.02 ms to list the incomplete segments, 0.7 ms to examine one, and 8 ms for the holder's list.
- **Not changed.** A holder's check on the other holders covers all its rounds every half period, since a round below 3 copies is repaired at once. It is sent in pages of 1,024, and a holder has 5 / peers of the history.
- **Cost.** None found.
- **Test.** `test_periodic_work_skips_the_old_rounds_until_their_symbols_are_lost`.
