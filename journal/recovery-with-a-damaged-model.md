# A damaged latest model made a recovery drop intact rounds

**Found by** an independent test of `recover` on real processes. The model of round 15 was damaged while its only holder ran. Training
continued from round 3, although that peer served round 14. With that survivor alone, the command found no model.

**Cause.** The report verified only the round that the peer held in memory, and named none if that failed. The same mistake dropped a vote whose
model was damaged, so a round that the lost peers had announced got a second hash.

**Fix.** The report verifies the stored rounds downwards, and names the first intact one. A vote is reported with or without its model. That alone
would stall the recovered fleet, since a peer looked for a local copy only under its held round. For a recovery's round it now looks in every stored round.

**Cost.** The report has new fields (wire version 4).

**Tests**, in `tests/simulation/test_recovery_survivors.py`:

- `test_newest_intact_model_is_used_if_the_latest_is_damaged_while_its_holder_runs`
- `test_voted_round_is_kept_if_its_model_is_damaged`
