# After a restart, a leaving peer confirmed a hand-over copy to its owner

- **Found by** reading [the fix for concurrent removals](concurrent-removals-deadlock.md), and reproduced in the simulator.
- **Cause.** Only memory marked the copies that a leaving peer had taken for another removal. After a restart it accepted the owner's ordinary offer, so the owner acknowledged
  an update with a copy that the holder's own hand-over had never seen. No copy was deleted.
- **Fix.** A leaving peer treats every update that it has loaded from disk as such a copy.
- **Cost.** After the restart of a leaving peer, the owners of its copies each make a further one.
- **Test.** `test_owner_does_not_acknowledge_with_a_hand_over_copy_after_a_restart_of_its_holder`.
