# A lagging peer acknowledged updates during the vote on its removal

- **Found by** an independent reading of the hand-over, and reproduced in the simulator.
- **Cause.** After its timeout, the lease ended with any change of the ledger. For a lagging peer, that was the commit of an earlier round.
- **Fix.** The peer first waits for contact with a quorum, which needs the ledger of the open round, and then for a commit. The archive's lease and inherited pins do the same.
- **Cost.** After an interrupted removal, a peer that was cut off answers 503 for up to one more round.
- **Test.** `test_lagging_leaving_peer_acknowledges_nothing_during_the_vote_on_its_removal`.
