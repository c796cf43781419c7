# A full disk refused the third copy of a round

**Found by** `test_dead_box_is_removed_from_a_full_archive_without_an_option`, which failed in about 1 of 32 runs.

**How it showed.** `members remove` of a dead box said "fewer than 3 staying peers have the disk space".

**Cause.** Disks fill at different moments. While two of five are full, a round is archived on the other three, and the two delete theirs. If one of the three dies, only
full disks are left for the third copy, and they refused it, both for a removal and for a repair. In 64 runs of the cluster test that listed the files, the 2 with a round of only 3 copies
failed, and all others passed.

**Fix.** A full disk declines such a copy, and takes it if no other peer does, as long as 8 rounds stay free for the commit of a change.

**Cost.** Those copies use a part of the working space, so the next prune must free that much more.

**Tests.** `test_dead_holder_of_one_of_three_copies_is_removed_from_a_full_archive`, `test_full_archive_repairs_a_round_to_three_copies`.
