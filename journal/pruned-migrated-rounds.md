# A round of an older release without a record counted as equal

**Found by** reading the ancestry proof, and reproduced in the simulator. Rounds of store versions 1 and 2 are in no list of hashes, so only their records show their branch.

| symptom | cause | fix |
| --- | --- | --- |
| After a fork, a peer returned from a pruned round, and changed branch with only a log line | The prune had deleted the record, and a missing hash passed | A prune keeps these records, so the fork is reported. Without a record the peer waits, and `status` names the remedy. |
| The branches differed from round 3 on, and a peer abandoned only the rounds from 9 on | The bisection counted a round without a hash as equal | Such a round is neither equal nor different. The peer abandons everything after the last equal round. |

**Cost.** One record per round of the old release stays in the archive. A box whose round an earlier release has pruned, or whose record has lost all holders at once,
misses promise P4 until an operator moves its rounds aside, even without a fork: no peer can tell the two cases apart. A peer at its provisioned round is exempt, since it would have no remedy, and so is [a frozen survivor](recovery-with-a-migrated-survivor.md).

**Rejected.** The first version kept the records without repairing them. An independent test re-imaged their holders in turn, and a box then waited for good
(`test_pruned_migrated_records_are_repaired_while_every_holder_is_wiped_in_turn`). Waiting without keeping the records stops every box that is off during the upgrade and a prune. A file of the pruned hashes needs a write before the deletion, on a disk that may be full.

**Tests.** `test_fork_in_a_pruned_round_of_an_older_release_is_found` and the two after it in tests/simulation/test_branch_isolation.py.
