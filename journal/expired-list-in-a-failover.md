# The list of expired updates was incomplete during a failover

**Found by** an independent test of the monitoring: `updates --state rejected` omitted an update and exited with 0. So it did in a site that had restarted without a quorum.

**Cause.** Only peers with a notice were asked, and unknown notices counted as none.

**Fix.** The request waits for a liveness check, or answers 503. It also asks each live peer whose notices are unknown. The answers to a start-up read carry the notices too, so `status` no longer omits them there. **Cost.** At such a moment, one request to every peer, and a field in two messages.

**Test.** `test_expired_update_is_listed_while_the_coordinator_is_replaced`, `test_site_that_restarts_without_a_quorum_reports_the_problems_of_its_peers`.
