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
