# `HubfleetNoQuorum` ignored peers that cannot vote

**Found by** an independent test of the alerts under Prometheus, with 3 of 5 peers fenced or unwritable.

**Cause.** The rule counted the heard peers.

**Fix.** It uses `hubfleet_has_quorum`, the condition behind the state `isolated`. **Cost.** The new rules need peers that serve this metric.

**Test.** `test_quorum_metric_counts_only_peers_that_can_vote`, and the case `heard majority cannot vote` of tests/monitoring/test_alerts.py.
