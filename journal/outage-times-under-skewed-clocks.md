# Outage times drifted, or took a wrong clock's error after a restart

**Found by** an independent test of the fixes in [outage-start-times.md](outage-start-times.md), with a clock offset for each process. Each coordinator rewrote the times from an estimate, and stated the result as certain.

| how it showed | cause | fix |
| --- | --- | --- |
| With clocks 20 s apart, `since` was a random walk in steps of 40 s | Differences under 30 s were ignored and larger ones converted, in every round | Each peer converts a start once, to its monotonic clock (`OutageStarts`). As coordinator it replaces a recorded time that is over a failure timeout from that |
| After a restart of the whole fleet, a site whose clock was 2 h off moved `since` by 2 h for good, or by the length of the outage | The shift was taken as 0, or the outage as a shift | The stored records show whether the clocks agreed: each one's time should be its parent's plus the measured phases. If they did not, the starts become `last heard`, by the earliest of those clocks |
| That outage was listed as 2 h longer, or not at all | Only two clocks can measure it | By the same evidence, the reader states no duration and no `failover` for that round |
| After a failover, a box was down since the failover | A box that had returned made up the count of heard peers | The peers in `Heartbeat.lost_peers` get no time from the last heartbeat |

**Rejected.** Converting every difference exactly adds a message's delay in every round, which also has no bound. Storing each peer's clock shift would keep the times exact across a restart, but needs a new stored field and writes.
A stated time can still be off by 30 s plus a failure timeout, which no longer grows.

**Open.** The evidence is the last 24 records, so a wrong clock that has coordinated all of them, or none, goes unnoticed unless it makes the outage negative. An outage that begins after a round's votes, and `hubfleet_round_phase_seconds`, still trust both clocks.
A box that returns and leaves again within one round keeps its first start if the coordinator is then lost.

**Cost.** A coordinator that has not seen the parent's proposal reads up to 24 records, if a peer is absent. No format changes. **Tests.** `tests/monitoring/test_outage_times.py`.
