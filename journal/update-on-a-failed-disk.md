# An update on a failed disk counted as a copy

**Found by** an independent test of disk faults on real processes. The owner's disk failed while its update was deferred. A minute later the API
still listed two holders, and the loss of the second one lost the update.

**Cause.** Nothing read an update while it waited. The owner's offers need no disk, and they tell the second holder that no repair is needed.

**Fix.** Every 2 heartbeats a holder reads one block of each waiting update from the device. After an error, or once the read hangs for the disk
timeout, it neither offers nor confirms that copy, so the other holder makes a new one.

**Cost.** That read evicts the file from the page cache, so an update that waits is read from the device when its batch is sent.

**Test.** `test_update_copy_on_a_failed_disk_is_replaced`, for both holders and for `EIO`, `EACCES` and a hung disk.
