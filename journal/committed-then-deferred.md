# A committed update was `deferred` after a crash of the fleet

- **Found by** an independent test of power losses, in 5 of 16 crashes directly after the answer. The round committed again 2 s later, so nothing was lost.
- **Cause.** An update's state comes from the ledger in memory, which is one fsync ahead of the disk. After the restart the peer waited only for the rounds that some peer knew as committed.
- **Fix.** While it hears a quorum, it calls no update deferred until it has the highest round in which its start-up quorum read showed a vote. Waiting for the fsync instead would let a failed disk block every answer.
- **Cost.** After a restart in mid-vote, the route answers 503 for unsettled updates until that round commits. An isolated peer still answers as of its own round.
- **Test.** tests/simulation/test_final_states.py
