# A restart during the vote on a removal lost the handed-over rounds

- **Found by** reading the hand-over, and reproduced in the simulator. The fleet lost power after a minority had voted for the removal of all 5 holders of a round. The removal committed a minute later, and no staying peer had the round.
- **Cause.** Pins were only in memory. The restarted holders took their new copies for surplus, and deleted them once the leaving peers had verified theirs.
- **Fix.** A start treats every archived round as pinned, until the round commits that is open 4 failure timeouts after the peer first hears a quorum. A later check pins its rounds again.
- **Cost.** A restarted peer deletes no surplus copy for that long, also on a low disk.
- **Rejected.** A file of pins needs a write on a disk that may be full, and a new store version.
- **Test.** `test_handed_over_rounds_stay_after_a_power_loss_during_the_vote_on_the_removal`.
