# A committed update was listed as rejected

**Found by** an independent test of `prune`, on real processes.

**Symptom.** A box returned with a copy of an update whose round had been pruned. `hubfleet updates` listed it as `rejected`, and the expiry count rose.

**Cause.** The expiry log reported an outcome that it could not find as an expiry.

**Fix.** The entry stays in the log, in the same format, but is no certain expiry: it counts in no metric, and `updates` lists it as `unknown`.
Dropping the entry was rejected, since the update may have expired.

**Cost.** A real expiry whose rounds are pruned before its holder returns raises no alert. That holder logs and lists it.

**Test.** `test_committed_update_is_not_reported_as_expired_after_a_prune` in tests/cluster/test_expired_updates.py.
