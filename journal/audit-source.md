# The audit judged a fleet through a cut-off peer

**Found by** an independent test of `audit`, on real processes.

**Symptom.** P2 violations in a sound fleet, when the peer whose name sorts first was cut off.

**Cause.** The source of the history was the first peer with the highest round, whether or not it could reach any holder.

**Fix.** The source is a peer that hears a quorum. If it finds P2 violations and has lost its quorum by then, the next such peer is asked:
a peer stays `active` for 13 s after a cut. If no peer hears a quorum, the audit reports what the peer with the highest round can reach, as before.

**Cost.** One status request per candidate, and a second pass after a cut during the audit.

**Test.** `test_history_is_not_judged_through_a_peer_that_is_cut_off` in tests/unit/test_audit.py.
