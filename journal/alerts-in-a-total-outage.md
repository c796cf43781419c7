# Alerts in a total outage

- **Found by** an independent test of the alerts: with every peer down, no critical alert fired. A review added the alternating storage flag.
- **Cause.** Each critical rule needed a series from a peer, and `for` restarts at every false sample.
- **Fix.** `HubfleetFleetDown` uses `up`. `HubfleetStorageFailing` takes the maximum over 90 s.
- **Cost and limits.** Still open: an expiry on a peer that is not scraped raises no alert.
- **Test.** tests/monitoring/test_alerts.py
