# A fixed bound on updates

## Problem

Every [adaptive limit](faulty-updates.md) is derived from the updates, so faulty peers move it. In the least-squares model of `tests/unit/core/test_max_update_norm.py`,
4 of 10 peers that grow by 5% a round take the error from 1 to over 1e6. An honest fleet with a warm-up sends the same norms, so no tuning separates the two.

With `--max-update-norm 2` the error settles at 1.48, which is `0.4 * 2 / (0.6 * 0.9)`: the faulty share of the bound, against the honest correction.

## Choices

| question | choice | why |
| --- | --- | --- |
| Which tensors count? | All floating-point ones | The bound then holds for the model's change. BatchNorm's counters would add the number of steps |
| Do clipped updates of a site share a batch? | No | The adaptive limits let them share the smallest factor, which can be 8 times too small. The setting promises a norm |
| Does `--no-update-limits` remove it? | No | That option is for fleets that the heuristics misjudge, and those need the bound most |

## Costs

- Each update over the bound is a separate upload of its site.
- Statistics can dominate the norm. Three real peers fine-tuned a pretrained ResNet-50 on noise with a bound of 5. Every `clip_factor` was 0.004, and the rounds moved the
  model by 4.86 to 4.88. One bound per kind was not built, since a record has one factor per update.
