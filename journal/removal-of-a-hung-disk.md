# The removal of a box with a hung disk never finished

**Found by** an independent test of disk faults on real processes. `members remove` waited for the hand-over at any `--timeout`,
and afterwards the removal of another, dead box waited for the same peer.

**Cause.** The leaving peer answered only once it had written its drain marker. Each request kept one of its 4 slots, and a busy peer counts as one that is still copying.

**Fix.** The marker is written in the background, and counts as pending work. Once that write, or any operation on a vector, has exceeded the disk timeout,
the peer refuses every step of a removal, and so counts as unreachable.

**Cost.** Such a removal waits for the disk timeout, 30 s by default, and follows the rule for a dead box.

**Test.** `test_box_with_a_failed_disk_is_removed_without_an_option`.
