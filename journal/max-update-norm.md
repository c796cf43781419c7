# A fixed bound on updates

## Problem

Every [adaptive limit](faulty-updates.md) is derived from the updates, so faulty peers move it. In the least-squares model of `tests/unit/core/test_max_update_norm.py`,
4 of 10 peers that grow by 5% a round take the error from 1 to over 1e6. An honest fleet with a warm-up sends the same norms, so no tuning separates the two.

With `--max-update-norm 2` the error settles at 1.48, which is `0.4 * 2 / (0.6 * 0.9)`: the faulty share of the bound, against the honest correction.

## Choices

| question | choice | why |
| --- | --- | --- |
| Which tensors count? | The parameters | Statistics [dominated the norm](#statistics-in-the-norm). BatchNorm's counters would add the number of steps |
| Do clipped updates of a site share a batch? | No | The adaptive limits let them share the smallest factor, which can be 8 times too small. The setting promises a norm |
| Does `--no-update-limits` remove it? | No | That option is for fleets that the heuristics misjudge, and those need the bound most |

## Costs

- Each update over the bound is a separate upload of its site. With two sites of 6 real peers on 2 Mbit/s, a bound below every norm took the median round from 5.8 to 12.4 s (one run each).
- A statistic has no fixed bound. It stays between its previous value and the measured ones, and every honest update measures it again.

## Statistics in the norm

The first version took the norm over all floating-point tensors, so that it bounded the whole model's change. With a bound of 5, every `clip_factor` of a pretrained ResNet-50 was 0.004.
A variance changes with the scale of the data, whatever the step size, so no bound suited both kinds. Three real peers trained a perceptron with BatchNorm on unnormalised inputs, one run each.
Its first step has a norm of 0.96, and the first change of its statistics one of 6,900:

| bound | `clip_factor` | mean variance in round 30 | accuracy, where chance is 0.2 |
| --- | --- | --- | --- |
| None | 1 | 763 | 0.93 |
| 5, over all tensors | 0.0007 | 14 | 0.21 |
| 5, over the parameters | 1 | 767 | 0.93 |
| 0.3, over the parameters | 0.31 at first, 1 by round 10 | 755 | 0.93 |

A second bound for the statistics was not built: it would need a second factor in each record, and would only delay their first measurement.
