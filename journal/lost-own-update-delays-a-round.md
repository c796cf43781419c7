# A peer that returns without its update delays the round

- **Found by** an independent test on real processes. A peer had its update acknowledged, and restarted without `data/`. All other peers contributed, and the round
  still waited for about 90 s of a collect timeout of 180 s. `status` named the other peers of its site as missing.
- **Likely cause,** from reading the code. The peer has no pending update, so it tells its site's relay that one is still to come. The relay then holds the site's batch until its own deadline, half of the time left.
- **Fixed** by the [flush](timed-training.md). The coordinator had accepted the update from its second copy, so no peer was training, and the plan's flush time ends the relay's wait.
- **Test.** `test_peer_that_returns_without_its_update_does_not_delay_the_round`.
