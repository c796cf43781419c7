# Where the time goes

## Questions
32 cores hold about 100 peers with the 80 MB model, and the simulator has no CPU cost. So only separate machines can answer these:

1. How long is a back-to-back round of `sites-4000` with 80 MB in `compact`, at 4 peers per core? Which phase is furthest from the hardware's limit, and is it computing, the tail or waiting?
2. What is the update latency of that fleet at the 300 s period, with 6 to 66 s of training?
3. With 1 MB, does a round of 10,000 peers take at most 1.5 times that of 4,000, and does any role's cost grow faster than the square root of the fleet?

4 peers per core need 125 machines of 8 cores, which is the smallest cluster for the first two.

## Method
`python -m testbed machines phases` prints the tables, and [testbed/README.md](../testbed/README.md#where-the-time-goes) defines their columns and the limit. All figures are from real processes on **separate machines**:
VMs of 8 cores (AMD EPYC) in 6 groups, with round trips of 20 to 70 ms between groups and 2 ms inside one. Every site is behind a modem with its true rates. The tunnels between the machines use the same cores.
Traffic inside a site is unshaped, so the limit has no term for it.

## Table 1: the main job at full size
Commit `d61e884c`: `main-4000.toml` in `compact`, back to back, default timeouts, 31 to 33 peers per machine. One run of 10 rounds, which **passed the checker** and cost 141 core-hours.
Rounds 1 and 2 took 28.6 and 27.7 s. Round 8 (26.4 s) was profiled. In round 9 (24.0 s) a hub was killed while it held 201 updates, which cost nothing. No live hub was replaced.

| measure | value |
| --- | --- |
| peers; machines; cores | 4000; 125; 1000 |
| seconds per round, 3 to 7 | 25.1 (23.3 to 30.1) |
| limit, s | 6.48 |
| round over limit | 3.9 |
| limit of the links: upload + download, s | 4.42 + 2.06 |
| of the cores: median; slowest machine, s | 0.65; 0.77 |
| of the median disk, s | 0.73 |
| update latency p50 / p99, s | 24.6 / 30.8 |
| the same from the start of training, s | 24.8 / 31.0 |
| updates in their first round | 100.00% |
| machines: cores busy | 37% (29% to 51%) |
| machines: time stolen | 1% (0% to 15%) |
| machines: slowdown | 1.00 (0.77 to 1.46) |

| phase | count | 50% | 90% | last | mean s | computing | run queue | disk | link | waiting | for | why the last 10% were last | where they were |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| plan received | 3945 | 1.7 | 1.7 | 3.6 | 1.55 | 23% | 77% | 0% | 0% | 0% | a quorum's promises | busy machine 52%, late start 31% | 500 Mbit/s 41%, 100 Mbit/s 37% |
| trained, handed in | 4000 | 0.8 | 1.9 | 6.1 | 0.76 | 22% | 78% | 0% | 0% | 0% | the schedule, the trainer | busy machine 64%, late start 33% | 500 Mbit/s 42%, 100 Mbit/s 34% |
| encoded, acknowledged | 4000 | 4.6 | 6.1 | 14.2 | 3.87 | 20% | 54% | 9% | 1% | 17% | the second copy | disk 27%, waiting 22%, busy machine 20% | 500 Mbit/s 56%, 100 Mbit/s 26% |
| site batch complete | 300 | 5.6 | 8.4 | 17.1 | 1.13 | 51% | 14% | 3% | 2% | 30% | the site's boxes and relays | late start 50%, more work 35% | 500 Mbit/s 71%, 100 Mbit/s 23% |
| site batch encoded | 300 | 6.8 | 10.0 | 17.5 | 1.19 | 97% | 3% | 0% | 0% | 0% | its check | late start 96% | 500 Mbit/s 73%, 100 Mbit/s 21% |
| uploaded to the hubs | 300 | 10.7 | 12.7 | 17.9 | 3.32 | 7% | 0% | 3% | 42% | 48% | the hubs | late start 70%, link 25% | 500 Mbit/s 45%, 15 Mbit/s 23%, 10 Mbit/s 17% |
| reduction started | 19 | 18.2 | 18.2 | 18.3 | 13.15 | 43% | 3% | 3% | 10% | 42% | the last batch, the round's check | waiting 50%, more work 30% | 500 Mbit/s 100% |
| shard reduced | 19 | 19.6 | 19.8 | 20.6 | 1.36 | 100% | 0% | 0% | 0% | 0% | former hubs, other groups | more work 90% | 500 Mbit/s 100%, node103 20%, node15 20% |
| delta announced | 4000 | 20.6 | 20.6 | 20.7 | 16.38 | 2% | 0% | 2% | 6% | 88% | the batches, the reduction | waiting 32%, late start 26%, link 20% | 100 Mbit/s 48%, 500 Mbit/s 33% |
| delta downloaded | 4000 | 23.9 | 24.7 | 27.3 | 3.28 | 18% | 52% | 0% | 14% | 16% | the peers upstream | waiting 59%, busy machine 24% | 500 Mbit/s 42%, 100 Mbit/s 38% |
| model rebuilt | 4000 | 24.3 | 25.1 | 28.4 | 0.36 | 33% | 67% | 0% | 0% | 0% | worker threads | late start 95% | 500 Mbit/s 48%, 100 Mbit/s 37% |
| model stored | 4000 | 24.3 | 25.1 | 31.0 | 0.03 | 23% | 46% | 30% | 0% | 0% | worker threads | late start 99% | 500 Mbit/s 47%, 100 Mbit/s 37% |
| voted | 3470 | 24.9 | 25.1 | 25.8 | 0.92 | 2% | 0% | 0% | 6% | 91% | a quorum's models, the proposal | late start 51%, waiting 48% | 100 Mbit/s 51%, 500 Mbit/s 30% |
| holds the result | 4000 | 25.1 | 25.3 | 31.0 | 0.28 | 4% | 6% | 3% | 8% | 80% | a quorum's votes, the commit | late start 82%, waiting 15% | 500 Mbit/s 45%, 100 Mbit/s 35% |
| whole round | 4000 | 25.1 | 25.3 | 31.0 | 26.19 | 8% | 21% | 5% | 7% | 58% | all of the above | waiting 32%, busy machine 24%, link 19% | 500 Mbit/s 45%, 100 Mbit/s 35% |

| role | CPU s per round | busiest | messages sent | busiest |
| --- | --- | --- | --- | --- |
| coordinator | 3.78 | 3.78 | 2107 | 2107 |
| hub | 9.59 | 16.75 | 2245 | 2658 |
| other | 1.69 | 7.38 | 373 | 1701 |
| site root | 4.74 | 9.16 | 692 | 1597 |

**The round takes 25.1 s against a target of 15, and 3.9 times the limit.** The machines are idle for 63% of it, so less work per box alone will not reach the target.

| seconds | cause | evidence |
| --- | --- | --- |
| 5.2 | The tail of the collection, from 90% of the batches to the last | Of the 18 sites among each round's last four batches, 14 had 100 Mbit/s or more, and 9 had a hub |
| | A hub that is also a relay | With a hub as the first replica, 35 of 124 acknowledgements waited over 4 s without computing (p90 13.6 s). With another peer of the same machine, 22 of 16,642 did (p90 7.0 s), and with one of another machine 70 of 3,039 |
| | Relay levels in series | In sites of 63 to 87 boxes, up to 9 s passed from the last acknowledgement to the root's batch |
| 3.9 | From the hand-in to the acknowledgement | 0.8 s of CPU per box, on 4 boxes per core at once, beside the write of the stable path |
| 1.2 | The root's sum and rounding | One thread, after the last input. 2.2 s in the largest sites |
| 2.0 | The hubs' intake | A site with 500 Mbit/s uploads for 2.1 s what its link carries in 0.1 s. A hub uses 7.3 s of CPU before the reduction. Of its samples, 20% verify chunks and 10% are TLS handshakes |
| 2.4 | The reduction | 1.4 s on the median hub, and the round waits for the slowest |
| 3.3 | The download of 7.7 MB, even at 500 Mbit/s | The hubs themselves have the whole delta only after 2.7 s. At the announcement every box copies and verifies its parent, and 52% of that phase is spent on the run queue |

**A wrong guess: that the slow links would end the collection.** The median site with 10 Mbit/s had uploaded at 11.4 s, and the one with 500 Mbit/s at 11.1 s. Slower machines explain little too: they are under 15% of every tail.

## 10,000 peers with 1 MB
Commit `b56f4662`, on 80 VMs with 125 peers each, or 15.6 per core: `main-10000.toml` in `compact` for 39 rounds. Then two fleets of 4,000 ran side by side for 12 rounds, on 32 of those VMs each.
In the second, the 148 sites with 15 Mbit/s or less were outbound-only behind NAT. One run each, 133 core-hours in all. **All three passed the checker.**

| measure | value |
| --- | --- |
| peers; machines; cores | 10000; 80; 640 |
| seconds per round, 4 to 10 | 8.2 (6.4 to 10.3) |
| limit, s | 0.16 |
| round over limit | 52.2 |
| limit of the links: upload + download, s | 0.11 + 0.04 |
| of the cores: median; slowest machine, s | 0.02; 0.04 |
| of the median disk, s | 0.05 |
| update latency p50 / p99, s | 8.0 / 10.9 |
| the same from the start of training, s | 8.1 / 11.0 |
| updates in their first round | 99.82% |
| machines: cores busy | 48% (39% to 60%) |
| machines: time stolen | 1% (0% to 22%) |
| machines: slowdown | 1.00 (0.72 to 1.43) |

| phase | count | 50% | 90% | last | mean s | computing | run queue | disk | link | waiting | for | why the last 10% were last | where they were |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| plan received | 9905 | 1.6 | 1.6 | 2.5 | 1.25 | 5% | 61% | 15% | 2% | 17% | a quorum's promises | late start 37%, busy machine 33% | 500 Mbit/s 44%, 100 Mbit/s 38% |
| trained, handed in | 10000 | 0.7 | 1.2 | 3.7 | 0.39 | 6% | 78% | 10% | 1% | 5% | the schedule, the trainer | late start 63%, busy machine 19% | 500 Mbit/s 42%, 100 Mbit/s 37% |
| encoded, acknowledged | 10000 | 1.6 | 2.2 | 4.3 | 0.84 | 6% | 53% | 10% | 1% | 30% | the second copy | late start 39%, waiting 35%, busy machine 17% | 500 Mbit/s 43%, 100 Mbit/s 39% |
| site batch complete | 742 | 1.9 | 2.5 | 6.0 | 0.20 | 21% | 40% | 4% | 3% | 33% | the site's boxes and relays | late start 61%, waiting 25% | 500 Mbit/s 54%, 100 Mbit/s 26%, 15 Mbit/s 16% |
| site batch encoded | 742 | 2.0 | 2.6 | 6.0 | 0.10 | 41% | 46% | 0% | 4% | 8% | its check | late start 99% | 500 Mbit/s 51%, 100 Mbit/s 26%, 15 Mbit/s 17% |
| uploaded to the hubs | 742 | 2.5 | 2.9 | 6.4 | 0.49 | 5% | 0% | 0% | 8% | 87% | the hubs | late start 59%, waiting 38% | 500 Mbit/s 40%, 100 Mbit/s 31%, 15 Mbit/s 19% |
| reduction started | 31 | 5.2 | 5.2 | 5.2 | 3.52 | 20% | 4% | 0% | 2% | 74% | the last batch, the round's check | late start 62%, waiting 24% | 500 Mbit/s 100% |
| shard reduced | 31 | 5.3 | 5.4 | 5.5 | 0.17 | 52% | 3% | 0% | 2% | 43% | former hubs, other groups | waiting 52%, more work 29% | 500 Mbit/s 100% |
| delta announced | 10000 | 5.9 | 5.9 | 6.1 | 4.20 | 1% | 0% | 0% | 1% | 97% | the batches, the reduction | late start 59%, waiting 32% | 500 Mbit/s 42%, 100 Mbit/s 38% |
| delta downloaded | 10000 | 6.7 | 7.0 | 8.1 | 0.77 | 5% | 13% | 0% | 2% | 80% | the peers upstream | waiting 92% | 100 Mbit/s 47%, 500 Mbit/s 40% |
| model rebuilt | 10000 | 6.7 | 7.0 | 8.1 | 0.03 | 14% | 64% | 0% | 1% | 20% | worker threads | late start 99% | 100 Mbit/s 46%, 500 Mbit/s 42% |
| model stored | 10000 | 6.7 | 7.1 | 8.1 | 0.02 | 10% | 74% | 10% | 0% | 6% | worker threads | late start 100% | 100 Mbit/s 45%, 500 Mbit/s 43% |
| voted | 9499 | 7.9 | 8.2 | 11.0 | 1.13 | 3% | 2% | 1% | 4% | 90% | a quorum's models, the proposal | waiting 67%, late start 24% | 500 Mbit/s 46%, 100 Mbit/s 36% |
| holds the result | 10000 | 8.5 | 8.8 | 11.0 | 0.65 | 2% | 14% | 5% | 13% | 66% | a quorum's votes, the commit | waiting 55%, late start 35% | 500 Mbit/s 44%, 100 Mbit/s 38% |
| whole round | 10000 | 8.5 | 8.8 | 11.0 | 8.11 | 3% | 14% | 4% | 3% | 77% | all of the above | waiting 45%, busy machine 21% | 500 Mbit/s 44%, 100 Mbit/s 38% |

| role | CPU s per round | busiest | messages sent | busiest |
| --- | --- | --- | --- | --- |
| coordinator | 1.07 | 1.07 | 1082 | 1082 |
| hub | 1.20 | 1.73 | 667 | 942 |
| other | 0.18 | 0.61 | 140 | 743 |
| site root | 0.35 | 0.63 | 220 | 735 |

| rounds 4 to 10 | 4,000 | 4,000 with NAT | 10,000 | ratio to the first; to the second | target |
| --- | --- | --- | --- | --- | --- |
| seconds per round | 6.7 (4.8 to 7.6) | 5.2 (4.9 to 5.8) | 8.2 (6.4 to 10.3) | 1.22; **1.58** | 1.5 |
| coordinator: CPU, s | 0.73 | 0.66 | 1.07 | 1.47; **1.62** | 1.58 |
| coordinator: messages | 669 | 626 | 1,082 | **1.62**; **1.73** | 1.58 |
| busiest hub: CPU, s | 1.06 | 1.04 | 1.73 | **1.63**; **1.66** | 1.58 |
| busiest hub: messages | 696 | 704 | 942 | 1.35; 1.34 | 1.58 |
| median hub: CPU, s | 0.80 | 0.83 | 1.20 | 1.50; 1.45 | 1.58 |
| median plain peer: CPU, s | 0.14 | 0.15 | 0.18 | 1.3; 1.2 | 1.58 |
| median plain peer: messages | 123 | 120 | 140 | 1.14; 1.17 | 1.58 |

The round meets its target against the fleet with the same topology. The coordinator and the busiest hub grow about as the square root, and miss it by up to 3% there.

| 10,000 peers, where a round without a fault took 8.4 s | seconds |
| --- | --- |
| delay by a killed hub; a frozen hub; a killed coordinator | 1.5; 2.2; 0.1 |
| F2, 35% cut off for 40 s: its round; the worst of the next three after the heal; until all held the latest round | 11.5; 8.8; 9.7 |
| F3, 30% without power for 30 s: its round; the worst after the restart; until all held the latest round | 13.8; 16.0; 28.7 |

The last figure includes the start of 125 processes per VM. Round 1 committed 98 s after the first runner started. The check of this run took 150 s and 4 GB.

**One relay stalls for a heartbeat in most rounds.** In 6 of 9 rounds of the first 4,000-peer fleet, one or two sites with two relay levels had all their acknowledgements after 2 to 3 s, but their root started its batch 2 to 3 s later,
and usually a second one after it. So 90% of the batches were in at 2.4 s, and the round closed at 4.8 s. The fleet with NAT had no such stall in the 6 rounds that I looked at, which explains its shorter rounds. I do not know why it had none.
