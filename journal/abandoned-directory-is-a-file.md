# `mv data/state data/abandoned` blocked the start without a cause

**Found by** an independent test of the recovery procedures.

**Cause.** The procedure did not create the directory, so the command made a file. The start retried `ENOTDIR` as a disk error.

**Fix.** The procedure creates it, and `run` exits with an error that names the file and the remedy. **Cost.** None.

**Test.** tests/unit/core/test_abandoned_directory.py
