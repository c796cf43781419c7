# A removal missed a copy far from its ring entry

**Found by** reading the hand-over, and shown in the simulator. A dead box had the last intact copy of a round whose 5 listed copies had
undetected damage. If the box was over 64 peers from the round's ring entry, as after the growth of the fleet, its removal lost the round.

**Cause.** The hand-over inferred from the placement which rounds a silent box can have, and verified only those.

**Fix.** The inference is deleted. While a leaving box does not answer, 3 staying peers verify every retained round.

**Cost.** None for up to 64 boxes, or for a box that answers. With 4,000 boxes and 100,000 rounds of 80 MB, each box hashes 6 GB on average,
in about 100 steps of 1,024 rounds (computed). That is 60% of its weekly verification. Before, 1.6% of the rounds were verified, plus those with an absent holder.

**Test.** `test_last_intact_copy_far_from_its_ring_entry_is_not_removed`. The test that bounded the verified share is deleted with the inference.
