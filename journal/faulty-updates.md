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
If half of a fleet is large, as with counts of 10, 10, 100,000 and 100,000, a ratio above 100 is not capped, so from there on the allowance is a tenth of the ratio.

ResNet's statistics have 1,000 to 5,000 times the norm of its parameters, and the mistaken box's were within 3.7 medians. The joint norm of 0.2.4 could not see that box, so statistics have
their own norm. Honest ones stayed below 3.1 medians. Their threshold is 10 times wider without a measured need, because a variance follows the square of a camera's gain.

| built-in task, 10 peers, accuracy over 3 seeds | plain averaging | limits |
| --- | --- | --- |
| No fault, 60 rounds | 0.99 | 0.99, nothing limited |
| One box sends unit noise from round 1 | 0.39 to 0.47 | 0.98 to 0.99 |
| The same from round 301 | 0.39 to 0.40 | 0.99 to 1.00 |
| One box reports 784 times its count | 0.91 to 0.96 | 0.99 |

## A fleet without a large peak
The rule above never learned a new class in a fleet that starts from a converged model, or that was upgraded after converging: its peak is its tiny median. The honest norms
are 600 to 2e8 medians there, above ResNet's mistaken ones, so no multiple of the median helps. Nor does a share of the model's norm: an ordinary step is about 50% of a
linear model, and ResNet's mistaken ones are 2% to 40% of it.

But the L2 norm of an ordinary step hardly depends on the size of the model, and neither does that of one weight. So the floor of the target is a multiple of the model's
*magnitude*, the upper quartile of its absolute values. For ResNet-18 that is 0.21, and a floor of 0.43 is below its peak of 1.5 (SGD) or 2.6 (Adam), so it changes nothing there (computed).

`python -m experiments.update_limits pretrained`: 10 peers in one process, 3 seeds. Two peers meet a new class, with classes that are separated by 1, 2 or 4 standard deviations
per feature. Or one peer of the noisy task has wrong labels and 100 times its step, while the fleet trains at a tenth or a hundredth of the rate of its pretraining.

| floor | recall after 30 rounds: 1 | 2 | 4 | accuracy after 120 rounds: a tenth | a hundredth |
| --- | --- | --- | --- | --- | --- |
| Plain averaging | 0.92 to 0.97 | 1.00 | 1.00 | 0.03 to 0.05 | 0.05 to 0.10 |
| None, or 0.3% of the model's norm | 0.00, also after 120 | the same | the same | 0.95 to 0.98 | 0.95 to 0.98 |
| 1 magnitude | 0.23 to 0.79 | 0.13 to 0.30 | 0.00 | 0.85 to 0.92 | 0.69 to 0.81 |
| 2 magnitudes | 0.91 to 0.96 | 1.00 | 1.00 | 0.39 to 0.56 | 0.09 to 0.12 |
| 2, at most 100 medians | 0.91 to 0.96 | 1.00 | 0.00, also after 120 | 0.39 to 0.56 | 0.94 to 0.97 |
| 2, at most a quarter of the update | 0.05 to 0.20 | 0.69 to 0.95 | 1.00 | 0.39 to 0.56 | 0.80 to 0.84 |
| 2, at most half of it | 0.90 to 0.96 | 1.00 | 1.00 | 0.39 to 0.56 | 0.24 to 0.36 |
| **The same, fading above the model's norm** | 0.89 to 0.95 | 1.00 | 1.00 | 0.93 to 0.97 | 0.24 to 0.37 |

- **The last column is the price.** That box takes steps of ordinary size, against a fleet that is too slow to undo them, as a box with a new class does. Every floor that always learns the
  class loses accuracy there, and a lower one only does both later. The accuracy is still 0.93 to 0.96 after 30 rounds, and `status` names the box. I chose learning,
  since an operator can stop a box that is named, but an honest site has no remedy short of turning off every limit.
- **Fading** separates what can be separated: the new classes took 0.3 to 0.6 of the model's norm, and the box of the fourth column 2.6 times it. A gross mistake is still scaled to the peak.
- **At most half** keeps every update above the threshold clipped and named.
- **The magnitude is measured once**, on the parent of the first round with limits. A minority could grow the current model's, and its own bound with it, exponentially.

The floor is 0 for a model that starts at zeros. That matters if at most half of the peers train, since there is no peak then. The record therefore also keeps each peer's first norm,
and their median stands in for the peak. Unlike the peak it can fall, so a minority that was alone in round 1 loses it when the others arrive.

## A minority that enlarges the others' norms
In least squares an honest norm grows with the model's error. A minority that outweighs the rest thus raises the median, and can stay below 15 medians for ever: in the slow limit,
3 of 10 peers need only 7/3 medians (computed). That is below ResNet's honest 3.3, so a lower threshold is no answer. But a fleet that raises its learning rate grows all peers alike.

A peer has *outgrown* the others if its norm is above 2 medians, times what its count or its first norm explains. While such peers have more than a third of the sample-weighted norms,
in this round and the last, the peak is held, and the threshold is at most 15 peaks, or 2 medians if that is more. A median above 15 peaks ends that, since a clipped minority cannot cause it.

`python -m experiments.update_limits feedback`: 10 peers in one process, 3 seeds, while 2 or 3 of them grow 1e9-fold. An honest update removes 10% to 90% of the error.
The cells are the largest error, relative to the first.

| growth per round | 1.2 | 2 | 4 |
| --- | --- | --- | --- |
| Without the rule | 6e7 to 3e8 | 0.9 to 1e8 | 0.6 to 2e7 |
| **With it** | 1 to 6 | 0.9 to 3 | 0.6 to 1 |

| honest fleet | updates that it clipped |
| --- | --- |
| Built-in task, 150 rounds, 3 seeds, with a 1,000-fold warm-up, a 10-fold jump or restarts (`... synthetic`) | None |
| ResNet-18's recorded norms, with and without a new class, multiplied by a warm-up or by jumps of 3 to 30 | None |
| Log-normal norms with a sigma of 0.3 or 0.6, 3 to 50 peers, growing 1.2-fold per round or 10-fold every 10 rounds | 6 of 108,800 |

## What the median is taken over
| option | result |
| --- | --- |
| The round, or the base round | A faulty site that is late, or early, is its own median. 0.2.3 added votes to repair that. |
| Each peer's largest value | Not built: a fault that moves from box to box ends up in every entry. |
| **Each enrolled peer's latest non-zero value** | A minority cannot move it. It costs 2 bytes per peer and norm, and about 3 per count, which is exact so that the cap is. With the first norms, that is at most 60 KB per record at 4,000 peers (computed). The rule and the record take the coordinator 0.1 s. |

The peak needs a majority of the *enrolled* peers, or a minority that is alone in round 1 would set it for ever. It never falls, since a new class can come after a year, and so it may only
double per round. I first bounded it by a multiple of the median. But a trainer that converges exactly has a median of rounding errors, and its late updates would be clipped.

"The sum of the others" counts only uncapped updates. Otherwise two mistaken boxes would raise each other's cap to 100 medians.

## One coefficient per batch
A relay applies the rule to its own inputs and the last record, with a margin of 2, and sends a doubtful update after its site's batch. Without the margin, a count near the limit cost its site
a second upload in round 1 (simulated). [Later rounds](needless-second-upload.md) have no margin on counts. The relay can still be wrong, as when most of a site is faulty in round 1.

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
- **Tell a new class from wrong labels** at the same step size, as the last column of the floors shows.
- **Stop a minority that enlarges the others' norms while it stays within twice its usual share**, as 4 of 10 peers do that grow by 5% per round in least squares: the error grew 5e8-fold.
  At 20% per round it stayed within 7 times its first value. Those sizes are also those of an uneven fleet that warms up its learning rate.
- **The first updates of a fleet** have no reference but a root mean square of 1e4. A faulty minority that is alone then looks exactly like a fleet in which few peers train.
- **A majority that has stopped training** still holds the median, since the rest look exactly like a faulty minority. Removing those peers, or turning the limits off and on, clears it.

## Wrong sums
The norm check and the bisection of batches are replaced by [checksums](checked-sums.md).

## One of two large boxes
Seed 920005935 reported an unclipped update of 1,000 times the usual norm. Its round had the counts 1, 3, 106 and 2,400, and the faulty box had the last. The threshold follows the upper median norm of the
larger half, which with two boxes is the faulty one's own. The lower median clips it, but then `test_one_small_norm_does_not_clip_the_rest_of_the_large_half` fails: an honest fleet whose norms are
proportional to its counts, and in which one large box has converged, sends the same numbers. The guarantees already name this case as an assumption, so the simulator's checker was wrong to demand more.
It now accepts exactly that case, up to the documented threshold.

## The rules in detail

The round compares each update with the *median*: that of the latest non-zero
value of each enrolled peer, from this round or an earlier one. An ordinary update gets plain federated averaging.

| update | effect in the [formula](../docs/reference.md#submitting-an-update) |
| --- | --- |
| Its `sample_count` is above 100 medians. | `capped_sample_count` is 100 medians, or the sum of the round's uncapped counts if that is less. It also limits the counts of the update's metrics. |
| An L2 norm is above both thresholds of the next table. | `clip_factor` scales the whole delta until that norm is the largest of the median, the peak and the floor. |
| A norm cannot come from training. | It is rejected, with a reason such as `outlier: norm 3e+38 of the parameters exceeds the limit of 1e+15`. |

The *peak* is the largest norm that a majority of the enrolled peers has had at one time, usually in the first rounds. It at most doubles in a round in which a majority
exceeds it, grows in proportion if fewer do, and is at least the median of each peer's first norm. So a site that meets a new class in a converged fleet may take steps as large as the fleet's first ones.

The *floor* lets a fleet that starts from a converged model learn a new class too. It is twice the upper quartile of the absolute values in the model at which the limits
began, usually round 0 (above 131,071 values, of an evenly spaced sample of at least 43,000), and at most half of the update's norm. For an update whose root mean square exceeds that quartile, it falls with the square of their ratio.

| norm of | clipped above | rejected above this root mean square | the same, until a majority has sent a non-zero norm |
| --- | --- | --- | --- |
| parameters | 15 medians and 4 peaks | 1e12 | 1e4 |
| [statistics](../docs/training.md#statistics) | 150 medians and 40 peaks | 1e24 | 1e12 |
| integer and bool tensors | 750 medians and 200 peaks | never | 2^53 |

- In an uneven fleet of over 10 peers, the 15 medians of a norm and the 100 of a count widen to the eighth power of the median ratio between a value and the median,
  taken over the values within those multiples. They grow by at most a tenth of the number of peers, and to at most 225 and 10,000. The other kinds of norm follow in proportion.
  A capped count is still 100 medians.
- More samples mean more steps, so both thresholds grow by the square root of an uncapped count over the lower median count, or by a tenth of that ratio if that is more.
  They grow beyond the square root only as far as the same rule gives for the upper median count and the median norm of the peers with at least that count.
- A record remembers norms rounded up by at most 0.3%, so a limit can be that much higher.
- In a task such as least squares, a minority's damage enlarges every norm. So while peers that have grown twice as much as the others have over a third of the sample-weighted norms,
  for two rounds or more, the peak does not rise, and the threshold for parameters is at most the larger of 15 peaks and 2 medians. That ends when the median passes 15 peaks.
- A minority of the peers that train cannot directly move a median, the peak or the floor. A new learning rate passes as soon as most of them have sent an update with it.
- The clipped updates of one site share the smallest of their factors if their norms are similar.
- `hubfleet status` is `degraded`, and names each capped or clipped peer, until that peer's next ordinary update. `hubfleet rounds` and `hubfleet updates` show the effect.
- `--no-update-limits`, an option of `init`, `cluster up` and `members update`, turns the adaptive limits off. `members update --update-limits` turns it on again, with
  no memory of earlier medians and peaks, and a floor from the model of that round.

Sizes alone cannot tell these cases apart, so they remain, up to the fixed bound:

- An update that is wrong but below the thresholds is included in full.
- Nearly half of the peers, growing by a few percent per round, can enlarge the others' updates through their damage, and the median with them.
- In a fleet of 4, one of two boxes with far larger counts can send an oversized update, as if norms grew with the counts.
- Until other peers have sent an update, the first ones have nothing to be compared with.
- A box with wrong labels looks like one with a new class. If the other boxes train at a rate so low that their steps stay far below the floor, the fleet learns those labels within
  about 100 rounds. `status` names the box from the first of them.
