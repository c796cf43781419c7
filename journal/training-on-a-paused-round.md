# After `resume`, every box trained on the last paused round

**Found by** an independent test, with a training as long as the period. All updates were one round late, and had the weight 0.71.

**Cause.** `Peer.wait_for_training` took the pause from the ledger, which had the round of the resume, and the base round from the held round, which was still the one before.

**Fix.** No training starts on a round after which the ledger has a resume. The config has no such gap, since it is read for the base round.

**Test.** `test_no_training_starts_on_a_paused_round`.
