# Fleets with the documented memory and disk

**Problem.** The manual's sizes had only been compared with measured RSS. No peer had run under a memory cgroup.

`benchmarks.documented_sizes` gives each peer a cgroup of 135 MB plus 7 models, without swap, and an ext4 image with 10 models, the reserve and its share of 4 archived rounds. A tmpfs would count as memory.
The fleet trains 8 rounds through the API, takes 8 updates per box during a pause, resumes, commits a `model set`, and is killed twice with pending updates: a third of it, and then all of it.
Every acknowledged update must be included once, and every weight is recomputed.

Real processes on loopback, one run each, on a machine with a load average of 15 to 85. The peaks are those of any peer in any phase, sampled every 50 ms. All runs passed.

| model | precision | sites | anonymous memory, MB: peak of limit | disk, MB: peak of limit | backlog included in |
| --- | --- | --- | --- | --- | --- |
| 80 MB | `exact` | 3, 2, 1 | 386 of 695 | 3,120 of 3,627 | 21 s |
| 80 MB | `compact` | 3, 2, 1 | 435 of 695 | 764 of 3,627 | 7 s |
| 80 MB | `compact`, with [limited sums](sums-ignored-the-memory-limit.md) | 5, 2, 1 | 428 of 695 | 729 of 3,560 | 10 s |
| 32 MB | `compact` | 9, 1, 1, 1 | 276 of 359 | 344 of 1,397 | 7 s |
| 16 MB | `compact` | 18, 1, 1 | 180 of 247 | 169 of 688 | 8 s |
| 8 MB | `exact` | 4, 3, 2, 1, 1, 1 | 130 of 191 | 336 of 361 | 18 s |
| 8 MB | `compact` | 4, 3, 2, 1, 1, 1 | 136 of 191 | 94 of 361 | 4 s |

The first run did not start: [the peers refused the documented memory](refused-at-the-documented-memory.md).
A backlog in `exact` uses most of the reserve, so `status` reports low or full disks until it has drained. One hub of the 8 MB run refused a vector to keep its space for voting.

## Leads

| lead | result |
| --- | --- |
| Others keep 14 models beside a replica that is short of memory | [A bug](short-replica-blocked-the-archive.md), now fixed |
| Under a hidden quota, `prune` uses up the space that it frees | Not reproduced in 6 simulated cases. Five committed. The sixth pruned 2 models of 1.4 kB, which is less than the state file and the record need. Held updates can take freed space, and each failed write then deletes a further model of the range |
| On disks too small for one round, fast sites fill a hub first in every round | Not reproduced. With one hub, 16 sites and disks of 19 and 22 models, the updates of two sites on a tenth of the uplink were at most one round late in 14 simulated rounds |

**Not run.** Shaped links, a cgroup of version 2, and a trainer inside the cgroup, whose memory the manual adds.
