# A pin hid a site's download from its own boxes

- **Found by** a review's run of the [deadline sweep](sweep-of-deadlines.md), on seed 2000000069. A site that needs 20 s per model was pinned to the round that it was downloading, and lagged by over 60 s.
- **Cause.** The catch-up and the pin each had a buffer under the same key, and the pin's empty one replaced the other in the adverts. The site's boxes saw none of each other's chunks, so each imported the rest by itself. Release 0.5.0 has the same code; a change of timing exposed it.
- **Fix.** The fuller buffer is advertised and served. The lag is 16 s (simulated).
- **Cost.** None.
- **Test.** That seed in `test_fleet_without_a_warning_meets_its_deadlines`.

Seed 2000000065 still fails, after a lag of 50 s earlier in this release. Its site of 512 kbit/s returns into back-to-back `exact` rounds. The neighbours drop the delta that it is downloading at the next commit, and the whole model then arrives at about half of the link's rate, probably beside the pinned one. No fix was tried.
