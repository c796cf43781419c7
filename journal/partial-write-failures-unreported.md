# A part of the data directory that could not be written went unreported

**Found by** an independent test of the alerts with a real Prometheus.

**How it showed.** With `data/updates` read-only, up to 5 of 6 boxes raised no `HubfleetStorageFailing`. With `data/archive` read-only, `status` stayed `healthy`.

**Cause.** Both followed the error that suspends the vote. The next write of the state file clears that, and the archive and the stable path never set it.

**Fix.** For monitoring, a failure in `updates/`, `scratch/`, `archive/` or at the stable path lasts until the same write succeeds, or for 20 minutes. Votes are unaffected.

**Test.** `test_failing_part_of_the_disk_is_reported_without_a_gap_until_it_is_repaired`.
