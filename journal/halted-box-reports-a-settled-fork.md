# A halted box reported a fork that a recovery had ended

**Found by** an independent test of the recovery fixes: `audit --fleet-directory` failed a sound fleet, and advised another `recover`.

**Cause.** A peer forgets a fork when it adopts the recovery's round, which a halted peer never does.

**Fix.** The status of a halted peer has no fork. The audit, the diagnosis and the metric all read that field. **Cost.** None.

**Test.** `test_lost_peer_halts_although_the_recovery_enrols_an_equal_member`
