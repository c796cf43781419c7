# A refused prune deleted models

- **Found by** a review, and reproduced in the simulator.
- **How it showed.** A pin overtook a prune, so the command was refused. The pin ended at once. A peer that learned of both changes together, and then had a full disk, deleted its copy of a round for that prune.
- **Cause.** A flooded order lasts 65 s, and counted as refused only while a *current* pin contradicted it.
- **Fix.** Any pin in the change log since the prune's signing ends the order.
- **Not chosen.** Dropping the order when the pin commits misses a peer that skips that roster version.
- **Elsewhere.** The attempt and the hand-over end with the command's refusal. A peer that has not learned of the pin yet still acts on the signature, as it must on a full disk.
- **Cost.** None.
- **Test.** `test_peer_that_learns_of_a_pin_and_its_end_at_once_drops_the_refused_prune`.
