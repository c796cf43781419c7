# A voted round blocked the rollback of a model that exceeded some boxes' memory

- **Found by** an independent test on real processes. Two of 7 boxes lacked the memory for a new model, and two others failed, one during a vote. No round committed, `model set --round` timed out, and `recover` refused, since a quorum answered.
- **Cause.** A record that may have been chosen must commit before any other. A peer with room for 2 to 4 models fetched a whole model only for a record with a change, and so could not vote for an ordinary one.
- **Fix.** Such a peer fetches the whole model of any proposal, and never its delta, which needs the parent beside it.
- **Rejected.** Letting the rollback displace the proposal: the lost peers may have completed its quorum.
- **Under 2 models** of room needed [another fix](short-voter-stopped-the-fleet.md).
- **Elsewhere.** The other checks of the memory guard reads and uploads, on which no vote depends.
- **Cost.** Such a peer requests chunks between each proposal and its commit.
- **Test.** `test_rollback_commits_after_the_loss_of_a_peer_during_a_vote`.
