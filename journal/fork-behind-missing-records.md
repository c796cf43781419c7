# A peer with a damaged state file abandoned too few rounds

**Found by** reading the comparison of branches, and reproduced in the simulator. The branches differed from round 3 on. A peer with a damaged state file and
no record of rounds 1 to 11 abandoned only round 12. It then acknowledged a delta for the abandoned round 11, and its pending update for that round was committed on the continuing branch.

**Cause.** Such a peer knows only the hashes of its stored records, and the bisection counted a round without one as equal.

**Fix.** Each probe uses the latest stored record up to its round. The peer abandons every round after the last one that it has compared as equal.
A peer with an intact state file sends the same requests as before.

**Cost.** Common rounds directly before the fork count as abandoned if the peer has no record of them. Its copies of updates for them move to `data/abandoned/`,
and it refuses a delta for one until it has served that model again.

A round of store version 1 or 2 without a holder had [the same mistake](pruned-migrated-rounds.md).

**Tests.** `test_delta_for_an_abandoned_round_without_a_stored_record_is_refused` and
`test_stored_update_for_an_abandoned_round_without_a_stored_record_is_moved_aside`.
