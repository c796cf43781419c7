# Runs on separate machines

## Problem

The testbed controlled every peer from one process, on one monotonic clock, and its "power loss" was SIGKILL, which keeps
the page cache. Nothing had run with 4,000 peers, with propagation delay, or with unsynced writes really dropped.

## Design

| question | options | choice |
| --- | --- | --- |
| Who controls the peers | A central harness with an agent per machine can aim at any role, but is a second distributed system that the partitions also cut. | One runner per machine, with no communication. A fault must be decidable locally, so F1's target is the first hub after the coordinator. With sharded hubs, each holds a slice of every batch anyway. |
| The record | A history written at the end dies with the runner. An fsync per event would flush writes that the power loss should drop. | One append-only file per machine, off the peers' disk. An outage is the gap between a heartbeat and the next start. |
| The end of a run | A cut-off time differs between machines, and leaves rounds that nobody reads. | One `--last-round` for all. Each machine reads every n-th round, and verifies its weights there, so no model is copied. |
| Weights with the synthetic trainer | Recomputing each delta costs as much as the run, and depends on the BLAS kernel. | Each hand-in records 32 coordinates of its delta. |
| Copies on disk at the first report | No process sees all disks. | Each machine records the modification times of its 3 earliest verified copies. |

A failure: at first the runners resolved the target anew at each poll, so a second runner killed the hub that replaced the
killed one. The target now comes from the first plan that a runner sees in the round.

## Runs

Separate machines: 8-core AMD EPYC VMs with 125 peers each, and 20 to 70 ms between machines. Traffic passes through tunnels
that use the same cores, and speeds vary between machines and runs. Each run had F1, F2 and a real power loss of 25% to 38% of the
peers; the last two with 4,000 peers also had a power loss of every machine. All nine passed the checker. The figure is the
median of rounds 4 to 11, with the seeded trainer.

| code | 1,000 peers | 4,000 peers | ratio |
| --- | --- | --- | --- |
| `5f88792`, before signed updates, outlier checks and early dialling of hubs | 6.71 s | 8.41 s | 1.25 |
| `e607f1b`, with them | not run | 10.88 s | |
| `6c286af` | 5.83, 6.28 and 6.52 s | 9.69 s | **1.54, against a target of 1.5** |
| `8ce9735`, with signatures verified in a thread, and the changes of [round-speed.md](round-speed.md) | 6.17 and 7.06 s | 11.23 s | **1.70** |
| `6c286af` again, on the same machines as the last row, with F1 only | 6.98 and 6.09 s | 10.15 s | 1.55 |

The thread shows no gain. Runs of equal code differ by 14%, so the last two rows do not establish a loss either.

The two other runs had 1,000 peers and the synthetic trainer: 7.50 s on the first commit and 8.21 s on the last.

## Findings

**A peer that was late once stayed late for ever.** Six peers missed round 1, and their updates were one round stale in all 40
rounds; after the power loss, 242 were. No promise is broken by that, so only the count of stale updates showed it. The ledger
settles an update before its round is held, and the trainer then started from the older model. Always waiting for the ledger's
round left a slow site's uplink idle (8 updates in 450 s where the simulator's test requires 9), so only a peer that is exactly
one round late waits. The stale count now returns to 0 within three rounds of a rejoin.

**One peer held up 2,750 others for 20 s.** A partition fell into the spread of a model. One peer of the majority got that model 29 s
after the commit, although its site had it after 3.4 s, and the next round took 32.9 s. The cause was inferred from the code, not
traced: chunks requested from a source stayed reserved for a timeout that follows the pacer's rate estimate, for up to 65 s. A simulator test
with such an estimate reproduced the wait. The chunks are now released when the link to their source fails.

**The power loss does drop writes.** In one run, three restarted peers found a damaged update file and removed it. Every
acknowledged update was included in every run. The updates missing from `included_share` (at most 0.03%) had not been acknowledged.

**The launcher's disk estimate was half the truth:** 4 model copies per peer, against 6.8 measured on the first commit and about 8 later.

**Reading old update states is slow.** A peer fetches the record from the archive for each id. 5,600 ids took up to 170 s per machine
with 4 requests at a time, so the collection now sends 16.

## Why 4,000 peers were slower

The machines are 50% to 60% busy, but each hub is one process that serves all 300 sites. Three hubs sampled with py-spy were active
for 4.2 to 5.1 s of a 10 s round, about half of it in the TLS transport, with 300 new connections each. The batches reached the coordinator
evenly over 4 s, without a straggler, and the commit followed the last one by about 3.5 s. The coordinator also spent 0.74 s verifying
signatures, 0.43 s of it on certificates, whose cache of 256 cannot hold the fleet. CPU per peer and round grows from 0.16 s to 0.21 s.

Two guesses, each timed from one runner's log without the checker, did not help. Unchanged code took 9.7 s in both of its runs at that time.

| change | seconds per round | outcome |
| --- | --- | --- |
| No dialling of the hubs ahead of the upload | 9.3 and 10.8, from 7 rounds each | Within the noise |
| A first send window of up to 1 MiB from the inventory's rate, in place of 256 KiB, for fewer pieces per slice | 11.5, from 5 rounds | No gain, and a simulator test with overstated rates fails |

## Following the bottleneck

A throwaway wrapper logged when each peer began and ended each step. These runs had no faults and no checker. Seconds after the
previous commit, as medians over 5 rounds of `8a4856c`:

| step | 1,000 peers | 4,000 peers |
| --- | --- | --- |
| half of the sites have their batch | 1.8 | 2.0 |
| half of the batches are submitted | 3.3 | 6.2 |
| the round closes | 4.8 | 8.9 |
| the sums are gathered | 5.2 | 9.5 |
| the commit | 7.2 | 12.0 |

So the difference lay between the sites and the coordinator. Per round, a hub used 3.9 s of CPU and the coordinator 8.9 s. Each row
below adds one change to the row above, and is the median of rounds 4 to 9 of one run. The last four ran on the same machines.

| change | seconds per round | CPU of a hub / the coordinator, s | kept |
| --- | --- | --- | --- |
| none | 11.75 | 3.9 / 8.9 | |
| Key exchange on P-256 | 10.81 | 2.5 / 6.7 | yes |
| One signature verification at a time | 8.29 | 2.4 / 4.1 | yes |
| Each site's next root dials the next hubs during the spread | 7.95 | 1.7 / 3.5 | no |
| Pieces of at least 256 KiB, for slices and for sums | 7.69 | 1.4 / 3.2 | for sums |

- **The handshake** was slow because of the host, not of the certificates. See [transport.md](transport.md#key-exchange).
- **The thread was the regression.** Each `Submit` took its own worker, so up to 12 threads contended for the GIL, and the coordinator's
  own slices waited for a free one. [credentials.md](credentials.md) had already measured that 4 threads verify more slowly than one.
- **Dialling ahead** gains 4%, which is within the noise, and only when rounds are back to back.
- **Gathering** took 0.28 s instead of 0.55 s with one piece per hub, since a hub opens 300 files for each piece. It now starts with a window
  of 1 MiB. The upload did not gain from larger pieces.

The last batches now come from carriers. A hub sends the update of a peer that is alone in its site, and sends the next such update only
after the coordinator has verified the first. Letting batches of up to 8 updates skip the verification queue did not help: 8.36 s against 8.21 s.

At 1,000 peers, about half of the rounds take 6 s, and the others up to 10 s. In the slow ones, a few importers need 3 to 6 s for the model, mostly from a single
source that takes 0.3 to 0.5 s per chunk. The cause was not found.

With the kept changes, by the method of [Runs](#runs) but with F1 only, `580e048` took 9.55 s at 4,000 peers, and 6.42, 6.47, 6.52 and 7.63 s at
1,000: a ratio of **1.47**. All five passed the checker. Two traced runs of nearly the same code, on other machines, gave 8.95 against 7.41 s (1.21),
and 8.21 against 6.46 s (1.27). The margin is smaller than the difference between runs.

Not tried: a smaller slice for the coordinator. Session resumption cannot help, since a site's root and a hub rarely meet twice.
