# Peers that restarted with space for fewer than 9 rounds kept the archive full

- **Found by** an independent test of [the first fix](restart-keeps-the-archive-full.md), with 6 rounds free on 4 of 7 peers. Larger disks on the other 3 did not end the stall.
- **Cause.** The one round that ends the pins of a restart was held to the limit for archive copies, which keeps 8 rounds free for the commit of a prune.
- **Fix.** The limit is gone for that round. A pending prune frees its own space, and the peer deletes its surplus copies right after the commit.
- **Cost.** One round of space on such a disk, until then.
- **Test.** `test_peers_that_restart_below_their_working_space_release_copies`.
