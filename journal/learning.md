# Does the fleet learn as well as a central server?

## Protocol, fixed before any run
- 200 real peer processes in the 20 sites of `sites-200.csv`, true link rates, default timeouts, 50,000 parameters.
- Seeds 1, 2 and 3, which select the initial model, the images and the victims of the faults. Seed 0 is for debugging.
- 60 rounds. F1 in round 15; F2 in round 30, 40% of the peers for 5 rounds; F3 in round 45, 30% for 5 rounds.
- The figure is the accuracy and the defect recall of **the model of round 60** on 10,000 balanced images from 20 sites
  outside the fleet, minus that of centralized federated averaging with the same seed and no fault. Each seed must be
  within 0.5 points in either direction, or 1 point with faults.
- Every run is reported.

The protocol did not change. docs/learning.md has every finished run of those seeds: the runs with faults were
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
