# Each change rewrote the whole log

- **Found by** a review. A change replaced `data/changes` before the next vote: 1.5 MB after 10,000 pins, and 16 MB after a year of them. Each start and each 256th round replaced `data/ancestry`, at 16 bytes per round.
- **Fix.** Both are a [`SegmentedLog`](../src/hubfleet/storage/segmented_log.py). Once the last file has 512 changes or 4,096 hashes, the next items go to `NAME-INDEX`. A large file of an earlier release is never written again.
- **Branches.** A log can be ahead of the state file, or belong to an abandoned branch. So the first append of a process deletes the files beyond the part that its state has confirmed.
- **Rejected.** Appending in place: the file has one checksum, and a hard-link backup would change with it.
- **Cost.** Store version 10, since an earlier release would take the shorter first file for damage. A rewrite no longer repairs a damaged old file by chance, so such damage fences the next start, as damage to the state file does.
- **Tests.** `test_bytes_that_a_change_or_a_start_writes_do_not_grow_with_the_logs`, `test_damaged_later_file_fences_the_peer_which_then_writes_the_log_anew` and `tests/unit/test_segmented_log.py`.
