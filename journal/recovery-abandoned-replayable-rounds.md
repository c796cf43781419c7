# `recover` asked to abandon rounds that a restart would have kept

**Found by** an independent test of `recover` on real processes. A survivor with a damaged state file had every record after the round of the others.

**Cause.** Stored records were replayed only at the start, before the peer had fetched a ledger that they continue.

**Fix.** A fenced peer also replays them after each ledger that it fetches.

**Cost.** None without such records.

**Test.** `test_rounds_that_continue_a_fetched_ledger_are_kept_after_damage_to_the_state_file`.
