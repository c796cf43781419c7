# The log called a failing disk repaired in every round

**Found by** an independent test of the logs, with an unwritable `data/updates`.

**Cause.** The event read only the error of the state file, whose writes succeeded.

**Fix.** It also reads the failures of the other parts, as `status` and the metrics do. **Cost.** None.

**Test.** `test_storage_event_is_logged_once_and_only_after_the_repair`.
