# The removal of a site waited for an owner that was not drained

**Found by** an independent test of disk faults on real processes. The writes of one leaving box hung, so it refused the hand-over, but it could still
read its update. The other leaving holder never copied that update, and `members remove --site` waited until a round included it.

**Cause.** A leaving holder left the copying to a leaving owner whenever that had a copy, whether or not it was being drained.

**Fix.** After one request timeout, the holder asks whether the owner's drain is copying the update, and otherwise copies it.

**Cost.** If the owner's drain begins later than that, the update can cross the site's uplink twice.

**Test.** `test_leaving_holder_copies_an_update_whose_owner_has_it_and_refuses_the_drain`.
