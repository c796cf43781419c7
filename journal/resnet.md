# Fine-tuning a ResNet-18 on real peers

## Problem
The synthetic task is a perceptron with no BatchNorm and no pretrained weights. It could not show what late or mistaken updates do to the models
that users bring, and the limits on updates had to be chosen on real training ([faulty-updates.md](faulty-updates.md)).

## Setup
`python -m benchmarks.learning.resnet SCENARIO`, described in [Learning quality](resnet.md). Unless marked, the figures are from 9 real peer
processes on one loaded machine. The benchmark trains the boxes and submits through the HTTP API. Accuracy is the mean of the last 5 rounds.

Training is chaotic: the same seed without any fault reached 71.2% on real peers and 68.0% with `--offline`, which differs only in the
rounding of the sums. A difference of 3 points thus means nothing.

## A third of the samples is 1 to 10 rounds late
30 rounds. The updates that are still out at the end are not included, so 29% to 30% of the included samples were late. The peers of 58b758e
were driven by the benchmark of commit cc9802d, with its option `--source`; later clients cannot read their rounds.

| optimizer, seed | 58b758e: rounds with non-finite outputs | lowest variance | accuracy | bb3cf53: such rounds | lowest variance | accuracy |
| --- | --- | --- | --- | --- | --- | --- |
| SGD, 1 | 5, 6, 9, 12, 13, 14 | -11.2 | 69.5% | none | 1e-29 | 68.6% |
| SGD, 2 | 10 | -0.28 | 74.7% | none | 1e-29 | 74.4% |
| SGD, 3 | 5, 6, 7, 8, 12, 13 | -23.5 | 69.3% | none | 1e-29 | 72.6% |
| Adam, 1 | not run | | | none | 1e-29 | 72.5% |

The old code recovers by itself, because training in batch mode does not read the running statistics and measures them anew. The final accuracy
therefore hides the fault, and only an evaluation of every round shows it. The lowest variance belongs to dead channels of the pretrained model.

## Against plain averaging
45 rounds, seed 1. Plain averaging is the same fleet with `--settings '{"update_limits": false}'`. The SGD rows with a mistaken box or a new class ran at de4eef2, and the others at bb3cf53.

| scenario | plain averaging | default limits | what the limits did |
| --- | --- | --- | --- |
| No fault, SGD | | 71.2% | Nothing, in 405 updates |
| One box has a 100-fold learning rate, SGD | 59.0% | 69.1% | All 45 of its updates were scaled by 0.002 to 0.015, and no other |
| The same, Adam (76.3% without the fault, in one process) | 43.6% | 76.7% | All 45 were scaled by 0.012 to 0.014, and no other |
| One box reports 784 times its samples, and has wrong labels, SGD | 6.2% | 60.5% | Its count of 100,352 was capped at 1,408 in every round |
| One site meets a new class in round 31, SGD | 66.2%, recall of the class 30% | 67.0%, recall 33% | Nothing |

- No run rejected an update or had a non-finite output.
- The capped box still costs about 10 points. Its cap is the sum of the others, so it keeps half of the weight, and its wrong labels give updates of ordinary size.
- The new site's norm was at most 4.8 medians (in one process), far below the threshold. With Adam, plain averaging in one process did not learn the class within
  15 rounds at all, so that scenario was not run on peers.
