# A start hashed a damaged shared file once per round

- **Found by** an independent test. With one flipped bit in the file of 760 empty rounds, a box read 6,113 MB and caught up after 98 s.
- **Cause.** The start verifies rounds, newest first, until one is intact, and damage was recorded by name.
- **Fix.** Damage now takes all hard links of the file out of the index, at one `stat` each. The same run reads 33 MB and takes 4 s. This also keeps the repair from choosing a damaged link as its source.
- **EIO** spreads to the links only during a start. In a running peer, a transient error of an old round must not take the held round away.
- **Unchanged.** The box is fenced if the latest round shares the damaged file, since its latest model is then damaged.
- **Test.** `test_start_hashes_a_damaged_shared_file_once_and_the_repair_shares_a_new_one` (54 hashes without the fix).

## Open

An intact shared file is still hashed once per round after a disk error and in a hand-over. Reusing a result needs its start time per inode, since a confirmation must begin after the request. `test_verification_after_a_disk_error_hashes_a_shared_file_once` is an expected failure.
