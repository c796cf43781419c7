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
