# A site missed the candidate's heartbeat after a change of its parent

**Found by** CI, after other changes of timing: `test_relay_that_learns_of_a_commit_before_its_sender_is_not_avoided` never saw a heartbeat with a candidate on its first peer. That site learned of the round only from the commit, 0.3 s late.

**Cause.** A peer that has forwarded a heartbeat to a neighbour counts there as no child, until its next response. If that neighbour then delivers the next heartbeat first, it becomes the parent.
Heartbeats within half an interval get no response, so the new parent never learned that, and delayed the following ones by up to 0.6 s. The first heartbeats of every round are that close. A routine heartbeat repairs the tree, so mostly short rounds were affected.

**Fix.** A peer sends `Graft` to a new parent, unless the heartbeat is a routine one, which gets a response.

**Cost.** One empty message per such change. The gain was not measured on real processes.

**Tests.** The test above, unchanged, and `test_new_parent_is_asked_for_the_next_heartbeat_once`.
