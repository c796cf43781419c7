# A site with full disks was called unreachable just after a commit

**Found by** `test_peers_with_full_disks_are_not_unreachable_just_after_a_commit`, after a change of the round's timing. It then failed on 6 of 6 seeds.

**Cause.** Such peers are not in a record's live peers, so the next round's plan does not wait for them, and they can miss its first heartbeats. `status` read the
liveness check as finished once there was a plan.

**Fix.** For two heartbeats after a commit, the coordinator answers only once it has heard as many peers as in the previous round.

**Cost.** `status` can take 4 s longer at that moment, if a peer with a disk error is late or has just been lost.
