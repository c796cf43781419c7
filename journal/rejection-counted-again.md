# Each retry of a rejected update raised the count of rejections

**Found by** an independent test of the metrics. **Cause.** A repeated request is acknowledged again, and the tracker had forgotten the update.

**Fix.** It remembers the last 1,024 rejected ids. **Cost.** That list.

**Test.** `test_repeated_submission_of_a_rejected_update_is_counted_once` in `tests/cluster/test_expired_updates.py`.
