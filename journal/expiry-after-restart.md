# A restart forgot a recent expiry

**Found by** an independent test of the alerts, on real processes.

**Symptom.** 43 s after an expiry, its restarted holder had `hubfleet_expired_updates 0`.

**Cause.** At a start, the last hour was taken to be 12 rounds, whatever the period.

**Fix.** The age is the number of rounds since the report times the round period, which is a lower bound. A stored wall time was rejected, since no check depends on a clock.

**Cost.** If rounds take longer than the period, a restart reports an expiry for more than an hour. If the period was raised since the expiry, the age is overestimated.

**Test.** tests/simulation/test_expiry_reports.py.
