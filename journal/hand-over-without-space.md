# A removal on full disks named answering peers as absent

- **Found by** an independent test of full disks on real processes. With 4 rounds free and deferred updates, `members remove` said that running peers did not answer, and offered `--accept-update-loss`.
- **Cause.** No staying peer had space for the hand-over's copies. Each refused copy cancels its other requests, which resets the connection, and the hand-over's own request failed with it. One failure counted as absence.
- **Fix.** After a connection error in a step that waits for copies, a query decides whether the peer is absent. If it answers, its hand-over is pending. While no round is open, the waiting message names the disk space and `prune`.
- **Cost.** One more connection attempt to a peer that stops during its hand-over. The removal still needs the space, and waits for it until `--timeout`.
- **Tests.** `test_peer_whose_connections_reset_during_its_hand_over_does_not_count_as_absent`, `test_hand_over_without_space_for_its_copies_names_the_remedy`. On 5 real processes, the removal committed after the prune.
