# A recovery expired an update in its last round

**Found by** an independent test of `recover` on real processes. Both copies survived, and the update was reported as expired.

**Cause.** The recovery is a round without updates, and staleness counts rounds.

**Fix.** The recovery's signed change sets `extends_window`, and the roster lists the next round in `extended_rounds`. That round's window starts where the recovery's did.
It is then the last round of two or more base rounds, so holders report the older ones as `extended_keys`, and the coordinator waits for them too.
A stored recovery lacks the field, and replays as before. Weights keep their formula.

**Rejected.** Including the update in the recovery needs the aggregation, and so a quorum. Leaving the round out of the staleness changes the published weights.
Raising `max_staleness` in the recovery would change the operator's setting for good.

**Cost.** One optional field each in the change and the roster, and one in the heartbeat response. An included update can exceed the setting by one round per recovery,
which the round's own `max_staleness` shows.

**Tests.** `test_update_in_its_last_round_survives_a_recovery`, `test_extended_window.py`.
