# What a restart of 30% costs

## Problem
The catch-up of a third of 4,000 peers took 28 s, against a target of 20. Where it does not go:

| part | cost |
| --- | --- |
| Links, the ledger and the quorum read | 2.9 s for the last of 74 peers, and under 1 s for the median one (simulated, 187 peers) |
| A start with a roster of 4,000 | 0.3 s of CPU. The placement ring is the largest part |
| Imports | The testbed forks its peers, so its figures omit them |

In a run of 1,000 peers on separate machines, the restarted VMs were 77% to 99% busy for 15 to 30 s. A box used 4.2 s of CPU until it held the latest round, after up to 27 s.
Its start, its chain and four deltas need about 2.3. That run already had changes 1 to 3. Logs of each disk job of real peers showed the rest.

## Changes
1. **Each file is checked once.** A start read the chain from the device two or three times, and each step of the catch-up hashed it again. The store now remembers the version of each checked file for 30 s.
   The idle check of each round still reads them all. Rounds that are too short for that check rely on one of up to 30 s ago.
2. **An outdated round is not published.** Each start rewrote the stable path at once. It now waits for the catch-up, for up to 30 s.
3. **The idle writes are spread.** All peers wrote the stable path in the same back-to-back round, at a time that drifted into the download. They now take turns by round and id, at the idle time.
   A checkpoint waits for that time too. Before, whole VMs stalled in fsync for 4 to 7 s in 3 of 11 rounds, and afterwards no VM did in 20 rounds. Those were other VMs, so the cause is an inference.
4. **A training waits for a round that is announced or committed,** if the link needs less than the failure timeout for it, and for up to 30 s. Restarted trainers began on outdated rounds.
   Their updates were late, and reading the parent during its addition rebuilt it from the chain. The two rounds after that catch-up took 21 s each, where the median was 10.
5. **Rebuilds for symbols wait for the idle time,** one per round, or for 30 s. With a third absent, the safe count of symbols exceeds the quota, so every peer encodes two or three earlier rounds again,
   each from its chain. The copy stays until then. The newest round goes first, since it would otherwise leave the memory and need a rebuild too.

Each 30 s is less for a model below 75 MB, in proportion.

## Measurements
**Real processes** with 80 MB on a loaded machine, alternating. CPU seconds of a restarted peer until it holds the two rounds that it has missed.

| change | before | after |
| --- | --- | --- |
| 1 to 3, and [the spread's](delta-spread.md), 24 peers | 1.22, 1.33, 1.39 | 1.15, 1.06, 1.12 |
| 5, 12 peers, of which the 4 restarted share a core | 1.72, 1.71, 2.12 | 1.48, 1.67, 1.78 |

The first also halves the bytes that a start reads from the device, which were 222 MB in one trace. Change 4 was not timed.
I first blamed it for half of the CPU time, but boxes that had not trained used nearly as much: 4.1 against 4.3 s.

## What is left
- Survivors could keep a few spare symbols in memory, and need no rebuild at all.
- A site imports the next delta of a catch-up only after its importer has added the last one, which took up to 6 s. The machines were busy meanwhile, so I did not build a prefetch.
- Sites that lose power with acknowledged updates sum them again during their catch-up.
