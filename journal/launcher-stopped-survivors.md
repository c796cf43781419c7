# `cluster up` stopped its peers although a quorum ran

**Found by** an independent review of the launcher, and reproduced by restarting 3 of 5 peers with `hubfleet run`, one at a time.

**How it showed.** At the third exit the launcher failed with `fewer than 3 peers, the quorum, run`, and stopped the other two. Four peers were running.

**Cause.** It counted only its own child processes.

**Fix.** Once those are fewer than a quorum, it fails only if none of them is `active` for 30 s. That also covers added members.

**Cost.** A real loss of the quorum ends the launcher 30 s after its peers notice it. Each exit is still reported at once.

**Test.** `test_launcher_continues_while_peers_that_were_restarted_by_hand_complete_the_quorum`.
