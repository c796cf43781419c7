# An expiry raised no alert with one scraped peer per site

**Found by** an independent test of the alerts with a real Prometheus. A lead from the same test: `HubfleetUpdateAging` stayed silent for a cut-off holder.

**Cause.** A peer exported only its own disk's expiries, and measured an update's age by its own round.

**Fix.** The coordinator already receives each peer's notices. Its heartbeat now says whether one is an expiry, and every peer exports that as
`hubfleet_fleet_has_expired_update`. The aging rule adds the rounds that the holder is behind.

**Cost.** One byte per heartbeat. The alert lasts up to one round and 5 minutes longer.

**Tests.** `tests/cluster/test_expired_updates.py`, and the cases `expired on a peer that is not scraped` and `aging on an isolated peer` in `tests/monitoring/test_alerts.py`.
