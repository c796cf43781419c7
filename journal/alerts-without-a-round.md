# No critical alert fired while every scraped peer was fenced

**Found by** an independent test of the fix in alerts-in-a-total-outage.md, with a real Prometheus.

**Cause.** A recovering peer exports no `hubfleet_round`, and a comparison with an absent series is empty. The earlier fix covered only `up == 0`.

**Fix.** `HubfleetNoCommit`, `HubfleetLatestRoundMissing` and `HubfleetNoQuorum` now fire *unless* a series shows the good state.

**Cost.** A total outage raises several critical alerts.

**Test.** The cases `every peer fenced` and `total outage` in `tests/monitoring/test_alerts.py`.

A further test showed that `HubfleetNoCommit` resolved for 10 minutes when the peers returned and still committed nothing, since the earlier sample fell into the gap.
It now takes the last sample before that time, within a day (case `stall after an outage`).
