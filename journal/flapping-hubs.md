# Flapping sites were elected as hubs again and again

- **Found by** an independent test: with 2 or 3 flapping sites that had the fastest links, 3 of 5 rounds had fewer updates than the stable sites have boxes.
- **Cause.** The election ranks by stated link rate first, and only a slow hub got a penalty. A lost one was the best candidate again as soon as it returned.
- **Fix.** Every peer keeps the outages of the last 10 rounds (`overlay/outage_history.py`). An outage begins when a plan excludes a peer, or when a record lacks it, so no message is added.
  A peer with two outages states `UNSTABLE` in the election, and a coordinator leaves it out when it completes the hubs. Such a peer still fills a vacancy.
- **Rejected, by reading.**
  - The penalty of a slow hub. It covers the whole site, so one box in a crash loop would withdraw the fastest site, and the peer learns of it from heartbeats, which it misses while it is cut off.
  - A penalty after one outage. Each power loss would move the hubs to slow links for 10 rounds.
  - An unconditional penalty. Hubs on 10 Mbit/s cost more than a failover, so it applies only if the stable sites can move a model for each site in half of the collect timeout.
- **Limits.** The history is in memory. A box that restarts has forgotten its outages, so it can still become the coordinator, although no other coordinator makes it a hub.
  When the first outage is 10 rounds old, the peer may be elected again.
- **Tests.** `test_fast_sites_that_keep_failing_are_not_elected_again`, `tests/unit/core/test_outage_history.py`.
