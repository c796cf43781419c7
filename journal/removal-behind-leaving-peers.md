# A removal did not finish behind two leaving peers

**Found by** reading the hand-over, and shown in the simulator. A leaving owner reached one staying peer directly, and the others only through a second
leaving peer, which takes no copy. The update never had two staying copies, so the removal waited for the next round.

**Cause.** Queries were forwarded through other peers, but copies of an update were not.

**Fix.** If no peer takes a direct copy, a repair or a hand-over forwards it to a peer that has answered its query.

**Cost.** Such a copy also crosses the links of each forwarding peer.

**Test.** `test_removal_finishes_if_a_holder_reaches_the_staying_peers_only_through_two_leaving_ones`.
