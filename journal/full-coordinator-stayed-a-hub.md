# A coordinator without space for vectors stayed a hub

- **Found by** an independent test with 3 full disks of 7 and an outage of 33 s: rounds of 537 s, and an expired update.
- **Cause.** The outage raised the ballot above 3, from where a quarantined coordinator no longer steps down. And a coordinator was never replaced as a hub.
- **Fix.** It goes on coordinating, and gives its shard to a candidate. It is the hub again only if no other is left. Stepping down could repeat for ever, since no better peer may stand.
- **Result.** In two runs of that test, all 8 rounds after an outage included their 4 updates in time.
- **Cost.** One failover.
- **Tests.** `test_quarantined_coordinator_*` in `tests/unit/core/test_round_backups.py`.
