# Late updates and statistics

## Problem
Five peers all measure a BatchNorm variance of 0.05, from 1.0. Four are included, and the variance is 0.05. The fifth delta, -0.95, arrives
a round late and is added again: -0.084. A gradient step that is repeated does little harm, but the delta of a statistic only means
something against its own base. On 9 real peers, a ResNet-18 with a late site had non-finite outputs in 1 to 6 of 30 rounds ([resnet.md](resnet.md)).

## Which updates count
| option | |
| --- | --- |
| Clamp a variance at 0 | The value is still wrong, the mean is not helped, and a tensor that is mistaken for a variance could never become negative |
| Rebase the delta: base + delta - previous | Needs the model of every open base round, which `prune` may have removed |
| Only fresh updates | A fleet whose training takes longer than the collect timeout has no fresh update, and its statistics would stay those of round 0 |
| **Updates whose base has the current statistics** | Fresh ones, and stale ones if no round since their base has changed the statistics. The record's `statistics_age` says how far back that is |

`python -m experiments.late_statistics RULE SHARE SEED`, in one process: the ResNet task with SGD for 30 rounds, in which the late boxes' updates
arrive 1 to 10 rounds late. Each cell has seeds 1 and 2.

| late samples | rule | rounds with non-finite outputs | mean accuracy over the run, % | in the last 5 rounds, % |
| --- | --- | --- | --- | --- |
| a third | the formula for every tensor | 6, 1 | 45.6, 61.0 | 66.3, 74.8 |
| a third | **chosen** | 0, 0 | 56.8, 64.5 | 65.8, 75.6 |
| a third | chosen, but divided by all samples | 0, 0 | 56.9, 64.1 | 66.3, 74.9 |
| a third | chosen, with every vector as a statistic | 0, 0 | 56.3, 63.1 | 66.3, 74.2 |
| 96% | **chosen** | 0, 0 | 37.9, 47.3 | 51.1, 58.1 |
| 96% | chosen, but divided by all samples | 0, 0 | 38.2, 47.4 | 52.0, 59.2 |
| all | the formula for every tensor | 15, 16 | 12.2, 18.6 | 38.1, 60.4 |
| all | only fresh updates | 0, 0 | 16.5, 24.4 | 22.3, 29.2 |
| all | **chosen** | 0, 0 | 28.5, 41.8 | 48.5, 58.0 |

The mean of a statistic is divided by the samples that count for it. The guess was that dividing by all samples would make the statistics lag
when most updates are late. It did not: the two differ by about a point at most, and dividing by all samples was ahead at 96%. The chosen one
stays because the result is then the plain average of the updates that count, whatever else arrives in the round.

## Which tensors are statistics
A Flower client sends a list, so names cannot decide alone. The two mistakes are unequal: a missed variance gives NaN, whereas treating
*every* vector as a statistic cost at most 1.4 points above. So whatever could be a variance is one ([the rules](../docs/training.md#statistics)).

| source of the decision | |
| --- | --- |
| The previous model, in each round | Needs no state, but a bias that starts at zero and grows would change its kind in mid-training |
| Round 0's file, at each start | A peer whose copy is damaged would disagree with the others, and the checksums of updates depend on the kinds |
| **Round 0, once, in the genesis** | Every peer has it, also one that joins later |

A genesis from release 0.2.4 or earlier has no list. Its peers decide from the header alone, which they all share: names, PyTorch's order, and otherwise
every vector next to one of the same shape. That finds each variance that follows its mean.

No running statistic was missed in these models, with the values or from the header alone. The cells are the parameters that were taken for statistics,
as a count of tensors and a share of the model's values:

| model | statistics | with names | as a list | as a list without the counters |
| --- | --- | --- | --- | --- |
| ResNet-18, pretrained | 40 | 0 | 0 | 11, 0.02% (header alone: 40, 0.08%) |
| MobileNetV3-Small, untrained | 68 | 0 | 0 | 82, 0.58% |
| ViT-Tiny, untrained | 0 | 0 | 75, 0.25% | 75, 0.25% |

Known limits:

- A nameless variance that is all zeros in round 0 is [missed unless it follows its mean](nameless-zero-statistics.md).
- Nameless tensors that are equal in round 0 get the same kind, in case they are tied. One that equals a named tensor gets its kind only if it is not constant, since a new scale equals a new variance.
- A site that is always late, while others are not, is not represented in the statistics.

## Rounding
Rounding is monotonic and the negated base is representable, so a float32 mean of deltas that are each at least -base is at least -base too.
Two paths broke that. 8-bit batches now [carry statistics exactly](eight-bit-batches.md#tied-tensors-and-statistics). A float64 mean has no final
rounding that absorbs its error, and a user may round a delta to bfloat16. So a result within 2^-8 of the base below zero becomes zero, provided that the tensor then has no
negative value and had none before. A running mean that crosses zero rarely meets that condition.

"Changed" compares the two models' values. At first it meant that some update had counted, and then one on-time box with frozen statistics kept out every late measurement.
