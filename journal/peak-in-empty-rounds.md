# Empty rounds raised the peak

- **Found by** a review of the limits. After one round in which every peer diverged, each further round doubled the peak while most peers were silent. The peak never falls, so clipping was off for good.
- **Cause.** Each round took the remembered norms as new evidence.
- **Fix.** The peak grows in proportion to the peers that exceed it in this round, and doubles only for a majority.
- **Cost.** If few peers contribute to each round, the peak follows a new learning rate over more rounds.
- **Test.** tests/unit/core/test_limits.py
