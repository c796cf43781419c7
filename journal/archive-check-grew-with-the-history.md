# The archive's periodic check grew with the history

- **Found by** [`benchmarks.long_history`](long-history.md). With 71,000 archived rounds and a period of 8 s, a peer used half a core, received 80 kB/s, and answered a status request up to 0.86 s late.
- **Cause.** Each check asked four replicas about every held round, and so did each pin. Each start synced every archived file, and the answers were `PENDING` until then.
- **Fix.** A [schedule](../src/hubfleet/archive/check_schedule.py) checks the rounds that still need work, the newest 64, and a rotating sample of 256. A round that was complete and no longer is, a change of the members, or a newly unreachable replica extends the same check to all rounds. A start syncs the newest 256 rounds, and any other when a check first names it. A copied store still syncs all before it votes.
- **Failed attempt.** A replica that was still syncing answered `PENDING`, which looked like a loss, so a restart caused a check of everything. It now answers that it cannot tell.
- **Rejected.** Waiting for a second bad result: the sampled rounds of a wiped disk are repaired in between, so the rest would follow only sample by sample. `syncfs`: it waits for every other writer of the file system, and names no file.
- **Cost.** Single files that vanish while their peer is off are found within one rotation instead of one check: 9 hours for 71,000 rounds at the default period. The scrub needs up to 7 days for damage anyway. A box of the 4,000-peer fleet holds 130 rounds a year, and checks them all as before.
- **Tests.** `tests/simulation/test_archive_checks.py` and `tests/unit/core/test_check_schedule.py`.
