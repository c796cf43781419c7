# In `compact`, a peer filled its voting space with its own deltas

- **Found by** an independent test, on 7 real processes with a bfloat16 model.
- **How it showed.** Another program left 2.9 models free. Each round added a delta of 0.2 models, the checkpoint no longer fitted when it was due, and the peer stopped voting for good. It held no file that it could delete.
- **Cause.** The 3 models that are reserved for voting were sized for whole models. A chain takes up to 16 / 3 models and its next checkpoint one more, and its length ignored the free space.
- **Fix.** Below 8 free models, which a full chain, its checkpoint and the stable path could use up, a peer writes a checkpoint every second round, and keeps no deltas for other peers' catch-up. It then needs at most 2 2/3 free models.
- **Rejected.** Storing every round whole: a peer keeps the two latest, so the switch would permanently take one of the 3 models. A larger voting reserve: it binds only updates, not other programs.
- **Elsewhere.** Symbols and archive copies stop at the reserve and at the working space. The deltas were the only other files that grew without a look at the disk.
- **Cost.** Such a peer writes half a model per round instead of a fifteenth.
- **Test.** `test_chain_leaves_the_space_that_voting_needs`.
