# A slow site's batch extended the round for its own next batch

**Found by** CI: `compact/site-at-1-mbit-delays-no-round` had commit gaps of 21.0 to 22.8 s on several commits, for a limit of 21 s and ordinary rounds of 16.5 s.

**Cause.** After the collect timeout, each accepted batch keeps the round open for up to a failure timeout while other updates are in transit, since on busy links batches arrive that far apart.
A site at 1 Mbit/s starts its next training before its upload of 60 s has ended, so its own next updates were those in transit. Whenever its batch arrived in the last seconds of a round, the round waited for a batch that needed another minute.

**Fix.** Once a batch whose upload took longer than the collect timeout is accepted, the further updates of its peers no longer postpone the close. Other slow sites still do.

**Result** (simulated): the longest gap of seeds 0 to 3 is 16.8 to 17.5 s. Seed 0 had 21.5 s.

**Cost.** If such a site's link has just recovered, its next update can be one round later.

**Test.** The scenario, unchanged.
