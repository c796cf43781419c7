# Alerts in a total outage

- **Found by** an independent test of the alerts: with every peer down, no critical alert fired. A review added the alternating storage flag.
- **Cause.** Each critical rule needed a series from a peer, and `for` restarts at every false sample.
- **Fix.** `HubfleetFleetDown` uses `up`. `HubfleetStorageFailing` takes the maximum over 90 s.
- **Cost and limits.** An expiry on a peer that is not scraped raised no alert, which was [fixed later](expiry-on-an-unscraped-peer.md).
- **Test.** tests/monitoring/test_alerts.py
