# Round speed on one machine

## Problem
With 1M floats on one 32-core VM, release 0.1.0 took 0.94 s per round at 100 peers and 3.65 s at 500, against targets of about
0.6 and 2.3 s. Six of 66 rounds were 2.5 to 4.7 s slow, for no known reason.

All figures here are from real processes, with `python -m benchmarks.rounds`. The timelines come from a throwaway wrapper that logged
when each peer began and ended each step, and sampled `/proc/stat` and the disk's counters. Variants were timed alternately, three times
each. The VMs' disks are virtual and shared: one commit took 3.2 to 3.8 s at 500 peers on one VM, and its successor 5.5 to 6.5 s on
another. Only figures within one comparison can be set against each other.

## What the first timeline showed
At 300 peers, disk and cores were each about 53% used, and mostly not at the same time. Fair sharing keeps the peers in lockstep: all
train, then all fsync, then all send, then all fsync again. In the last third of the round, from the hubs' sums to the end of the
spread, the disk was idle.

CPU time had no hot spot: 35% kernel, 29% interpreter, 16% OpenSSL, 5% BLAKE3, 3% NumPy. The 155 small messages per peer and round,
mostly election caches, adverts and pulses, cost about as much as the bulk transfers, since each wakes a process.

## Changes

| change | by itself | kept |
| --- | --- | --- |
| A relay sums a copy while the copy's fsync runs | Not timed alone. The timeline showed no gain until the owners' own fsyncs left the path too. | yes |
| Spare files for all of a relay's copies: 10 instead of 2 | 400 peers: 2.58, 2.70, 2.59 s against 2.91, 2.98, 3.02 s | yes |
| A site tree with fan-in 4 instead of 8, which needs fewer spare files | 300 peers: 2.26, 2.26, 2.07 s against 2.02, 2.25, 2.26 s | no |
| Renames only within one directory, and `fdatasync` | 500 peers: an update could leave its peer 40 ms after the trainer, not 750 ms. The round got **slower**: 3.9 to 4.6 s against 3.6, 3.7 and 5.1 s. | yes |
| A trainer's update leaves during its own fsync, with fsyncs waiting for the plan | 500 peers: 3.55, 3.84, 3.21 s against 3.63, 3.59, 3.78 s | [removed later](update-durability.md#superseded-after-a-power-loss) |
| That, and the plan waiting for the whole roll call, against neither | 100 peers: 0.85, 0.76, 0.78 s against 0.92, 0.95, 0.86 s. 1,000 peers: 14.9, 14.7, 17.1 s against 12.6, 17.3, 14.5 s. 500 peers, on a VM whose disk was throttled: 6.2, 5.5, 6.5 s against 4.9, 5.6, 3.9 s. | yes |
| Importers linked in a tree, and hubs dialled ahead of the upload | Not separated from the noise in the median. See below. | yes |
| Signatures verified in a thread | Not timed alone. At 4,000 peers they took 0.74 s of the coordinator's event loop. | yes |

Together, against 0.1.0: 0.82 s against 1.00 s at 100 peers, and 3.21 s against 3.90 s at 500. No gain is shown at 1,000.

### One lock for all renames
Updates took 750 ms to reach the page cache, before any fsync. Kernel stacks of blocked threads showed why: 2,885 of 5,200 samples
waited in `__start_renaming`. Linux takes one mutex per file system for a rename between directories, and its holder was waiting for the
disk. Spare and temporary files now stay in the directory of their final name. On a box with one peer this lock is never contended.

### Small syncs starve behind large ones
Without that lock, all update fsyncs started at once, and the median promise took 1.8 to 2.3 s instead of 0.9 s. Replacing a small file
is about 8 dependent requests, and each waits its turn in the kernel's writeback throttle behind a thousand large writers. The plan needs
a quorum of promises, so the round waited.

Holding the update fsyncs until the plan arrived fixed the median promise (0.35 to 0.49 s), but the last tenth still took 2 s, and those
peers trained late. So the first plan now waits for the whole roll call. Both waits end after half a heartbeat. With a round period they
cost nothing, since the plan precedes the updates by minutes. Where the disk is saturated throughout, they leave it idle for up to
a second, which may explain the loss at 500 peers on the throttled VM.

### The slow rounds
One peer per site imports the model, from its random overlay neighbours. A site of 4 peers has about 24 remote links, and each ends at an
importer with a probability of 1 in 12. So for a coordinator in such a site, no importer is a neighbour in about 12% of the rounds, and
the whole fleet waits 2 s for the second rank. This is a calculation that fits the observed rate; no slow round was traced. With the
tree, the slowest of 30 rounds at 100 peers took 1.16 s. One round at 500 peers still waited 3 s for two late batches, with the machine
idle. The cause was not found.

## The roofline
`python -m benchmarks.roofline` at 500 peers gave 76 ms of CPU per peer and round: 25 for 4 MB over TLS, 15 for the durable files, 10 each for small messages and BLAKE3, and 16 for the rest.
That is 2.4 ms per peer on 32 cores, while the same files take the disk 4.2 ms, so the disk is the limit. The roofline assumes that both overlap, but the model cannot be written before every update is summed.
Commit `bfda761` took 0.68, 3.82 and 9.28 s at 100, 500 and 1,000 peers, the last 1.8 times the roofline. Flower 1.42 took 1.15 and 9.23 s at 100 and 500.

## The limit at 1,000 peers
The virtual disk takes about 3 GB/s for a few GB, and then 0.5 to 0.8 GB/s. A round of 1,000 peers writes 12 GB. In the timelines, the
1,000 model files alone took 4.5 to 6 s, with the cores idle. Slow promises then made a coordinator resign 1 to 4 times in 6 rounds.

## Overlapping the disk with the cores: three failures
At 500 peers the disk is idle for the first second of a round, and the cores for the next one. Three ways to close that gap were built.

| change | by itself | kept |
| --- | --- | --- |
| The plan in a round's first pulse, no fsync waiting for it, and training during the record's fsync (commit `d78231f`) | 100 peers: 0.82, 0.87, 0.79 s against 0.89, 0.81, 0.79 s. 500 peers: 4.3, 4.7, 4.2 s against 3.5, 3.1, 4.5 s. | no |
| That, with the trainer's thread at nice 10 | 400 peers on 20 cores, one run each: 3.8 s against 3.5 s | no |
| A semaphore, shared by all peers of a machine, that admits 6 to 24 large fsyncs at a time | One run each, on a busy machine. 500 peers: 3.5 and 3.6 s against 4.3 s. 1,000 peers: 10.8 s against 8.0 s. | no |

- The early plan looked like a gain of a fifth in one run on a busy machine. On an idle one the promises queued behind the updates' fsyncs, so the
  commit had to wait for 4 GB of writes that it does not need. It also made a slow site contribute less often in the simulator.
- The semaphore kept the promises quick, but the disk never reached its rate at 1,000 peers, probably because the holders wait for a core. A paused
  peer would also hold its permit.
- The gap is worth less than it looks. In the runs above, the disk took 3 GB/s in some rounds and about 1 GB/s in the next ones, so single rounds of one
  run took 2.0 to 10.2 s. What it sustains decides the mean.

Wrong guesses: that the small files load the disk (400 replacements at once take 0.1 s, and 400 large files 0.57 s); that `O_DIRECT` would be faster
(0.74 s); and that the 20 ms delay of partial adverts slows the spread (with 2 ms, 70 peers took 0.52 s either way, with a fifth more messages).

At 100 peers no step dominates: 0.22 s until the first relays have their updates, with all cores busy; 0.25 s more up the largest site's tree; 0.07 s
to combine; 0.2 s to spread; and 0.05 s to sync and vote.

## Release 0.2.1 against 0.2.0 at 500 peers
They had been measured on different VMs, at 5.44 s against 3.8 and 6.2 s. Alternately on one idle VM, four runs of six rounds each:

| | 0.2.0 (`8a4856c`) | 0.2.1 (`fbea5c9`) |
| --- | --- | --- |
| median round of each run, s | 5.18, 4.84, 4.34, 4.79 | 5.60, 5.66, 4.89, 5.09 |
| mean round of each run, s | 4.82, 5.03, 5.28, 4.73 | 5.12, 5.64, 4.74, 4.87 |
| p99 latency, s | 7.7, 7.8, 9.0, 6.7 | 7.0, 7.8, 6.4, 6.3 |
| CPU per peer and round, s | 0.143 to 0.162 | 0.133 to 0.140 |

The median is higher in all four pairs, by 11% overall, and the mean by 3%. Every run has a streak of 3 or 4 rounds of 5 to 9 s, and otherwise rounds of 2 to 4.7 s,
so the median of six depends on where the streak falls. That fits the disk's throttle, but was not traced. A loss of a few percent is not excluded.

## Release 0.2.4 against 0.2.3
Its smaller requests add about 7 messages per peer and round. Alternated at 500 peers, it took 3.94, 3.19 and 3.25 s against 3.70, 3.15 and 3.33 s, with 4% to 11% more CPU time.
In `sites-1000`, p50 is unchanged, but p99 was 25.4, 26.0 and 29.5 s against 23.9 and 25.2 s. Those runs were not alternated, so a longer tail is neither shown nor excluded.
With 200 peers at the same link bound, one run each, p99 was 18.9 s against 19.4 s.

## Checked sums and the stable-path copy against 0.2.4
Alternated at 200 peers, a round took 2.06 s against 1.22 s, and 0.164 s of CPU per peer against 0.115 s. The two causes were not measured apart, and the
difference is not profiled yet. On yard links a round is bound by the links, where the effect has not been measured.

## Not built
- **No fsync for an update that commits within a heartbeat.** The acknowledgement rule allows it, and it would remove two thirds of the
  bytes from these benchmarks. It gains nothing with 5-minute rounds, and the figures would no longer include the durability that a
  real fleet pays for.
- **Vectors in memory instead of scratch files.** Estimated at under 3% of the CPU time, at the price of page faults on each new relay.
- **The state in one sector, overwritten in place.** It would halve the small requests, but a torn write would have to fence the peer,
  and a fleet-wide power loss could then fence a majority.
- **Writing the model while it downloads.** Estimated at 3 to 7% from the timelines, and at nothing while the disk is throttled.
