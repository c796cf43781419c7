# `memory_limit_mb` counted a mapped file on a tmpfs

- **Found by** a review of the limit against its documentation. A trainer that mapped 300 MB in `/dev/shm` was killed at a limit of 250.
- **Cause.** `RssShmem` includes files on a tmpfs as well as anonymous shared memory.
- **Fix.** Before a kill, the peer reads the trainer's mappings, and omits the pages of files that have a name. Anonymous and unlinked shared memory still counts.
- **Cost.** While only such files put a trainer over the limit, each check reads `/proc/PID/smaps` in a thread.
- **Test.** `test_mapped_data_set_on_a_tmpfs_does_not_count`.
