# A peer that never started counted towards the quorum of a branch

- **Found by** an independent test of restored snapshots on real processes, and by spec/branches.py. A branch that ran on 3 of its 7 peers was reported as a quorum, and stopped the branch with 3 of its 5.
- **Cause.** The [report of a second founding](second-founding.md) listed every unknown member of the other roster on that branch, whose peers then counted them. No release had this bug.
- **Fix.** They are listed in an entry with `ENROLMENT_HASH`, which no ledger contains. `status` and `recover` ignore it. No format changes.
- **Cost.** A branch must still outnumber those peers, even if they never started: it cannot tell them from the absent members of a fleet that it has founded again. It then waits for `recover`.
- **Tests.** `test_peer_that_never_started_is_in_no_quorum_of_a_branch`, and the configuration `absent_peer` of spec/branches.py.
