# A recovery expires an update in its last round (open)

**Found by** an independent test of `recover` on real processes. Both copies survived, and the update was reported as expired.

**Cause.** The recovery is a round without updates, and staleness counts rounds.

**Not fixed, and not attempted.** Including the update needs the aggregation, and so a quorum. Leaving the round out of the count changes the published weights, the audit and the expiry of every update.

**Test.** `test_update_in_its_last_round_survives_a_recovery`, whose case `0` is expected to fail.
