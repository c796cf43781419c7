# Senders reported healthy hubs as slow

- **Found by** an independent stress test: after a backlog, after one hub's death, and with no fault, the hubs moved to slow sites, with gaps of 563 to 643 s.
- **Cause.** A sender blamed the receiver whenever its own prediction failed. A backlog, a wrong stated rate or a sibling shard with nothing to send was enough,
  and the coordinator replaced a hub that most sites had reported without any comparison.
- **Fix.** Both ends measure.
  - The sender of an overdue shard sends a probe to a third peer. It leaves or reports a holder only if the probe arrives within 0.5 s, and four times as fast as all its uploads together.
  - The coordinator asks a reported hub for its intake rate, and replaces it only if the shard takes twice as long at that rate as a replacement needs to receive and spread it.
- **What failed.** Comparing sibling shards and counting the backlog, without a probe. It has no evidence with one remote hub, and a peer does not know its site-mates' backlog.
- **The same mistake.** A hub that waited for the partial sums of a former hub was replaced with it. Now only the former hub is excluded. Batches that shared a peer's uplink
  each measured it as slow, which could withdraw a fast site from the elections.
- **Result.** On real processes, the backlog's round committed after 375 s with the fast quorum's hubs, and the sites resent 41 MB for a lost shard of 40 MB instead of 98 MB.
- **Cost.** Probes take at most 5% of an uplink's time while a shard is overdue. With a round trip above 0.5 s no probe passes, so a hub with a slow downlink stays until the close.
- **Tests.** `tests/simulation/test_slow_hubs.py`, `tests/unit/core/test_round_backups.py`.
