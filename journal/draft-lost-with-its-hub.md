# A second late failover defers most updates more often

- **Found by** a review of the seeds that are expected to fail: `coordinator-loses-power-2-times` fails 11 of 24 seeds, and failed 3 of 24 on 782c75e. It passed 12 of 12 just before the
  [fixes of slow hubs](false-slow-hubs.md), and [a bisection](review-of-changed-checks.md) puts most of the rise at 22acd47.
- **How it shows.** The row cuts the second coordinator's power when the first peer has stored the model. In the run that was traced, that peer was the coordinator itself,
  and the draft never completed without it. At most 30 s are left for the resend, so the round includes 1 to 3 updates instead of at least 8. It commits after 556 to 563 s, and the next round has the others.
- **Cause.** A reader treated all of a hub's shard as rare, so it asked the hub for chunks that its other neighbours had. In the traced run, the hub sent more than twice its shard in 7 s,
  while 2 of the 60 chunks never left it. The race is older than 22acd47. Why that commit made it more frequent was not established.
- **Fix.** A reader first asks a hub for the chunks of its shard that no other source offers.
- **Result.** With this change alone, 1 of seeds 0 to 15 fails instead of 8 (simulated). After further changes of timing, seeds 0 and 9 failed, so the row is a known failure. At e82a4ed only seed 0 fails.
- **What failed.** A later close while most updates are missing. Those two seeds then included 7 updates, and a fourth failover left its round empty.
- **Still open.** Readers see only their neighbours, so a hub can still die with one chunk unexported. The updates are then included a round late. No promise is broken.
- **Tests.** `tests/unit/core/test_chunk_order.py`, and that row in `tests/simulation/test_scenario_seeds.py`.

## First copies before repeats
Seed 9 failed again after changes of timing, with 2 updates. In its 5.6 s, the hub sent 98 chunks to 6 readers, and still not all 60 of its shard: a reader knows only what its own neighbours have.
The hub knows which chunks have left it. While any has not, it answers "busy" to another site's request for a repeat, unless fewer than 2 of its replies are in a send queue.
So its uplink never idles, and a reply that is stuck for a second no longer counts. A neighbour in the hub's site is never declined, and its copy counts as exported.

Seeds 0 to 7 and 9 now include all 14 updates, after 514 to 517 s (simulated). Seed 9 is required again.
**Not built:** a faster resend. The new hub needs 45 s for 14 shards, and 29 s were left.
