# Where the time goes

## Questions
32 cores hold about 100 peers with the 80 MB model, and the simulator has no CPU cost. So only separate machines can answer these:

1. How long is a back-to-back round of `sites-4000` with 80 MB in `compact`, at 4 peers per core? Which phase is furthest from the hardware's limit, and is it computing, the tail or waiting?
2. What is the update latency of that fleet at the 300 s period, with 6 to 66 s of training?
3. With 1 MB, does a round of 10,000 peers take at most 1.5 times that of 4,000, and does any role's cost grow faster than the square root of the fleet?

For release 0.4.0, with the answers in [a file of their own](release-on-4000-peers.md):

4. After the work on table 2's causes, what ends the collection now, and do more hubs shorten it? Only 300 sites load a hub as the target's fleet does.
5. What are the release's figures for questions 1 to 3, also with stragglers, faults and a pin?
6. What do grey failures cost the others among 400 real peers? That needs 13 machines.

For release 0.5.0, with the answers in [another file](streaming-on-4000-peers.md):

7. With 4 peers per core on uneven VMs, which functions and waits make up the path from a commit to the last batch? 32 cores hold too few sites to show the tail. 1,000 peers on 32 machines have 75.
8. What do streaming and the other changes gain, old and new alternately on the same machines? 1,000 peers do not load a hub as 300 sites do, and hid the queue that the first run of 4,000 found. So this needs the full size.
9. Do 4,000 peers take 13 s back to back, keep the p99 of the latency at 20 s once the schedule has settled, and catch up in 20 s after the 30% restart?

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
| shard reduced | 19 | 19.6 | 19.8 | 20.6 | 1.36 | 100% | 0% | 0% | 0% | 0% | former hubs, other groups | more work 90% | 500 Mbit/s 100%, machine 103 20%, machine 15 20% |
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
`afda9cc2` later ended a relay's wait for an update that had bypassed it, which gives the same signature in the simulator. These fleets were not run again.

## Table 2: after the work on table 1's causes
Commit `63ef3466`, with the 148 slow sites behind NAT, on another 125 VMs. **These were more uneven:** the slowest needed 2.2 times the median's time, against 1.5 in table 1. So the two tables mix code, NAT and machines.
Two fleets ran one after the other, for 325 core-hours in all.

### Back to back
One run of 17 rounds. **It failed the checker, because I copied each machine's record as soon as that machine had collected.** Six records ended 24 to 28 s before round 18, which a later machine still read.
So 86 updates of round 18, all from those six, had no recorded hand-in. There was no other violation, and the weights of all rounds were right. Rounds 1 and 2 took 46.4 and 29.9 s, and the profiled round 8 took 37.8 s.

| measure | value |
| --- | --- |
| peers; machines; cores | 4000; 125; 1000 |
| seconds per round, 3 to 7 | 23.9 (18.6 to 26.3) |
| limit, s | 6.48 |
| round over limit | 3.7 |
| limit of the links: upload + download, s | 4.42 + 2.06 |
| of the cores: median; slowest machine, s | 0.60; 0.88 |
| of the median disk, s | 0.51 |
| update latency p50 / p99, s | 22.6 / 27.2 |
| the same from the start of training, s | 22.7 / 27.3 |
| updates in their first round | 99.61% |
| machines: cores busy | 34% (24% to 52%) |
| machines: time stolen | 5% (0% to 46%) |
| machines: slowdown | 1.00 (0.61 to 2.16) |

| phase | count | 50% | 90% | last | mean s | computing | run queue | disk | link | waiting | for | why the last 10% were last | where they were |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| plan received | 3609 | 0.6 | 0.6 | 1.0 | 0.50 | 21% | 78% | 1% | 0% | 0% | a quorum's promises | late start 45%, busy machine 22% | 100 Mbit/s 41%, 500 Mbit/s 35%, 15 Mbit/s 17% |
| trained, handed in | 4000 | 1.4 | 2.3 | 5.9 | 1.17 | 21% | 78% | 0% | 0% | 0% | the schedule, the trainer | late start 56%, slower machine 28%, busy machine 16% | 500 Mbit/s 40%, 100 Mbit/s 40% |
| encoded, acknowledged | 4000 | 4.5 | 6.7 | 15.6 | 3.12 | 19% | 38% | 1% | 1% | 41% | the second copy | waiting 53%, late start 24%, slower machine 16% | 500 Mbit/s 48%, 100 Mbit/s 42% |
| site batch complete | 299 | 5.4 | 8.6 | 16.1 | 1.03 | 62% | 16% | 1% | 2% | 19% | the site's boxes and relays | late start 69% | 500 Mbit/s 52%, 100 Mbit/s 39% |
| site batch encoded | 299 | 6.0 | 9.7 | 16.2 | 0.76 | 85% | 12% | 0% | 1% | 2% | its check | late start 98% | 500 Mbit/s 49%, 100 Mbit/s 39% |
| uploaded to the hubs | 299 | 11.6 | 14.4 | 19.9 | 4.56 | 8% | 1% | 0% | 30% | 61% | the hubs | late start 44%, waiting 43% | 15 Mbit/s 37%, 10 Mbit/s 27%, 500 Mbit/s 18%, 100 Mbit/s 18% |
| reduction started | 19 | 20.0 | 20.0 | 20.0 | 13.92 | 33% | 5% | 0% | 9% | 52% | the last batch, the round's check | late start 50%, waiting 30% | 500 Mbit/s 100%, machine 107 20%, machine 97 20% |
| shard reduced | 19 | 20.1 | 20.2 | 20.4 | 0.09 | 94% | 1% | 0% | 1% | 4% | former hubs, other groups | waiting 60%, more work 30% | 500 Mbit/s 100%, machine 107 20% |
| delta announced | 4000 | 20.5 | 20.5 | 21.0 | 14.36 | 3% | 1% | 0% | 7% | 89% | the batches, the reduction | late start 36%, waiting 31%, link 26% | 100 Mbit/s 42%, 500 Mbit/s 33%, 15 Mbit/s 19% |
| delta downloaded | 4000 | 22.5 | 23.7 | 27.2 | 1.98 | 13% | 28% | 0% | 29% | 30% | the peers upstream | waiting 57%, link 21%, slower machine 21% | 500 Mbit/s 41%, 100 Mbit/s 32%, 10 Mbit/s 21% |
| model rebuilt | 4000 | 22.9 | 24.3 | 27.8 | 0.35 | 30% | 69% | 0% | 1% | 0% | worker threads | late start 94% | 500 Mbit/s 42%, 100 Mbit/s 36% |
| model stored | 4000 | 23.0 | 24.4 | 28.9 | 0.06 | 27% | 53% | 19% | 0% | 0% | worker threads | late start 93% | 500 Mbit/s 40%, 100 Mbit/s 40% |
| voted | 3341 | 23.7 | 23.9 | 24.7 | 0.91 | 2% | 1% | 1% | 6% | 90% | a quorum's models, the proposal | late start 63%, waiting 32% | 100 Mbit/s 48%, 500 Mbit/s 33% |
| holds the result | 4000 | 24.0 | 24.4 | 28.9 | 0.28 | 5% | 8% | 17% | 6% | 64% | a quorum's votes, the commit | late start 91% | 500 Mbit/s 41%, 100 Mbit/s 39% |
| whole round | 4000 | 24.0 | 24.4 | 28.9 | 22.50 | 7% | 16% | 1% | 8% | 68% | all of the above | slower machine 34%, waiting 24%, link 19% | 500 Mbit/s 41%, 100 Mbit/s 39% |

| role | CPU s per round | busiest | messages sent | busiest |
| --- | --- | --- | --- | --- |
| coordinator | 2.67 | 2.67 | 1888 | 1888 |
| hub | 7.30 | 10.65 | 2032 | 2388 |
| other | 1.30 | 6.69 | 324 | 1637 |
| site root | 3.91 | 7.52 | 811 | 1676 |

| seconds | table 1 | table 2 |
| --- | --- | --- |
| from the parent's commit to the start of the reduction | 18.2 | 20.0 |
| of that, the mean upload | 3.3 | 4.6 |
| the tail, from 90% of the batches to the last | 5.2 | 5.5 |
| from there to the delta's announcement | 2.4 | 0.5 |
| from there to the commit | 4.5 | 3.4 |
| CPU of the median plain box; site root; hub | 1.7; 4.7; 9.6 | 1.3; 3.9; 7.3 |

| fault, where the median round without one took 24.5 s | seconds |
| --- | --- |
| delay by a killed hub | 1.5 |
| F2, 34% cut off for 43 s: its round; the worst until all held the latest round; that catch-up | 30.2; 27.9; 19.2 |
| F3, 32% without power for 40 s: its round; the worst after the restart; the catch-up | 40.7; 42.7; 32.3 |

In the round of 42.7 s, the disk of one VM also hung for over 32 s. Two live hubs were replaced as too slow, in rounds 8 and 15.

### At the 300 s period
6 to 66 s of training. One measured round, which **passed the checker.** It opened about 215 s after its parent's commit. Each trainer had a history of one training, where a running fleet has 20.

| measure | value |
| --- | --- |
| peers; machines; cores | 4000; 125; 1000 |
| limit, s | 6.48 |
| limit of the links: upload + download, s | 4.42 + 2.06 |
| of the cores: median; slowest machine, s | 0.59; 0.97 |
| of the median disk, s | 0.59 |
| update latency p50 / p99, s | 21.9 / 31.1 |
| the same from the start of training, s | 58.1 / 91.2 |
| updates in their first round | 100.00% |
| machines: cores busy | 8% (6% to 13%) |
| machines: time stolen | 4% (0% to 27%) |
| machines: slowdown | 1.00 (0.51 to 2.76) |

| phase | count | 50% | 90% | last | mean s | computing | run queue | disk | link | waiting | for | why the last 10% were last | where they were |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| plan received | 3393 | 0.8 | 0.9 | 1.3 | 0.69 | 20% | 67% | 12% | 0% | 2% | a quorum's promises | busy machine 41%, late start 17%, disk 16% | 500 Mbit/s 53%, 100 Mbit/s 35% |
| trained, handed in | 4000 | 218.3 | 222.5 | 230.8 | 216.95 | 1% | 0% | 0% | 0% | 99% | the schedule, the trainer | waiting 96% | 100 Mbit/s 48%, 500 Mbit/s 47% |
| encoded, acknowledged | 4000 | 219.2 | 223.2 | 231.4 | 0.80 | 50% | 4% | 1% | 3% | 42% | the second copy | late start 99% | 500 Mbit/s 47%, 100 Mbit/s 47% |
| site batch complete | 301 | 223.3 | 228.8 | 232.4 | 15.21 | 7% | 1% | 0% | 0% | 92% | the site's boxes and relays | waiting 67%, late start 27% | 500 Mbit/s 60%, 100 Mbit/s 40% |
| site batch encoded | 301 | 224.1 | 229.6 | 233.3 | 0.79 | 88% | 5% | 0% | 2% | 5% | its check | late start 100% | 500 Mbit/s 57%, 100 Mbit/s 43% |
| uploaded to the hubs | 301 | 225.9 | 230.4 | 233.8 | 1.95 | 6% | 0% | 0% | 76% | 18% | the hubs | late start 97% | 500 Mbit/s 57%, 100 Mbit/s 40% |
| reduction started | 19 | 234.1 | 234.2 | 234.2 | 13.51 | 29% | 4% | 0% | 9% | 58% | the last batch, the round's check | waiting 50%, late start 50% | 500 Mbit/s 100%, machine 54 50%, machine 66 50% |
| shard reduced | 19 | 234.2 | 234.4 | 234.6 | 0.11 | 80% | 2% | 0% | 0% | 17% | former hubs, other groups | waiting 100% | 500 Mbit/s 100%, machine 53 50%, machine 68 50% |
| delta announced | 4000 | 235.2 | 235.2 | 235.7 | 16.24 | 2% | 0% | 0% | 6% | 91% | the batches, the reduction | waiting 38%, late start 36%, link 18% | 100 Mbit/s 38%, 500 Mbit/s 36%, 15 Mbit/s 16% |
| delta downloaded | 4000 | 238.1 | 239.4 | 241.6 | 2.87 | 14% | 44% | 0% | 21% | 21% | the peers upstream | waiting 60%, slower machine 16% | 500 Mbit/s 50%, 100 Mbit/s 21%, 15 Mbit/s 15% |
| model rebuilt | 4000 | 238.5 | 239.8 | 243.0 | 0.37 | 28% | 70% | 0% | 1% | 0% | worker threads | late start 94% | 500 Mbit/s 48%, 100 Mbit/s 28% |
| model stored | 4000 | 238.6 | 240.0 | 243.8 | 0.07 | 31% | 58% | 10% | 0% | 1% | worker threads | late start 100% | 500 Mbit/s 48%, 100 Mbit/s 28% |
| voted | 3268 | 239.7 | 239.8 | 242.2 | 1.19 | 2% | 0% | 1% | 4% | 93% | a quorum's models, the proposal | late start 60%, waiting 34% | 500 Mbit/s 40%, 100 Mbit/s 37% |
| holds the result | 4000 | 239.9 | 240.3 | 243.8 | 0.36 | 5% | 8% | 14% | 7% | 66% | a quorum's votes, the commit | late start 78% | 500 Mbit/s 48%, 100 Mbit/s 28%, 15 Mbit/s 16% |
| whole round | 4000 | 239.9 | 240.3 | 243.8 | 239.53 | 1% | 1% | 0% | 1% | 97% | all of the above | link 33%, slower machine 23%, waiting 20% | 500 Mbit/s 48%, 100 Mbit/s 28%, 15 Mbit/s 16% |

| role | CPU s per round | busiest | messages sent | busiest |
| --- | --- | --- | --- | --- |
| coordinator | 13.04 | 13.04 | 7991 | 7991 |
| hub | 10.20 | 15.49 | 3083 | 3700 |
| other | 2.54 | 10.03 | 1150 | 9763 |
| site root | 5.30 | 11.58 | 1895 | 3250 |

**The p99 of 31.1 s misses the target of 30,** and 91.2 s from the start of training meet theirs of 95. The median update waits 12.5 s for the last hand-in, 3.3 s more for the last batch, and 5.8 s for the rest of the round.
Six live hubs were replaced while the fleet was idle or training, the last about 14 s before the opening. I did not trace why. The coordinator's 13 s of CPU are for the whole period, and include its own update.

## What stands in the way
The back-to-back round is at 3.7 times its limit, and misses 15 s. Everything after the close has shrunk, and the collection, which is 20 of the 24 s, has not.

1. **Every site waits for the slowest hub.** A site with 500 Mbit/s uploads for 3.4 s what its link carries in 0.1 s. A hub has used 6.4 s of CPU by the close, and the busiest 8 to 11 s, while 31 other peers share its 8 cores.
   A quarter of its samples are in `VectorFiles._verify_chunks`, and a tenth in TLS handshakes. In 3 of the 5 rounds, a hub was on a VM that was twice as slow as the median. That this hub sets the uploads' duration is my inference: the record has no time per shard.
2. **Acknowledgements wait for their relay.** Hubs are no longer relays: 3 updates had one as their replica, against 124. But **the waits of over 4 s rose from 130 to 647** of about 19,800, and the waiting share of that phase from 17% to 41%.
   A relay now adds each input as it arrives, which may delay its answers. The comparison below shows that the code doubled this wait, so the slower VMs are not the only cause.
3. **The last batch comes from a slow machine or the largest site.** In 3 rounds it was from a VM with a slowdown of 1.8 to 2.5, in one from a site of 87 boxes, and in one from a VM whose boxes all handed in only after 16 s.
   The round waited for each of them.
4. **Four boxes share a core,** and all encode at the same instant. The run queue has 38% of the time to the acknowledgement, and 69% of the rebuild. A real box has cores of its own.

The next measurement should time each shard of an upload.

## The two commits on the same machines
Question: did the changes between the tables slow the acknowledgements and the uploads, or did the slower VMs? `sites-200` at 80 MB needs 50 cores to stay at 4 peers per core.

7 VMs without added delay or NAT, three alternated runs of each commit, rounds 2 to 5, 10 core-hours. All six passed the checker. The slowest VM's slowdown was 1.2 to 1.5, except in the first two runs of `63ef3466`, with 2.0 and 1.6.

| seconds, per run | `d61e884c` | `63ef3466` |
| --- | --- | --- |
| median round | 11.9, 10.6, 12.5 | 12.0, 9.9, 10.0 |
| from the hand-in to the acknowledgement, mean of the first 90% | 2.3, 2.1, 2.3 | 2.5, 2.2, 2.2 |
| the wait for the relay in that phase, mean of all | 0.63, 0.48, 0.57 | 1.23, 0.97, 0.98 |
| encoding the site's batch | 0.88, 0.79, 0.89 | 0.64, 0.55, 0.56 |
| upload | 1.04, 1.08, 1.01 | 1.04, 1.01, 1.02 |
| download | 1.59, 1.31, 1.49 | 1.24, 0.97, 1.14 |

The new code is faster in the round, but **its relays answer twice as late,** which uses up what the boxes save on the run queue. The uploads are equal, but 20 sites do not load a hub as 300 do, so that part of the question stays open.
