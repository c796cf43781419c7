# The limits on 1,000 peers

## Questions

One machine holds about 100 peers with an 80 MB model, so both need separate machines.

1. Does the default precision, `exact`, keep the promises with 80 MB while 30% of 1,000 peers lose power and restart, on shaped links with half of the sites behind NAT?
2. On the same links, do the operator's commands work, `members add`, `prune` and `pause` included, and does a backlog of 8 updates per box drain with every update exactly once?
3. Release 0.6.0 measures thin links and limits dials. Does that misjudge a site or cost speed in a large fleet that is short of CPU, and does `grey-400` meet its limit?

## Method

Real processes on separate VMs. The 75 sites of `sites-1000.csv` have shaped links of 10 to 500 Mbit/s, and the 36 slowest are behind NAT. Round trips between three groups of VMs are up to 70 ms.
Questions 1 and 2 ran once each at commit `20e780d7` (0.5.0), on 50 VMs of 6 cores with about 1.2 GB of free disk per peer. Memory was not capped. A power loss kills the processes, and keeps their unsynced writes.

## 1. `exact` through two restarts

`main-1000.toml`, back to back. The testbed's checker passed, and every acknowledged update was included once.

| measure | result |
| --- | --- |
| Rounds 1 to 9, s | 88, 87, 94, 103, 101, 96, 111, 96, 102. `init` predicts 97 |
| 302 peers lose power in round 3, and return in round 4 | No delay. Catch-up in 31.5 s |
| 302 others lose power 60 s into round 7, and restart at once | That round takes 15 s longer. Catch-up in 13.9 s |
| Largest peak RSS | 451 MB |
| Live hubs replaced | 1, in round 1 |

The rounds run at the bound of the 10 Mbit/s uplinks, so a site that was late once can stay one round late: the worst site was on time in 1 of 9 rounds. The default period was not run.

## 2. Commands and a backlog

Plain `hubfleet run` processes in `compact` with a 30 s period, and one `Client` per box. Each update also set its box's value in a small, exact tensor, from which a script recomputed every round. The large tensor was not recomputed.

| command | through | seconds |
| --- | --- | --- |
| `members add` of a site behind NAT and one box; their catch-up | 15 Mbit/s, NAT | 4.2; 35.9 |
| `model pin`; `config set`; `certificates renew` of 3 | the same | 6.7; 8.5; 11.0 |
| `members remove --site`; `model unpin`; `prune` | 10 Mbit/s up and 30 down, NAT | 10.5; 5.6; 5.9 |
| `export` of an old round | the same | 37.2 |
| `model set --round`; `model set --file` | the same | 51.6; 138.3. Commits stayed at most 33 s apart |
| `audit --all` of 17 rounds | the same | 536, of which the link needs 363 |
| `pause`; `resume` | 500 Mbit/s | 3.4; 4.1 |
| A pin, a prune and a rollback while 30% are cut off; their catch-up after the heal | 15 Mbit/s, NAT | 8.7, 7.7 and 34.8; 34.3 |
| `members update --precision exact` | 500 Mbit/s | 6.3 |
| `recover` after the loss of 61%, in `exact` | 500 Mbit/s | 53.1. The next round had the updates of all 392 survivors |

- **Backlog.** During a pause, each box acknowledged 8 updates, 7,968 in all. 40 s after `resume`, 30% lost power for 36 s. The next three rounds included 4,800, 3,152 and 16 of them, 229 s after `resume`. The second round waited for trainers that the script had stopped.
- **The record** of 62 rounds before the recovery has no fork, no lower round and no exit. Of 48,977 acknowledged updates, 47,339 are in exactly one round, and none is in two. The small tensor is right to 5e-8.
  The other 1,638 have a base round from before a `model set`. 1,165 were reported as `model_replaced`, and the script's time ran out before it asked for the remaining 473.
- **After the recovery**, two saved rounds had no surviving holder. `restore-round` rebuilt the one that was tried from the symbols of 39% of the peers.
- **Memory.** The largest peak RSS was 781 MB, above the 700 MB that a box must have. Without a limit, a peer's sums and API slots use more; [the capped runs](capped-memory-and-disk.md) are small.
- **Found:** `model set` printed about 100 progress lines without a terminal. That is fixed.

## 3. Release 0.6.0

Commit `12854d09` against `20e780d7`, alternately on 32 VMs of 8 cores: `main-1000.toml` in `compact`. Every run passed its checker, and no site took its link for thin.

| median seconds per round | 0.5.0 | 0.6.0 |
| --- | --- | --- |
| 13 rounds, with a power loss of 31%; the catch-up | 10.6; 20.4 | **18.2**; 13.8 |
| 6 rounds without faults, two runs | 11.0, 13.0 | 12.2, 10.9 |

The slow run was the first on these VMs. In it, a disk write stalled on all 31 peers of one VM, and up to 40% of a VM's time was stolen. That probably explains it, but the run with a power loss was not repeated.

`grey-400` passed on 0.6.0, in one run on those VMs: the worst round took 26.6 s for a limit of 30, and 99.8% of the updates were in their first round.

All runs together cost 366 core-hours.
