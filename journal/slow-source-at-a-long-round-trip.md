# A slow source used half of its uplink at a round trip of 600 ms

**Found by** [the sweep of deadlines](sweep-of-deadlines.md), seed 2000004073. All figures are simulated.

**How it showed.** After its outage, a majority on 20 Mbit/s sent 80 MB at 9 Mbit/s, so the other site needed over 60 s instead of 32.

**Cause.** A reader has two requests at a time to a slow site. Each took 0.4 s on the uplink, which was then idle for the round trip.

**Fix.** If the round trip alone exceeds 250 ms, a reader has four. Raising only the limit for the source changed nothing, since the pacer's window allowed two as well.

**Result.** That seed lags by 48 s, and seed 2000000108 by 31 s instead of 42.

**Not covered.** A reader knows only its shortest round trip to any other site, so one with a near neighbour keeps two requests. Several such readers fill the uplink together.

**Cost.** Up to two more chunks are in flight when a download is abandoned.

**Test.** Seed 2000004073 of tests/simulation/test_deadline_sweep.py.
