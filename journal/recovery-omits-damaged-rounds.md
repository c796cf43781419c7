# `recover` does not list an old round whose surviving copies are damaged

**Found by** an independent test of `recover`. **Cause.** A report lists old rounds by their file names, and hashes only the newest model.

**Not fixed.** An exact list needs a hash of every archive during the survey: in a fleet of 5, 8 TB per box after a year of 80 MB rounds, while the survivors are frozen.
Nothing is deleted on the strength of that list. The manual no longer limits a restore to the listed rounds, and names `hubfleet audit --all`.

**Test.** `test_old_round_whose_surviving_copies_are_damaged_is_listed_as_missing` in `tests/simulation/test_recovery_leftovers.py` is expected to fail.
