# From the announcement to the next hand-in

## Problem
In [table 1](where-the-time-goes.md#table-1-the-main-job-at-full-size), the median box had the model 3.7 s after the announcement of a 7.7 MB delta, even at 500 Mbit/s.
It used 0.71 s of CPU for that. At 4 boxes per core this is 2.9 s, so the phase is bound by the cores. The links alone need 0.6 s (simulated, 26 sites).
After the commit, every box wrote 80 MB to the stable path while it handed in its next update.

## Passes over the model, between the announcement and the vote
Milliseconds of one box. "Alone" is on an idle core, and "4,000" is the profile's share of 1.69 s.

| pass | alone | 4,000 | now |
| --- | --- | --- | --- |
| Copy of the parent, into new pages | 22, and up to 300 after a pause | 135 | None |
| Digests of the checkpoint and its deltas | 55 to 110 | 100 | One `stat` per file, if rounds are back to back |
| Digests of the parent in memory | 22 | about 35 | Kept: in a fleet of one or two, no quorum would notice a flipped bit |
| Decoding, checksum, both additions | 120 | 135 | Kept |
| SHA-256 and digests of the result | 92 | about 70 | Kept |

The kept passes take 0.23 s, which is the floor of this design.

## Changes
1. **The delta is added to the cached parent in place.** The cache gives each reader a view through an array of its own, and refers to those arrays weakly.
   If one is alive, the parent is copied as before. So is a parent younger than a heartbeat, whose first readers may be yet to come. This also saves one model of memory.
   The price: a reader of the parent during the download, or a second candidate delta, rebuilds it from the chain, at 0.13 s per delta. That was already so from the rebuild to the commit.
   In a profile of 16 real peers, the copy had 2 samples against 228 for the trainer's copy of the same size, and rebuilds had 0.4% of all.
2. **The chain is verified while the round collects.** A peer takes 40% to 78% of the last collection's duration, by its id. At the announcement it compares the inode, size and
   `ctime` of each file, and reads them again if any differs, after a disk error, or after 30 s. Only silent corruption within those 30 s is found a round later.
   With a period of 30 s or more nothing changes.
3. **The stable path is written at that time too**, and at most once in three collections or 30 s. With a period of 30 s or more it is written at the commit.
4. **The first download window is 50 ms of the stated rate.** Importers and hubs rotate, so many began with 256 KiB, and requests of 64 KiB. The window grows more slowly the later the replies come.

## Measurements
Change 4 by itself, **simulated**: 26 sites at 500 Mbit/s, 2 hubs, a delta of 306 chunks, round 1. Seconds from the announcement. The long latency stands for busy machines.

| latency | seeds | median peer, before | after | last peer, before | after |
| --- | --- | --- | --- | --- | --- |
| 20 ms | 1 | 0.56 | 0.52 | 0.73 | 0.65 |
| 80 ms | 3 | 1.88 to 2.23 | 1.40 to 1.46 | 3.54 to 3.70 | 2.05 to 2.27 |

**Real processes:** `sites-64.csv` with 80 MB in `compact` and shaped links, on 16 cores and one disk of an otherwise idle VM. `python -m testbed machines phases` over rounds 3 to 5,
three alternating runs each, all of which passed the checker. Changes 1 and 2 were not timed apart; the table of passes has their shares.

| measure | before (`b56f4662`) | 1 to 4, with a write in every round (`59497907`) |
| --- | --- | --- |
| CPU from the announcement to the rebuilt model, s | 0.48, 0.44, 0.45 | 0.36, 0.33, 0.38 |
| Median peer has rebuilt, s after the announcement | 1.9, 1.6, 1.7 | 1.4, 1.2, 1.3 |
| Storing the delta, mean s | 0.10, 0.03, 0.15 | 0.24, 0.21, 0.54 |
| Round, s | 11.9, 11.3, 11.6 | 12.1, 11.3, 10.5 |

The least interval of change 3 by itself (`0e300ea2` against `dea01024`), measured in the same way:

| measure | a write in every round | with the interval |
| --- | --- | --- |
| 90% are acknowledged, s | 5.0, 4.8, 4.6 | 4.3, 4.6, 4.0 |
| Storing the delta, mean s | 1.32, 0.86, 0.03 | 0.02, 0.93, 0.27 |
| Round, s | 11.8, 10.9, 10.7 | 10.7, 11.3, 11.0 |
| Slowest round, s | 17.1, 14.9, 12.7 | 15.4, 14.1, 11.4 |

**No gain of the whole round is shown at this size:** the ranges overlap. Before any change, storing took at most 0.15 s and the slowest rounds 12.5 to 14.0 s, so with 64 peers on one disk
the deferred writes still delay some fsyncs of the delta. A collection of 9 s leaves little idle time, where table 1 has 20 s and 32 peers per disk.

## What failed or was left
| idea | result |
| --- | --- |
| Deferring the stable path, but writing it in every round | The disk took back what the CPU had gained (above). Probably the writes had been slow enough to skip rounds, and no longer were. Hence the least interval, which removes only part of that |
| Four requests per source in place of two | 1.30 to 1.39 s against 1.40 to 1.46, and the last peer no sooner (simulated, 80 ms) |
| Dialling the upstream peer's request connection with its link | No change (simulated, 20 ms). The hubs already dial each other during the collection |
| Preparing a copy of the parent while idle | Not built: it holds a third model for most of the round, and change 1 needs no copy |
| SHA-256 during the download | Not built: chunks arrive in random order, and busy cores gain nothing from an overlap. A box with a free core would gain at most 70 ms |
| Idle priority for the addition | Not built: a thread that is descheduled with the GIL stops the event loop that forwards the chunks |
| Spreading each shard before the announcement | Not built: the chunks' digests come with the announcement. It could gain the 1 s between the median hub and the slowest |
