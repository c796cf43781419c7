# A drained peer completed the partial copy of an absent owner

- **Found by** an independent reading of the hand-over. In the simulator, an owner that had missed the drain acknowledged an update during the vote on a lower `max_staleness`, and on its own removal.
- **Cause.** The check lists only complete copies, and a drained peer refuses only the offers of updates for which it has no entry.
- **Fix.** A new lease removes the partial copies that owners are sending, so each needs a new offer.
- **Cost.** Those transfers start again.
- **Test.** `test_drained_peer_does_not_complete_the_partial_copy_of_an_absent_owner`.
