# The documented loop exited or idled after `recover` had lowered its peer's round

- **Found by** an independent test of the clients, in which `recover` chose the shorter branch of a fork. A wiped survivor of a lost majority has the same effect.
- **Cause.** `Client` assumed that a round never decreases. The loop's `skip_round` for the abandoned round raised 422, since that round was now in the future.
  A loop that was waiting instead went on waiting for the round after the abandoned one.
- **Fix.** `skip_round` ignores that answer for a round that the client has downloaded. `wait_for_model`, when asked for the round after its previous result,
  returns the latest model if the peer is an active voter below that result. An isolated or fenced peer does not count, since its lower round shows no recovery.
  Copies of the loop need no change. `--trainer` was not affected, since its loop restarts with the peer.
- **Cost.** One more status request per model. The box misses the rounds in which it is fenced, and one if the recovered history has exactly the abandoned number.
- **Test.** `tests/cluster/test_loop_after_recovery.py`.
