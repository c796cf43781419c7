# Data path

## Problem
The baseline sends every update and every model across its site's link: 130 s a round on the 1,000-peer fleet, whose link
bound with one copy per site is 17 s. All figures here are from real processes on shaped links.

## Relays
A site's peers form a heap with a fan-in of 8, reshuffled per base round. A peer's parent is both its second durable holder
and its relay, so the acknowledgement costs no extra transfer.

- Seeding the tree by the open round was rejected: a batch that outlasts a round would be rebuilt at a new root.
- Publishing in the plan whom each relay should wait for was rejected: it changes with every arrival. A relay asks the
  missing peers itself, and one "yes" is enough to go on waiting.
- That wait first had no end for an update that had taken another route. A root whose own update had gone to a remote holder
  held a 200-peer round until the collect deadline. A peer now says "yes" only for about the LAN's transit time.

## Whole batches or slices
`experiments/whole_batches.patch` is the other design: a batch goes whole to one hub, and the hubs shard among themselves. 200 peers,
16 MB, a fifth of the link rates (bound 85.3 s), each run on its own 8-core VM:

| | sharded (kept) | whole batches |
| --- | --- | --- |
| p99 latency without faults, 3 runs | 96.7, 98.4, 97.6 s | 95.9, 96.7, 101.8 s |
| the round in which the busiest hub is killed 55 s into collecting, 3 runs | 103.9, 103.9, 104.6 s | 118.7, 95.8, 124.7 s |

They are equal without faults. With whole batches the cost of a dead hub depends on whether a slow site was sending to it;
with slices it is a steady share. The three fault-free runs were made on three successive commits.

## Spread
Peers advertise chunk bitmaps over the overlay links, and one peer per site and round imports. A fixed LAN tree was rejected
because it needs new connections each round and failure handling of its own.

The starting design spreads slices from the hubs as they are produced. Here the coordinator gathers first, since it has to hash
the whole file anyway. That adds about two model transfers on a fast link. The other way was not built: the 200-peer fleet
is at 1.14 times its bound, of which 1.045 is TCP and IP headers.

## Misses on the 1,000-peer fleet with 1M floats
**Bytes down at large sites.** Control traffic is per peer, so a 54-peer site receives it 54 times, against one 4 MB model.

| step | 54-peer site, M down per round |
| --- | --- |
| first version | 2.26 |
| records over the LAN, votes gossiped only when the coordinator is silent, fewer partial adverts (together; not measured apart) | 1.71 |
| redesign: peers of sites above 12 dial 1 remote link instead of 3 | 1.41 |

The redesign was not kept. It still missed 1.2 M, and put 11 sites above it instead of 7, probably because importers with few remote
neighbours stall and their site then imports twice. Its p99 was 35.6 s, though other jobs were running. Reaching the target needs gateway
peers that hold all of a site's remote links, and a way to replace them. At 80 MB the same control bytes are a twentieth of the share.
[Control traffic](control-traffic.md) describes the gateways that were built later.

**Latency.** p99 was 26.9 s at first, 26.0 s with those changes and file reuse, and 25.7 s in the last run, against a target of
25.6 s. The 1,000 peers share one disk, which wrote about 1.1 GB/s in a profile of 200 peers. A round writes 12 GB, much of it on the critical path.

**F3.** The first run, beside another fleet, had a round of 1.75 times the usual and up to 2.85 M per model at a site. Each restarted
peer fetched the ledger from outside, and the round waited for them. With the ledger over the LAN and no waiting for late
returners, the round is 1.25 times the usual and the worst site 1.46 M, which includes its control traffic and new TLS handshakes.

## Not explained
On loopback, 6 of 66 timed rounds were 2.5 to 4.7 s slower than their neighbours, and none of the baseline's 30. The delays match those after
which a peer stops waiting for its site's importer, but that is a guess.
