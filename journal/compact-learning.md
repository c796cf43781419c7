# Does `compact` learn as well as `exact`?

## Protocol, fixed before any run
- Real peer processes. Seeds 1, 2 and 3; seed 0 is for debugging. Every run is reported.
- **The score is the mean test accuracy of the last 10 rounds.** The figure is `compact` minus `exact` with the same seed, data and faults.
  The target is 0.3 points, for each seed and for their mean. Beside it stand the range of `exact` over the seeds, and the gain of the last 10 rounds over the 10 before.
- Built-in task: the 24 peers of `sites-24.csv`, 200 rounds, F1 to F3 in rounds 50, 100 and 150, 10,000 test images.
- ResNet: the first three stages of a pretrained ResNet-18, 9 peers in 4 sites, SGD with a cosine decay to zero, all 10,000 test images. F1 to F3 at a quarter,
  a half and three quarters of the rounds. The same without faults with `server_momentum` 0.9 and the same learning rate.
- Language model: a transformer with a tied embedding, trained from scratch with Adam and the same decay, on the same 9 peers. Its test loss is reported too.
- The noise floor is `exact` minus plain averaging in one process, which differ by float32 rounding and by any clipping.
- Coarser steps: all four step ratios of `codec/quantization.py` times 2 and times 4.
- The round count of the PyTorch tasks is the most that the machine's time allows, and is chosen from the timing of seed 0.

No GPU was available. Before the first run of a PyTorch task with these seeds, the protocol was therefore cut to what a few cores can do:
one stage of the ResNet, a transformer of width 64, and 48 rounds.

## Results of the whole protocol
Real peers of dbdc43e8 on processor cores: three stages, 150 rounds, about 30 minutes per ResNet run. The table of [Learning quality](../docs/performance.md#learning-quality) has the differences. All nine are within 0.3 points.

| runs, seeds 1 to 3 | `exact` | mean difference, points | mean difference of the loss | gain of `exact` in its last 10 rounds |
| --- | --- | --- | --- | --- |
| ResNet | 84.26, 86.96, 85.60 | +0.06 | -0.001 | 0.01, 0.14, -0.01 |
| ResNet, F1 to F3 | 84.39, 86.89, 85.73 | +0.01 | 0.000 | 0.03, 0.06, -0.04 |
| Language | 35.45, 35.39, 35.49 | -0.02 | -0.002 | 0.00, 0.03, 0.02 |

The runs level off as their learning rate reaches zero. Every compact round had rounded tensors, no update was clipped or rejected, and both precisions included 1,319 updates with faults.
The six runs with momentum were stopped at about round 50 to free their cores, and gave no result. Coarser steps, the noise floor and `--device cuda` have not been run at this length.

## The language model on six seeds
The dither's random source changed after those runs, so the language task ran again at `ba4e948a`. Seed 1 in `exact` gave the same score as before, to four digits.

| `compact` minus `exact`, points, seeds 1 to 6 | | mean |
| --- | --- | --- |
| The earlier dither (seeds 4 to 6 at `c853500a`) | -0.11, -0.02, +0.05, **-0.301**, -0.24, -0.09 | -0.12 |
| The dither from a table | **-0.38**, -0.04, -0.11, -0.20, -0.23, +0.03 | -0.16 |

**`compact` costs this model about 0.15 points, and one seed in six misses 0.3 with either dither.** The first three seeds had hidden that. Finer steps were not tried, and the other tasks were not run again.
I first suspected the new dither. In 400 roundings of one vector of 5,000 to 200,000 values, its variance was within 0.1% of the expected one, and that of their mean within 1.4% of independent errors.

## Results of the shortened protocol
The peers ran 14beb423 for the built-in task, and bb004df9 for the others.

| runs | seeds | `exact` | difference, points | difference of the loss | gain of `exact` in its last 10 rounds |
| --- | --- | --- | --- | --- | --- |
| Built-in | 1, 2 | 98.86, 99.07 | 0.00, -0.03 | 0.0000, -0.0001 | 0.00, 0.04 |
| Built-in, F1 to F3 | 1 | 98.87 | -0.02 | -0.0001 | 0.02 |
| ResNet | 1, 2, 3 | 65.99, 72.72, 67.61 | +0.12, +0.05, +0.23 | -0.001, -0.002, -0.004 | 1.6, 2.0, 1.1 |
| ResNet, F1 to F3 | 1, 2, 3 | 65.51, 71.93, 68.24 | +0.21, +0.24, -0.04 | -0.009, -0.002, -0.005 | 1.1, 2.3, 1.7 |
| ResNet, momentum 0.9 | 1 | 67.88 | +0.35 | -0.003 | 3.0 |
| ResNet, steps times 2 | 1 | 65.99 | +0.21 | -0.004 | 1.6 |
| Language | 1 | 28.50 | -0.20 | +0.007 | 1.0 |
| Language, steps times 2 | 1 | 28.50 | +0.17 | -0.011 | 1.0 |

- Every round of every compact run had rounded tensors, and no update was rejected. The PyTorch runs clipped none, their evaluated models were finite, and the tied
  tensors of those models were equal. Both precisions included the same 401 of 432 updates in each ResNet run with faults.
- On the built-in task, every compact round was recomputed and was within the error bounds of its record.
- `exact` spans 6.7 points over the ResNet's seeds, because a seed selects the sites' class mixes. Only differences with the same seed say anything.
- **The momentum run is outside 0.3 points,** in favour of `compact`. It is one seed, and the furthest from levelling off.
- **The PyTorch runs have not levelled off.** They show that `compact` learns as fast as `exact` for 48 rounds, and not that it reaches the same final accuracy.
- The language model's difference changes sign with coarser steps, so one seed has a noise of at least about 0.2 points.

## Not run in the shortened protocol
- `exact` on real peers for the built-in task with seed 3, and with faults for seeds 2 and 3. The central server stands in for them.
- Seeds 2 and 3 of momentum, of the language model and of the doubled steps. With seed 2, the language model ended at 29.39 in `exact`, and its `compact` run was stopped.
- The noise floor, steps times 4, and a ResNet of more than one stage. `--device cuda` has never run.

## Decision
**The step ratios stay.** Doubling them showed no cost, but on one seed of two short runs, without momentum or faults, which cannot show a cost of 0.3 points.
It would save about one bit per weight each way ([the chunk format](chunk-format.md)). Repeat the protocol with three stages and 150 rounds before changing them.

## Choices
- **The PyTorch faults happen at fixed rounds, in lockstep with the training,** and not through the testbed's fault runner. Both precisions then lack the same updates.
  The cost is that those runs do not check the promises. The built-in runs do.
- **The ratios are constants,** so the coarser runs used a copy of the source with each `*_STEP_RATIO` doubled.
