# `HubfleetUpdateAging` fired in a healthy fleet with short rounds

**Found by** an independent test of the alerts under Prometheus, with rounds of 2 s.

**Cause.** Its clause for cut-off holders subtracted two peers' rounds, which are scraped at different times.

**Fix.** The clause applies only to a holder without a quorum. A connected one reports the staleness itself. An offset would have delayed the true alert. **Cost.** None.

**Test.** The case `short rounds between two scrapes` of tests/monitoring/test_alerts.py.
