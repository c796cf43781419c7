# The second coordinator after a restart of all peers missed P5

**Found by** an independent test, from reading, and then reproduced in the simulator.

**How it showed.** With a collect timeout of 400 s and a restart of all peers 290 s after a commit, the next commit came 693 s after it.

**Cause.** After such a restart the commit time is only the time of the restart, and the clocks tell how much of the 10 minutes is left. A coordinator recognized the case by having loaded the parent from its disk before that time.
One that had downloaded the parent could not, and took the estimate for the true time.

**Fix.** Every peer that recognizes the case says so in its heartbeat responses. A quorum stored the parent, so every quorum has such a peer.

**Tried.** The monitoring's notice of the same fact. The protocol must not depend on the monitoring, which a simulated peer does not even run.

**Cost.** One byte in each response.

**Test.** `test_second_coordinator_after_a_restart_keeps_the_commit_interval_although_it_has_missed_the_parent`.
