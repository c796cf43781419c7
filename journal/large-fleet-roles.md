# The roles of a large fleet

## Problem
With 4,000 real peers in 300 sites and a 1 MB model, a round took 8.2 s against a link bound of 1.1 s, and the coordinator used 4 to 6 s of CPU.
Every site opened a connection to each of 20 hubs, the coordinator was one of them, and it verified every signature, again after each failover.
So each hub's handshakes and messages grew with the sites, and the coordinator's CPU with the peers. The goal is the square root.

## Design
All of it applies from 16 hubs on. Below that, the coordinator's shard is over 6% of the hubs' links, and an extra hop costs more than it saves.

- **Hub groups.** The reduction already added partial sums of batches with different shard maps, for late batches. Now that is the usual case: a site uploads to one group.
  A hub has `sites / groups + 2 * groups` connections, least at `sqrt(sites / 2)` groups. The partial sums follow the close, so they are limited to 4 MiB per hub.
  **An 80 MB model therefore has one group,** and each hub still hears every site. Its decoding then outweighs the handshakes (estimated).
- **Signatures at the hubs.** A site submits through one hub, which verifies each manifest once per round and keeps one request to the coordinator in flight.
  The cost: a hub that runs modified code can list an update under another name, as only the coordinator could before.
- **No shard at index 0,** in `split_into_shards`, so a record still lists all hubs. Dropping the coordinator from the record's hubs would have changed the next election at the commit.
- **The round's inputs go to 8 hubs.** They are 40 bytes per peer, and only a successor reads them.
- **The plan follows a quorum of promises.** It waited up to 1 s for all, which helps peers that share a disk. Site roots dial their hubs at the first heartbeat.
- **Elections.** Five slow coordinators in a row came from one site. The last hubs' sites now rank lower, and so does a coordinator whose event loop has stalled.
  That status lowers the rank and does not exclude: on one busy machine every peer has it.

## CPU of the production state machines
`python -m experiments.round_costs`, in ms per round, the median of 3 alternated runs on a busy machine. It omits TLS, the sockets and the signatures.

| step | 4,000 before | after | 10,000 before | after | change |
| --- | --- | --- | --- | --- | --- |
| coordinator: signatures, at 0.31 ms each (computed) | 1,260 | 0 | 3,150 | 0 | 66 and 101 on each hub |
| coordinator: 5 responses per peer | 147 | 64 | 648 | 193 | one pass over the flags, no scan of all sites per event |
| coordinator: submissions | 148 | 120 | 566 | 182 | the same, and cached hub rates |
| coordinator: close | 315 | 95 | 896 | 278 | limits on arrays, and a fast test for ordinary updates |
| coordinator: shard requests and proposal | 26 | 19 | 109 | 56 | |
| each relay: grouping its inputs | 55 | 7 | 200 | 18 | limits on arrays |
| each peer: decoding and checking the record | 7 | 3 | 22 | 8 | keys as bitmaps |

The new limits gave the bits of the old ones in 9,000 random rounds. **The coordinator's remaining 0.3 s and 0.7 s are linear,** at 70 µs per peer, and so are the 8 ms of each peer.
The record has 165 and 413 KB, and encoding the state file with it takes 1 to 2.5 ms, before the settled keys reach their 145 and 360 KB. Neither is the limit at 10,000, so the record keeps its format.

## Simulated
`python -m benchmarks.scale run OUT --model-bytes 1e6 --round-period 0 --training-time 0 --max-site-size 2 [--peers 10000]`: all sites and hubs, with two peers per site.
One seed, rounds 3 and later. The later columns include the failure detector's pings, which the first lacks.

| per round | 300 sites, before | 300 sites | 765 sites |
| --- | --- | --- | --- |
| coordinator: handshakes | 139 to 288 | 47 to 50 | 53 to 71 |
| coordinator: signatures | 580 | 2 to 3 | 2 to 4 |
| coordinator: messages | 1,561 to 1,674 | 1,606 to 1,903 | 2,672 to 3,796 |
| busiest hub: handshakes | 286 to 295 | 82 to 91 | 131 to 142 |
| busiest hub: messages | 2,067 to 2,106 | 1,264 to 1,648 | 1,573 to 1,905 |
| round, s | 2.4 to 2.5 | 2.2 to 2.3 | 3.95, 2.6, 2.5 |

The square root of the fleets' ratio is 1.58. In the medians, the round grows by 1.14, a hub's handshakes by 1.53 and its messages by 1.42. **The coordinator's messages grow by 1.78.**
In a run with 87 sites, most of them were pings and heartbeat responses. In round 3 with 765 sites, 98% of the batches had arrived after 1.34 s, as with 300, and the last after 2.71 s. That straggler was not traced. Round 2 takes twice the median in every run, also before.
The simulator charges no time for CPU, so it shows the price of the groups, 0.3 to 0.45 s for Reduce, and not their gain. All 4,000 peers needed over 20 CPU minutes for round 1,
in which the busiest hub verified 264 signatures, with 98 handshakes. 25 seeds of random faults passed with 2 hubs counting as a large plan.

## The burst of 8,161 messages
After a hub's death, one peer that was no hub had sent 35 times the median. It reproduces with 60 simulated sites: 2,557 and 2,222 messages from two peers, against 141.
Every site retries the dead hub twice a second, through the heartbeat tree. The hub's parent there tries a random neighbour, whose route leads back to the parent, until the 16 hops are used.
A request now never returns on the link it came from. With that and the faster failure detection, the busiest such peer sent 346.
That is a reproduction, and no trace of the original run. 4,000 real peers later showed another burst, after a partition healed: one peer sent 9,918 messages, nearly all replies,
on 963 connections. It may be the first archive replica of the missed rounds.

## What a cluster should confirm
1. The coordinator's CPU at 4,000 is below 1 s, and a 1 MB round near 4 s. The estimate is 0.3 s plus about 2,000 messages and 50 handshakes.
2. The groups save more than they add to Reduce. `MAX_PARTIAL_SUM_BYTES = 0` turns them off.
3. 10,000 peers take at most 1.5 times as long, through F1 to F3, and the last batch is not late. Accept spreads a record 2.5 times as large, hop by hop.
4. The worst round is within 1.3 times the median, and a slow machine's peers coordinate once each at most.
