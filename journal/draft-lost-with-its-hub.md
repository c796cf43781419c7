# A second late failover defers most updates more often

- **Found by** a review of the seeds that are expected to fail: `coordinator-loses-power-2-times` fails 11 of 24 seeds, and failed 3 of 24 on 782c75e. It passed 12 of 12 just before the
  [fixes of slow hubs](false-slow-hubs.md), and [a bisection](review-of-changed-checks.md) puts most of the rise at 22acd47.
- **How it shows.** The row cuts the second coordinator's power when the first peer has stored the model. In the run that was traced, that peer was the coordinator itself,
  and the draft never completed without it. At most 30 s are left for the resend, so the round includes 1 to 3 updates instead of at least 8. It commits after 556 to 563 s, and the next round has the others.
- **Cause.** Not established. The first model is now stored about 1 s sooner. Reverting the change of duplicate chunk requests changes nothing. One seed passes before the changes of the order and the backups of
  second copies, and fails after them. A bisection over 16 seeds points to the [withdrawal of a slow peer](slow-peer-as-replacement.md): 3 fail before it, and 8 with it.
  A withdrawn peer is also avoided as a source of chunks, which may be the link.
- **Open.** A hub that exported each chunk of its shard once before any twice would keep the draft. That has not been tried. The fixes stay. Without the withdrawal, a single failover picks the slow peer on half of the seeds of its row, while this needs two late failovers.
- **Test.** Seed 1 of that row in `tests/simulation/test_scenario_seeds.py`, which is expected to fail.
