# The importers of a fast site divided the uplink of a slow majority

**Found by** [the sweep of deadlines](sweep-of-deadlines.md): seeds 2000000120 and 2000000178 failed, and 2000000086 lagged by 60 s. All figures are simulated.

**How it showed.** A fast site returned, and only a majority on 0.5 Mbit/s had the model, which takes 23 s. After 55 s the site had 2 of 17 chunks.

**Causes.**

1. A peer waits for its site's importer for the time of four chunks on its own downlink. From a slow source the first chunk comes much later, so the next rank imported too, which made every chunk later still, until all 8 did.
2. With two sites, the slower one has a hub, and so never counted as slow. The measures for [a slow majority](slow-majority.md) were off.

**Fix.** The delay follows the best source that the peer sees, whose uplink up to three sites share, and one step takes at most 15 s. A majority site is slow if it has less than half of the fastest site's rate.

| seed, longest lag | before | delay by the source's rate | shared uplink, and the majority's rate |
| --- | --- | --- | --- |
| 2000000120 | Over 60 s | 42 s | 36 s |
| 2000000178 | Over 60 s | 53 s | 17 s |
| 2000000086 | 60 s | 60 s | 12 s |
| 2000000108 | 54 s | 59 s | 42 s |

**A regression of that fix,** found by CI. In `failover/H2-fastest-sites-cut-others-slow`, a fast site must take a candidate delta from slow ones, and its later ranks waited so long that 3 to 8 updates were a round late.
The longer delay now applies only to a committed or proposed round, or to a slow majority.

**Cost.** If only slow sources exist and the importer runs but has no path to them, the next rank takes over after up to 15 s instead of about 2 s. More fleets wait for the export of a round.

**Tests.** Seeds 2000000120 and 2000000178 of tests/simulation/test_deadline_sweep.py.
