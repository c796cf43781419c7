# A verification read the page cache

**Found by** a review of the system calls: a file that was overwritten on a loop device still read back intact.

**Symptom.** In the simulator, five holders whose copies were damaged on the device verified them, and the only intact copy was deleted as surplus.

**Cause.** `pread` returns cached pages, and a copy that was just written or served is cached.

**Fix.** `Disk.evict_cache` (`POSIX_FADV_DONTNEED`) precedes each verification of a record or a model. The files are synced, so their pages are clean and can be dropped.
On ext4 over a loop device, the same read then showed the damage. `O_DIRECT` was rejected, since it needs aligned buffers and some file systems refuse it. A drive's own cache is out of reach.

**Cost.** Each of the 5 holders reads a new round once from its device.

**Test.** tests/simulation/test_failed_disks.py: `test_surplus_copy_stays_while_the_others_are_intact_only_in_the_page_cache`.
