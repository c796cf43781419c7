# One coordinator's death expired a connected site's updates

**Found by** an independent test of the round's fixes, in 3 of 5 runs with `--max-staleness 0`.

**Cause.** A new ballot learns of expiring updates only from responses. A site whose link was busy with its upload missed the liveness check, so the round
looked complete and closed.

**Fix.** A later ballot does not close early while a peer of the previous round has not responded to it, and could own an update in its last round.
The case then passed 5 of 5 runs.

**Cost.** If that peer is dead and has no such update, the round lasts until its close time. Nothing changes while no update can expire.

**Test.** tests/unit/core/test_round_silent_owners.py
