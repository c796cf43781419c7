# A round was reported before the state file named it

**Found by** reading, after two simulator seeds had shown a wider form. A simulation then reproduced it: a hard-link backup from before a download was
moved back just after the peer had reported that round. The peer was not fenced, and could report the round before.

**Cause.** Only the next write of the state file marks the backup's inode as replaced, and the report did not wait for it.

**Fix.** A peer reports and publishes a round, and ends a fence, only once its state file names that round as held.

**Cost.** One write of the state file before each report. A peer that cannot write that file stays at its last round, and reports `storage_error`.

**Test.** `test_hard_link_backup_from_before_a_reported_round_is_fenced`.

An independent test on real processes then found a slow disk that never reported a round: the state write waited for every unsaved record, and new ones kept
coming. It now waits only for those up to its own ledger (`test_peer_whose_record_writes_are_slower_than_the_rounds_still_reports_them`).
