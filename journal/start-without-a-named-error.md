# A failing directory fsync blocked a start without a clear error

- **Found by** reading the start, and shown in the simulator with `EIO` from the fsync of `updates/`.
- **Cause.** Each write of the state file cleared `storage_error`, although the start was still retrying. The error of a call on a descriptor also names no file.
- **Fix.** The error lasts until the retried operation succeeds, and `LocalDisk` adds the path. On real processes, 50 of 50 statuses name the directory, and the log has one entry.
- **Cost.** None. The start still waits, since the state file must not name a round whose files may not be durable.
- **Tests.** `test_start_names_a_failing_directory_fsync_for_as_long_as_it_waits`, `test_failed_fsync_names_its_path`.
