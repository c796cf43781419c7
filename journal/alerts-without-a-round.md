# No critical alert fired while every scraped peer was fenced

**Found by** an independent test of the fix in alerts-in-a-total-outage.md, with a real Prometheus.

**Cause.** A recovering peer exports no `hubfleet_round`, and a comparison with an absent series is empty. The earlier fix covered only `up == 0`.

**Fix.** `HubfleetNoCommit`, `HubfleetLatestRoundMissing` and `HubfleetNoQuorum` now fire *unless* a series shows the good state.

**Cost.** A total outage raises several critical alerts.

**Test.** The cases `every peer fenced` and `total outage` in `tests/monitoring/test_alerts.py`.
