# Does anything but the archive grow?

## Problem
A box runs 105,000 rounds a year. A leak of 1 kB per round is invisible in every other test, and is 100 MB by then.

## Choices
- **Half of the peers never restart.** Restarting all of them in turn would reset the leak that the run looks for.
- **Second quarter against the last**, since the settled keys fill the staleness window of 288 rounds first.
- **CPU time is checked, and wall time only reported.** Other load moved the wall time of a round from 0.3 to 2.7 s.
- **Transient directories may differ by one model file per peer.** With a limit of 10%, `scratch/` "grew" by 29% in a
  run of 60 rounds: its size depends on the phase in which it is sampled.

## Memory that looked like a leak
Private memory rose by 0.06 to 0.08 MB per 100 rounds, still at round 1,000 of a first run, which I stopped there. Two things separate that from
a leak of objects:

- `tracemalloc` in one of 8 peers, from round 400 to 800, found 148 kB. The growing lines were the index of the archive (about 250
  bytes per held round, and in so small a fleet a peer holds most rounds) and URL caches of the HTTP server. With 50 peers the
  index explains 0.003 MB per 100 rounds.
- `sys.getallocatedblocks()`, which I then added as a measure, stays between 279,800 and 282,300 from round 400.

In the full run the rise decayed from 0.8 to 0.03 MB per 100 rounds. The rest is probably disk threads that start on demand,
and shared pages that a forked peer touches for the first time. I did not attribute it. If it did not decay further, it
would be 30 MB a year.

## Start-up
CPU time per start-up rose by 22% from the second quarter to the last, close to the limit of 25%. Its medians over 200 rounds
were 90, 106, 124, 99, 108, 118, 141, 138 and 99 ms. Within each of those windows, the slope against the size of the peer's
archive (up to 746 rounds) ranged from -8 to +7 ms per 100 archived rounds, so the machine's load explains more than the
archive does. A cost of a few ms per 100 archived rounds is not excluded.
