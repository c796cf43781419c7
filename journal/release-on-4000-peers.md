# Release 0.4.0 on separate machines

This answers questions 4 to 6 of [Where the time goes](where-the-time-goes.md), with the same method: real processes on **separate machines**, VMs of 8 cores in 6 groups,
round trips of 20 to 70 ms between groups, true link rates, default timeouts, `compact`, and the 148 sites of 15 Mbit/s or less behind NAT. Each cluster had other VMs, so a comparison of two runs mixes code and machines.

## A diagnostic run before the last changes
Commit `50254433`, 4,000 peers with 80 MB on 125 VMs, back to back. One run, which passed the checker and cost 112 core-hours.
Rounds 1 to 6 took 42.5, 20.0, 17.4, 17.6, 19.7 and 20.5 s, the last under the profiler. Table 2 had 23.9 s. A throwaway wrapper timed each shard of each upload.

| round | 2 | 3 | 4 | 5 |
| --- | --- | --- | --- | --- |
| the median batch is at the hubs, s | 11.9 | 8.6 | 8.8 | 11.2 |
| the same if the hubs took no time: encoded, plus its link, plus 0.5 s | 8.2 | 7.5 | 7.0 | 7.2 |
| the last batch | 16.2 | 14.5 | 14.7 | 16.8 |
| the same if the hubs took no time | 16.4 | 14.5 | 14.6 | 15.8 |
| a fast site's shard on its median hub; on its slowest | 0.9; 3.4 | 0.6; 1.7 | 0.6; 2.1 | 0.6; 4.4 |
| share of the fast sites for which one hub was last | 83% | 89% | 71% | 97% |
| slowdown of that hub's VM | 1.34 | 1.46 | 1.36 | 1.56 |

- **The inference of table 2 was right, and its rank was wrong.** Every site does wait for one hub, which in rounds 2 and 5 was computing or runnable throughout. But faster hubs would have closed these rounds at most 1 s earlier.
  So I did not spend another 40 core-hours on a fleet with 41 hubs in two groups.
- **One to three sites end the collection,** 4.6 s after 90% of the batches. Most have 28 to 63 boxes, on a VM with a slowdown of 1.5 to 2.0. Their last acknowledgement comes at 8 to 10 s,
  the root's sum takes 2 s more, its encoding 1.3 to 1.7 s, and a slow link up to 4.2 s.
- **A late download becomes the next round's last batch.** In round 3, one box of a site with 63 waited 10.1 s for its delta without computing. It handed in at 8.8 s in round 4, which waited for it.
- A hub's event loop used 2.2 to 4.5 s of CPU per round, and 29% of its samples were in TLS handshakes. A plain box had 24% of its workers' samples in `copy_buffer`.

## The release's runs
Commit `d54d26e9`. Five fleets ran on one cluster of 125 VMs, the last two side by side, for 675 core-hours. One run each, and **all passed the checker.** Three small fixes landed afterwards, and were not measured.
With the diagnostic run and the two of 400 peers, the total is 809 core-hours. Starting the VMs takes 2.5 minutes, and collecting a fleet's results up to one.

Every fleet has `settings.precision=compact` and `fleet.nat_max_uplink_mbit=15`. [The earlier runs](round-of-4000-peers.md#how-to-run-80-mb-at-4-peers-per-core) describe the procedure.
A power loss here kills the processes without closing their connections, and keeps unsynced writes.

### At the 300 s period
`stragglers-4000.toml`, shortened: `load.first_straggler_round=4`, and one of each fault in round 4. So that round has 0.5% of the trainers hung and 0.5% five times slower, a site of 6 boxes at 1 Mbit/s,
and a hub that runs a third of the time. Shortly before its opening, a site of 11 boxes and one more box lose power, and a site of 8 is cut off, each for 60 s.

| round | trainings in each history | latency p50 / p99 / max, s | p99 from the start of training, s | in their first round |
| --- | --- | --- | --- | --- |
| 2 | 1 | 21.8 / **31.8** / 38.5 | 91.4 | 100% |
| 3 | 2 | 18.2 / 26.1 / 30.0 | 86.2 | 100% |
| 2 and 3 | | 20.1 / **30.6** / 38.5 | 89.9 | 100% |
| 4, the 98.2% of the boxes that nothing affected | 3 | 24.0 / 31.9 / 37.0 | | 100% |
| 4, all | 3 | 24.0 / 32.5 / 109.0 | 92.8 | 98.2% |

**The first timed round misses 30 s, and the second meets it.** The [schedule's model](timed-training.md) predicts that a longer history shortens it, but two rounds do not show a steady state.
Round 2 also lost 3 s to a site that uploaded its batch twice. No hub was replaced in rounds 2 to 4, where table 2 lost six. The coordinator used 7.1 s of CPU in round 3, against 13.0.

**Every late update that the check covered was included:** the 6 of the slow site, the 8 of the site that was cut off, and 8 of slow trainers. So each site's included share is 100%, and those two had none in its first round.
I closed round 5 with `config set` after 76 s, to save a period, so their latency is shorter than it would be. Six more slow trainings ended after the collection had begun, and were not checked.
The 12 killed boxes lost their training, and 31 were hung or still training.

In that idle fleet, `hubfleet members` took 1.5 s, and `status`, `rounds` and `sites` 0.7 s each.

### Back to back
28 rounds. Rounds 1 and 2 took 16.1 and 14.6 s as one machine saw them, and round 2 replaced a live hub as too slow. Rounds 3 to 7 took 14.2, 23.9, 18.0, 18.1 and 18.9 s.

| measure | value |
| --- | --- |
| peers; machines; cores | 4000; 125; 1000 |
| seconds per round, 3 to 7 | 18.1 (14.2 to 23.9) |
| limit, s | 6.48 |
| round over limit | 2.8 |
| limit of the links: upload + download, s | 4.42 + 2.06 |
| of the cores: median; slowest machine, s | 0.47; 0.72 |
| of the median disk, s | 0.58 |
| update latency p50 / p99, s | 17.4 / 24.1 |
| the same from the start of training, s | 17.4 / 24.2 |
| updates in their first round | 99.73% |
| machines: cores busy | 31% (24% to 40%) |
| machines: time stolen | 3% (0% to 49%) |
| machines: slowdown | 1.00 (0.72 to 2.88) |

| phase | count | 50% | 90% | last | mean s | computing | run queue | disk | link | waiting | for | why the last 10% were last | where they were |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| plan received | 3333 | 0.6 | 0.6 | 0.8 | 0.47 | 21% | 78% | 1% | 0% | 0% | a quorum's promises | late start 43%, busy machine 26%, more work 18% | 500 Mbit/s 53%, 100 Mbit/s 34% |
| trained, handed in | 3993 | 1.3 | 2.2 | 6.4 | 0.99 | 22% | 77% | 0% | 0% | 0% | the schedule, the trainer | late start 72%, busy machine 19% | 100 Mbit/s 37%, 500 Mbit/s 36%, 10 Mbit/s 19% |
| encoded, acknowledged | 3993 | 3.1 | 4.7 | 10.7 | 1.86 | 21% | 43% | 1% | 1% | 34% | the second copy | waiting 41%, late start 37% | 500 Mbit/s 46%, 100 Mbit/s 41% |
| site batch complete | 298 | 3.6 | 6.1 | 11.8 | 0.64 | 67% | 10% | 2% | 6% | 16% | the site's boxes and relays | late start 43%, more work 30%, waiting 17% | 500 Mbit/s 61%, 100 Mbit/s 29% |
| site batch encoded | 298 | 4.1 | 6.5 | 13.5 | 0.46 | 89% | 8% | 0% | 1% | 1% | its check | late start 100% | 500 Mbit/s 54%, 100 Mbit/s 30% |
| uploaded to the hubs | 298 | 7.0 | 8.3 | 17.9 | 2.37 | 6% | 0% | 0% | 56% | 38% | the hubs | late start 53%, link 47% | 10 Mbit/s 32%, 15 Mbit/s 28%, 100 Mbit/s 21%, 500 Mbit/s 19% |
| reduction started | 19 | 15.7 | 15.7 | 15.7 | 12.65 | 26% | 1% | 0% | 11% | 62% | the last batch, the round's check | late start 40%, waiting 40%, link 20% | 500 Mbit/s 100%, machine 50 30%, machine 122 20%, machine 6 20% |
| shard reduced | 19 | 15.8 | 15.8 | 15.8 | 0.16 | 62% | 2% | 0% | 2% | 34% | former hubs, other groups | waiting 70%, more work 20% | 500 Mbit/s 100%, machine 9 20% |
| delta announced | 4000 | 15.9 | 15.9 | 16.2 | 13.08 | 2% | 0% | 0% | 8% | 90% | the batches, the reduction | late start 38%, waiting 34%, link 20% | 500 Mbit/s 42%, 100 Mbit/s 39% |
| delta downloaded | 4000 | 17.4 | 18.5 | 22.2 | 1.50 | 13% | 22% | 0% | 37% | 27% | the peers upstream | waiting 50%, link 36% | 10 Mbit/s 39%, 100 Mbit/s 34%, 500 Mbit/s 23% |
| model rebuilt | 4000 | 17.7 | 19.0 | 22.7 | 0.30 | 29% | 70% | 0% | 0% | 0% | worker threads | late start 97% | 10 Mbit/s 39%, 100 Mbit/s 33%, 500 Mbit/s 24% |
| model stored | 4000 | 17.7 | 19.1 | 22.9 | 0.06 | 26% | 66% | 7% | 0% | 0% | worker threads | late start 100% | 10 Mbit/s 39%, 100 Mbit/s 33%, 500 Mbit/s 24% |
| voted | 2994 | 17.9 | 18.0 | 18.3 | 0.41 | 3% | 1% | 1% | 8% | 86% | a quorum's models, the proposal | late start 88% | 500 Mbit/s 47%, 100 Mbit/s 38%, 15 Mbit/s 15% |
| holds the result | 4000 | 18.1 | 19.1 | 22.9 | 0.19 | 6% | 15% | 14% | 4% | 61% | a quorum's votes, the commit | late start 100% | 10 Mbit/s 39%, 100 Mbit/s 33%, 500 Mbit/s 24% |
| whole round | 4000 | 18.1 | 19.1 | 22.9 | 18.55 | 7% | 14% | 1% | 9% | 70% | all of the above | link 40%, slower machine 19%, waiting 18% | 10 Mbit/s 39%, 100 Mbit/s 33%, 500 Mbit/s 24% |

| role | CPU s per round | busiest | messages sent | busiest |
| --- | --- | --- | --- | --- |
| coordinator | 2.92 | 2.92 | 2353 | 2353 |
| hub | 5.31 | 6.84 | 2014 | 2324 |
| other | 1.02 | 4.16 | 318 | 1585 |
| site root | 2.62 | 4.60 | 931 | 1708 |

| event | rounds | seconds |
| --- | --- | --- |
| A hub is killed while it holds 201 updates; it restarts | 8; 9 | 16.2; 21.0 |
| A hub freezes; it resumes | 10; 11 | 18.7; 20.5 |
| F2: 34% are cut off for 40 s; the heal | 12 to 14; 15, 16 | 13.7, 13.5, 13.0; 16.4, 22.2. All held the latest round after 22.0 |
| F3: 32% lose power for 35 s, with the coordinator, 16.7 s into the round; the restart | 17, 18; 19 to 21 | 27.2, 18.2; 20.6, 22.6, 24.0. All held the latest round after 28.3, with the processes' start |
| `model pin 5` | 22 to 24 | 9.7 with only 35 updates, 30.1, 16.7 |
| `members update --hub-count 41` | 25; 26 to 28 | 14.8; 16.9, 15.9, 16.7 |

The rounds without a fault vary by more than a lost hub costs, so these only bound that delay.

**The pin** committed 12.7 s after the command started. A script polled each box's `model.json`, and then hashed its model: half served round 5 after 22.3 s, 99% after 37.6 s, and all after 46.6 s.
The last were behind 30 Mbit/s, where 80 MB need 21 s.

**41 hubs in two groups** cut a hub's CPU from 5.3 to 3.4 s, and the median upload of a site with 500 Mbit/s from 1.1 to 0.6 s. But 90% of the batches were in at the same time, 8.4 against 8.3 s,
and the exchange of partial sums lengthened the step from the close to the announcement from 0.2 to 1.5 s. The median of 16.7 s is within the other rounds' range, and its tail was on other VMs. So this shows no gain.

### 1 MB
4,000 peers on all 125 VMs took **2.7 s** per round (2.4 to 3.2 in rounds 4 to 15), with 99.44% of the updates in their first round, and 0.63 s of the coordinator's CPU.
Then 10,000 peers ran on 89 VMs (`--group-size 15`) beside 4,000 on 36 (`--group-size 6`), both with 14 per core. The partition and the power loss hit both at once.

| rounds 4 to 10 | 4,000 | 10,000 | ratio | target |
| --- | --- | --- | --- | --- |
| seconds per round | 6.5 (5.2 to 8.0) | 7.5 (6.1 to 8.3) | 1.2 | 1.5 |
| updates in their first round | 99.93% | 99.13% | | 99% |
| coordinator: CPU s; messages | 0.80; 902 | 1.22; 1,208 | 1.53; 1.34 | 1.58 |
| median hub | 0.80; 602 | 1.17; 789 | 1.46; 1.31 | 1.58 |
| busiest hub | 1.04; 787 | 1.57; 1,054 | 1.51; 1.34 | 1.58 |
| busiest site root | 0.54; 670 | 0.62; 883 | 1.15; 1.32 | 1.58 |
| median other peer | 0.15; 140 | 0.18; 164 | 1.2; 1.17 | 1.58 |
| busiest other peer | 0.52; 732 | 0.63; 1,387 | 1.21; **1.89** | 1.58 |

| seconds | 4,000 | 10,000 | ratio, with a target of 1.5 |
| --- | --- | --- | --- |
| the round of a killed hub; a frozen hub; a killed coordinator | 5.8; 7.8; 7.5 | 10.2; 11.5; 8.2 | **1.8**; 1.5; 1.1 |
| F2, a third cut off for 35 s: its round; the worst after the heal | 5.8; 7.5 | 9.5; 15.8 | **1.6**; **2.1** |
| its catch-up | 10.0 | 16.4 | |
| F3, a third without power for 30 s: its round; the worst after the restart | 11.7; 10.3 | 7.9; 8.7 | 0.7; 0.8 |
| its catch-up, with the start of 112 processes per VM | 19.9 | **25.9** | |

Each ratio compares two single rounds. Against their own medians, the F3 rounds of 4,000 peers miss the limit of 1.5, as does the round after the heal at 10,000, and the frozen hub at 10,000 cost 4 s against a target of 3.
In the round of the killed coordinator at 10,000, the record has none of the 31 hubs that were planned, although 30 were live. I traced neither that nor the busiest peer's messages.

### Grey failures on 400 peers
`grey-400.toml` on 13 VMs in 5 groups, with 4 MB and a 20 s period. For rounds 6 to 9, a hub runs 4% of the time, a site of 31 boxes has a quarter of its 15 Mbit/s, and three sites of 5 flap every 6 s, without a satellite's delay.
Both runs passed the checker, and included every update.

| commit | round 6, s | the others' latency p99 in rounds 3 to 5; in rounds 6 to 9, s | their late updates |
| --- | --- | --- | --- |
| `28a93fa1` | 29.5 | 2.6 to 3.1; 12.2, 11.7, 2.9, 3.1 | 0 |
| `d54d26e9` | **30.5** | 2.5 to 2.9; 13.2, **27.4**, 8.0, 3.2 | 20 in round 7 |

**The release misses the limit of 10 s:** by 0.6 s in the round, and by 15 s for 20 boxes. Those are the other boxes of the starved box's site, whose batch missed round 7.
No ping found the starved hub in either run. The senders' reports replaced it about 12 s after its fault began, and the round then waited 4 to 6 s more.
`79fa7375`, between the runs, was meant to shorten that wait. It did not here, and I did not trace why.

## What holds the system back most
**A round waits for the last 1% of its boxes, and those are on the slowest machines.** 90% of the batches are at the hubs after 8.3 s, and the round closes after 15.7 s. Everything after the close takes 2.4 s.

| back-to-back round | 3 | 4 | 5 | 6 | 7 |
| --- | --- | --- | --- | --- | --- |
| the close, s | 11.5 | 21.6 | 15.7 | 15.1 | 15.9 |
| the last batch of the sites with no VM of a slowdown of 1.5 or more, s | 10.6 | 9.5 | 11.8 | 10.2 | 10.4 |
| such VMs, of 125 | 9 | 7 | 9 | 10 | 13 |
| the slowdown of the last site's VM | 2.3 | 2.1 | 3.0 | 3.5 | 2.7 |

Without those VMs the rounds would have taken about 12 to 14 s. That is an estimate, and no measured figure: a real fleet has slow boxes too, although seldom four on one core, or a whole site of them.

1. **A slow site does its work in series.** The acknowledgements, the root's sum, its encoding and the upload each take two to three times as long, and 10 Mbit/s add 4 s at the end.
2. **In rounds 4 and 7, the last site uploaded its whole batch twice.** Its root began again 2.2 s and 0 s after the first upload had ended, with the same size, and the close followed the second upload in round 4. I did not trace why.
3. **Four boxes share a core.** The median batch is encoded after 4.1 s, where the limit of the cores is 0.5 s. The run queue has 77% of the hand-in, and 43% of the acknowledgement.

The hubs are no longer a cause: a fast site uploads for 1.1 s, where it took 3.4 s in table 2.
