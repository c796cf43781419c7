# Does the fleet learn as well as a central server?

## Protocol, fixed before any run
- 200 real peer processes in the 20 sites of `sites-200.csv`, true link rates, default timeouts, 50,000 parameters.
- Seeds 1, 2 and 3, which select the initial model, the images and the victims of the faults. Seed 0 is for debugging.
- 60 rounds. F1 in round 15; F2 in round 30, 40% of the peers for 5 rounds; F3 in round 45, 30% for 5 rounds.
- The figure is the accuracy and the defect recall of **the model of round 60** on 10,000 balanced images from 20 sites
  outside the fleet, minus that of centralized federated averaging with the same seed and no fault. Each seed must be
  within 0.5 points in either direction, or 1 point with faults.
- Every run is reported.

The protocol did not change. The results below are every finished run of those seeds: the runs with faults were
repeated once, after the fix described below. The debugging run with seed 0 and faults ended at -0.04 / -0.04 points.

## Choices
- **The testbed with a load of its own**, not a second harness. The faults, the partition and the five promise checks came
  with it. The load replaces the check of the weights: it trains each included update again, which repeats exactly with one
  BLAS thread. Relative errors were 1e-6 to 4e-6 against a limit of 1e-4.
- **A test set of 10,000 images.** On the trainer's own 500, one image is 0.2 points, too coarse for a tolerance of 0.5.
- **The last round, not the best or a mean.** The largest difference of any round is reported beside it. That one exceeded
  1 point in 2 of the first 3 runs, during F2 and F3. No protocol can avoid it while 30 to 40% of the data is unreachable.
- **50,000 parameters.** A round costs about 13 CPU seconds on 200 peers, so six runs fit in half an hour.
- **A delay in the trainers makes the returning site's updates stale.** A round of 20 peers takes 0.2 s, so a partition
  at a phase could come before the site trained or after its batch had left.

## What the runs found
- **A peer that was late once stayed one round stale for ever.** Seed 1 without faults had 59 stale updates, one in every
  round after the first, and the runs with faults had 2,293, 1,605 and 263, where about 140 are expected. The
  cause was found independently and fixed ("Train on the latest model after a late update"). The runs without faults and the
  unplotted ones with faults predate the fix; the repeated ones had 158, 154 and 84 stale updates. Seed 1 with faults, which had most of them, has the largest difference: -0.19 points. After the fix, the
  run with 1M parameters and faults had 161 stale updates. A first attempt at that run, which I stopped in round 15, took
  24 s per round on the overloaded machine.
- **Honest updates were rejected as outliers, but only after convergence.** No real run of up to 320 rounds had a
  rejection. The largest of 200 honest norms was 2 times the median in round 0, and 30 times in round 300, so I ran the
  verdict in one process for longer: 5 peers had 23 rejections between rounds 2,848 and 5,000, and 20 peers had none in 3,000. With
  the wider limit of faulty-updates.md, the same 5 peers have none.
- **I expected an update that is 250 rounds old to hurt.** Its norm is about 25 times that of a fresh one. It changed the
  scores by 0.01 points, and by at most 0.12 at full weight. In the sweep, the discount only gave away gain: full weight was
  better in 8 of 10 rows and at most 0.03 points worse in the others. The formula stays, since this task has no drift, which is what
  would make an old update wrong.
- **The first sweep row is too easy.** Sites 0 and 4 have the same defect mix, so losing site 0 costs nothing. The rows
  with two stale sites show the real cost, which is absence and not staleness.
- **Gossip is closer than I guessed** at round 60 (0.3 to 1.2 points behind), but up to 18 points behind on the way.
- The fleet kept committing while the testbed read 12,000 update states, which added 34 rounds to check. Trainers now wait
  5 s in each round after the last.

## Results, of release 0.2.4 or earlier
Accuracy / defect recall, in percent:

| method | runs as | seed 1 | seed 2 | seed 3 |
| --- | --- | --- | --- | --- |
| Central server | one process | 97.72 / 97.67 | 98.24 / 98.12 | 98.26 / 98.22 |
| **hubfleet** | real processes | 97.72 / 97.66 | 98.24 / 98.12 | 98.26 / 98.22 |
| **hubfleet with F1, F2 and F3** | real processes | 97.72 / 97.69 | 98.24 / 98.14 | 98.29 / 98.24 |
| The same, other runs (not plotted) | real processes | 97.53 / 97.52 | 98.25 / 98.14 | 98.28 / 98.22 |
| Gossip averaging | one process | 97.43 / 97.36 | 97.07 / 96.95 | 97.18 / 97.10 |
| The largest site alone (29 peers) | one process | 80.09 / 94.35 | 80.17 / 93.66 | 84.93 / 95.01 |

- With 1M parameters (`--set fleet.parameter_count=1000000`, seed 1 only), the fleet with faults reached 97.59 / 97.35, and the
  server 97.59 / 97.32.
- **During a fault the difference is larger:** up to 1.2 points of accuracy and 1.6 of recall, in either direction, because
  the absent sites change the defect mix. It shrinks within a few rounds of their return.
- The dip in round 2 is from one run, in which round 1 had only 128 of 200 updates while the fleet was starting.
- In gossip averaging, each peer trains its own model and averages it with one random peer per round. Its score is the
  mean over 10 peers.
- Defect recall alone can mislead: the site that trains alone has a high recall early, while its accuracy is low.

### A site returns after 250 rounds

```sh
.venv/bin/python -m benchmarks.learning.staleness site
```

Real processes. One site is cut off while it trains on round 4, when updates are large. The partition heals 250 rounds
later, and in every seed the site's 4 updates were included in round 257, at staleness 252. Accuracy / defect recall:

| | seed 1 | seed 2 | seed 3 |
| --- | --- | --- | --- |
| Round 256, percent | 99.44 / 99.61 | 99.66 / 99.75 | 99.63 / 99.78 |
| Round 257, percent | 99.42 / 99.60 | 99.64 / 99.74 | 99.64 / 99.79 |
| Effect of the stale updates, points | +0.01 / +0.01 | 0.00 / 0.00 | +0.01 / +0.01 |
| Round 320 minus a central server without the outage, points | 0.00 / +0.01 | +0.03 / +0.02 | +0.01 / +0.01 |

### Staleness and share of stale peers

```sh
.venv/bin/python -m benchmarks.learning.staleness sweep
```

One process. Accuracy / defect recall in points, as means over 3 seeds. In *one return*, the stale sites train on round 4
and are absent until that update is included. In *constant lag*, each of their updates is that late, and they train again
only once it is included, as a peer does. Its figure is round 60 minus that of a fleet without lag, so from a staleness of
60 it is the cost of their absence.

| stale peers | staleness | one return: effect | the same at full weight | constant lag |
| --- | --- | --- | --- | --- |
| 20% | 1 | +0.01 / +0.07 | +0.50 / +1.00 | +0.01 / +0.03 |
| 20% | 4 | +0.05 / +0.26 | +0.49 / +1.12 | -0.02 / +0.07 |
| 20% | 16 | +0.03 / -0.01 | +0.04 / +0.16 | -0.08 / +0.03 |
| 20% | 64 | 0.00 / -0.01 | -0.03 / -0.04 | -0.07 / +0.04 |
| 20% | 250 | 0.00 / 0.00 | -0.02 / 0.00 | -0.07 / +0.04 |
| 40% | 1 | +1.05 / +0.22 | +2.52 / +2.00 | -1.19 / -0.83 |
| 40% | 4 | +1.54 / +1.32 | +3.76 / +3.63 | -3.90 / -2.42 |
| 40% | 16 | +0.78 / +0.69 | +2.79 / +2.63 | -6.58 / -3.77 |
| 40% | 64 | +0.16 / +0.15 | +1.01 / +1.03 | -6.97 / -3.92 |
| 40% | 250 | -0.01 / -0.02 | +0.32 / +0.33 | -6.97 / -3.92 |

At 20%, another site has the stale site's defect mix. At 40%, the only site where cracks are the most common defect is stale
too. The worst effect of a return in any seed was -0.94 points of recall, at 40% and staleness 1. If a site with data of its
own kind is late in every round, raise `collect_timeout` so that its updates are fresh.

## The plot

`python -m benchmarks.learning.comparison results --plot journal/learning.png` takes about 30 minutes on 8 cores, and `--plot` needs the extra `benchmarks`.

![Accuracy and defect recall over 60 rounds, and the fleet's difference from a central server](learning.png)
