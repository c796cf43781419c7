# The table of scenarios

## Problem
The scripted link, failover and catch-up tests read private attributes of the data path, so they could not judge another one. Each ran on one to
eight fixed seeds, and some passed only by those. The overload cases had no test at all.

## Design
A row is a fleet and a list of steps, all of them frozen dataclasses. [replaced-tests.md](replaced-tests.md#scripted-simulations-that-became-rows-of-the-table) maps each old test to its row.

| question | options | chosen |
| --- | --- | --- |
| When has a round closed? | A `phase` in the status; a fixed time; the traffic | The traffic. A new field would have to be kept by every later design, and a fixed time misses the phase on other seeds |
| When has a successor closed? | A hub's first payload for another peer; the first stored model | The stored model. The payload fired 4 ms after the loss, before there was a successor, and resent second copies look the same |
| When does the spread start? | A hub's first payload for a peer that is no hub; the same from any peer of a hub's site | The second. With the first, one seed never fired, because the hubs' site-mates exported the model |
| Which update was acknowledged too late for its last round? | From 0.1 s before the model is first stored; or before the hubs' last exchange | The second. The first failed an update that was acknowledged 8 ms after the close, which P3 exempts |
| How exact is a trigger? | Polling every 0.1 s; stopping the scheduler at each frame | Each frame, but only while a trigger waits. Doing it in every wait doubled the time of the three largest rows |
| What do the links allow? | The bound that `init` prints; one without the hub count | [Without it](../simulator/README.md#the-link-bound), since a design could otherwise lower its own target by choosing few hubs |

The first versions of three overload and reachability rows did not show their failure:

| case | first version | what reproduced it |
| --- | --- | --- |
| H1, moderately loaded links | 58% and 83% of the allowed updates | Trainers that start on each new round, as a `Client` loop does: 15%, and no commit for 600 s at the default timing |
| H2, the two fastest sites cannot reach each other | No delay, with the others at 100 Mbit/s | The others at 20 Mbit/s, so that the detour is slow. Without the cut, that fleet passes |
| H3, hubs that cannot receive | A one-way cut cost 6 s | A downlink of 10 kbit/s, which still carries heartbeats: gaps of 68 to 104 s for a period of 20 s |

The other half of H3, a killed hub on shaped links with 48 stalling peers, passes. So do the reference fleet's rows. Their failures were seen with 1,000 and
4,000 real peers, and the simulator has no CPU time and no queues in its links, so these rows guard a result and do not reproduce a failure.
In H4 the simulated rounds commit in time through detours, and the row fails only on the choice of hubs.

`failover/no-survivor-is-isolated` first drew the disks' 2.5 s from an exponential distribution, and its tail isolated a peer on 2 of 8 seeds. No promise covers that tail, so the delay is now constant.

Not in the table: the round times on long round trips in [slow-links.md](slow-links.md), which are benchmarks; the effects of BBR and of a modem's queue, which need real sockets; and the search for a single reachable member, which `test_search.py` keeps.

## Pass rates after the data path's rewrite
With its test seed, each row passes except the 6 in `known_failures.py`. The last run over several seeds was in mid-rewrite: 70 of 1,408 runs failed, in 26 rows (8 seeds).
The target of 50 fresh seeds per row has not been run. Rows that failed on some seeds then, and were not traced since, include `only-fast-source-was-slow`,
`uplink-1.5-mbit-in-mid-spread-sites-of-6` and `coordinator-loses-power-4-times`.

## Pass rates before the data path's rewrite
Simulated, with the product of 45d3912 and the seeds 0 to 9 (`--seeds 0:10`). One seed of the 176 rows cost 1,900 s of CPU on a loaded 32-core VM. The 215 tests of the files that
were converted had taken 2,036 s, those that stay included. **148 rows pass every seed**: all of `aggregation` and `black-holes`, and every other row that is not listed below.

| row | passes | failing seeds | worst value (limit) |
| --- | --- | --- | --- |
| `capacity/H1-overload`, `-default-timing` | 0, 0 | all | 7% to 35%, and 0% to 60% of the allowed updates (80%) |
| `capacity/sweep-200-percent` | 8 | 7, 9 | 70% to 93%. At 400% of the needed rate it is 103% to 104% |
| `capacity/sweep-140-percent` | 0 | all | 18% to 35% |
| `capacity/sweep-100-percent`, `-70-`, `-50-`, `-35-`, `-25-` | 0 each | all | 8% to 18%, 7% to 15%, 5% to 9%, 3% to 8%, 2% to 7% |
| `capacity/sweep-100-percent-client-loops`, `-25-` | 0, 0 | all | 2% to 7%, and 0% |
| `capacity/eight-boxes-at-10-mbit` | 0 | all | 32 of 32 updates late or missing (0) |
| `capacity/reference-link-bound` | 9 | 9 | A round of 157 s (98.1 s) |
| `capacity/reference-stalls-of-2-s` | 9 | 9 | 1 replaced hub (0) |
| `capacity/reference-disks-of-10-mb-per-s` | 9 | 9 | 3 late updates (0) |
| `failover/H2-fastest-sites-cut-others-slow` | 0 | all | 132 late updates (0) |
| `failover/H3-hubs-receive-only-heartbeats` | 1 | all but one | 34 late updates (0) |
| `failover/H4-three-of-four-sites-only-dial-out` | 0 | all | Unreachable hubs, and up to 15 late updates (0) |
| `slow-links/slow-site-stated-rate-*`, except `too-high` | 9 each | 9 | Gaps of up to 37.6 s (17 s) |
| `slow-links/coordinator-at-128-kbit-in-20-s-rounds` | 9 | 7 | Included after 70 s (60 s) |
| `slow-links/failover-with-unacknowledged-update` | 7 | 1, 2, 9 | No commit in 60 s (20 s). The old test failed on 1 of 4 seeds |
| `slow-links/relay-port-slow-after-acknowledgement` | 5 | 0, 1, 3, 5, 9 | 51.5 s (40 s) |
| `slow-links/holder-downlink-slow-after-slow-uplink` | 0 | all | Not acknowledged in 42 s (14 s) |
| `commit-gap/coordinator-uplink-slow-in-upload` | 8 | 4, 6 | 1 update (6) |
| `catch-up/fast-neighbour-congested` | 0 | all | 35.4 s (26.7 s) |

Seed 9 fails in many fleets. `slow-site-stated-rate-true` passes it with even sample counts, so the probable cause is a count near the cap, which costs its site another
batch. The other rows were not traced.
