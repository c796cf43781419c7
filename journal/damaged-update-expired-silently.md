# An update with damaged copies expired without a report

**Found by** an independent test of disk faults on real processes. With one changed byte in both copies, no holder reported the expiry, and the state never had `is_lost`.

**Cause.** Only loaded updates went to the expiry log, and a file with wrong content counted as data of its update.

**Fix.** The expiry log takes the id from the file's name. A file with wrong content, or a missing one, is no data, although it is still read again.
One that only fails to read may be intact, so it prevents `is_lost`. The fix has no cost.

**Test.** `test_update_with_two_damaged_copies_is_reported_as_lost_and_then_as_expired`.
