# An update of store version 2 expired on a read-only disk

- **Found by** an independent test of the storage fixes.
- **Cause.** A start writes such a file again, since its release named it before its fsync. `EROFS` failed the load.
- **Fix.** The verified file is loaded without that write, as the start's other writes are left out there.
- **Cost.** If its old fsync had failed and the box has not rebooted since, the copy is readable but not durable.
- **Test.** `test_update_of_an_older_store_version_is_included_after_a_restart_on_a_read_only_disk`.
