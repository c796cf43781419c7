# Simulating 4,000 and 10,000 peers

The goal was the 4,000-peer fleet with 80 MB transfers through a day of outages, and 10,000 peers. The current figures are in
[Performance](../docs/performance.md). All CPU times here are from a 32-core VM with a load average of 100 to 400, so they are high and noisy.

## The estimate was wrong by a factor of four

A peer sends about 3,000 messages in a 300 s round. On 200 peers: 1,160 pulses, 420 adverts, 250 caches, 220 reports, 260 offers
and their answers, and 420 pieces, chunks and their answers. At a guessed 10 to 15 µs a message plus timers, a round of 4,000
peers would cost 270 s, and a day 24 hours of CPU. The measured cost was 70 to 120 µs a message, timers included. The profile is
flat, with no function above 13%. The likely cause is cache misses, since each event belongs to another peer in a heap of
gigabytes. Moving the runs to idle cores changed nothing.

| change | gain |
| --- | --- |
| Python 3.14 from conda-forge instead of 3.11 from pyenv, built without PGO | 120 to 75 µs per message, 1,000 peers |
| huge pages (`PYTHONMALLOC=malloc GLIBC_TUNABLES=glibc.malloc.hugetlb=1`) | 120 to 97 µs on 3.11. On 3.14, 51 to 41 µs in the start, and nothing later |
| one placement ring for all peers | 97% of the profile of a 10,000-peer start |
| one decoded and validated record for all peers; equal files share their bytes | not timed alone; otherwise O(peers²) in time and memory |
| checkers without scans of all hosts, views from 20 peers, faults applied in batches | not timed alone; otherwise O(peers²) a round |
| events in time buckets, frames delivered without the run queue | not timed alone; traces are unchanged |
| a poll's nonces as bytes, not a frozenset that every peer decodes ten times and keeps | 3.1 to 1.2 GB after a 4,000-peer start, together with the shared ring |
| automatic young collections, or none, instead of one every 10 virtual seconds | nothing: 29.8 and 25.8 s against 27.1 s on 500 peers, and memory grows without any |

## What to give up

| option | CPU per round | keeps | loses |
| --- | --- | --- | --- |
| 4,000 peers, defaults | 1,000 s and more | everything | duration |
| 4,000 peers, 10 s heartbeat, pieces 8 times larger | 200 to 400 s | the fleet and its bytes | timeouts, message counts |
| 300 peers in 29 sites, the same | 13 s | a continuous day would fit | the load on the hubs |
| 576 peers in all 300 sites, 20 hubs, the same | 50 s | every site link and the hubs' load | the size of the overlay and the sites |
| delivering each flooded pulse once per peer | not built | | the production code's handling of duplicates |

No single option is enough, so the first, second and fourth were all run. The fourth showed the worst
defect within minutes, because it came from the number of sites and not of peers.

## Defects found

**One lost hub replaced all of them.** After F1, 300 sites resend a slice to the one new hub, and each gets 1/300 of its
downlink. The pacer took that for the rate of its own uplink. Fast sites then declared themselves too slow for a hub, their
hubs were replaced, and everyone resent again: more than 40 replacements and two resigned coordinators in 67 s, at default
settings. Now a lone request in flight does not lower the estimate, and the estimate stays above a quarter of the recent peak
throughput, which halves every 32 MB. The first rule alone cannot cover several new hubs at once, and was not run alone. A peak
of single samples was rejected, since a shaper's burst would inflate it. With both rules, losing one hub or three caused one
change of plan, and the round committed at 150 s against 144 s without a fault. One peer was still marked slow for a moment.

**Replacement hubs on 10 Mbit/s links.** A 300-peer run missed P5 in F2, with a gap of 642 s at a 10 s heartbeat. A rerun with
logs took another course and met P5, but ended that round with hubs on 10, 10 and 15 Mbit/s: past the well-connected sites, the
ranking was random. Peers are now ranked by how far their link is below the threshold.

**A coordinator on 15 Mbit/s.** In one 4,000-peer start, a slow peer ranked itself first and won the ballot. 115 s after its
proposal, the fleet had 4 of 10 chunks. A peer that is not well connected now waits one more heartbeat before it stands.

## Seen and left

- A peer on a minority side redials a link every heartbeat and starts an election every 5 s. In F2 on 1,000 peers, the fleet's
  mean rose to 3,900 messages a round, and the busiest peer's to 36,000.
- A returning site's high attempt number makes the whole fleet repeat the open round's election. The coordinator stays.
- The record (103 KB) is written to the state file with each promise and vote: 0.12 GB a day, against 76 GB of vectors.
- Pulses are 40% of all messages, and 8 of 9 arrive at a peer that already has them.

## Results with the data path of release 0.2.4

No continuous day fitted, so 72 independent segments of 3 to 6 rounds, with a 10 s heartbeat and pieces 8 times larger, made up 298 rounds in 38 CPU-hours. They had 13 of F1 to F3, 421 small outages
and no violation; 10 segments ran until their audit. A segment needs 4 to 7 GB of memory at 4,000 peers, and 17 GB at 10,000. The p99 update latency was 342 s, and a site's link carried 1,382 GB a month.

`--dense-outages` interrupts the downloads of the 30 Mbit/s sites, which need 21.3 s for a model, again and again. The longest of 20,618 catch-ups took 43 s. With a 10 s heartbeat the longest of 1,544 took 55 s,
since a dead link then takes 32 s to notice. That is why `init` warns of such a heartbeat.

In two runs of 4,000 peers, 12 single peers and 8 sites could each reach only one member. They found it in 1 to 18.5 s, and held the latest round after 8 to 51.5 s. A scan takes 4.2 s more for each 1,000 members beyond 4,000.

## The benchmark, and what it hides

```sh
python -m benchmarks.scale run OUTPUT.json --rounds 4 --fault F1 --daily-outages
python -m benchmarks.scale summarize *.json    # pools runs, finished or not
```

The fleet is `benchmarks/fleets/sites-4000.csv`: 300 sites at their true link rates and round-trip times, a 1 Gbit/s LAN, and transfers of 80 MB. Training takes 6 to 66 s.
The first round of all 4,000 peers took over 20 minutes of CPU, so **no day of the whole fleet has been simulated** with the current data path.

| outage | what happens |
| --- | --- |
| `--daily-outages`: site power, link drop, box power | 30, 150 and 300 a day at random times, for a median of 600, 60 and 90 s. These rates are assumptions. |
| F1 | A hub or the coordinator loses power while it holds shards. |
| F2 | 45% of the peers, with the coordinator and half of the hubs, are cut off until 30 s after the others commit. |
| F3 | Sites with 30% of the peers lose power, and all return at the next commit, as the hubs rotate. |

| simplification | effect |
| --- | --- |
| Callbacks take no time, and disks 2 ms per operation | No CPU or flash limit shows. Signatures are keyed hashes. |
| A model of a few KB stands for the true size | Link time, windows, pieces and chunks have their true size. Blocks are 128 KiB instead of 32 KiB. |
| `--max-site-size 2` | Site links carry their full bulk traffic, but the overlay, the records and the relay trees are small. |
| `--request-factor` and `--heartbeat`, which save CPU time | Larger requests spread more slowly, and failures are noticed later. |
| Sampled checks | P4 is checked at each new round and every 5 heartbeats, and each record on about 20 peers. `--time-limit` ends a run without the audit of its weights. |
| Links have no queue or loss | Frames of up to 1,500 bytes pass bulk traffic. |
