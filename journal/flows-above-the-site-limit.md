# A cut-off site opens over 250 flows a second

**Found by** an independent test of the documented limits.

**How it showed.** A site of 13 among 4,000 members opened 450 flows a second if they were refused, and 260 if they were dropped.

**Cause.** The probes used the whole limit, in batches, and each peer's random dials came on top.

**Fix.** The probes are spread evenly, at 95% of the limit. If they need over half of it, the overlay dials only members that have answered a probe or belong to the partition.
The same case, with refused flows, now peaks at 236 a second. A scan of 4,000 members still repeats every 18 s.

**Cost.** Each further 1,000 members take 4.2 s instead of 4 s.

**Test.** `test_refused_dials_and_probes_share_the_flow_limit_of_a_site`.
