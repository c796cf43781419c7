# A returning majority never met survivors that had moved

- **Found by** an independent test on real processes.
- **How it showed.** The survivors of a recovery got new addresses. The lost majority returned, and both sides committed without any contact, although the survivors could dial it.
- **Cause.** `LostPeerDialler` assumed that the lost peers can dial any dialable survivor.
- **Fix.** A survivor counts only while it has the address of the roster that the lost peers know.
- **Elsewhere.** A NAT that the roster does not declare, and a fleet in which every survivor has been replaced at another address, are not covered.
- **Cost.** One dial per survivor and 2 heartbeats, once all live survivors are outbound-only or have moved.
- **Test.** `test_survivors_that_have_moved_dial_the_lost_majority`.
