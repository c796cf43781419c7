# A peer never started if only its running release had the trainer

**Found by** an independent test. After an upgrade, the operator installed another trainer in the running release, and restarted the unit. Each start exited with "module ... is neither installed nor in the working directory".

**Cause.** The original release validated the trainer and its settings before it had read the proof.

**Fix.** An invalid trainer ends the process only if no later release is installed. Otherwise the peer runs without it, reports `trainer_error`, and switches as usual.
Reading the proof first was rejected: a wiped, new or absent box has no proof yet, and must reach the fleet to get one.

**Elsewhere.** The original release also parses the options of `run` and `peer.toml`. A release that adds to either needs the command line to name it.

**Cost.** While a later release is installed, a mistyped `--trainer` shows in `status` and the log instead of ending the process.

**Tests.** `test_peer_starts_with_a_trainer_that_only_the_running_release_has`, with a restarted and a wiped box, and `test_missing_trainer_is_reported_while_a_later_release_is_installed`.
