# Faulty updates

## Problem
Release 0.1.0 refused NaN and infinity, and averaged in everything else: one box that sent 3e38 saturated the model. The
obvious fix, a robust mean at the hubs, does not fit. A site's updates are summed before they leave it, so no hub ever
sees a single one, and P3 forbids rejecting a valid update.

## Options
| option | why not |
| --- | --- |
| Clip each delta to a norm | Changes the documented formula silently, and reports no reason. |
| A fixed limit, or one relative to the model's norm | Nothing fits both a zero-initialized model and a change of learning rate. Kept only for a fleet without any reference. |
| The owner or the relay rejects, by the last round's median | Round 1 has no median, and a fleet-wide change of scale locks everybody out. |
| The coordinator refuses the site's batch, and the relay sums again | A 10 Mbit/s site uploads 80 MB twice, 64 s each, in every round for as long as the box is faulty. |
| Send all norms first, and wait for a verdict | A round trip in every round, and the first site waits for the slowest trainer. |

## Choice
The owner measures the norms in the pass that already checked for NaN, and they travel in the manifest. Only the
coordinator rejects. A relay keeps an input out of its batch at a quarter of the coordinator's limit, and announces it
without its data. The coordinator refuses the announcement while it is an outlier, and asks for the data if later updates
exonerate it. A normal round has no announcement.

Integer tensors have a norm of their own: a BatchNorm counter that advances by 500 would hide weights that move by 1,000
times 0.001. The record keeps three samples of distinct peers for rounds with few updates, and the decreasing sequence
of medians for stale ones. Those two are under 300 bytes at 4,000 peers. The samples include outliers. Otherwise a change of
scale whose updates arrive one per round would never be accepted.

## Wrong guesses
- **"200 times the median is a wide margin."** It is at round 300, where the largest of 200 honest norms was 30 times the
  median. But a converged fleet's median keeps falling, while a box that meets a hard sample still takes a large step. In
  one process, with the synthetic task and the real judge:

  | fleet | fixed multiple | multiple follows the spread of two peers |
  | --- | --- | --- |
  | 5 peers, 20,000 parameters | 3 honest updates rejected in 3,000 rounds | 0 in 10,000 rounds; largest ratio 1,031 |
  | 5 peers, 50,000 parameters | 23 in 5,000 rounds | 0 in 10,000 rounds |
  | 20 peers, 20,000 parameters | 1 in 3,000 rounds | 0 in 4,250 rounds; largest ratio 412 |

  Remembering the largest recent *norm* would also have worked here. It was not built, because a fleet whose norms halve
  each round would then accept 1,000 times the others' norm after ten rounds. A remembered *ratio* has no scale. The price
  is that a fleet whose honest updates reach 100 times the median accepts 1,000 times the median.
- **"Fill a small comparison from the other updates of the round."** Five stale updates from before a change of scale then
  outvoted one fresh update. The comparison now prefers the same and later base rounds, the record's samples included.

## Wrong sums
A mean cannot have a larger norm than its largest term. A relay checks its own sum, and the coordinator checks the final
delta, at about 0.1 ms per million floats each. A relay that fails the check sends its inputs on one by one. The
coordinator bisects the batches with the ordinary reduce request, and commits the intact ones. One case remains: if a
relay's sum is wrong every time and its own check passes every time, that site's updates of that base round expire.

A hub with wrong sums used to empty its round, and the test expected that. Updates in their last round then expired. The coordinator
now replaces the hub whose slice has the largest norm, and collects again: 15 of 15 updates instead of 0 (simulated). My first version did
so only when the bisection found no intact batch, and never ran: a single batch is passed through without a sum, so every one looks intact.

## An outlier inside a batch
If the fleet's norms fall sharply in the round of an outlier, the relay still expects the old scale and sums it with the
others. The coordinator drops that batch, and the next round includes the rest. In their last allowed round they expired
instead: in a simulation with `max-staleness` 0, all 11 other updates of the site.

| option | why not |
| --- | --- |
| Relays do not sum updates in their last round | With a small window every site uploads every update, and a batch may be older than its last round. |
| Refuse the batch when it is submitted | The verdict is not known then. The first batch of a round has nothing to be compared with. |
| Refuse it at the close of every round | The whole fleet waits for a slow site's second upload, which the next round gets for free. |

Chosen: only for a batch in its last round, the coordinator makes the verdict on its outliers final and starts a new plan that
names them as conflicts. Relays already batch again without a conflicting key, so the wire protocol is unchanged.

## A faulty site that is most of a round
The promise check had 3 of 9 peers send 1e30. In one round a healthy site was late, the three were the median, and the model was ruined. A faulty site that is late
itself is alone in its base round, so that case needed no bad luck. "Two peers establish a scale" cannot tell either from a fleet-wide change.

A median that is an outlier among the remembered medians now needs a majority of the recent contributors. Its updates stay deferred meanwhile, so a real change
accumulates over rounds.

| who counts as a contributor | result |
| --- | --- |
| The roster, or the roll call | Not built: a fleet in which few peers train could never change its scale. |
| The settled keys of 8 base rounds, which needs no new state | A review showed that zeros and rejected updates then vote against a change. With six peers sending zeros, all of 50 rounds were rejected. |
| **Chosen:** two bitmaps per measure in the record, of the peers whose latest value was accepted | No rejection in that case. It adds 2 KB to a record at 4,000 peers. |

The cost: with `max-staleness` 0, a change that only half of the peers show in its first round is rejected in that round. If most peers stop as the scale changes, the
others wait for 8 to 16 rounds. With warm restarts and 30% of the peers in each round, 142 of 1,405 updates were rejected at `max-staleness` 0 (0.2.2: 2), 44 at 1,
and none at the default (in one process).

A second review found that a site with tiny updates lowered the remembered median, which made every other site a jump. A sudden fall now needs the majority too.

## Zeros
In 0.2.3 a zero removed its peer from the contributors at once. After one round in which 7 of 9 peers sent zeros, the other two had 1e30 included.

| a peer that sends a zero | result |
| --- | --- |
| Renews its vote for the old scale | Rejects a real change for ever, as above. |
| Keeps its vote until that expires, and counts as showing the old scale | Not built: a real change is rejected for up to 16 rounds, whatever `max-staleness` is. |
| **Chosen:** counts like a peer that sent nothing | The two are deferred, and rejected once the others send ordinary updates. A real change is deferred for up to 16 rounds. |

The settled keys do not show which update was a zero, so a zero also puts its peer into the older bitmap, and no peer of that one refutes a change.
A third bitmap worked too, but changed the format of every record.

One case remains. After 8 to 16 rounds in which the others sent only zeros, two peers are all of the recent contributors, and their jump is included.
Its measures are exactly those of a fleet in which two peers train and raise their learning rate, so a rule that refuses it refuses that fleet for ever.
