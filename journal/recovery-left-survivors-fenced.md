# A recovery succeeded, and its survivors stayed fenced

**Found by** an independent test, on real processes. The survivors had lost the models since a `model set` with new tensors. `recover` reported success, and no round committed until it was repeated.

**Cause.** The recovery returned to the earlier format, so each peer restarted. The start adopted the recovery, which ended the fence. The search for damage then found the same lost round, since the peer held no later one yet, and fenced it again.
A power cut between saving the recovery and holding its round did the same, with any format.

**Fix.** A lost round does not fence while the ledger ends with a later recovery that lists the peer as frozen. That recovery was planned from the peer's verified report, so no vote or saved round depends on the copy.
A damaged state file, a restored copy and a missing voted model fence as before, and so does a lost round once the ledger has a later one.

| option | why not |
| --- | --- |
| Search for damage before adopting the ledger | It covers only the restart within the process |
| Lower the held round when the fence ends | The peer could report a lower round until it has the recovery's model |

**Cost.** None.

**Test.** `test_start_after_a_recovery_does_not_fence_again_for_a_round_that_it_has_replaced`, with another format and with a power cut.
