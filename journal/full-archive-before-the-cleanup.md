# `status` asked for a prune, and the fleet went on by itself

- **Found by** a rare failure of `test_fleet_without_archive_space_waits_for_a_prune`.
- **Cause.** The diagnosis used the disks' notices from around a commit. Those count files that are about to be deleted, and an obsolete round stays for 25 s after a neighbour has read it.
- **Fix.** Until that cleanup can have been measured and reported, the round `waits for full disks to delete obsolete files`, which is no stall.
- **Cost.** `stalled: the archive is full` appears 43.5 s after the last commit at the defaults.
- **Rejected.** Counting obsolete files as free would open rounds on space that a slow reader can still hold.
- **Test.** `test_full_archive_is_no_stall_while_a_cleanup_can_end_it`.
