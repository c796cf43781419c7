# Three coordinators passed a decided round among themselves

**Found by** CI, on two commits: `test_round_that_an_unfinished_recovery_has_kept_is_served_with_its_voters` waited 660 s for a round. Its setup lets three peers vote but adopt no commit, and in those runs they were the hubs.

**Cause.** Each of them collected a quorum of votes, announced nothing, and stepped down after 65 s or more. The next hub took over within 50 ms. Votes are gossiped only while the coordinator is silent, so no other peer ever saw the quorum, although rule S4 lets anyone announce it.

**Fix.** Once a coordinator has stepped down after its proposal, the peers gossip their votes for the rest of that round. The round now commits 2 s after the first step-down.

**Tried and not kept.** Skipping the successors from the third ballot on: the election chose the same peers, and the round took 390 s.

**Cost.** One bitmap per link and heartbeat, in such a round only.

**Test.** The test above at seed 0, unchanged.
