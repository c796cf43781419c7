# A full archive kept the fences that a roster change needed to end

**Found by** an independent test of disk faults on real processes.

**How it showed.** With a full archive and 2 of 5 peers wiped, `members add`, `remove` and `replace` were refused for lack of a live majority. `prune` committed in 2 s, since it needs only the old quorum.

**Cause.** A fence ends with a commit, and a full archive opens a round only for a change that the coordinator has accepted.

**Fix.** A fenced peer reports that its fence waits for the round. If the new roster has a quorum only with such peers, the coordinator opens the round without the change,
and the command offers it again in the next one.

**Rejected.** Opening a round for every fence lets a box that is wiped again and again use up the working space, with no operator involved.

**Cost.** One more round from the working space, and one field in the heartbeat response. A fenced peer that needs over a failure timeout to get that round still causes a refusal, and the command must be repeated.

**Test.** `test_change_that_needs_fenced_members_commits_on_a_full_archive`.
