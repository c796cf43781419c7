# `hubfleet updates` omitted an update that committed meanwhile

**Found by** a review of the command. **Cause.** It read the rounds first and the deferred updates last, so an update that moved between them was in neither.

**Fix.** It reads the deferred updates first, and drops those that a round then lists. **Cost.** None.

**Test.** `tests/unit/test_update_listing.py`.
