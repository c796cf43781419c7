# `recover` did not list the lost records of pruned rounds

**Found by** an independent test of operator commands in sequence.

**How it shows.** After a prune and a recovery, `missing_rounds` is empty. But committed updates answer 503, and a removal is refused for rounds that nobody was told of.

**Cause.** A prune keeps the records within the staleness window, and the plan began at the first unpruned round. The removal and the archive already used the oldest record.

**Fix.** Survivors report and verify those records, and the plan covers them. The messages keep their fields.

**Cost.** One more read per kept record. A record that only a survivor with an outdated roster has is listed as missing, although it is served later.

**Test.** `test_pruned_round_is_listed_as_missing_if_its_kept_record_is_lost`
