# A round could start new plans for ever

- **Found by** the stress test of [DNS timeouts](dns-timeouts.md): heartbeats passed, bulk transfers failed, and coordinators stepped down in turn.
- **Cause.** Each plan renewed the close time, each ballot forgot the failures, and no transition gave up the batches.
- **Fix.** Heartbeats count the failovers after a close or after the collect timeout. With one, the round closes without batches 18 s before the limit of P5.
  If the previous round was empty or the limit has passed, that takes 3, so that a slow fleet does not commit only empty rounds. With an update in its last round it takes 6.
  The transition precedes ACCEPT, and a vote found in phase 1 skips it.
- **Cost.** A heartbeat field. A round that would have committed in its last 18 s after a failover defers its updates. The two exceptions can still miss P5.
- **Tests.** `tests/unit/core/test_round_deadlines.py`.
