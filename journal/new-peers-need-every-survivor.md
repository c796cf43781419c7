# The new peers of a recovery wait for every survivor

**Found by** an independent test of `recover --inventory` on real processes. With 2 survivors and 3 new peers, one survivor was off when the new ones
started. Four of five peers ran, and nothing committed. The manual had said that any quorum suffices.

**Cause.** An unused directory may be a re-imaged one. Until the first vote, only all survivors together know whether it has started.

**No fix is possible.** Suppose that the new peers start with survivor A alone, and commit. Re-image them, switch A off, and start B, which has been off
throughout. These four then have the files of the same situation with B for A, so they commit the same round again. Rule S10 forbids that for a re-imaged majority.
Naming one survivor as the only witness would help only while that one runs, and would stall a running quorum if it failed before the first vote.

In spec/founding.pml with 2 survivors and 2 new peers, the current rule is safe, and the mutation `ONE_SPONSOR_SUFFICES` forks.

A survivor that is moved before that first vote stops the new peers too, although it runs. An old copy of its prepared directory and re-imaged new peers would have the same files.
With a second, unmoved survivor a fix may exist: every survivor would save each new peer before its claim. That needs a write without a quorum, and was not built.
A model check of a moved survivor was inconclusive. With 4 peers it did not finish in 400 s. With 3, the current rule fails too, by a trace in which a store
counts as a writer before the generation has its incarnation. `Generation._get_entries` excludes such a store, and the model does not.

`status` names the absent peers and `hubfleet recover`, and the manual now states the condition.

**Test.** `test_new_peers_of_a_recovery_start_without_one_survivor` and `test_new_peers_of_a_recovery_start_with_a_moved_survivor` are expected to fail.
