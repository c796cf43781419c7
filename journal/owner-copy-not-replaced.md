# A cut-off pair never replaced the owner's damaged copy

- **Found by** an independent test of disk faults. A site of two was cut off, and the owner's file was damaged. 60 heartbeats later there was still one copy, and damage to that lost the acknowledged update.
- **Cause.** A holder never copied an update to its owner, since an owner does not relay its own update.
- **Fix.** The owner is the last candidate, after every direct and forwarded one. It then offers the update again like a new one.
- **Cost.** One transfer in the site.
- **Test.** `test_cut_off_site_replaces_a_damaged_copy`, for the owner of a pair.
