# `recover` counted the copies of a survivor that it locked out

**Found by** an independent test of `recover` on real processes. It listed no missing round, and five were unavailable afterwards.

**Cause.** The majority was lost during the vote on that survivor's removal. The recovery keeps such a round, but counted copies by the roster before it.

**Fix.** Rounds and models count only on members of the roster after the kept round. The command names the survivor, lists it under `removed`, and says to keep its disk.

**Cost.** Its rounds are restored by hand. The removal cannot be dropped, since it may have been committed.

**Test.** `test_copies_of_a_survivor_that_the_kept_round_removes_do_not_count`.
