# The timing of the hand-ins

## Problem
With 6 to 66 s of training that varies by ±10%, the update latency's p99 was 26 to 32 s, against a target of 20 s. It is the time from the earliest 1% of the hand-ins to the close, plus the work after it.
[The first schedule](timed-training.md) was made for the 300 s period. At 130 s the tolerance is 5.2 s, which is less than the trainers' variation. So it gave margins to the boxes with the widest histories, and made them the earliest.

## The changes
1. **The estimate.** A variation of up to a quarter of the typical time gets no margin, except that the longest ordinary training must end within the tolerance.
   The typical time is halfway between the trimmed mean and the middle of the ordinary durations' range.
2. **The close** [leaves out the last few](last-percent.md), and fast sites do not hold their batch for them. The best share to leave out is 0.2% to 0.5%, since each late update takes the place of an early one in the last 1%.
   The break-even rule arrives there without a constant.
3. **A slow site aims up to one heartbeat later.** Its boxes upload longer and download longer, so they were most of the last 1%.

## The flush of a slow site
A slow site cannot wait for the fleet's flush, and flushed one upload before the tolerance ended. Among 1,000 real peers at 130 s, that cut off an ordinary trainer, whose second upload ended the round.
The site now waits for a trainer that is within a quarter of its typical time. That costs 0.2 to 0.7 s in the model, in which such a second upload simply misses the round.

## The model
`experiments/close_model.py timed`: `sites-4000`, with 60% of the measured work, 12 runs. Each cell is the latency's p99 in seconds, and varies by about 0.4 s between seeds.

| 130 s period, each added to those above | history of 1 | 2 | 3 | 5 | 7 | 10 | 20 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| before | 26.5 | 25.2 | 25.0 | 24.8 | 23.4 | 23.7 | 21.7 |
| the estimate | 26.5 | 24.5 | 23.4 | 22.3 | 22.1 | 22.0 | 21.4 |
| break-even, and a late peer is awaited | 24.8 | 23.4 | 22.3 | 21.2 | 21.1 | 20.4 | 19.6 |
| early flush | 24.6 | 22.7 | 21.9 | 20.3 | 20.0 | 19.4 | 19.5 |
| slow sites aim later | 24.6 | 22.6 | 21.1 | 19.3 | 19.2 | 18.8 | 18.3 |
| **and wait for a finishing trainer** | 24.9 | 22.9 | 21.4 | 20.0 | 19.8 | 19.2 | 18.5 |
| the same with all of the measured work | 26.9 | 25.0 | 23.8 | 22.7 | 22.5 | 21.9 | 22.3 |
| with 40% of it | 24.0 | 21.8 | 20.4 | 19.0 | 18.7 | 18.1 | 17.3 |
| 300 s period, 60%: before | 25.8 | 24.2 | 22.6 | 21.7 | 21.9 | 20.7 | 20.1 |
| **after** | 25.0 | 23.1 | 21.9 | 20.4 | 20.0 | 19.3 | 19.0 |

At most 0.4% are late in the bold rows, and the p99 from the start of training is 78 to 85 s.
**The floor,** with each trainer's mean known, is 18.0 s. With the links alone it is 15.0 s: no start time removes the spread of the trainings themselves.

Other trainers, as p99 and late share, before and after:

| trainers | 130 s, history of 5 | 300 s, history of 5 | 300 s, history of 20 |
| --- | --- | --- | --- |
| 0.5% hung, 0.5% five times slower | 24.5, 0%; 22.3, 0.02% | 25.6, 0%; 25.4, 0.04% | 25.7, 0%; 25.4, 0% |
| a normal deviation of 10% | 44.6, 0.04%; 35.3, 0.23% | 40.9, 0.03%; 36.1, 0.19% | 35.4, 0.01%; 32.0, 0.26% |
| the same for 2% of the boxes, the others constant | 16.6, 0.01%; 17.1, 0.18% | 23.0, 0%; 18.9, 0.03% | 20.0, 0%; 18.8, 0.01% |
| 6 to 66 s anew in each round | 114, 0.38%; 111, 0.49% | 114, 0.22%; 114, 0.34% | 91, 0.07%; 87, 0.27% |
| 10 s, or 60 s in 30% | 135, 0%; 131, 0.02% | 129, 0%; 128, 0.02% | 266, 1.16%; 267, 1.16% |

**The cost:** more updates are late, although under 1%. At 130 s, a few varying trainers in a steady fleet bear all of that: 9% to 34% of their updates are a round late.

## Measurements
Simulated, `benchmarks.latency` with 200 peers, 5 MB, a period of 130 s, a history of 5 and 6, two rounds and no CPU time. The p99 is the fifth slowest update, and the two versions draw different times.

| trainers | p99 before, s | after |
| --- | --- | --- |
| ±10%, three seeds | 18.6, 17.8, 18.6 | 15.5, 17.6, 14.4 |
| 1% stragglers | 19.9 | 16.5 |
| a normal deviation of 10% | 35.6 | 29.4 |

Every run had at least 99.25% of the other updates in their first round. The benchmark now has two warm-up rounds: after a first round of 73 s, the long trainers cannot start in time for the second.
On 1,000 real peers on separate machines, at 100 s and with the other changes of this release, the p99 was 20.8 and 19.4 s with histories of 3 and 4. No slow site uploaded twice, and 0.25% were late.

## What failed
The first four rows are from a simpler model, with histories of 5 to 20.

| option | result |
| --- | --- |
| The middle of the range alone | Up to 0.4 s better for ±10%, and 0.4 to 0.9 s worse for a normal deviation. It would fit only the benchmark |
| The longest duration, scaled down | 0.8 to 2 s worse |
| Long trainers aim earlier by 3%, 6% or 10%, so that the late ends align | From 0.4 s better to 0.3 s worse |
| Slow sites do not lead at all | 0.3 s worse than half a lead |
| Break-even within the tolerance | 0.2 to 0.5 s better at 300 s, but a few varying trainers in a steady fleet were late 8 to 29 times as often |

The history is still lost at a restart, so the first update after one is early by up to a period. Keeping it would need a stored format.
