# A sweep of fleets without a warning, for promises P4 and P5

`python -m simulator deadlines` replaces `experiments/thin_site_sweep.py`, which had one slow site, one kind of outage, no operator and no long round trip. All figures are simulated, and every frame and handshake takes link time.

| dimension | values |
| --- | --- |
| Slow sites | One minority of 1 to 13 peers, one majority, or three to four of which a quorum needs some |
| Links | Uplinks of 0.128 to 20 Mbit/s, downlinks of 1, 4 or 10 times that, round trips of 10, 70 or 600 ms |
| Model | Up to 80 MB, in both precisions. Three quarters of the draws need 15 to 45 s, so many are near the warning |
| Settings | The defaults in half of the fleets; otherwise periods of 0 to 400 s and timeouts of 5 to 500 s |
| Outage | The slowest site is cut off, paused or loses power; the fastest minority loses power; all peers do, and a minority may stay off. Half of the returns are shortly before a commit |
| Commands | Up to 6 of `pin`, `config set`, `model set` with a round or a file, `pause`, `members add` and `members remove`, from 30 s before the return, through the slowest site or beside it |

A fleet is redrawn until `iterate_warnings` is silent, and a change of the members is skipped if it would warn. All checkers run. A removal may take 600 s, its default timeout, instead of the 90 s of the other runs:
its hand-over sends whole models over these links. Any other command has 150 s, since it may wait 60 s for a catch-up. For the counts below, it had 600 s too.

## Counts

Seeds are offsets from 2000000000. Each run was ended after a fixed time, which drops the few seeds in progress, and those tend to be the costly ones. A change of a warning can redraw a seed's fleet.

| code | first seed | runs | missed P4 | missed P5 | command too slow |
| --- | --- | --- | --- | --- | --- |
| Before the fixes | 0 | 190 | 7 | 0 | 3, at 90 s |
| 98b91c0d | 140 | 59 | 2, both among those 7 | 0 | 0 |
| With the wait of changes | 200 | 86 | 1 | 0 | 0 |
| 994a8a05, with measured thin links | 300 | 55 | 0 | 0 | 1 |
| e0eb8942, and minutes later | 1000, 2000, 3000 | 194 | 1 | 0 | 0 |
| With smaller requests to a slow majority | 4000 | 127 | 1 | 0 | 0 |
| d82b2987 for 40 seeds, then be798661 | 0 | 179 | 2 | 0 | 1, at 150 s |

Six of the first seven misses, and the three later ones, are traced in: [an outage during a download](every-peer-imported-after-an-outage.md), [a slow majority's uplink](importers-divided-a-slow-uplink.md),
[changes during a download](changes-wait-for-a-catch-up.md), [duplicate imports](duplicate-imports-on-a-slow-link.md), [a removed box](removed-box-filled-a-thin-link.md), [a long round trip](slow-source-at-a-long-round-trip.md), and below. The seventh, 184, passed with those fixes.
The margin is thin: seeds 145, 1021 and 1090 pass with lags of 55 to 59 s. No real processes have run these fleets.

## Open

**Seed 1083 breaks P4.** A majority of 9 on 128 kbit/s needs 28 s per model, and three fast sites return. Smaller requests fixed the first catch-up. But the next round, that of a removal, still has its hubs in that site,
and its export shares the uplink with uploads and forwarded requests, so it takes just over 60 s. Not tried: pausing a slow majority's uploads while it exports, which needs that state in the plan.

**Seed 312 breaks neither promise.** At a round trip of 600 ms, a site with a busy uplink fetches archive copies at 2 of its 100 Mbit/s, so the hand-over of a removal takes over 600 s.
Not counting the round trip as a queue in the repair's backoff changed nothing. The requests have the least size, so the pacer's window probably never grows.

**Seed 65 breaks P4, and passed at 994a8a05 with a lag of 50 s.** A [review](review-of-the-checks-of-0-6.md) found it, together with seed 69, which [is fixed](pin-hid-a-download.md). That file has its trace. The site has 4 peers on 128 and 512 kbit/s at 600 ms, and needs 20 s per model, just under the 21 s from which a change waits.

**Seed 154 breaks neither promise.** A change through a majority on 128 kbit/s, whose uplinks need 80 s per model each, waits for over 150 s for a round to reach it. It is not traced, and may be the links' bound.
