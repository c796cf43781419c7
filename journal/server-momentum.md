# Server learning rate and momentum

## Problem

On a pretrained ResNet, a momentum of 0.9 reached 86% in 60 rounds, where the plain mean reached 82%. On a language model with Adam it gained nothing, so it is off by
default. Those figures come from federated training outside the product. There is no server to hold the last change, and the hubs rotate.

## Where the last change is

| option | result |
| --- | --- |
| Every peer adds the momentum to the mean | It becomes state that a catch-up must carry and a voter must store |
| Hubs subtract the last two models | No new state, but the dither of a 16-bit model would be fed back, and amplified ten times |
| **Hubs read the last delta** | Chosen. Each peer has it from the dissemination, and its digests are in a record. An empty round copies that manifest |

A hub asks its own chunk server, and then 64 peers at once, for one request timeout. The archive's search would ask every peer, but after a restart of the
whole fleet it would take 20 s to find nothing, which is long enough for the progress rule to replace the hub. If one hub finds nothing, all repeat their shards without momentum.

## Checks

The rate cannot go into the coefficients of the batches, since integers share them with the parameters. So the step follows the hub's check of the
mean against the updates' checksums. It is a weighted sum, which both implementations compute, and the hub then issues a new checksum that every peer verifies, as after a rounding.
A linear prediction of that checksum would fail on every hub for a value that saturates. The second peer that confirms the weights confirms the rate and the momentum too.

## Rounding

In the compact precision the last change is the rounded one, so each error is added again in the later rounds. 100 rounds of 20,000 Gaussian values, in NumPy alone, with
only the change rounded. The error is that of the final weights, over their total movement. The correlated means share 9% of their variance.

| momentum | step, in RMS of the change | bits per value | error, uncorrelated means | error, correlated means |
| --- | --- | --- | --- | --- |
| 0 | 0.5 | 3.1 | 0.20 | 0.07 |
| 0.9 | 0.5 | 3.1 | 0.50 | 0.25 |
| **0.9** | **0.5 sqrt(1 - 0.9^2) = 0.22** | 4.2 | 0.20 | 0.10 |
| 0.9 | 0.5 (1 - 0.9) = 0.05 | 6.4 | 0.05 | 0.02 |

The chosen step restores the error of the first row for one more bit.

## In the product

`python -m benchmarks.learning.precision resnet --rounds 60 --seed S --settings '{"precision": "compact", "server_momentum": 0.9}'`: 9 real peers of b1ef7bad, three stages of
the pretrained ResNet-18, one run each. The score is the mean test accuracy of the last 10 rounds, and the range is that of the last 20. Every run included all 540 updates, and clipped none.

| precision | momentum | seed 1 | seed 2 |
| --- | --- | --- | --- |
| `compact` | 0 | 80.74 (79.2 to 81.2) | 84.49 (84.1 to 84.7) |
| `compact` | 0.9 | 84.17 (81.8 to 85.7) | 85.74 (84.7 to 86.5) |
| `exact` | 0.9 | 82.39 (80.6 to 84.5) | 86.43 (85.2 to 86.9) |

Momentum gained 3.4 and 1.2 points, against the 4 outside the product. The boxes' learning rate decays to zero, but the momentum still moves the model, and its accuracy oscillates:
seed 1 fell from 85.7 to 82.7 in its last 8 rounds. Rounding was the first suspect, but `exact` has the same fall. So evaluate and pin a round instead of serving the last one.

With momentum, `compact` minus `exact` is +1.8 and -0.7 points, far outside the 0.3 without it. The signs differ, so this may be a divergence of two trajectories and no bias.
Two seeds cannot show that, and no pair of `exact` runs measured the noise floor.
