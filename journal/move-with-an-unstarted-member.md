# A moved fleet waited for ever

**Found by** two independent tests of `prepare-move` on real processes. With one member that had never started, or was wiped, no moved peer voted although
all answered, and `status` named no remedy.

**Cause.** Moved stores are no quorum, so they need the answers of all peers. An unused or fenced answer did not count.

**Fix.** An unused answer counts if nobody knows that peer as started or as a **candidate**. A quorum of other peers saves a
candidate before it claims its store. Without that, spec/moves.pml forks with one old directory and a re-imaged late peer (`NO_CANDIDATE`). With it, only
[old copies of a quorum](rollbacks.md#what-no-protocol-can-do) can hide the start. In every other such wait, `status` now names `hubfleet recover`, which keeps every running peer.

A first version also required the moved stores to be a quorum. An independent test showed that a moved minority then waited, and the model needs no such condition.

**Cost.** A new box needs one more quorum read before its claim.

**Still open.** A wiped or fenced member may have been the only witness of an earlier move, so counting its answer forks, on real processes and in the model
(`FENCED_ANSWER_COUNTS`). The two cases have the same files, so only the operator can tell them apart.

**Tests.** `test_moved_fleet_continues_with_a_member_that_has_never_started` and `test_recovery_ends_the_wait_of_a_moved_majority_with_a_wiped_member`.
`test_moved_majority_continues_with_a_wiped_member` is expected to fail.
