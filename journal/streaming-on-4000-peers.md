# Release 0.5.0 on separate machines

This answers questions 7 to 9 of [Where the time goes](where-the-time-goes.md), with the same method: real processes on **separate machines**, VMs of 8 cores with 31 to 33 peers each,
80 MB in `compact`, true link rates, round trips of 20 to 70 ms between groups, and the sites of 15 Mbit/s or less behind NAT. **Every run passed the checker, which verifies the weights.** Four clusters cost 868 core-hours.

## The targets
At commit `96e6e4d4`, with 4,000 peers. Later commits fix bugs, and were not measured at this size.

| measure | result | target |
| --- | --- | --- |
| Back-to-back round, median of rounds 3 to 6 in three runs | 12.6, 14.3, 12.1 s | 13, **missed** in one run |
| Update latency p99 over rounds 7 to 9, at a period of 100 s | 23.0 s | 20, **missed** |
| The same from the start of training | 82.3 s | 90 |
| The worst round during and after a power loss of 32%, over the median of the five before | 20.0 / 12.5 = 1.60 | 1.5, **missed** |
| The catch-up after it | 17.3 s | 20 |
| Updates in their first round | 99.4% to 99.96% | 99% |
| The largest peak RSS: without a fault; with the power loss | 588 MB; 684 MB | 700 |

## Old and new on the same machines
`130989b9` (0.4.0) and `96e6e4d4` alternated on one cluster, in this order. The latency run came between the third and the fourth.

| run | rounds 3 to 6, s | median | the slowest VM's slowdown | in their first round | sites with a late update; the lowest site's share |
| --- | --- | --- | --- | --- | --- |
| new | 11.4, 15.7, 13.7, 10.5 | 12.6 | 2.07 | 99.44% (to round 7) | not separated from the power loss |
| old | 16.6, 18.7, 16.6, 13.7 | 16.6 | 2.37 | 100% | 0 |
| new | 14.3, 14.3, 14.0, 14.4 | 14.3 | 2.75 | 99.96% | 1; 0.5 |
| old | 17.8, 14.4, 14.7, 14.0 | 14.5 | 2.25 | 100% | 0 |
| new | 11.2, 12.3, 12.4, 11.9 | 12.1 | 1.96 | 99.39% | 3; 0.5 |
| old | 13.0, 12.9, 12.7, 14.8 | 13.0 | 1.68 | 100% | 0 |

**The gain is 2 s, or 13%: a mean of 13.0 against 15.0 s.** The ranges overlap, and both commits follow the slowest VM.
The 18.1 s of [0.4.0's own run](release-on-4000-peers.md) were on worse VMs, so most of the distance from that figure is not due to the code. Part of the gain is paid by up to 0.6% of the updates, which come a round later.
A late site also skips the next training, so one late round in four gives it a share of 0.5. Every site's included share was 100% in every run.

The changes were not separated at this size. Their own gains, from small fleets, single processes or models, are in:
[streaming](streaming-by-chunk.md), [the dither](subtractive-dither.md), [a box's passes](update-passes.md), [the last percent](last-percent.md), [the hand-ins](hand-in-timing.md), [a relay's own update](relay-updates.md),
[shards in memory](shards-in-memory.md), [the slowest hub](queue-at-the-slowest-hub.md), [the delta](delta-spread.md), [the restart](restart-costs.md) and [fixed costs](fixed-cost-of-a-round.md).

### Before: the first run of the old commit
| measure | value |
| --- | --- |
| peers; machines; cores | 4000; 125; 1000 |
| seconds per round, 3 to 6 | 16.6 (13.7 to 18.7) |
| limit, s | 6.48 |
| round over limit | 2.6 |
| limit of the links: upload + download, s | 4.42 + 2.06 |
| of the cores: median; slowest machine, s | 0.48; 0.63 |
| of the median disk, s | 0.57 |
| update latency p50 / p99, s | 15.5 / 19.2 |
| the same from the start of training, s | 15.6 / 19.3 |
| updates in their first round | 100.00% |
| machines: cores busy | 34% (25% to 43%) |
| machines: time stolen | 3% (0% to 39%) |
| machines: slowdown | 1.00 (0.71 to 2.37) |

| phase | count | 50% | 90% | last | mean s | computing | run queue | disk | link | waiting | for | why the last 10% were last | where they were |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| plan received | 3240 | 0.6 | 0.6 | 1.0 | 0.48 | 22% | 76% | 2% | 0% | 0% | a quorum's promises | late start 44%, busy machine 26%, more work 18% | 500 Mbit/s 50%, 100 Mbit/s 34% |
| trained, handed in | 4000 | 1.4 | 2.3 | 6.0 | 1.04 | 22% | 77% | 1% | 0% | 0% | the schedule, the trainer | late start 77% | 100 Mbit/s 37%, 500 Mbit/s 37% |
| encoded, acknowledged | 4000 | 3.1 | 4.6 | 10.2 | 1.87 | 21% | 46% | 2% | 1% | 30% | the second copy | late start 46%, waiting 30% | 500 Mbit/s 45%, 100 Mbit/s 38% |
| site batch complete | 298 | 3.6 | 6.3 | 11.7 | 0.63 | 65% | 12% | 2% | 4% | 17% | the site's boxes and relays | more work 49%, late start 34% | 500 Mbit/s 79% |
| site batch encoded | 298 | 4.0 | 6.9 | 12.5 | 0.46 | 88% | 9% | 0% | 2% | 1% | its check | late start 100% | 500 Mbit/s 72% |
| uploaded to the hubs | 298 | 6.5 | 8.9 | 14.2 | 2.24 | 5% | 0% | 0% | 68% | 27% | the hubs | link 66%, late start 34% | 10 Mbit/s 52%, 15 Mbit/s 25%, 500 Mbit/s 15% |
| reduction started | 19 | 14.3 | 14.3 | 14.3 | 10.73 | 31% | 1% | 1% | 14% | 53% | the last batch, the round's check | late start 62%, waiting 38% | 500 Mbit/s 100% |
| shard reduced | 19 | 14.4 | 14.4 | 14.4 | 0.06 | 97% | 1% | 0% | 1% | 0% | former hubs, other groups | more work 38%, slower machine 25% | 500 Mbit/s 100%, node78 25% |
| delta announced | 4000 | 14.5 | 14.5 | 14.7 | 10.92 | 3% | 0% | 1% | 10% | 87% | the batches, the reduction | late start 44%, waiting 29%, link 22% | 500 Mbit/s 44%, 100 Mbit/s 40% |
| delta downloaded | 4000 | 15.9 | 17.1 | 19.1 | 1.44 | 13% | 24% | 0% | 37% | 25% | the peers upstream | waiting 47%, link 37% | 10 Mbit/s 40%, 500 Mbit/s 26%, 100 Mbit/s 25% |
| model rebuilt | 4000 | 16.2 | 17.6 | 19.6 | 0.30 | 28% | 71% | 0% | 0% | 0% | worker threads | late start 97% | 10 Mbit/s 36%, 100 Mbit/s 27%, 500 Mbit/s 26% |
| model stored | 4000 | 16.2 | 17.7 | 19.8 | 0.06 | 22% | 59% | 19% | 0% | 0% | worker threads | late start 100% | 10 Mbit/s 35%, 100 Mbit/s 27%, 500 Mbit/s 27% |
| voted | 2811 | 16.4 | 16.5 | 16.9 | 0.35 | 4% | 1% | 1% | 9% | 84% | a quorum's models, the proposal | late start 85% | 500 Mbit/s 46%, 100 Mbit/s 41% |
| holds the result | 4000 | 16.7 | 17.7 | 19.8 | 0.18 | 7% | 17% | 20% | 4% | 52% | a quorum's votes, the commit | late start 100% | 10 Mbit/s 35%, 100 Mbit/s 28%, 500 Mbit/s 26% |
| whole round | 4000 | 16.7 | 17.7 | 19.8 | 16.28 | 8% | 17% | 2% | 10% | 64% | all of the above | link 44%, waiting 22%, slower machine 20% | 10 Mbit/s 35%, 100 Mbit/s 28%, 500 Mbit/s 26% |

| role | CPU s per round | busiest | messages sent | busiest |
| --- | --- | --- | --- | --- |
| coordinator | 2.45 | 2.45 | 1712 | 1712 |
| hub | 5.32 | 6.75 | 1906 | 2202 |
| other | 1.00 | 3.77 | 276 | 1264 |
| site root | 2.49 | 4.71 | 683 | 1318 |

### After: the first run of the new commit
| measure | value |
| --- | --- |
| peers; machines; cores | 4000; 125; 1000 |
| seconds per round, 3 to 7 | 12.5 (10.5 to 15.7) |
| limit, s | 5.59 |
| round over limit | 2.2 |
| limit of the links: upload + download, s | 3.85 + 1.74 |
| of the cores: median; slowest machine, s | 0.47; 0.67 |
| of the median disk, s | 0.47 |
| update latency p50 / p99, s | 12.2 / 16.4 |
| the same from the start of training, s | 12.4 / 16.5 |
| updates in their first round | 99.44% |
| machines: cores busy | 39% (28% to 47%) |
| machines: time stolen | 3% (0% to 39%) |
| machines: slowdown | 1.00 (0.73 to 2.07) |

| phase | count | 50% | 90% | last | mean s | computing | run queue | disk | link | waiting | for | why the last 10% were last | where they were |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| plan received | 3596 | 0.7 | 0.7 | 1.0 | 0.52 | 21% | 78% | 1% | 0% | 0% | a quorum's promises | late start 39%, busy machine 35% | 500 Mbit/s 47%, 100 Mbit/s 34%, 15 Mbit/s 17% |
| trained, handed in | 3992 | 0.5 | 1.5 | 3.7 | 0.42 | 21% | 77% | 1% | 0% | 1% | the schedule, the trainer | late start 65%, busy machine 26% | 500 Mbit/s 33%, 100 Mbit/s 28%, 15 Mbit/s 20%, 10 Mbit/s 19% |
| encoded, acknowledged | 3992 | 2.8 | 4.0 | 7.8 | 2.14 | 19% | 41% | 1% | 4% | 35% | the second copy | waiting 42%, late start 30% | 500 Mbit/s 47%, 100 Mbit/s 31%, 15 Mbit/s 15% |
| site batch complete | 297 | 3.3 | 5.5 | 9.5 | 0.70 | 87% | 8% | 0% | 3% | 3% | the site's boxes and relays | late start 47%, more work 29% | 500 Mbit/s 73%, 100 Mbit/s 16% |
| site batch encoded | 297 | 3.4 | 5.6 | 9.6 | 0.11 | 90% | 6% | 0% | 3% | 0% | its check | late start 100% | 500 Mbit/s 69%, 100 Mbit/s 17% |
| uploaded to the hubs | 297 | 7.3 | 7.6 | 9.8 | 3.60 | 5% | 0% | 1% | 28% | 67% | the hubs | link 57%, late start 34% | 10 Mbit/s 55%, 500 Mbit/s 19% |
| reduction started | 36 | 10.0 | 10.0 | 10.0 | 7.05 | 25% | 1% | 0% | 7% | 67% | the last batch, the round's check | late start 40%, more work 30%, waiting 25% | 500 Mbit/s 100% |
| shard reduced | 36 | 10.1 | 10.2 | 10.5 | 0.14 | 42% | 0% | 0% | 2% | 56% | former hubs, other groups | waiting 60%, late start 15%, more work 15% | 500 Mbit/s 100% |
| delta announced | 4000 | 10.6 | 10.6 | 10.7 | 7.93 | 3% | 0% | 0% | 10% | 86% | the batches, the reduction | late start 53%, waiting 25% | 500 Mbit/s 44%, 100 Mbit/s 41% |
| delta downloaded | 4000 | 11.8 | 12.7 | 15.2 | 1.24 | 16% | 42% | 0% | 30% | 11% | the peers upstream | waiting 39%, link 36%, slower machine 20% | 10 Mbit/s 40%, 100 Mbit/s 24%, 500 Mbit/s 20%, 15 Mbit/s 16% |
| model rebuilt | 4000 | 12.1 | 13.1 | 16.2 | 0.29 | 26% | 73% | 0% | 0% | 0% | worker threads | late start 88% | 500 Mbit/s 28%, 10 Mbit/s 27%, 100 Mbit/s 24%, 15 Mbit/s 20% |
| model stored | 4000 | 12.1 | 13.2 | 16.4 | 0.05 | 26% | 64% | 8% | 0% | 1% | worker threads | late start 100% | 500 Mbit/s 28%, 10 Mbit/s 27%, 100 Mbit/s 24%, 15 Mbit/s 21% |
| voted | 2883 | 12.4 | 12.4 | 13.0 | 0.40 | 3% | 1% | 1% | 7% | 87% | a quorum's models, the proposal | late start 90% | 100 Mbit/s 48%, 500 Mbit/s 40% |
| holds the result | 4000 | 12.6 | 13.2 | 16.4 | 0.18 | 7% | 15% | 17% | 3% | 58% | a quorum's votes, the commit | late start 100% | 500 Mbit/s 28%, 10 Mbit/s 27%, 100 Mbit/s 24%, 15 Mbit/s 21% |
| whole round | 4000 | 12.6 | 13.2 | 16.4 | 12.72 | 8% | 18% | 1% | 11% | 61% | all of the above | link 42%, slower machine 27%, waiting 18% | 500 Mbit/s 28%, 10 Mbit/s 27%, 100 Mbit/s 24%, 15 Mbit/s 21% |

| role | CPU s per round | busiest | messages sent | busiest |
| --- | --- | --- | --- | --- |
| coordinator | 1.99 | 1.99 | 1489 | 1489 |
| hub | 3.84 | 4.94 | 1698 | 2086 |
| other | 0.82 | 3.98 | 270 | 1336 |
| site root | 2.37 | 4.57 | 556 | 1122 |

Then 41 VMs lost power for about 35 s, 3 s into round 8. Rounds 8 to 14 took 20.0, 12.0, 19.2, 14.2, 17.7, 12.9 and 14.7 s. The catch-up includes the start of the processes, which are forked from one runner per VM.
Two live hubs were replaced as slow in that time. As one machine saw it, round 1 took 23 s in the first two new runs, against 16 s in the first old one; I did not trace that.

## Update latency
One run of 9 rounds with 6 to 66 s of training. The period was 100 s to save machine time, which shortens the tolerance from 12 to 4 s. The 300 s period was not run.
Until round 4 the openings came too early for the longest trainers, so the schedule had no effect.

| round | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| p50, s | 43.4 | 40.8 | 32.4 | 17.6 | 12.6 | 14.4 | 17.1 | 12.3 | 13.3 |
| p99, s | 74.4 | 60.7 | 38.8 | 24.7 | 20.2 | 22.0 | 24.1 | 19.6 | 20.3 |
| late updates | 29 | 22 | 6 | 0 | 11 | 1 | 1 | 18 | 0 |

| measure | value |
| --- | --- |
| peers; machines; cores | 4000; 125; 1000 |
| seconds per round, 7 to 9 | 101.0 (95.3 to 102.7) |
| limit, s | 5.60 |
| round over limit | 18.0 |
| limit of the links: upload + download, s | 3.86 + 1.74 |
| of the cores: median; slowest machine, s | 0.45; 0.69 |
| of the median disk, s | 0.47 |
| update latency p50 / p99, s | 14.1 / 23.0 |
| the same from the start of training, s | 50.6 / 82.3 |
| updates in their first round | 99.84% |
| machines: cores busy | 9% (7% to 12%) |
| machines: time stolen | 1% (0% to 26%) |
| machines: slowdown | 1.00 (0.69 to 3.41) |

| phase | count | 50% | 90% | last | mean s | computing | run queue | disk | link | waiting | for | why the last 10% were last | where they were |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| plan received | 3518 | 0.5 | 0.6 | 0.8 | 0.49 | 20% | 73% | 5% | 0% | 1% | a quorum's promises | late start 36%, busy machine 26%, more work 16% | 500 Mbit/s 48%, 100 Mbit/s 38% |
| trained, handed in | 4000 | 85.8 | 89.2 | 94.3 | 84.88 | 1% | 1% | 1% | 0% | 98% | the schedule, the trainer | waiting 97% | 500 Mbit/s 46%, 100 Mbit/s 44% |
| encoded, acknowledged | 4000 | 86.2 | 89.8 | 94.7 | 0.45 | 51% | 12% | 2% | 6% | 30% | the second copy | late start 95% | 500 Mbit/s 49%, 100 Mbit/s 40% |
| site batch complete | 318 | 90.3 | 93.5 | 97.9 | 6.06 | 15% | 3% | 0% | 4% | 77% | the site's boxes and relays | late start 58%, waiting 39% | 500 Mbit/s 54%, 100 Mbit/s 43% |
| site batch encoded | 318 | 90.5 | 93.8 | 98.2 | 0.14 | 90% | 4% | 1% | 4% | 1% | its check | late start 100% | 500 Mbit/s 53%, 100 Mbit/s 44% |
| uploaded to the hubs | 318 | 91.6 | 94.2 | 98.4 | 1.32 | 6% | 2% | 0% | 80% | 12% | the hubs | late start 80%, link 20% | 500 Mbit/s 42%, 100 Mbit/s 27%, 15 Mbit/s 24% |
| reduction started | 36 | 98.5 | 98.5 | 98.5 | 11.11 | 21% | 2% | 0% | 6% | 72% | the last batch, the round's check | waiting 42%, late start 42% | 500 Mbit/s 100%, node117 25%, node101 17%, node52 17%, node99 17% |
| shard reduced | 36 | 98.8 | 99.0 | 99.1 | 0.19 | 37% | 0% | 0% | 6% | 56% | former hubs, other groups | waiting 92% | 500 Mbit/s 100% |
| delta announced | 4000 | 99.1 | 99.2 | 99.2 | 11.75 | 3% | 1% | 0% | 8% | 88% | the batches, the reduction | late start 46%, waiting 39% | 500 Mbit/s 64%, 100 Mbit/s 26% |
| delta downloaded | 4000 | 100.3 | 101.5 | 103.9 | 1.15 | 17% | 43% | 0% | 30% | 9% | the peers upstream | link 38%, slower machine 33%, waiting 23% | 10 Mbit/s 43%, 500 Mbit/s 34%, 100 Mbit/s 16% |
| model rebuilt | 4000 | 100.6 | 101.9 | 104.2 | 0.32 | 26% | 74% | 0% | 0% | 0% | worker threads | late start 88% | 500 Mbit/s 38%, 10 Mbit/s 32%, 100 Mbit/s 22% |
| model stored | 4000 | 100.7 | 102.1 | 104.6 | 0.06 | 25% | 63% | 11% | 0% | 1% | worker threads | late start 100% | 10 Mbit/s 36%, 500 Mbit/s 35%, 100 Mbit/s 20% |
| voted | 2958 | 100.9 | 100.9 | 101.2 | 0.35 | 4% | 1% | 1% | 8% | 85% | a quorum's models, the proposal | late start 86% | 500 Mbit/s 52%, 100 Mbit/s 39% |
| holds the result | 4000 | 101.1 | 102.1 | 104.6 | 0.18 | 8% | 16% | 20% | 4% | 54% | a quorum's votes, the commit | late start 100% | 10 Mbit/s 36%, 500 Mbit/s 35%, 100 Mbit/s 20% |
| whole round | 4000 | 101.1 | 102.1 | 104.6 | 99.62 | 2% | 2% | 1% | 2% | 95% | all of the above | link 41%, slower machine 29% | 10 Mbit/s 36%, 500 Mbit/s 35%, 100 Mbit/s 20% |

| role | CPU s per round | busiest | messages sent | busiest |
| --- | --- | --- | --- | --- |
| coordinator | 4.90 | 4.90 | 3371 | 3371 |
| hub | 6.17 | 7.98 | 2338 | 2830 |
| other | 1.33 | 4.82 | 587 | 2144 |
| site root | 3.01 | 5.04 | 1147 | 2089 |

## The runs on the way
Each on other VMs, so they show bottlenecks, and no gains.

| commit | peers | median round, s | what it showed |
| --- | --- | --- | --- |
| `130989b9` | 1,000 | 13.4 | Copies into fresh pages had 10% of all samples. At a period of 130 s, 75 sites sent 101 batches |
| `fce1f3ac` | 1,000 | 9.6 | After a power loss, two rounds of 21 s waited for stale updates, and every box rebuilt old rounds for their symbols. The p99 at a period of 100 s was 20.4 s in rounds 4 and 5 |
| `8b55f6ac` | 4,000 | 14.8 | **The hubs had become the bottleneck:** the median batch was encoded after 3.6 s, and uploaded after 10.0 s. The catch-up took 24.6 s |

**A wrong guess: that 1,000 peers would show what 4,000 need.** With 75 sites, a hub has a quarter of the handshakes and offers. 0.4.0's finding that more hubs gain nothing also ended once the sites had become faster.

## What stands in the way
1. **A site of 63 to 96 boxes on a slow VM.** It is over 1% of the fleet, so the round waits for it. In round 5 of the last new run, every other batch was in after 7.8 s, and that of the largest site after 10.3 s.
   In round 7 of the latency run, a site of 87 handed in by 91.8 s and had its batch uploaded at 100.2 s, which set that round's p99, and the pooled one. A slow but live relay is not bypassed.
2. **Every site still waits for one hub.** The median batch is encoded after 3.4 s, and uploaded after 5.3 to 11.7 s, depending on the round. In the slow rounds, 90% of the batches end within half a second of the median.
   That one hub causes this is inferred from that signature and from the earlier run. A shard cannot yet move to a second hub while the first is merely slow.
3. **The trainers' own variation.** The hand-ins of a round span 18 s, and their central 99% 14 s. The [model's](hand-in-timing.md) floor for the p99 is 18 s. So one second of either tail decides the target.
4. **The round of a power loss replaces its lost hubs.** A site with 10 Mbit/s had its batch encoded at 2.5 s and uploaded at 15.5 s. I did not separate the detection from the resending.
   The round of 19.2 s during the outage waited for a site of 87 on a slow VM, as in 1.
5. **Four boxes share a core.** The run queue has 41% of the time to the acknowledgement, and 73% of the rebuild.

## The targets on one machine
Real processes on idle 32-core VMs, alternated with `130989b9`, three runs each. Every run verified its weights.

| median round, s | 0.4.0 | 0.5.0 | commit | target |
| --- | --- | --- | --- | --- |
| The main benchmark, 24 peers | 8.31, 8.19, 8.13 | 6.92, 6.91, 6.98 | `ece457e2` | 7.5 |
| 500 peers with 1M floats, `compact` | 3.63, 3.35, 3.13 | 3.12, 3.22, 3.47 | `ece457e2` | 2.8, **missed** |
| The same on another VM, alternated with Flower's 10.6, 7.9 and 8.2 s | | 3.03, 3.36, 2.98 | `ba6c9ea8` | A quarter of Flower's, **missed** with 0.37 |
| 500 peers, `exact` | 8.74, 9.61, 8.73 | 8.78, 9.23, 6.30 | `ba6c9ea8` | 7.7, **missed** |

Neither change at 500 peers exceeds the noise. In `compact`, a peer needs 0.16 s of CPU per round, which is 2.5 s on 32 cores, and [no function has much of it](runs-of-chunks.md).
In `exact`, single rounds take 5.8 to 12.4 s, and [the required writes](fixed-cost-of-a-round.md) alone need about 7.5 s of that disk.
