# A peer coordinated although it had fallen behind since its election

**Found by** CI, after a change of the close: in `catch-up/lagging-peer-finishes-downloads`, a peer on 50 kbit/s coordinated rounds 4, 6, 7 and 9. The shards filled its link, and one download took 61 s.

**Cause.** A peer that is two rounds behind is ineligible, but the hubs are elected a round ahead, and its turn did not check that again. It took round 7 at once while it held round 4.

**Fix.** Such a peer waits like one of a slow site, so the other hubs go first. It still leads if nobody else does.

**Not changed.** It coordinates round 6, one round behind, which is ordinary. In this run it is never marked as slow; in seeds 1 to 3 it is within 22 s. Why it escapes that was not traced.

**Test.** The scenario, unchanged.

## A later rank was not enough
After another change of timing, the same peer took round 7 again, since no other hub's turn came within its 2 s. It now has no turn in the first attempt of an election. The next attempt, 5 s later at most, knows its status.

Seed 9 then still missed the limit, for [another reason](lagging-peer-became-a-hub.md).
