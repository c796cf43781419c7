# Independent promise check

The simulator and the testbed were written together with the product, and share its idea of what can go wrong. This check
used a separate client and checker that import nothing from the repository. They know only `hubfleet init`, `hubfleet run`,
the HTTP API, signals and the files under `data/`. It was followed by reading `consensus`, `peer`, `aggregation` and
`distribution`, and by one scenario for each suspicion that could be staged.

All figures are from real processes on loopback, with the default heartbeat, on 4 cores of a heavily loaded VM. The
commits checked were f7de64b, e1f85cf and, after the fixes, a79de5e. The scripts are not in the repository.

## What was checked

| promise | check |
| --- | --- |
| P1 | One hash per round in every status, equal records on 3 random peers, the parent chain, voters that are a quorum, no progress without one |
| P2 | At least 3 model files when a round is first reported. At the end, every round fetched and hashed, with 5 holders |
| P3 | Every acknowledged id committed once or expired; no invented update; final states never change; every model recomputed in float64 |
| P4 | No status goes back, across wipes and restores; every peer catches up within 60 s of a fault's end |
| P5 | Commits within 60 s while a quorum runs |
| API | Status fields, states and roles; overlay; `held_update_count`; holders of a deferred update; 401, 404, 409, 422, 503; retries; other content after a wipe; round spacing; empty rounds |

Faults ran one at a time under load, in a seeded order: kill the hubs, pause the coordinator, wipe, restore a copy, flip a
bit in half of a stopped or running peer's files, kill or pause a majority, restart the fleet. Partitions, power loss and
overlapping faults were left to the simulator and the testbed.

## Random faults: no violation

Seed 1 on f7de64b. The longest gaps include the time without a quorum.

| peers | sites | model | period, collect timeout | faults | rounds | acknowledged | longest gap | longest catch-up |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 3 | 2 | 67 floats | 0, 2 s | 2 | 7 | 18 | 25 s | 5.2 s |
| 5, 2 submitting | 5 | 67 floats | 0, 0.5 s | 10 | 51 | 80 | 25 s | 6.4 s |
| 5, `max-staleness` 2 | 1 | 67 floats | 1, 0.5 s | 11 | 60 | 261 | 22 s | 4.5 s |
| 7 | 3 | 4 MB | 5, 10 s | 7 | 21 | 144 | 28 s | 4.4 s |
| 12 | 4 | 67 floats | 1, 2 s | 9 | 43 | 499 | 32 s | 8.1 s |

No weight differed from the formula by more than 5.2e-8 x (1 + its magnitude). Seed 3 on e1f85cf passed too.

## Findings

Every one came from reading the code. The random faults found none.

| | finding | cause |
| --- | --- | --- |
| 1 | One healed bit flip fenced its peer again at every later start. With 4 of 7 peers affected over time, an ordinary fleet restart stopped the fleet for good (P5). | A damaged model left the index but not the disk, and a start fenced for any damaged file in `rounds/`. |
| 2 | After 14 s in which no peer could open a file, an acknowledged update had no holders, although both copies were intact on disk (P3). | Every `OSError` on a read counted as corruption. |
| 3 | With 4 of a round's 5 holders paused, all 7 other peers answered 503 for its model. | Holders were tried one at a time, for 4 request timeouts in all. |
| 4 | One wiped peer stops a fleet of 3 for good, and no recovery command exists. | A quorum is at least 3 intact stores. |
| 5 | `lost+found` in `data/` fenced every peer of a new fleet. | The unused marker had to be the only entry. |
| 6 | With a period of 60 s, two rounds were 7 s apart across a fleet restart. | The opening time is not stored. |
| 7 | A restored hard-link backup was not fenced. | The old state file keeps its identity. |

Findings 4, 6 and 7 are stated as limits in `docs/guarantees.md`. Findings 1, 2, 3 and 5 were defects, and are fixed below.

Suspected, and not reproduced:

- If every copy of a round is lost before it counts as archived, the count never advances and no peer deletes a round again.
- A kill between saving a commit and saving the state can leave a vote whose losing model is already deleted, which fences
  an intact peer.
- An isolated peer answers 422 instead of 503 for a base round that it has not heard of.

One result met P4 but was unexpectedly slow. With one peer per site and about 0.6 s per round, a restarted peer stayed
`recovering` for 26 s and 43 rounds. The likely cause is that the 1 s delay before a catch-up download starts again with
each new round. Four dedicated runs waited only 4 to 17 rounds, so no violation was shown, but the code has no bound.

## Fixes

| finding | fix |
| --- | --- |
| 1 | A start fences only for the latest round or the voted model. A damaged file leaves the disk with its round. |
| 2 | Only a checksum mismatch, a missing file or `EIO` is damage. Other errors keep the file, and the read is retried. |
| 3 | Holders are asked concurrently, and the download continues from one that answered. |
| 5 | A bundle is unused if it has the marker and no store. Other entries do not matter. |
| fence after a kill | A vote whose round has a stored commit no longer needs its model. Checked by reading only. |
| 422 when isolated | The answer is 503 unless the peer hears a quorum. Checked by reading only. |

`tests/simulation/test_regressions.py` has a scenario for each of 1, 2, 3 and 5, which fails on e1f85cf. For 2 the simulator's
disk gained reads that fail and then succeed.

## Repeat after the fixes: no violation

Seed 14145 on a79de5e. All 17 scenarios passed, including those for findings 1, 2, 3 and 5. Simulator tests shared the 4 cores,
so the times are not comparable with the first run.

| peers | sites | faults | rounds | acknowledged | longest gap | longest catch-up |
| --- | --- | --- | --- | --- | --- | --- |
| 3 | 2 | 3 | 9 | 26 | 22 s | 3.6 s |
| 5, 2 submitting | 5 | 8 | 60 | 102 | 24 s | 13.3 s |
| 5, `max-staleness` 2 | 1 | 9 | 55 | 236 | 23 s | 13.7 s |
| 7, 4 MB | 3 | 7 | 19 | 130 | 28 s | 10.2 s |
| 12 | 4 | 8 | 42 | 481 | 26 s | 14.3 s |

Findings 4, 6 and 7 are unchanged. Under fast rounds the restarted peer waited 33 rounds, still inside P4. With a 4 MB model,
a 0.5 s collect timeout and `max-staleness` 2, 5 of 30 updates expired and were reported so.

## Review of two changed fault tests

Both were looser than their promise, and were tightened. These figures are simulated.

- **Files that survive a power loss.** A surviving name counted as a durable copy even if its content had never been synced,
  and the list of survivors outlived a restore. It now needs synced content and the same inode.
- **A slow site with a missing or overstated rate.** The test ran one seed, and checked only P1 to P5 in its first 300 s. It now
  runs two, and in that time requires an update of every peer, and no gap above the collect timeout plus two uploads of the model (99 s).

That found two defects which loopback cannot show. Both were open at a79de5e and are fixed in af0e3e5 (see `slow-links.md`).

- With seed 1 and an overstated rate, no round committed for 600 s, without any fault (P5). The slow peer had measured its link,
  but stayed a hub of the running round, succeeded the coordinator, and voted for a model that no quorum then obtained.
- In 1 of 4 seeds, a new coordinator replaced its dead predecessor by a slow peer after 100 ms, although a fast one was eligible.

## Wrong guesses

- That a peer could acknowledge an update whose second holder had declined it as a conflict. Holders decline only batches.
- That a 4 MB model with a 0.5 s collect timeout would starve updates. 29 of 39 were included stale, and none expired.
- That a flipped bit in an old model would stop a fleet of 3. The file was in `archive/`, which a start does not verify.

## What to take from it

Faults that are each healed before the next one miss damage that stays on disk, unless a later restart is required to be
fence-free. A disk model also needs reads that fail and then succeed.

## After the last fixes

All 17 scenarios passed on the source of a7a29e1 with a fresh seed. Two runs just before it were not clean:

- In three scenarios, the peers that were paused at one instant never ran again. That instant was, to within a second, when the shell that had
  started the check exited; peers paused at other times recovered, as did 18 paused coordinators in a separate trial. So the orphaned process
  group is the likely cause, and the check now runs detached. The mechanism was not confirmed.
- One run pinned about 50 peers to a single core by mistake, and they did not answer within 60 s of starting.

## Second check: roster changes, recovery and 1,000 peers

The checker was rewritten for a roster that changes and for large fleets. It still imports nothing from the repository. It also
uses the operator's commands, and nftables in a private network namespace for partitions. Each model is recomputed in float64 while
the fleet runs, and each round's electorate comes from what the commands printed, not from the records.

### What was checked in addition

| promise | check |
| --- | --- |
| P1 in a partition | No peer on a side without a quorum reports a round with an update that was sent after the cut |
| Roster changes | The voters are a quorum of the roster of their round. No command times out once its faults have healed |
| Lock-out | A removed box keeps running and submitting: it reports no later round, and no later update is included. A superseded certificate gets no round |
| Hand-over | All 5 holders of a round are removed and then killed, while the coordinator dies |
| Renewal | With peers off and cut off, and with the fleet killed while certificates are installed |
| Prune | 410 and `oldest_round` on every peer, no file left, 5 holders for the rest, no fence on a peer that was off |
| Recover | 1 to 4 survivors, among them wiped and outdated ones; twice in a row; the old side commits, returns and must halt |
| Outliers | A delta times 1e4 to 3e38, or a count of 2^40, is never included, and no ordinary update is rejected |
| Stable path | Always a committed model, never an earlier one, unchanged under an open descriptor, and intact after a power loss |
| Fencing | No intact store is ever fenced |
| 0.1.0 | A fleet of that release is killed with unsettled updates, and its stores are continued under faults |

Five of the 14 small scenarios are random: they overlap one command with two faults at a time, and then require P4
and P5. An acknowledged update may be missing only if both copies were on destroyed or removed disks, or if it expired in a
scenario with a window of at most 12 rounds. Not checked from outside: low disks, the dashboard, metrics, 8-bit batches, and
peers that run a trainer.

### Findings

| | found by | finding | cause | fix |
| --- | --- | --- | --- | --- |
| 1 | real processes | After a recovery, a wiped member adopted round 25 of the abandoned history, published its model, and never rejoined (P1, P4) | A halted peer was fenced, but still served its ledger. A wiped member has the first roster, which lists it | 024b748 |
| 2 | real processes | A wiped box published the untrained round 0 at the stable path (P4) | The path followed the held round, and ignored the fence | ab37f86 |
| 3 | real processes | With rounds of 0.5 s, a restarted peer reported no round for 74 s (P4) | The delay before a catch-up download began again with each round. The first check had suspected this | 2c546d4 |
| 4 | real processes, reading | 404 for a reported round during a start, and for the update of a member that a cut-off peer does not know | "Unknown" was answered as "does not exist" | 1e64665 |
| 5 | real processes | A pruned round stayed on one disk | A repair was writing it when the prune listed the rounds | 1e64665 |
| 6 | seed 800170 with `--changes 1` | A removal waited for its hand-over for over 90 s | Successors came only from the last roll call | c9f32a9 |
| 7 | seeds 901766, 905430 | A cut-off peer never caught up through a member that was added during the cut (P4) | It does not know that member, and only its predecessor in the roster searched for it | 50c0698 |
| 8 | seeds 905518, 906460, 907375, 908648 | A change that lost its live majority had no outcome for a whole round period | Only the round's commit can show that no earlier ballot has the change | 50c0698 |
| 9 | seed 909948 | A site that was cut off during a download never caught up (P4) | Its peers had the same chunks of an old round, and each waited because the others advertised that round | 35b12a9 |
| 10 | seed 911630 | An update with two live copies expired (P3) | After a peer changed its site, routes from before and after the change formed a cycle of three relays | 8ce9735 |

Findings 7 to 10 occurred in 8 of about 20,000 seeds, and none of them on real processes. A few hundred seeds had shown none.

Left as they are:

- A recovery's round can be reported with fewer than 3 copies. It was seen with 2 survivors, and with 4 of which 2 lacked the model.
- The search of finding 7 covers the 8 newest members. A peer that is reachable only through an older member that it does not know
  depends on a random link.
- Archive repair is not paced, and after one timeout asks 8 peers for the same piece. In a simulation with scaled sizes, where a piece
  is a whole 8 MB model, 3 repairing peers starved a catch-up on a 20 Mbit/s downlink for 56 s. Real pieces have 1 MiB.
- `certificates renew` took 121 s to fail after the machine of its peer had lost power.

### Runs

1,000 real processes in 75 sites on one 32-core VM, with 1M floats, one HTTP client per peer, and one faulty box. In order: a hub is
killed with at least 200 updates (F1); 40% of the peers are cut off with half of the hubs or more, while 4 peers are removed and 12 added
(F2); 299 peers restart, 4 of them wiped (F3); all certificates are renewed while the coordinator is killed.

| commit | seed | rounds | acknowledged | held by the hub | longest gap | longest catch-up | violations |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 31ceee5 | 51 | 21 | 19,686 | 272 | 25 s | 11.6 s | 0 |
| 8ce9735 | 52 | 19 | 18,009 | 427 | 24 s | 12.8 s | 0 |

Separate machines: 9 VMs of 8 cores in 3 groups with round trips of 30 to 50 ms, and the clients on a tenth. Two fleets ran side by
side. Each run had 4 power losses of all 9 machines, 2 of 3 machines (one inside a partition) and 2 partitions, at times that were
not aligned with the rounds, and a command every 3 to 30 s. A power loss drops unsynced writes. The stable paths were read after each
one, before the restart.

| commit | seed | peers | floats | rounds | acknowledged | changes | longest gap | violations |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| b78a7d8 | 41 | 1,000 | 25,000 | 55 | 49,498 | 7 | 35 s | 0 |
| b78a7d8 | 41 | 9 | 500,000 | 193 | 1,456 | 22 | 10 s | 0 |
| 1eff53b | 42 | 1,000 | 25,000 | 73 | 67,471 | 9 | 24 s | 0 |
| 1eff53b | 42 | 9 | 500,000 | 147 | 1,079 | 10 | 10 s | 0 |

The last fix came after these runs. It acts only when a peer changes its site, which they did not include.

Simulated:

| source | seeds | failed |
| --- | --- | --- |
| b78a7d8 | 10,008 from 900000 | 7 (findings 7 to 9) |
| b78a7d8 with the fixes of 7 to 9 | 10,120 from 911000 | 1 (finding 10) |
| 8ce9735, with `--changes 1` | 8,340 from 922000 | 0. Two further batches of 834 were stopped unfinished, and had printed no failure |

Small fleets of 3 to 16 real processes on 8ce9735, beside other work that kept the load average between 200 and 500:

| scenarios | seed | passed | failures |
| --- | --- | --- | --- |
| The 14 new ones | 7719 | 12 | Two errors of the scenarios: one killed the peer that its command used, and one ran `recover` before a peer had started |
| The 17 of the first check | 7720 | 14 | Twice the checker ended its history one round before updates that were correctly committed. Once the round spacing |
| The 14 new ones, corrected | 8821 | 14 | |
| The 17, corrected | 8822 | 16 | The round spacing |

The spacing check requires commits to be the period minus 1 s apart, while the promise concerns openings, which cannot be seen from
outside. With a period of 5 s it saw 1.8 s and 3.8 s, each after a late commit; five intervals took 24.7 s and 25.2 s. The check was
not changed, and passed when it ran alone (seed 8823).

No weight of any real run differed from the formula by more than 5.7e-8 x (1 + its magnitude).

### Review of changed checkers and fault tests

| change | verdict |
| --- | --- |
| P4 and P5 were suspended whenever no peer of the majority had adopted the newest roster | Weaker than the promise, since a quorum of the old roster can decide that round again. Tightened in c3aebab |
| The link shaper's lower bound, from 9 to 5 of 10 Mbit/s | Weaker. The upper bound, which protects the published latencies, is unchanged |
| `hubfleet audit` counts former members as voters, and trusts `peer_count` and `is_recovered` | Weaker. The simulator and this check derive the electorate themselves |
| The weight tolerance of 1e-6 of the terms | 10 times stricter than before, unless the terms cancel by over 90% |
| The checkers of P1, P2 and P3 | As strict or stricter, apart from the documented excuse for copies on removed peers |
| The staging test on four seeds | Stricter. Its control must fail on one of the same four |

The simulator copies the stable path instead of linking it, so only real processes test that link.

### Wrong guesses

- That a peer whose latest round was pruned while it was off would fence itself. It keeps that round.
- That a kill between the writes of `peer.key` and `peer.crt` would lock a box out. Four kills during each renewal scenario did not.
- The first sign of finding 2 came from a race in the checker, which counted a wipe before the files were gone.
- One run again pinned all peers to one core by mistake, and was discarded.

## Third check: trainers, disks, 8-bit batches, monitoring and a rolling upgrade

The second check's checker gained 23 scenarios of 5 to 12 real processes. It still imports nothing from the repository. The first
runs were on 8a4856c (release 0.2.0). The VM was shared, with load averages of 100 to 3,600, so no time here is a benchmark.

### What was checked in addition

| promise | check |
| --- | --- |
| P3 with `--trainer` | A custom trainer in a child process derives its delta from its name, the base round and a random sample count, so a repeated `fit` has other content. The `noop` trainer's noise is reimplemented. Every model is recomputed under the random faults and commands. With `synthetic`, only the ledger and the accuracy (0.20 to 0.96) are checked |
| No trainer's update is dropped | The trainer logs each `fit`. If the same peer process calls it again, the earlier update must be in a round or past its window. An update that two peers confirmed on disk counts as acknowledged |
| `fit` | It gets the base round's weights, runs once per base round, and runs at most once while the box is cut off |
| Trainer failures | 17 kinds: exceptions, exits, a segfault, hangs with children or with the GIL, memory, bad results, a failing factory, skips and an outlier. The error is reported, the peer keeps voting, no process survives, no round waits for a skip, and training resumes |
| Low disks | `data/` on tmpfs and ext4 mounts of 700 MiB. Copies leave 3 of 9 disks while peers are killed, and a scan of the files never finds a round below 5 copies. The report ends only at twice the reserve. With every disk low, the copies stay |
| Full and failing disks | No space on the hubs, the coordinator, a site or a majority, with restarts; no inodes; writes that hang (`fsfreeze`); each `fsync` delayed by 1 to 10 s. No fence, and the other peers' updates are included |
| 8-bit batches | Within 1/254 of the largest magnitudes under the random faults, and while `--batch-bits` changes. float64 and int64 tensors stay exact |
| Monitoring | In every scenario, metrics agree with the status, and the dashboard's rounds with the records. From 22 s after a lasting fault, each peer's level, heard peers and unreachable sites must be exact. A real Prometheus raises no false alert |
| Partial links | Two halves joined by one peer, boxes without inbound or outbound connections, half of all pairs cut, 25% loss, large packets dropped, and peers that run for 0.15 s in 4. Every connected, intact peer's updates are included |
| Rolling upgrade | From 0.2.0, one box at a time under load, with one rollback. The mixed fleet runs under random faults and the commands of both releases |
| Procedures | `prepare-move`, `export`, restoring a missing round, damage to 4 of 5 copies, the ninth deferred update, skips, lowering and raising `--max-staleness`, the dashboard's token, and the `Client` loop across faults |

### Findings

No finding lost data or gave a wrong model. The crashes, partitions and full disks found nothing in P1 to P5; disks that were slow
without failing did.

| | finding | cause | fix |
| --- | --- | --- | --- |
| 1 | With 2 of 9 disks hung, half of the rounds were empty, and 3 intact peers had no update included in 150 s (P3, P5). The status said `healthy` | Only an error marked a disk as failing. The peer answered roll calls from memory, and stayed hub, relay and second holder | ea231e7. Every intact peer is then included within about 70 s |
| 2 | With 4 s per `fsync` on every peer, no round committed for 562 s, until the fault was ended (P5) | A promise took longer than the failure timeout, so each coordinator resigned, and each new ballot needed a new promise. The timeout grew only after a ballot with a quorum | f1b94b6. Rounds then take 40 s, 60 s with 6 s per `fsync`, and up to 126 s with 9 s |
| 3 | The status said `healthy` during finding 2, beside the state `isolated` | The diagnosis counted heard peers, not promises | aaf2d83 |
| 4 | The minority side sometimes heard "0 of 12 peers" (6 of 1,454 answers were wrong), and a peer with a full disk was at times "unreachable" | The diagnosis read a roll call that had just begun, and a record leaves out peers with a disk error | f5f7818 |
| 5 | `init` waited over 200 s for a busy file system that it did not write to | `sync` flushes every file system. `members add` and `recover` called it too | 920f66f |

Finding 2 showed first by accident, as gaps of 150 to 307 s while another job saturated the disk. Delaying `fsync` made it repeatable.

Left as they are:

- Just after a commit, `hubfleet_heard_peers` can omit peers that have a disk error. The check counts this, and allows it.
- While a majority's disks are full, some answers are `no_coordinator` instead of `too_few_voters`. The check allows a third.
- For a moment after a partition heals, a peer can be `isolated` and `healthy` at once.
- Once, a peer of 0.2.0 logged an `InvalidStateError` from inside aiohttp as SIGTERM stopped it, and then stopped normally.
- When two boxes' links dropped every large packet, only 4 rounds committed in 30 s, 2 of them empty. All intact peers were included.

### The round spacing

The check was wrong. It required commits to be the period minus 1 s apart, but a late commit shortens the next interval although
every round opens on time: with a period of 5 s, pausing the fleet across one commit gave 10.1, 1.6 and 3.6 s.

Its replacement does not depend on the load. The fleet is paused until time T with a round due. The k-th round after the next one
cannot open before T plus k periods, and an idle round closes one collect timeout later. Commits came 0.8 s or more after that
bound, also while the coordinator or the hubs were killed. A period shortened by 15% fails it, which the old tolerance of 20% passed.
An independent review found it sound, but a cumulative bound on an idle fleet: it can miss one short interval after a late opening.

### Can the checks fail?

| deliberate bug or doctored record | reported as |
| --- | --- |
| Every seventh update is dropped; `fit` gets an older model; one weight is off by 1e-6 | An update in no round; wrong weights for the base round; the formula |
| Only the trainer's main process is killed; a skip is not announced | A surviving process; rounds that waited |
| A low disk deletes its copies at once | Fewer than 3 copies, and rounds that cannot be fetched |
| 6-bit codes; an unweighted mean of metrics | The formula; the round's metrics |
| A wrong gauge; no late updates on the dashboard | The metric; the dashboard's rounds |
| Another wire version; 9 deferred updates; a `Client` without retries | P4 after the first upgrade; the status codes; the loop ended |
| No detours and no carriers in other sites | No update of 6 peers while half of the pairs are cut. Without the detours alone, rounds slowed but the check passed |
| In the record of separate machines: a removed update, a changed count, a report on the minority side, a changed stable path | One violation each |

The checks of hung and slow disks and of the diagnosis failed on the code before their fixes.

### Runs after the fixes

| commit | seed | scenarios | passed |
| --- | --- | --- | --- |
| e841e0a | 114 | 11 of the new ones and 2 of the second check | 12. The rolling upgrade hit an error of the checker, given below |
| e841e0a | 115 | The 17 of the first check, without the old spacing check | 17 |
| d4fae29 | 116 | The rolling upgrade, 4 s per `fsync`, full disks, 8-bit batches, and 3 with trainers | 7 |

These runs kept their stores on tmpfs, so `fsync` cost nothing unless it was delayed. Two earlier runs on the real disk missed P4, a
rolling upgrade and a trial of the scripts for separate machines. Both ran before the fix of finding 2, while the disk was saturated.
The trial was repeated on tmpfs, with 45 and 9 peers in 10 network namespaces and SIGKILL for each power loss. It found no violation.

### Wrong guesses

- That 8-bit batches or a trainer's send before its own `fsync` would be the weak points. Neither failed.
- A formula error after `members add` was the checker's: a new box takes its site's `batch_bits`.
- A report on a minority side was the checker's too: it put a box that was added while one peer joined two halves on a side of its own.
- The checker first refused the new 410 for a repeated update whose rounds were pruned.
- An alert that a round had decreased was right: the test's Prometheus had kept the data of an earlier fleet.

## The check of release 0.2.1
Another checker ran the third check's scripts on de651cf, with fresh seeds and real processes. Nothing violated P1 to P5.

| part | seed | passed | rounds | acknowledged updates | longest gap / catch-up, s |
| --- | --- | --- | --- | --- | --- |
| 37 small scenarios, on tmpfs | 9184 | 36 | 2,876 | 21,446 | 46 / 8 |
| The first check's 17, on disk | 9184 | 17 | 265 | 1,485 | 27 / 3 |
| 1,000 peers with 1M floats: F1 to F3, roster changes and a renewal | 91841 | yes | 23 | 20,387 | 23 / 12 |
| 1,000 peers on 9 machines: 6 power losses and 2 partitions | 9184 | yes | 123 | 114,267 | 30 / 24 |
| 9 peers on the same machines | 9184 | yes | 310 | 2,563 | 15 / 19 |

- The rolling upgrade failed on a traceback in a log: a trainer process reported the end of its peer as its own failure. Fixed in bdbc79d.
- In an extra run, `procedures` expected the state `isolated` 15 s after a cut, and it came after 18.2 s. A cut-off coordinator counts its last
  promises for one more failure timeout. The documented 13 s was wrong for that side, and now reads 19.5 s.
- The relay phase of `hung_disks` found no relay, and so tested nothing.

A review and a benchmark found three regressions that this check had not:

| regression | fix |
| --- | --- |
| The wait for a batch without an outlier followed the roster's slowest uplink. One 1 Mbit/s site then broke P5 (simulated) | 8a9083f limits it to 60 s. A second upload of more than 92 s can still expire |
| An archive repair counted a pause of its process as queueing time, and waited up to 6 times as long (simulated) | 44d12c0 |
| Idle recycled buffers took a peer to 571 MB at 80 MB | d40f006, and 6df961e for a reference cycle in each call, which 0.2.0 had too |

### After those fixes
On d40f006 with seed 52706, 35 of the 37 small scenarios passed, as did the first check's 17 and the 1,000 peers. **Both failures are open:**

- `gray_peers`: 2 of 9 boxes dropped every large packet. The 6 of 11 rounds with one of them as a hub were empty, and a healthy peer in the site of one of them had no update
  included for 105 s, with a collect timeout of 2 s. Nothing was lost. The likely cause is that such a box answers the roll call, so it is never replaced as a
  hub, and is tried again as a relay. Senders would have to report a hub that takes no slice. The same scenario passed with seed 9184.
- `procedures` failed as before, with the coordinator on the cut-off side. The check still allows 15 s. Dating the last quorum from the promises
  themselves would make that side `isolated` after 13 s too.

On 6df961e with seed 61918, the same two failed and the other 52 passed. In `gray_peers`, a healthy peer was also refused three times for lack of a second
copy, although two peers of its site were intact. Whether an update can expire under that fault with a small `--max-staleness` is untested. The large runs passed:

| fleet | rounds | acknowledged updates | longest gap / catch-up, s |
| --- | --- | --- | --- |
| 1,000 peers on one machine | 22 | 19,533 | 22 / 10 |
| 1,000 peers on 9 machines: 6 power losses and 2 partitions | 114 | 102,802 | 29 / 23 |
| 9 peers on the same machines | 271 | 2,220 | 15 / 17 |

## The check of release 0.2.2

The earlier scripts were lost, so the checker was written again from the documents, and is now [`promise_check/`](../promise_check/README.md).
Its README lists the checks, the limits and what is not checked; that is less than the third check covered. It records which peers each fault leaves
intact or cut off, so every time limit applies in every scenario. A fault without a visible effect fails the run, and a 410 is accepted only
if the round that settled the update was pruned. `gray_peers` is now `black_hole_peers`.

All runs used real processes. The 32-core VM was shared, with load averages of up to 800, so no time here is a benchmark.

### Findings

No run lost an update outside the documented limits, forked, or computed a wrong model. Every finding is a delay, apart from 6.

| | commit | finding | outcome |
| --- | --- | --- | --- |
| 1 | fbea5c9 | All 7 black-hole scenarios failed. Intact peers got 503s, and an acknowledged update waited 115 s. With the coordinator's large outbound packets dropped, no round committed in the 120 s of the fault. No update expired with `max-staleness` 2, since rounds stayed open for 35 s | 18f5dd3 still gave one 503 in two scenarios. All pass from 15de538 on, and on cfcb4db with OpenSSL 3.6.5 |
| 2 | fbea5c9 | The coordinator's side was `isolated` after 18 to 19 s, also when the majority was killed or paused | 13 s from 18f5dd3 on |
| 3 | fbea5c9 | With a hung disk in its site, an intact peer got 503 for 191 s, until that disk worked again | 2b72e5a |
| 4 | 18f5dd3, 1bc5776 | The first black-hole detector took a link of 128 kbit/s for a black hole, and its peer stayed `isolated` | Gone in 15de538 |
| 5 | 15de538 | An intact peer stayed with a holder or relay whose link had dropped to 500 kbit/s. An acknowledged update waited 103 s | Passes on 3f2d96b and 1b4cb2a. Whether a run meets it depends on the relay |
| 6 | fbea5c9 | A client that disconnected inside its request caused a logged traceback | dcb3e89 |
| 7 | all | **Open, P4.** At 128 kbit/s, 6 s per model and rounds of 1 s, the slow peer lacks a committed round for 105 to 202 s. With rounds of 20 s it was 104 s up to 15de538, and 10 to 35 s later | `slow_link` still fails. The guarantees now assume 1 Mbit/s, which narrows the promise |
| 8 | 1b4cb2a | **Open.** At 1 Mbit/s and the same timing, the slow peer needed 76 s for one acknowledgement, in 1 of 5 runs. That exceeds the checker's 60 s, but no documented limit | `slow_link_1mbit` can fail |

`slow_reconnect` was added for a defect that a review found. It fails on 15de538, and passes on fbea5c9 and 1b4cb2a.

### Runs on 1b4cb2a

| part | seed | passed | rounds | acknowledged | longest gap / catch-up, s |
| --- | --- | --- | --- | --- | --- |
| 30 fleets of 5 to 16 peers | 46836 | 28; findings 7 and 8 | 2,234 | 15,229 | 39 / 118, or 28 without `slow_link` |
| 1,000 peers with 1M floats: F1 to F3 | 46837 | yes | 20 | 17,350 | 16 / 9 |
| 1,000 peers with 25,000 floats on 9 machines, 30 ms round trip | 73019 | yes | 93 | 83,104 | 14 / 8 |

The machines had 2 partitions and 5 power losses: of 1 machine (twice, once inside a partition), 3, 5 and all 9. Gaps count only the time with a quorum.
No weight differed from the formula by more than 3.1e-8 x (1 + its magnitude). Cut-off peers were seen `isolated` within 13.1 s in the small fleets, and within
17.2 s and 15.0 s in the large ones, which are polled every 2 s.

### Changes to the checks

| change | reason |
| --- | --- |
| **Relaxed:** the slow peer of `slow_link*` may answer 503 for lack of a second copy. In exchange, every intact peer's retries must end within 60 s | The API documents that answer, and the copy must cross that peer's own link. An independent review accepted it, and the record of finding 4 still fails |
| A power loss may show as `down` up to one client timeout later, and that timeout is 10 s | A power loss closes no connection, so the first trial wrongly reported that it had no effect |
| F1 is repeated until the round's record lacks the killed hub | In a trial with 1,000 peers, the round committed 1.5 s after the kill with every update |
| Drops are counted per victim, the fence warning is matched exactly, and a check without events fails | A review showed that each could pass without evidence |

A proposal to exempt the slow peer of finding 7 from its time limits was declined: that check is what P4 says.

### Wrong guesses and failed trials

- The first trial with 1,000 peers (fbea5c9, seed 3) had a gap of 77 s and no inclusion for 213 s. The clients' one process had no more CPU than each
  peer, and read the ledger up to 200 s late. It now has priority. The second trial (1bc5776, seed 6) passed, with a gap of 44 s and 116 s of the 120 s allowed for an inclusion.
- That a black hole would let an intact peer's update expire. It stalled the rounds instead.

## The check of release 0.2.3

13 feature scenarios were added. On 0.2.2 they found [outliers being included](faulty-updates.md) and misrounded integer ties.
Findings 7 and 8 are addressed in [slow-links.md](slow-links.md). One run of `slow_link_1mbit` reported a lost update because it was acknowledged
0.04 s before the run ended, so `finish_run` now waits for requests in flight.

Each part ran once, on a 32-core VM. The run on separate machines was skipped because of the two failures.

| part | commit | seed | passed | rounds | acknowledged updates | longest gap / catch-up, s |
| --- | --- | --- | --- | --- | --- | --- |
| 43 fleets of 3 to 16 real processes | 61f7e3e | 537360 | **41**; findings 9 and 10 | 2,878 | 19,197 | 120 under load (45 in the 41) / 26 |
| 1,000 real processes with 1M floats: F1 to F3 | 61f7e3e | 876547 | yes | 24 | 19,874 | 33 / 38 |
| Simulated | 61f7e3e | 5742007:5742507 | 500 of 500 | 6,327 | 75,209 | 431 / not reported |
| Simulated, with black holes | 61f7e3e | 7023155:7023355 | 200 of 200 | 2,044 | 20,902 | 369 / not reported |

No run forked or computed a wrong model. In both failures, a coordinator whose link had become slow kept its role. The causes are inferred from
the logs and the source, and were not reproduced. `hub_plan.py`, `spread_watch.py` and `lag.py` are the same as in 0.2.2.

| | finding | likely cause |
| --- | --- | --- |
| 9 | In `slow_coordinator`, no round committed in the 368 s from the second fault to the end of the record, so P5's 600 s is unconfirmed. Six updates stayed `deferred`, each with two holders. One request for an archived model with 5 holders timed out | The coordinator excluded a healthy hub instead of itself, and probably went on to spread the model at 64 s per copy. `SpreadWatch` counts up to 12 models of served bytes as progress, duplicates included, and stops judging the rate after one. The archive request probably went to the slow peer, and has a timeout of 60 s |
| 10 | In `slow_link_long_rounds`, a round took 66 s, and updates of peers on fast links stayed `deferred` for 120 s. All were included | The slow coordinator's roll call expired, so it dropped the other hub without a replacement and was the only hub. It coordinated the next round in the same way, which was empty |

### After the fixes for findings 9 and 10

Both failures are addressed in [slow-links.md](slow-links.md#a-slow-coordinator-in-short-rounds). Each part then ran once, with fresh seeds.

| part | commit | seed | passed | rounds | acknowledged updates | longest gap / catch-up, s |
| --- | --- | --- | --- | --- | --- | --- |
| 43 fleets of 3 to 16 real processes | 60e98a6 | 501777 | **42**; finding 11 | 2,932 | 19,563 | 44 / 46 |
| 1,000 real processes with 1M floats: F1 to F3 | 60e98a6 | 128119 | yes | 24 | 20,333 | 31 / 30 |
| Simulated | 60e98a6 | 8115550:8116050 | 500 of 500 | 6,644 | 78,512 | 399 / not reported |
| Simulated, with black holes | 60e98a6 | 9305556:9305756 | 200 of 200 | 1,987 | 19,952 | 387 / not reported |
| 1,000 peers with 25,000 floats on 9 separate machines | 9b93a44 | 25791 | yes | 64 | 53,076 | 16 / 6 |

The machines were VMs of 8 cores in 3 sites, with a tunnelled network and a 30 ms round trip, so their times are no benchmark. They had 3 partitions
and 5 power losses: of 1 machine (twice, once inside a partition), 3, 5 and all 9. Every acknowledged update was included, and no log had a traceback.
Cut-off peers were seen `isolated` within 14.7 s there, and within 19.0 s of the 20 s allowed among the 1,000 peers on one machine.

| | finding | cause and outcome |
| --- | --- | --- |
| 11 | **A wrong answer, P3.** In `roster_changes`, a peer answered 404, "no update can have this id", for a committed update. It had been cut off 9.4 s earlier, and the update's member had been added since. Nothing was lost | The peer answered 503 for an unknown member only once it had noticed the loss of its quorum. 9b93a44 requires a fresh quorum for that 404, and has a simulated test. The scenario passed in both later runs |

Every `slow_*` scenario passed, with all acknowledged updates included:

| scenario | rounds | acknowledged updates | longest gap / catch-up / inclusion, s |
| --- | --- | --- | --- |
| `slow_coordinator` | 36 | 221 | 43 / 1 / 43 |
| `slow_hub` | 43 | 340 | 23 / 6 / 23 |
| `slow_staleness` | 31 | 245 | 44 / 7 / 44 |
| `slow_link` | 153 | 905 | 6 / 46 / 28 |
| `slow_link_long_rounds` | 12 | 73 | 39 / 20 / 40 |
| `slow_link_1mbit` | 116 | 688 | 6 / 26 / 27 |
| `slow_link_1mbit_long_rounds` | 11 | 65 | 37 / 13 / 37 |
| `slow_reconnect` | 15 | 61 | 9 / 4 / 11 |
| `slow_fsync` | 57 | 296 | 21 / 28 / 36 |

### Runs after finding 11

| part | commit | seed | passed |
| --- | --- | --- | --- |
| 43 small fleets | 9b93a44 | 407126 | **42**; finding 12 |
| 1,000 real processes with 1M floats | 9b93a44 | 407127 | yes: 22 rounds, 18,349 updates, longest gap 20 s |
| Simulated | 9b93a44 | 9300000:9300500 | 500 of 500, longest gap 442 s |
| 43 small fleets | e7b2e0b | 518289 | **41**; findings 13 and 14 |

| | finding | outcome |
| --- | --- | --- |
| 12 | Two peers logged a traceback from aiohttp as they stopped | A request ended in the same loop iteration as the shutdown timeout, after its response was complete. e7b2e0b no longer logs it |
| 13 | At the end of `slow_link_1mbit`, one round had 4 holders instead of 5 | The audit's fetches filled the slow link, and in a traced run a holder's reply timed out. The list of 4 itself was not reproduced. d2b0dbc limits such fetches, and waits longer |
| 14 | `f1_f2_f3` ended early, and reported that each of 5 hubs was killed only after its work | That report was wrong. See [below](#repeated-runs-after-release-023) |

## Repeated runs after release 0.2.3

Every complete run had found something new, so the small fleets ran back to back, each time on the latest commit with a fresh seed. All used real processes
on a 32-core VM that other work shared, so no time is a benchmark. The 16 scenarios are `slow_*`, `recover_*`, `lossy_link` and `roster_changes`.

| scenarios | commit | seed | passed | mean / highest load average |
| --- | --- | --- | --- | --- |
| 43 | 3c8c662 | 196075 | 43 | 48 / 146 |
| 43 | 3c8c662 | 872274 | **42**; finding 15 | 144 / 278 |
| 43 | 3c8c662 | 408796 | 43 | 244 / 395 |
| 43 | 2b8e443 | 984206 | **41**; findings 16 and 17 | 174 / 267 |
| 43 | cb69468 | 783215 | 43 | 256 / 426 |
| 43 | d2b0dbc | 694174 | **42**; finding 17 | 253 / 421 |
| 43 | 7a5a479 | 832912 | 43 | 103 / 158 |
| 43 | dd50574 | 385778 | 43 | 47 / 99 |
| 16 | 2b8e443 | 142794 | 16 | 223 / 368 |
| 16 | 2b8e443 | 476858 | 16 | 197 / 267 |
| 16 | cb69468 | 970439 | **15**; findings 18 and 20 | 146 / 209 |
| 16 | cb69468 | 641789 | **15**; finding 19 | 316 / 426 |
| 16 | d2b0dbc | 121627 | 16 | 271 / 416 |

These trials used a changed checker, or a product with further log lines:

| trial | commit | seeds | passed |
| --- | --- | --- | --- |
| `f1_f2_f3` and `all_hubs`, with a first draft of `interrupt_round` | 3c8c662 | 322550, 681409, 736275 | 3 of 3 and **0 of 3**; finding 14 |
| `all_hubs`, `recover_new_peers` and `recover_partition` | 3c8c662 | 30810 | 3 of 3 |
| `recover_vote` as fixed, and with 20 more rounds before its faults | 3c8c662 | 872274 | 2 of 2. Only the second had a missing round |
| `large` with 160 peers and 25,000 floats | 3c8c662 | 872274 | yes |
| `slow_staleness`, logging each chunk request | cb69468 | 105241, 383973, 419022, **190733**, 386773, 600786, 471329, 480611 | **7 of 8**; finding 18 |
| The same with 4 faults instead of 2 | cb69468 | **783239**, 211813, **726**, 429281, 237829, 329579, 279213, 80902 | **6 of 8**; findings 20 and 18 |

No run forked, or lost data outside the documented limits.

| | at fault | finding | cause | outcome |
| --- | --- | --- | --- | --- |
| 14 | both | Each of the 5 kills had taken effect. The round then committed no update, and still listed the dead hub, which the checker took for a miss | The collect timeout of 2 s ends before the failure timeout, and an empty round needs no hub. F1 passed only once it hit the coordinator, one of 2 hubs | 2b8e443 aims at each role. cb69468 replaces a hub whose sum has failed. The round is [still empty](failover.md#short-collect-timeouts) if no batch was complete |
| 15 | checker | After `recover_vote`, round 1 was missing | The 5 lost peers were its 5 holders. `recover` listed it, as documented | 454d23c restores such a round, and requires its 5 copies on the lost disks |
| 16 | overload | In `random_5`, 4 of the first 7 rounds were empty | The peers needed 26 to 34 s to start, and those of another scenario 24 s. Acknowledgements took up to 3.7 s, with a collect timeout of 0.5 s | Nothing was changed |
| 17 | product | **A wrong last bit.** In `dtypes`, a float16 weight was rounded to the farther value | `add_floats` rounded the sum to float32 first, which made it a tie. That affected 599 of 10M random weights | 7a5a479 |
| 18 | product | In `slow_staleness`, no round committed for 63 and 70 s | The wait of 32.5 s for an expiring update starts again with each new plan or ballot, which exceeds the documented limit. The update had not even been acknowledged | The wait is renewed only for an update that may be acknowledged |
| 19 | product | In `slow_link_long_rounds`, the slow peer had no update included for 69 s | It resigned as coordinator in round 5, and coordinated round 7 again, before it held the model of round 6. A resignation counts for one round only | It stays out of 10 elections |
| 20 | product | In `slow_staleness`, a coordinator with a fast link served its model to nobody for 13 s, and resigned | A peer answers "busy" while 3 replies leave slowly, even if all go to one slow receiver. That receiver's limit of 2 requests is per download | Slow replies count per receiver |

F2 and `all_hubs` did not verify that their fault preceded the end of the round, and `slow_hub` failed at its first miss. Since 2b8e443, all of them try up to 5 times.
None of the 32 kills of F1 in `f1_f2_f3` has since needed a second attempt. The first draft accepted an empty round only if its coordinator had survived, but a successor also
closes one before it gives up on a silent hub.

## Release 0.2.4

The new scenario `slow_link_large_model` needs 19 s per model. The final audit now retries on another peer, since a link of 128 kbit/s cannot carry its random share of the archive in 60 s.
Each part ran once. bfda761 has the last change to the source.

| part | commit | seed | passed | rounds | acknowledged updates | longest gap / catch-up, s |
| --- | --- | --- | --- | --- | --- | --- |
| 44 fleets of 3 to 16 real processes | e0ddb66 | 681236 | 44 | | | 43 / 48 |
| Simulated | e0ddb66 | 10000000:10000600 | 600 of 600 | 7,670 | 87,938 | 436 / not reported |
| 44 fleets of 3 to 16 real processes | bfda761 | 435751996 | 44 | 2,977 | 20,034 | 35 / 48 |
| 1,000 real processes with 1M floats: F1 to F3 | bfda761 | 591140306 | yes | 32 | 28,461 | 20 / 10 |
| 1,000 peers with 25,000 floats on 9 separate machines | bfda761 | 260926 | yes | 65 | 54,308 | 18 / 7 |
| Simulated | bfda761 | 28155941:28156341 | 400 of 400 | 4,969 | 60,316 | 355 / not reported |
| Simulated, with black holes | bfda761 | 83069422:83069572 | 150 of 150 | 1,352 | 15,175 | 300 / not reported |

The machines were as above. They had 3 partitions and 6 power losses: of 1 machine (twice, once inside a partition), of 3 (three times, two of them overlapping) and of all 9.

### Denials need a poll
The fix for finding 11 trusted a pulse, which may have been in transit for any time. A 404 or 422 for something unknown now needs a poll that began after the request.
With a rate limit per peer, 1 and 24 looping clients caused 3,303 and 33,051 poll frames in 20 s among 24 simulated peers, beside about 2,400 others.
A peer now also waits a heartbeat after any poll that it has heard. The gain of that was not measured.

## Operator mistakes and odd training

Release 0.2.4 passed this check, and still lost rounds to `members remove` and made variances negative: every scenario had an operator who followed the manual,
and clients whose updates were ordinary or absurd. This check covers the changes since 58b758e, and adds 14 scenarios in which neither holds.

### Changes to the checks

| before | now | why it is as strict |
| --- | --- | --- |
| 300 medians and a count of 2^40 are rejected, and 150 medians pass | `limits` replays the manual's rules on the counts and norms that the clients sent | Every update of every scenario is checked, and an ordinary one must have a factor of exactly 1. The record's own factors enter `formula` only because of this |
| A 16-bit value is the nearest one | It is either neighbour, and `rounding` bounds the bias | The first half was changed with the product, and alone accepted the old rounding to nearest. Its tests now refuse rounding to nearest, down, towards zero and by a coin |
| `rolling_upgrade` | `upgrade` | The releases cannot connect. The random faults now follow the upgrade, and every old record is compared |
| 410 for any pruned round | Only outside the staleness window | Stricter |
| | `statistics`, tied tensors, and the bits of unchanged values | New |

The manual does not say which middle value is the median, or which of a peer's updates in one round is its latest. `limits` therefore computes a strictest and a most
permissive reading. I read the product's source for the scale of the floor and for the held peak, so those two parts are not independent.

### Findings

| | at fault | finding | outcome |
| --- | --- | --- | --- |
| 21 | product | **`members remove` lost a round, with exit code 0.** The stopped box was a substitute, and had the only intact copy. Only rounds that the placement gave to an absent box were verified | 177370f. `remove_substitute` fails before it and passes after it |
| 22 | product | **A statistic froze.** An on-time update with a zero delta counted as a change, so the late peers that measured it were left out: 1.05 instead of 0.38 | e9a221f compares the bytes |
| 23 | product | The copies of a refused removal stayed until the next roster change: 9 instead of 5 | ed5bfc5 releases them when the signed change expires. `remove_expired` checks both sides of that time |
| 24 | product | Four cut-off peers stayed `active` for 16 s, at a load average of about 90. Old votes had committed a round 2.9 s after the cut, which counted as hearing a quorum | ed5bfc5 |
| 25 | manual | Clip factors were up to 0.3% off, since a record rounds the norms that it remembers | Documented, and allowed for remembered norms only |
| 26 | manual | A box that restarted during its refused removal answered 503 for 8 rounds, not 1 | Its lease is documented, and allowed for those peers only |
| 27 | checker | A statistic's tolerance ignored the rounding of a result above its previous value | The tolerance is now the sum of the three roundings |
| 28 | checker | `odd_training` expected no capped peer, but its zero updates had a count of 40, and another one over 4,000 | The cap was right. Ordinary counts now stay below 100 times 40 |
| 29 | checker | In `random_7`, a minority seemed to commit. Its paused peers had resumed as the shell that began the run exited: the kernel sends SIGCONT to an orphaned process group | A resumed peer is now reported as a failed fault. Start a background run with `setsid` |
| 30 | checker | In `slow_link`, 12 models of the final audit timed out in the slow peer's queue. The deadline equalled one request's timeout, so no other peer was asked | One other peer is always asked after a timeout |
| 31 | checker | A refusal also named a site that had left while one of the boxes was off, as the manual says | Those names are allowed in that case only |

The first `remove_holders` drew the last intact holder at random, and found 21 by luck. Each of the two kinds of holder now has a step of its own.

### Runs

All used real processes on a 32-core VM that other work shared, so no time is a benchmark. The product and the checker changed between the runs.

| scenarios | commit | seed | passed | findings | mean / highest load average |
| --- | --- | --- | --- | --- | --- |
| 42, with the earlier checker | f33515d | 782369 | 41 | 24 | 116 / 163 |
| 14 | a425cd2 | 675916 | 8 | 23, 25, 27, 28 | 125 / 165 |
| 8 | ee02415 | 610429 | 7 | 21, 23 | 44 / 66 |
| All 57 | 96d7363 | 98394 | 53 | 21, 22, 29, 30 | 51 / 83 |
| 3 | 0810b0b | 734434 | 1 | 21, 26 | 45 / 51 |
| 5 | 2f06418 | 949952 | 4 | 22 | 64 / 85 |
| All 58 | 177370f | 89135 | 56 | 22, 31 | 58 / 88 |
| 6 | 2fb8475 | 813804 | 6 | | 79 / 88 |
| 10 | 0a1bfd0 | 993988 | 10 | | 53 / 75 |

A complete run took 14 minutes with `--jobs 12`. Two more followed: 55 of 58 passed on 587748b with seed 34255, for the reasons below, and **all 58 on 3c65141** with seed 577979. `large` was not run.

On 66a56cb, 100 peers on 5 separate machines went through 4 real power losses, 2 of them of the whole fleet, and one partition. All 4,381 acknowledged updates were included,
no peer was fenced, and the longest commit gap was 10.2 s.

### Rounds lost in `founding`

On 587748b with seed 34255, rounds 2 to 4 answered 503, as did the states of their 9 updates. The scenario was at fault. It drew the three founders as the peers to re-image,
a chance of 1 in 10. Those rounds had committed before the two late peers held a model, and the fleet was killed 3.6 s after the first of them had started. Holders check on each other
every 4 to 8 s there, so all 3 copies were destroyed before the repair, which P2 excludes. `recover` listed exactly these rounds as missing.

The scenario now requires every peer to hold the earlier rounds within 30 s, repeats a kill that leaves a round on the victims alone, and requires that `recover` lists no missing round.
It then passed with seeds 1, 2 and 34255, which again re-imaged the three founders.

### Two wrong expectations

The same run on 587748b failed two more scenarios. Both times the product followed the manual, and the checker was corrected.

- **`odd_training_random`.** Two clip factors of round 10 were 0.13% too high. Round 9 was empty, and raised the peak from 4.890594e-5 to the remembered value of that norm,
  4.901086e-5, which is exactly the norm of both clipped updates. The checker skipped empty rounds, and now skips only that of a recovery. No tolerance changed.
  The rounding does not accumulate: all 65,536 codes return to themselves when they are decoded and encoded. The record now passes, and 56 others of that run still pass `limits`.
- **`remove_sites`.** The refusal also named a site that had been removed before. Since 8a0dec1, it names every box that was removed inside the staleness window, whose updates a hand-over
  may have left on the absent ones. The scenario still had the condition of finding 31. It now requires exactly both sites, and passed with seed 34255.

## The rewritten data path

The data path, the collect phase and the election were replaced. Hubs now hold the only copy of their shard of the delta, and former hubs hold the chunks of an
upload that outlasts its round. No scenario aimed a fault at either, so `dissemination_outages` and `slow_upload_outages` are new. The source was read only to
design these and to diagnose failures.

### Runs

All used real processes on a 32-core VM that other work shared, with load averages of 8 to 47 in the samples taken. No safety check failed in any run.

| scenarios | commit | seed | passed | rounds | acknowledged updates | findings |
| --- | --- | --- | --- | --- | --- | --- |
| All 58 | 927a81e | 322975 | 56 | 3,728 | 26,586 | 32, 33 |
| The two new ones, first drafts | 927a81e | 322975 | 0 | 119 | 1,070 | see below |
| The two new ones | 927a81e | 322975 | 2 | 139 | 1,052 | |
| `recover_vote`, corrected | 927a81e | 322975 | 1 | 23 | 110 | |
| `slow_coordinator` twice, rerun for diagnosis with debug logs | 927a81e | 322975 | 1 | 61 | 377 | 32 |
| All 60 | d417036 | 42409 | 58 | 3,864 | 27,566 | 34, 35 |
| `slow_coordinator`, with debug logs | f5216ca | 322975, 7035, 6745, 19899, 19762 | 4 of 5 | 194 | 1,199 | 36, 37 |
| 9 with slow or cut links | f5216ca | 410790 | 8 | | | 38, 39 |
| All 60 | 6067726 | 13818 | 57 | | | 35 (70.0 s), 38 (74.2 s), and an inclusion after 64.3 s in `slow_hub`, not traced |

`large` and the separate machines were not run.

### Findings

The limit for a commit, an inclusion and an acknowledgement is 60 s.

| | at fault | finding | outcome |
| --- | --- | --- | --- |
| 32 | product | **A slow coordinator held a round for 144 s**, and for 77 and 39 s in the reruns. A slow hub needed reports from most sites with an update, but a lone peer's update is uploaded by its second holder. In the first run it also dropped the other hub without a replacement | d2f1b0c. The longest gap is now 22 s, but see 36 |
| 33 | checker | `recover_vote` took a stored model for a vote. Peers now store it before any record is proposed, so the survivors had not voted | The scenario waits for the model's hash in each survivor's state file, and also requires that the recovery follows the kept round |
| 34 | product | **The one slow peer became the only hub of rounds 6 to 10** in `slow_link_long_rounds`, and had no inclusion for 88 s. By the source, the fast sites take an upload to it for a measurement of their own links, and withdraw | An uplink is judged by its best rate to several sites. A row of the scenario table reproduces it |
| 35 | product | In `slow_link_large_model`, an acknowledgement took 61.5 s and an inclusion 63.3 s, after the slow peer had been a hub. The other two runs had inclusions of 56.5 and 55.7 s | Open, not diagnosed |
| 36 | product | A slow coordinator is no longer replaced: in 10 of 10 faults it committed an empty round after 14 to 18 s. Once, the next round's healthy coordinator was then found slow. No check fails | Open |
| 37 | product | A healthy peer's update waited 75 s on that slow peer, its second holder, while 10 later ones were included | The rule that leaves a late holder now also runs during an offer. No test reproduces it |
| 38 | product | **A slow site's oldest batch took 72 s** after its former hubs were paused, and two newer ones overtook it | Open |
| 39 | product | In `slow_hub`, the slow peer's two healthy site-mates lacked a round for 53 s, and had no inclusion for 59.8 s. No check fails | Open, not diagnosed |

### The drafts of the new scenarios

Both were changed while the drafts still ran, and both drafts then failed.

- `slow_upload_outages` had a model of 6.4 s, and waited for an update that missed two rounds. Rounds now stay open for an upload, so that was rare, and the scenario
  timed out without a violation. It now has a model of 9.6 s, and waits for a round that lacks an update which is at least 3 s old.
- `dissemination_outages` had links of 16 Mbit/s. Rounds took 20 s and the scenario over 11 minutes, so the rate became 40 Mbit/s. The draft exceeded the limit of `inclusion`
  three times, with 60.6 to 62.0 s: an update missed one close, and the next round had the outage, which took 43 or 49 s. The manual allows both. That rate was not run again.

## The check of 0.3.0

In these runs, which precede [the final one](#the-final-check-of-030), all 59 small scenarios ran on real processes, on a 32-core VM that other work shared. Each passed at least once, but **no run had all of them on one commit**,
and three still fail on some runs. No safety check failed, and no check or limit changed. The seed is 19047 unless stated.

| code | passed | failed | load average |
| --- | --- | --- | --- |
| cbae42c, 12 at a time, aborted | 16 of 22 | `dissemination_outages`, `black_hole_peers`, `black_hole_coordinator`, `slow_staleness`, `slow_coordinator`, `slow_hub`: inclusions of 62 to 122 s | up to 515 |
| cbae42c with a log of all transfers, seed 13818 | 4 of 5 | 40, 41 | up to 515 |
| The same, seed 42409, aborted | 1 of 1 | | up to 515 |
| f009bd8 with the fix of 41 and a part of 40 | 33 of 35 | 42; 40 (83.2 s, seed 13818) | 90 to 400 |
| Drafts of the fix of 40, some with seeds 13818 and 42409 | 28 of 30 | 40 (61.0 s), 43 | 90 to 160 |
| Its last two drafts, likewise | 14 of 16 | 44 (63.3 s), 35 (71.2 s) | 30 to 120 |
| 9906c29 | 10 of 12 | 44 (74.3 s), 45 | 30 to 105 |
| 782c75e, `black_hole_staleness` only | 1 of 1 | | 65 |

In the first run, the peers ran for 1% of the time and waited for a core for 45 to 86% of it. Its last five failures passed with less load.

| | finding | outcome |
| --- | --- | --- |
| 35 | `slow_link_large_model` failed 1 of 7 runs, again after the slow peer had been a hub | [Fixed later](hub-with-a-slow-uplink.md) |
| 36 | A slow coordinator stepped down in one traced fault, and committed an empty round after 19 s in the other | Left. No check fails |
| 37 | It had no test | `test_owner_leaves_a_holder_that_relays_nothing_and_delays_a_repeated_offer` |
| 38 | No run failed for it, but newer batches still overtook one whose connection carried 17 KB/s of 125. In another run, such sockets had 2 packets in flight and a window of 100, probably from the kernel's limit per socket on a local queue | Left. The pacer orders only the requests that wait |
| 39 | The longest catch-up in `slow_hub` was 9.9 s in 6 runs | Not reproduced |
| 40 | In `dissemination_outages`, an inclusion took 77.9 s | [Fixed](updates-a-round-behind.md). The last 4 runs had 38.5 to 44.1 s |
| 41 | Healthy peers answered 503 during their second copy | [Fixed](acknowledgement-timed-out-while-copying.md) |
| 42 | A NaN put a traceback into the log | [Fixed](nan-logged-a-traceback.md) |
| 43 | An accepted update got 503 in its last round | [Fixed](accepted-update-got-503.md) |
| 44 | `black_hole_staleness`, 2 of 6 runs: a coordinator behind the black hole commits an empty round, and the next takes 47 or 58 s. In the traced run, it waited for an update that its owner could never copy | [Fixed later](wait-for-an-unacknowledged-update.md) |
| 45 | `slow_upload_outages`, 1 of 5 runs: the slow site had a hub in rounds 3 to 6, none got a backup, and the fast sites' updates waited for 92 s | [Fixed later](hub-with-a-slow-uplink.md) |

## The final check of 0.3.0

One run each, with seed 19047, on a 32-core VM. The test suite and simulator runs shared it with the small fleets.

| code | scenarios | result |
| --- | --- | --- |
| 137dc48, 12 at a time | All 60 small fleets, with the upgrade from 782c75e | 59 passed, with 3,915 rounds and 27,585 acknowledged updates. `founding` failed: finding 46 |
| 6a2ff20 | `large` | **Failed** `commit_gap` only: finding 47. All 20,261 acknowledged updates of its 22 rounds were included. The longest catch-up took 48.2 s |
| 992364f | `large`, beside other work | **Failed**: nothing committed for 240 s after round 1, before any fault. The load average reached 1,900, an fsync took 25 s, and the disk was nearly full |

| | finding | outcome |
| --- | --- | --- |
| 46 | After `recover`, three re-imaged survivors answered 422 to a delta without a hash, for a model that the client had never downloaded. That is the [documented refusal](delta-on-a-wiped-survivor.md) | The check was wrong. The client of such a survivor now downloads each base model first, and the checker still accepts no such 422. An independent review found no assertion loosened, but noted that a failed download only delays that client's update |
| 47 | No round committed for 86.8 s, against a limit of 60 s, when the 300 peers of F3 started again. About 900 peers lost their coordinator meanwhile | Open. Rounds without a fault took 20 to 40 s, since all peers shared 32 cores and a disk of 0.8 GB/s. That may be the whole cause, but no earlier release ran `large` on that machine, so a regression is not ruled out |

Under the overload of the first `large` run, peers replaced update copies up to 7 times, and diagnosed black holes on slow connections. Both added to the load.

## Two passes after 0.3.0

A model that wrote none of the product listed the promises of the manual and the changelog. Four had no scenario, so `remote_acknowledgement`, `symbols`, `recover_mistake` and
`founding_window` are new. Without its setting, the first fails with 10 lost updates. All runs used real processes on a shared 32-core VM, at load averages of 40 to 130. `large` was not run.

| commit | seed | passed | kills, pauses, partitions | lost stores | recoveries | rounds | acknowledged updates |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 5f92ea8 | 314201 | 63 of 65 | 143, 49, 70 | 77 | 12 | 4,366 | 30,307 |
| e700194 | 495964 | 62 of 65 | 140, 62, 59 | 77 | 12 | 4,476 | 31,107 |
| b02326f, five scenarios | 495964 | 5 of 5 | | | | 383 | 2,308 |

No round forked or was lost, and no update counted twice. In the two passes, 3 and 9 acknowledged updates were not settled. The scenario had destroyed both copies of each, and each was reported with `is_lost`.
The longest commit gap was 44.4 s, and the longest catch-up 46.3 s. The testbed's `f1`, `f2` and `f3` passed on 6545c10 and e700194.

| | pass | at fault | finding | outcome |
| --- | --- | --- | --- | --- |
| 48 | 1 | scenario | `roster_changes` replaced a stopped box without `--accept-update-loss`, which is now refused | It passes the option, and still requires every update |
| 49 | 1 | product or load | In `slow_link_large_model`, the slow peer had no inclusion for 62.0 s. Its first model took 35 s instead of 19 | Not diagnosed. It passed in pass 2, and 10 of 10 times on 6545c10 (35 to 57 s), as did 0.3.0 (35 to 59 s) |
| 50 | 2 | product | In `slow_upload_outages`, four updates of the slow site waited for 61 to 68 s | Open, a [known issue](../README.md#known-issues) |
| 51 | 2 | checker | In `odd_training`, a gauge said `isolated` between two statuses that said `active`. The peer's log confirms a brief isolation at that moment, 13 s after a cut and 1 s after its end | `metrics` assumes that a state cannot change and return within one scrape. It is unchanged, so this can recur |
| 52 | 2 | scenario | `recover_mistake` did not record its first `recover --yes`, so `fencing`, stricter since 48e3013, reported the expected suspensions | It records the command, requires no suspension before the contact, and passed on b02326f. Its author made that change, and nobody reviewed it |

Three further runs used the same checks, with steps that are not in the catalog.

- **An upgrade with a history, in both passes.** A fleet of 0.3.0 recovered from the loss of 4 of 8 peers, added 8, removed one and moved one. It stopped with 7 and 5 pending updates and a prepared move,
  and followed the changelog. Every record and pending update was kept, and the prepared peer was fenced and rejoined. `restore-round` then decoded an old round whose 5 holders had been destroyed.
- **`--max-update-norm 12` under random faults, on 5f92ea8.** 251 of 420 updates exceeded it, and the largest clipped norm was 12.000001. The run failed its own expectation of exactly 12 for
  3 updates with 150 times the ordinary norm, which were clipped to the ordinary 7.95, as the adaptive limit requires.
- **A site that is a quorum under `remote`, on e700194.** With the other sites off, paused or cut off for 45 s each, all 276 updates were included.
