# Checking the compact precision

Rounding and the elision of zeros would have disabled two things that the harnesses rely on.

**Link loads.** A simulated update changed one coordinate, and an all-zero part of a chunk is no longer sent. The zeros are now 2^-80,
and the checkers ignore errors below 2^-56. No limit, time or random draw changed. Turning the elision off in the simulator would
have left the production path untested.

**Exactly once.** The rounding error of a round is a third of its change, which hides any one update of a large fleet. So each workload
keeps a tensor of at most 4,096 values, which is exact and identifies the updates. A rounded tensor gets three statistical checks,
in `promise_check/rounding.py`:

| check | finds, as a planted bug |
| --- | --- |
| RMS error at most 1.1 times the record's bound | A variance understated by 30%; a dropped tensor; `floor`, whose errors add up instead of cancelling |
| The errors' sum, along 1 and along the change, within 6 standard errors | `floor` and truncation under a bound that covers them |
| The same over all rounds, and along the sum of the earlier errors | A bias of 0.005 steps; rounding to the nearest step; a repeated seed |

Rounding to the nearest step is unbiased on noise. It shows only where a value changes the same way in every round, so every fourth
value of a simulated delta is a small constant.

**Sizes in the simulator.** A model of 2^17 values, scaled to 80 MB, has 77 chunks of 1,700 values, and their headers were scaled too:
a site downloaded 0.120 models per round, and a run took 40 s of CPU. The `compact` scenarios therefore scale the model and every rate by 0.2.
With 16 chunks the download is 0.099 models, and a run takes 11 s. The codec's cost per chunk was cut between those two runs.

**Shares.** A site's step depends on its size relative to the mean site. The 24 peers of `main-shares` give the largest site at 10 Mbit/s
0.75 of the mean, as among 4,000 peers, both by peers and by samples.

**What the checks found.** With the site's step taken from the last round's sample counts, the bound of an ordinary round was 0.51 of the
change in sites of 3, 2 and 1, up to 0.67 with uneven counts, and 0.86 after all counts had dropped. The limit is 0.5. With the step taken from the
roster, and capped in small fleets, `compact_random` and `compact_dtypes` pass. A relay whose entropy coder was wrong held its round for the whole collect timeout.
