# Faulty updates

## Problem
A site's updates are summed before they leave it, so no hub sees a single one, and a robust mean does not fit. Releases 0.2.0 to 0.2.4
rejected outliers instead: above 200 medians, with exceptions for spreads, tails, stale updates and votes on a change of scale. On real processes:

| input | 0.2.4 | now |
| --- | --- | --- |
| 1 of 6 boxes reports 784 times its count | It has 99.4% of the round | 50% |
| 2 of 10 grow 4-fold per round | 1.07e9 medians commit, since two peers could widen the limit | At most 4 medians; from 16 on, 1 |
| 2 of 10 meet a new class after 150 rounds | Their updates are rejected | Plain averaging, with a recall above 0.95 after 20 rounds |

Every exception had been added because rejection is final and total. With clipping, a wrong verdict costs only speed, and they could all go.

## How far to scale down
`python -m experiments.update_limits logistic`: 10 peers in one process, 3 seeds, after 30 rounds of each scenario. *Noisy* classes overlap, so the median falls
about 10-fold in 150 rounds. With *separable* ones it falls about 1,000-fold. The mistaken box has wrong labels and 1,000 times its step.

| rule | new class, recall: noisy | separable | mistake from round 1, accuracy: noisy | separable | from round 151: noisy | separable |
| --- | --- | --- | --- | --- | --- | --- |
| Plain averaging | 0.27 to 0.42 | 1.00 | 0.02 to 0.04 | 0.00 | 0.01 to 0.04 | 0.00 to 0.01 |
| Clip to 3 medians | 0.02 to 0.10 | 0.00 | 0.94 to 0.97 | 1.00 | 0.95 to 0.97 | 1.00 |
| Clip to 15 medians | as plain | 0.00 | 0.06 to 0.11 | 0.00 to 0.76 | 0.19 to 0.88 | 1.00 |
| Clip to 100 medians | as plain | 1.00 | 0.02 to 0.05 | 0.00 to 0.03 | 0.03 to 0.05 | 0.00 to 0.01 |
| Clip to the larger of 15 medians and 4 peaks | as plain | 1.00 | 0.06 to 0.11 | 0.00 to 0.18 | 0.06 to 0.08 | 0.13 to 0.91 |
| **Above that, scale down to the peak** | as plain | 1.00 | 0.94 to 0.97 | 1.00 | 0.94 to 0.97 | 1.00 |

The *peak* is the largest median so far. I expected some multiple of the median to serve both columns, and none does.

- **A new class is as large as the first rounds**: about 1 peak, but about 800 medians in the separable task. Only the peak recognizes it.
- **Clipping to the threshold does not protect.** One box at 15 medians outweighs the other nine. The damage then raises their norms, and the threshold with them.
  So the threshold and the target are two numbers, as for counts.
- A factor of (threshold / norm)^2 matched the last row with one seed. It is continuous, but a box just above the threshold keeps its whole influence.

## Where to put the threshold
| task | honest parameter norms | mistaken |
| --- | --- | --- |
| ResNet-18, 9 boxes, 45 rounds, SGD and Adam, in one process | At most 3.3 medians, and 4.8 with a new class | 30 to 211 medians at 100 times the learning rate |
| Built-in task, 5 peers, 3,000 rounds, 3 seeds (`... synthetic`) | Up to 452 medians, but 1.1 peaks. None of 45,000 updates was limited | |

15 lies between 4.8 and 30. Norms grow with the number of steps, at worst in proportion. The square root of the count ratio covers that up to the count limit: 15 x 10 > 100.

ResNet's statistics have 1,000 to 5,000 times the norm of its parameters, and the mistaken box's were within 3.7 medians. The joint norm of 0.2.4 could not see that box, so statistics have
their own norm. Honest ones stayed below 3.1 medians. Their threshold is 10 times wider without a measured need, because a variance follows the square of a camera's gain.

| built-in task, 10 peers, accuracy over 3 seeds | plain averaging | limits |
| --- | --- | --- |
| No fault, 60 rounds | 0.99 | 0.99, nothing limited |
| One box sends unit noise from round 1 | 0.39 to 0.47 | 0.98 to 0.99 |
| The same from round 301 | 0.39 to 0.40 | 0.99 to 1.00 |
| One box reports 784 times its count | 0.91 to 0.96 | 0.99 |

## What the median is taken over
| option | result |
| --- | --- |
| The round, or the base round | A faulty site that is late, or early, is its own median. 0.2.3 added votes to repair that. |
| Each peer's largest value | Not built: a fault that moves from box to box ends up in every entry. |
| **Each enrolled peer's latest non-zero value** | A minority cannot move it. It costs 2 bytes per peer and measure: 32 KB of a 134 KB record at 4,000 peers. The rule and the record take the coordinator 0.1 s. |

The peak needs a majority of the *enrolled* peers, or a minority that is alone in round 1 would set it for ever. It never falls, since a new class can come after a year, and so it may only
double per round. I first bounded it by a multiple of the median. But a trainer that converges exactly has a median of rounding errors, and its late updates would be clipped.

"The sum of the others" counts only uncapped updates. Otherwise two mistaken boxes would raise each other's cap to 100 medians.

## One coefficient per batch
A relay applies the rule to its own inputs and the last record, with a margin of 2, and sends a doubtful update after its site's batch. Without the margin, a count near the limit cost its site
a second upload in round 1 (simulated). The relay can still be wrong, as when most of a site is faulty in round 1.

| option | why not |
| --- | --- |
| Ask the coordinator first, as the announcements of 0.2.4 did | A clipped update must be uploaded anyway, and the verdict is not final before the close. |
| Scale the whole mixed batch | It silently drops the site's ordinary updates. |
| Leave it for the next round | The relay resends the same batch, and in its last round it expires. |
| Name the key as a conflict | A relay then takes it for somebody else's, and does not send it. |

Chosen: the plan carries a bitmap of the peers to separate, which gives a conflict its second meaning. The coordinator keeps all other batches, and waits up to 60 s more.
Clipped updates of similar size share a batch and its smallest factor, so a misconfigured site, or a fleet that raises its learning rate, still uploads few vectors. Capped updates cannot:
their weights are not in proportion to their counts. A site whose boxes all miscount uploads one vector per box.

## What no rule on sizes can do
- **A new class in a fleet that starts from a converged model.** Its peak is its tiny median. In the separable task the recall stayed 0.00, against 1.00 for plain averaging and for
  100 medians, which loses every model to a mistake. In the noisy task it matched plain averaging. The honest norms, about 800 medians, lie above ResNet's mistaken ones.
  A floor relative to the model's norm does not help: ResNet's mistaken updates are 2% to 40% of it, and a floor that teaches a linear model is in that range. The rule errs towards the model that it has, and `status` names the boxes.
- **The first updates of a fleet** have no reference but a root mean square of 1e4. A faulty minority that is alone then looks exactly like a fleet in which few peers train.
- **A majority that has stopped training** still holds the median, since the rest look exactly like a faulty minority. Removing those peers, or turning the limits off and on, clears it.

## Wrong sums
The norm check and the bisection of batches are replaced by [checksums](checked-sums.md).
