# A restart while the archive was full made the stall permanent

- **Found by** an independent test of [the pins after a restart](pins-lost-in-a-restart.md). 4 of 7 full peers restarted, and larger disks on the other 3 did not end the stall.
- **Cause.** A start pins every copy until a further commit, and no round opened until the full peers had released copies. The lease of an interrupted removal waited for a commit in the same way.
- **Fix.** A peer whose surplus copies wait only for that commit does not report `Flag.FULL`, so one round opens. The lease also ends once the coordinator has a quorum and opens no round.
- **Cost.** That round uses working space. A limit of 9 free rounds for it [kept the stall](restart-below-the-working-space.md).
- **Rejected.** Ending the pins while no round is open: an absent peer can return with a vote for the removal, which then commits.
- **Tests.** `test_peers_that_restart_while_the_archive_is_full_release_copies_after_one_round`, `test_interrupted_removal_does_not_keep_the_archive_full`.
