# A refused removal kept the archive full

- **Found by** an independent test of the hand-over. After the refused removal of 2 paused peers, larger disks did not end the stall.
- **Cause.** The pins expire by round number, and no round opens. The paused peers also started a lease that [needed a commit](restart-keeps-the-archive-full.md).
- **Fix.** While no round opens, a full peer that has had no pinning request for 4 failure timeouts treats its pins as after a restart. A later check pins its rounds again.
- **Cost.** One round in the working space, as after a restart.
- **Test.** `test_pins_of_a_refused_removal_do_not_keep_the_archive_full`.
