# `recover` did not list an old round whose surviving copies are damaged

**Found by** an independent test of `recover`. **Cause.** A report lists old rounds by their file names, and hashes only the newest model.

**Fix.** The survey before the freeze has one survivor hash each old round, and the next one only if that copy fails. One request verifies for at most 120 s,
and the command repeats it from the first remaining round. It starts again if the survivors change, and keeps the damaged rounds across the freeze.

| rejected option | reason |
| --- | --- |
| Each report hashes the whole archive | Up to five times the reads, and a survivor that exceeds the request timeout would count as lost. |
| Trust a holder's earlier verifications | They are up to 7 days old, and so older than the fault that needs the recovery. |

**Cost.** Each run of `recover`, with or without `--yes`, reads the archive once, spread over the survivors: 8 TB after a year of 80 MB rounds, which takes hours in a fleet of 5.
Nothing is frozen meanwhile. `--skip-verification` continues at once, and then the command says how many rounds are unverified.

**Tests.** `test_old_round_whose_surviving_copies_are_damaged_is_listed_as_missing` and the two after it in tests/simulation/test_recovery_leftovers.py.
