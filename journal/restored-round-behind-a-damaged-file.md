# A damaged file hides the restored copy of its round

**Found by** an independent test of the recovery procedures.

**How it shows.** The only survivor has a damaged model in `rounds/`. The operator copies the intact round into its `archive/`, and the round still answers 503.

**Cause.** A read takes the file in `rounds/` if there is one, and an unarchived round is never deleted. A move to the archive could also overwrite the intact file.

**Fix.** A start removes a damaged file from `rounds/` if `archive/` has it intact. That holds for records too. A damaged file in `archive/` hides nothing.

**Cost.** A start reads each file that is in both directories, which is normally none.

**Test.** tests/simulation/test_restored_round.py
