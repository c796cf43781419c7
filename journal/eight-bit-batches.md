# 8-bit batches

## Problem
A site uploads one model-sized batch per round. On a slow uplink that upload sets the round time, and beyond the
collect timeout the site misses rounds. Quantizing the batch cuts the bytes, but makes the aggregate inexact.

## Options
32 bits is exact. 8 bits is one int8 per weight and one float32 scale per 128 weights: 25.8% of the bytes. Only the
batch that leaves the site is quantized, once. Durable copies, LAN transfers and the hubs' sums stay exact.
16 bits, sparsification and error feedback were not measured.

## Uplink bytes and round time (simulated)
`python -m experiments.eight_bit_batches links`. Production peers in virtual time: 4 sites of 2 peers, a 4.19 MB
model, about 3 s of training, back-to-back rounds and a 60 s collect timeout. One site has the uplink below and a
100 Mbit/s downlink; the others are unlimited. Means over 12 rounds and 3 seeds, with the range over the seeds.
The simulator charges no CPU time for quantization, and counts no TLS or TCP overhead.

| uplink, Mbit/s | bits | uplink MB per round | seconds per round | the site's updates per minute |
| --- | --- | --- | --- | --- |
| 10 | 32 | 4.20 | 8.5 (7.7 to 9.2) | 14.2 |
| 10 | 8 | 1.09 | 6.3 (5.8 to 6.7) | 19.0 |
| 1 | 32 | 4.22 | 38.8 (38.1 to 39.4) | 3.1 |
| 1 | 8 | 1.09 | 13.8 (12.8 to 14.7) | 8.7 |
| 0.3 | 32 | 2.13 | 57.0 (56.4 to 58.0) | 0.6 |
| 0.3 | 8 | 1.11 | 34.0 (33.4 to 34.5) | 3.5 |

At 0.3 Mbit/s an exact batch takes 112 s, so a round carries half of one. The site's peers then fall onto different
base rounds, which cannot share a batch. That is why 8 bits gives six times the updates there, not four times.

## Error and learning
`python -m experiments.eight_bit_batches learning`. Federated averaging in one process on the synthetic task, with
the production arithmetic: about 100,000 parameters, 4 sites of 5 peers, and every site quantized in every round.
Both runs of a seed have the same initial model and images.

Over all batches, the error per weight had an RMS of 1.4e-5 and a maximum of 9.3e-4. The L2 norm of a batch's error
was 0.9% of the batch's norm on average, and at most 1.1%.

| seed | round | accuracy, 32 bits | accuracy, 8 bits | defect recall, 32 bits | defect recall, 8 bits |
| --- | --- | --- | --- | --- | --- |
| 0 | 10 | 0.866 | 0.864 | 0.8675 | 0.8650 |
| 1 | 10 | 0.876 | 0.878 | 0.8650 | 0.8675 |
| 2 | 10 | 0.832 | 0.830 | 0.8450 | 0.8425 |
| 0 | 30 | 0.970 | 0.970 | 0.9725 | 0.9725 |
| 1 | 30 | 0.964 | 0.964 | 0.9675 | 0.9675 |
| 2 | 30 | 0.968 | 0.968 | 0.9750 | 0.9750 |

The test set has 500 images, 400 of them defective, so the largest difference is a net one image. The seeds differ by
up to 22 images. An effect below about 0.002 would not show.

## Choice
An opt-in per site, the inventory's `batch_bits` column, with 32 as the default. The gain is large only where the
upload dominates the round. The cost was not measurable here, but this is one small perceptron: a model with very
different magnitudes inside a group of 128 weights loses the small ones. A site with one peer gains nothing,
because what crosses its uplink is the exact durable copy.

## Tied tensors and statistics
On 5 real peers with 8 bits, the two copies of a tied tensor differed by 0.01 after one round. There were two causes:

- Groups were counted from the start of each transferred piece, so the copies had different groups and scales. Groups now start at each
  tensor, and the sender reads 512 bytes beyond a piece to get the scale of a group that crosses its edge.
- A slice for a hub in the sender's own site was not quantized, so one copy could be exact and the other rounded. Now every slice of such a batch is rounded,
  whoever sends it. Rounding twice changes nothing, so a carrier's slices equal the site's. The price is that the update of a site with one peer is rounded too.

Copying one tensor over its twin at the coordinator was rejected: equal tensors, such as biases that start at zero, need not be tied.
Sending the tensors that are equal in round 0 unrounded would cost a language model with tied embeddings much of the gain.

Statistics travel exactly, since an error of 1/254 of a large variance makes a small one in its group negative. A first version left them out
with boolean masks, and needed 167 to 252 ms of CPU to encode 20M values. Encoding everything and overwriting them needs 41 to 61 ms, against 26 to 42 ms
with the old groups, and decoding 12 to 18 ms against 10 to 14 (three alternating runs on a loaded machine).

A batch whose upload spans the commit of a change of its site's `batch_bits` can still be rounded in part.
