# A failed rewrite destroyed an update of store version 2

- **Found by** reading [the pending rewrite](failed-rewrite-of-an-update.md), and shown in the simulator with the last reachable copy.
- **Cause.** After a failed fsync, the page cache may have the only intact bytes. The periodic check evicted them before it retried the rewrite, and then found the file damaged.
- **Fix.** The check evicts nothing while a rewrite is pending.
- **Cost.** Damage on the device shows only after the rewrite. The file confirms no copy until then anyway.
- **Limit.** The kernel can still evict those pages, so a further peer takes a copy as soon as one is reachable.
- **Test.** `test_old_update_that_is_only_in_the_page_cache_survives_failed_rewrites`.
