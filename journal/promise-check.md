# Independent promise check

The simulator and the testbed were written together with the product, and share its idea of what can go wrong. This check
used a separate client and checker that import nothing from the repository. They know only `hubfleet init`, `hubfleet run`,
the HTTP API, signals and the files under `data/`. It was followed by reading `consensus`, `peer`, `aggregation` and
`distribution`, and by one scenario for each suspicion that could be staged.

All figures are from real processes on loopback, with the default heartbeat, on 4 cores of a heavily loaded VM. The
commits checked were f7de64b and e1f85cf. The scripts are not in the repository.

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

Findings 4, 6 and 7 are stated as limits in `docs/guarantees.md`. Findings 1, 2, 3 and 5 are defects, and were open at e1f85cf.

Suspected, and not reproduced:

- If every copy of a round is lost before it counts as archived, the count never advances and no peer deletes a round again.
- A kill between saving a commit and saving the state can leave a vote whose losing model is already deleted, which fences
  an intact peer.
- An isolated peer answers 422 instead of 503 for a base round that it has not heard of.

One result met P4 but was unexpectedly slow. With one peer per site and about 0.6 s per round, a restarted peer stayed
`recovering` for 26 s and 43 rounds. The likely cause is that the 1 s delay before a catch-up download starts again with
each new round. Four dedicated runs waited only 4 to 17 rounds, so no violation was shown, but the code has no bound.

## Wrong guesses

- That a peer could acknowledge an update whose second holder had declined it as a conflict. Holders decline only batches.
- That a 4 MB model with a 0.5 s collect timeout would starve updates. 29 of 39 were included stale, and none expired.
- That a flipped bit in an old model would stop a fleet of 3. The file was in `archive/`, which a start does not verify.

## What to take from it

Faults that are each healed before the next one miss damage that stays on disk, unless a later restart is required to be
fence-free. A disk model also needs reads that fail and then succeed.
