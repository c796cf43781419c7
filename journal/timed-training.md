# Timed training, and rounds that do not wait for the last few

## Problem
At the 300 s period an update waited 261 s (median) to 294 s for its round, however fast the network was. And one slow trainer held every round until
the collect timeout. Once updates arrive as the round opens, that wait is everybody's latency, so the two were designed together.

## Early margins, or a round that waits
A Monte Carlo model of 40,000 boxes with means of 6 to 66 s and a history of 20. Each cell is the p99 of the wait from a hand-in to the flush, and the share that misses the flush.
The round itself comes on top. The "waiting" rounds wait for 12 s, and longer if over 5% are late.

| start | up to ±10% | deviation of 10% | ±10%, and 1% five times slower | 6 to 66 s anew in each round | 10 s, or 60 s in 30% |
| --- | --- | --- | --- | --- | --- |
| mean + 3 deviations early; no wait | 16.4 s, 0.0% | 29.4 s, 0.5% | 191 s, 1.0% | 88 s, 0.0% | 104 s, 0.2% |
| the median; waiting | 16.1 s, 0.0% | 23.3 s, 0.8% | 18.0 s, 1.0% | 49 s, 29.9% | 62 s, 29.4% |
| mean + 2.5 deviations within the wait | 14.0 s, 0.0% | 26.3 s, 0.3% | 162 s, 1.0% | 78 s, 0.1% | 91 s, 1.1% |
| **median + 2 × (third longest − median) within the wait** | 15.0 s, 0.0% | 26.4 s, 0.4% | 18.2 s, 1.0% | 82 s, 0.5% | 101 s, 1.1% |

- With early margins, the boxes with the largest variance get the largest margin, and they are the p99. A round that waits gives all the same one, and needs no estimate:
  with a history of 5, the first row misses 1.9% and 2.5% in the first two columns, and the last row 0.0% and 0.8%.
- A variance is the wrong statistic. One slow training stays in it for 20 rounds, and at 1% per round that is a fifth of the fleet.
- The median alone fails a trainer that varies widely. So a peer adds a margin only for what exceeds the round's tolerance.
- No schedule gets below the spread itself. With a normal deviation of 10%, the window that holds 98% of the hand-ins is about 22 s, which leaves 8 s of a 30 s target for the round.
- With fewer than 6 durations none counts as an outlier. After a start, one slow training therefore makes the next few early.

## One hand-in time, or one per site
If all sites hand in together, the slowest upload is everybody's latency. With a lead per site, the p99 is the same and the median is a third of it in the exact precision.
The cost is that a slow site cannot wait for the fleet's flush. Its root flushes one upload before the tolerance ends, but only if its own training had time to spare.
Otherwise that cut off boxes that had started at once and handed in before the opening, and their second batch missed the round.

My first version let each box use the upload time that it had measured itself. Only the root measures, and the root rotates. So one box of a slow site started a minute before
the others, the site sent two batches per round on a link that carried one, and its backlog grew. The measurement now spreads in the replies to the repeated offers.
A box whose second copy leaves the site needs none: it times its training until the acknowledgement.

## The flush
The coordinator counts the peers that have neither handed in nor skipped. At 5% it publishes a flush time. A relay then waits only for updates that are in transit, and one level of relays longer than
those below it, so the site still sends one batch. That replaces the relay's own guesses: half of the time left on a cheap link, and 80% of its parent's time.

| option | result |
| --- | --- |
| The grace is the time in which the training peers fell from 25% to 5% | Among 20 peers that is the gap between four hand-ins. It cut off an ordinary last box by under a second. At the 300 s period the tolerance was always longer |
| **A heartbeat and a quarter of the time since the opening** | Chosen |
| After the flush, always wait for the stated upload time | A hung trainer cost 5 s more, although nothing was in transit. The round now closes at the flush time then |
| **A relay asks its missing peers again at the flush, and not at its next probe** | With stragglers among 200 simulated peers, the close came 13.2 and 13.1 s after the opening, instead of 13.8 and 14.0 s (two seeds) |
| The flush moves the plan's deadline | Not built. Senders report a hub as slow by that deadline, and relays would drop updates that are on the LAN |

Closing delays each missing update by a round, and waiting delays those that have arrived. So a round waits 1% of its length for each 1% that is missing beyond the stragglers,
and needs no rule for a failure that holds up most sites. That was not enough with disks of 10 MB/s everywhere, where a third of the updates missed a round. Adding that wait to the
stated upload time still lost some, and let one slow site cost a fleet of 22 five seconds more. The round now also waits 1.5 times as long as its latest batch needed. The collect timeout and the limits of P5 still bound every close.

## Training beside an unsettled update
A late box used to sit out the next round. It now trains, and tells its relay and the coordinator so; otherwise its stale update would count as its contribution, and it would be late again.
Two exceptions came from tests:
- Where an upload outlasts the period, two batches leave from different peers and share the uplink. An update that needed three uploads of 200 s was then not included within 960 s.
  Comparing the upload with the collect timeout failed while a slow link was not yet measured. So without a period, a trainer still waits for its update to settle.
- An operator's change commits a round without moving the next opening. A box that was training at that time must not start again for the same opening, or the round would wait for it.

## Measurements
One run each, of 2 rounds unless stated, at the 300 s period. All predate the wait for the latest batch. The latencies leave out the stragglers and the slow site. 4 MB stands for the codec's bytes.
The simulated rows come from `python -m benchmarks.latency`, with a drawn history of 20, and without CPU time. The real ones had a history of 1 to 3, on a machine at a load average of 60 to 90.

| fleet | case | p50 / p99, s | p99 from the start of training, s | in their first round |
| --- | --- | --- | --- | --- |
| simulated, 200 peers, 4 MB | ±10% | 8.6 / 15.9 | 75 | 100% |
| the same | 1% hung or five times slower, and a one-box site falls to 1 Mbit/s | 19.8 / 26.4 | 87 | 100% |
| simulated, 150 peers, 4 MB | a deviation of 10% | 14.3 / 31.4 | 83 | 99.7% |
| simulated, 100 peers, 80 MB, 3 rounds | ±10%, a history of 2 to 4 | 34.1 / 103.1 | 144 | 100% |
| simulated, 110 peers, 80 MB | 2% stragglers, and a site falls to 1 Mbit/s | 60.2 / 122.8 | 183 | 100% |
| real, 200 peers, 4 MB, round 2 | a site of two at a stated 1 Mbit/s | 24.8 / 32.6 | 96 | 100% |
| the same, round 3 | also two hung trainers | 18.8 / 26.2 | 87 | 100%, and the slow site |

With stragglers at 4 MB, every site had all its updates included, and the slow one each a round late. At 80 MB the slow box's update was not yet acknowledged when the run ended.
The 24 real peers of [performance.md](../docs/performance.md) miss the exact precision's target. Their worst site is a lone box with 10 and 30 Mbit/s, whose links alone need 85 s. I did not trace the rest.

## A short history
On 4,000 real peers the first timed round had a p50 / p99 of 21.9 / 31.1 s. I first suspected the margins, and was wrong: with one duration in the history there is no margin.
The start follows that one duration, so the error is the difference of two draws: up to ±11.5 s, where a long history has ±7 s. The earliest 1% of the hand-ins came 22 s before the last, and the round took 9.2 s more.

A Monte Carlo model of `sites-4000` with that run's times after the hand-in gives 22.3 / 31.3 s for the same case. Each cell is its p99 in seconds, from 6 rounds. The slow trainings themselves are left out.

| trainers | estimate | history of 1 | 2 | 3 | 5 | 10 | 20 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| ±10% | the median | 31.3 | 29.2 | 29.7 | 28.9 | 27.6 | 26.2 |
| | **the trimmed mean** | 31.3 | 29.2 | 29.2 | 27.8 | 26.9 | 25.7 |
| also 0.5% of the trainings five times slower | the median | 31.8 | 31.7 | 35.3 | 281 | 30.3 | 30.0 |
| | the trimmed mean | 31.8 | 31.7 | 34.7 | 254 | 30.0 | 29.6 |
| | **and a lone duration of three times the next is an outlier** | 31.8 | 30.8 | 30.4 | 30.2 | 30.0 | 29.6 |

A history of under 6 had no outliers, so every slow training made its box minutes early until the sixth round, and those boxes added up to over 1%.
The cost falls on trainers that vary widely, in their first rounds. With 6 to 66 s anew in each round, a history of 2, 3, 5 and 20 misses 30%, 13%, 3% and 0.2% of its rounds, where it missed 17%, 9%, 3% and 0.3%.
With 10 s, or 60 s in 30% of the rounds, it misses 28%, 24%, 16% and 1.1%, where it missed 15%, 10%, 5% and 1.1%. A few durations cannot tell such a trainer from a straggler.

The outlier rule uncovered a bug that a history of 6 or more had always had. After a training that outlasted the period, the peer took the late update for that of the coming opening, and skipped a round.
It now skips only if its last training started for the same opening.

| tried in the model, and not built | result |
| --- | --- |
| Slow sites hand in 2 s later, since they have most of the earliest hand-ins | 0.2 s worse with a history of 1, and 0.6 s better with 20. With stragglers it is up to 0.6 s worse |
| Also a tolerance of 10, 9 or 8 s | 31.3, 31.1 and 31.4 s with a history of 1: each late update takes the place of an early one in the last 1%. With stragglers and a history of 20, 9 s gain 2.5 s. But with a normal deviation of 10%, over 1% are then late until a history of 3 |
| Short trainers hand in up to 3, 5 or 10 s later, so that all trainers' late ends align | The p50 falls by 1 to 3 s, and the p99 rises by up to 0.4, 1.1 or 4.2 s |
| The longest duration is always an outlier | A widely varying trainer misses 14% of its rounds with a history of 5, instead of 3% |
| The mean and 2.5 deviations of the other durations | The two-valued trainer misses 7.7% with a history of 20 |

So no schedule that I found brings the first timed round below 22 s plus the round itself. The later ones are under 30 s by the model.
Trainers with a normal deviation of 10% do not meet the target: the model gives 40 to 44 s, and in the first timed round 1.7% of them are late.

### 200 real peers
One run each on one loaded machine, at the 300 s period with 6 to 66 s of training. Both passed the checker and had every other update in its first round. A p99 here is the second or third slowest update of a round.

| run | others' p50 / p99, s |
| --- | --- |
| 1 MB in `compact`, no faults, rounds 2 and 3 | 10.5 / 18.4 |
| 4 MB in `exact`, the faults of `stragglers-4000.toml` from round 2 on, with a hung trainer and 1 to 4 slow ones per round: round 2 | 21.6 / 29.6 |
| round 3 | 18.1 / 25.7 |
| round 4, when the slow site had its rate again | 16.2 / 22.6 |

Every acknowledged update was included. One box was cut off until 2 s before the end, and its last update was not yet acknowledged. No hub was replaced in the second run.

## Live hubs that were replaced in an idle round
The same run replaced six live hubs between 22 and 201 s after the parent's commit, three of them at once. No pings are sent then, so only heartbeat responses kept a hub live, and no machine had stalled as a whole.
In the simulator, the heartbeat tree of 500 peers is 15 to 24 levels deep. A peer whose child was late, or had chosen another parent, held *each* response for 0.5 s, so the waits added up along a path.

500 simulated peers, each stalled every 10 s on average, one run each:

| change | stalls of 0.3 s, for 120 s: longest gap between a peer's responses | stalls of 0.7 s, for 240 s: gaps over 5.7 s, which can expire a peer; hubs replaced |
| --- | --- | --- |
| none | 5.9 s | 421; 1 |
| Every 16th heartbeat is flooded, to keep the tree shallow | 5.7 s. The fastest paths have many hops inside sites, so the depth stayed. Not built | |
| **The wait for the children ends 0.5 s after the heartbeat** | 4.2 s | |
| **Also, the coordinator pings a hub whose response is overdue** | | 135; 0, with 37% more responses at the coordinator |

The ping only keeps a hub live, so a dead one is replaced as soon as before. The real run's logs do not name the cause of each replacement, so that it was this one is an inference. They now do.

## The idle coordinator
Among 200 real peers, the coordinator used 2.2 s of CPU per 300 s of idle time, and the median peer 0.7 s. Its state machine is not the cost: with 3,900 members, a step takes 0.08 ms and a response 0.02 ms.
It also sampled its event loop 10 times a second, and stalls in the idle minutes added up until it ranked itself as overloaded for 100 rounds. It now samples only from the opening on, and used 1.9 s (one sample of 30 s each).
A whole round still costs it 3.0 s at that size, against a target of 1 s.

In the run of 4,000, the coordinator and the busiest peers sent about 45 to 70 messages per heartbeat, where the median peer sent 7. They had already sent thousands before the first plan.
I infer that they started first and collected inbound links, which are redrawn over about 10 minutes. The record has no link counts.
