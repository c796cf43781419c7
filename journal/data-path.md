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
`experiments/whole_batches.patch` (for commit 3b85f0b, deleted with the carriers that it switched on) was the other design: a batch goes whole to one hub, and the hubs shard among themselves. 200 peers,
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

## Tracing the spread
Release 0.2.1 had three misses on the 1,000-peer fleet. A throwaway wrapper logged every chunk request between sites, and when each peer
had, saved and held a model. The simulated fleet has the same 75 sites, with at most 8 peers each.

### The importers' tree ignored rates
The tree only put slow sites last. A site with a fifth of the fastest uplink could be near the root, and every site below it then got
its chunks from that one source. The table has simulated seconds from the proposal, as means and ranges of 12 to 18 rounds.

| fleet | tree | commit | last peer holds the model | round |
| --- | --- | --- | --- | --- |
| 4 MB, a quarter of the rates | slow sites last | 2.8 | 6.0 (5.4 to 6.6) | 20.3 |
| | sorted by uplink, 3 children each | 2.0 | 5.8 (5.2 to 6.5) | 20.1 |
| | sorted, and only sites with half of the best uplink are parents | 2.0 | 5.2 (5.0 to 5.5) | 19.6 |
| | **kept:** sorted, with children in proportion to the uplink | 2.1 | 5.3 (5.1 to 5.6) | 19.7 |
| 80 MB, true rates | slow sites last | 11.4 | 26.1 (24.5 to 31.2) | 100.2 |
| | kept | 8.5 | 23.9 (23.4 to 24.3) | 98.3 |
| 4 MB, every uplink at 300 Mbit/s whatever the inventory states | slow sites last | 1.0 | 1.3 (1.0 to 3.3) | 2.9 |
| | kept | 1.0 | 1.1 (0.9 to 1.2) | 2.8 |

The slowest downlink alone needs 4.3 s in the first fleet, and 21.3 s in the second. The third row's rule needs special cases when only one site is very fast.
The last fleet imitates the runs on [separate machines](separate-machines.md), but did not reproduce their slow rounds, so those stay unexplained.

**Real processes do not show the gain.** In `sites-1000`, the median latency was 21.5, 21.1 and 22.6 s with `1b4cb2a`, which has other changes too, and 20.8, 20.5
and 24.7 s with release 0.2.1. The tree is kept for the simulated result, since a real fleet shares neither disk nor cores.

The site that sent 5.3 M per round is probably no defect. The slow sites serve nobody, and the busiest site sends 5 to 9 M in a round with either tree.

### F3: a returning site imported twice
A source counted as fast enough not to dial another if it could send the model in 15 s. At 4 MB every site can, but the slow ones are asked
only after a stall. So an importer with only slow neighbours or hubs neither dialled nor asked. The second rank started at about the time of its
stall, and both fetched the same chunks. The two rules now share one definition.

| | site catch-ups | that stalled | with duplicate chunks | longest, s |
| --- | --- | --- | --- | --- |
| simulated, before | 138 | 1 | 1 | 14.1 |
| simulated, after | 138 | 0 | 0 | 6.3 |
| real, before (2 rounds behind, tmpfs) | 35 | 6 | 4 | 11.5 |
| real, after (3 rounds behind, disk) | 35 | 0 | 0 | 7.3 |

"After" includes the new tree, which a catch-up does not use. Both real runs shared the machine with other jobs. Left as it is: a peer that is exactly two rounds
behind steps through the round between, and can fetch two chunks of it (0.13 M at 4 MB).

The worst site had 1.15 M in that run, but two later runs each had one site above the target. In one (1.23 M), no site stalled or imported twice, but a restarted peer fetched
two chunks of the round that it had last known. The other (1.72 M, on a busy machine) was not traced.

### The latency depends on the shared machine
Three real rounds of 28 s on a busy machine, in seconds after the proposal:

| step | s |
| --- | --- |
| commit | 5.8 to 7.4 |
| the sites that submit last have the model in memory | 4.9 to 10.3 |
| they hold it, with its record, on disk | mostly 11 to 13 |
| the first upload under the next plan starts | 12.7 to 14.0 |
| the slowest uplinks finish, 14 to 15 s later | 27.6 to 28.4 |

The plan needs a quorum of fsynced promises. Here they take longer than the second for which the updates' fsyncs give way, and then apparently wait behind 8 GB of
updates, as in [round-speed.md](round-speed.md#small-syncs-starve-behind-large-ones). With 300 of the peers stopped, rounds on the same disk took 20 to 23 s. A longer wait
was not tried: other jobs made rounds of equal code take 28 to 74 s, and a box with a disk of its own gains nothing.

On the same VM with few other jobs, release 0.2.1 had a p99 of 22.0 s, which meets the target.

My first guess was that the slow sites' own model fsync was the whole delay. Sites that held the model after 7.3 s still started at 13 s.

## Not explained
On loopback, 6 of 66 timed rounds were 2.5 to 4.7 s slower than their neighbours, and none of the baseline's 30. The delays match those after
which a peer stops waiting for its site's importer, but that is a guess.
