# One failed read dropped the last copy of an update

**Found by** a review of the disk faults, and shown in the simulator. The second holder was wiped, and one read on the owner returned `EIO`.
The file was intact, but the update stayed deferred without holders until the owner restarted.

**Cause.** `EIO` and a wrong digest count as damage, and a damaged update was forgotten. The same held for a read at the start.
A leaving peer also left such an update out of its hand-over, so the removal was not refused.

**Fix.** The update stops counting as a copy, and its file is loaded again from the device until that succeeds or the update is settled.
A hand-over reports it as unreadable meanwhile, and copies it once it is back.

**Cost.** A file that is really damaged is read again after each commit and at least every 32 heartbeats, until a new copy replaces it.

**Tests.** `test_last_copy_of_an_update_survives_one_failed_read`, `test_last_copy_counts_again_once_it_is_readable` and the `EIO` cases of
`test_update_that_leaving_peers_cannot_read_is_copied_by_another_or_named`.
