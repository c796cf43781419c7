# A stale copy of a 0.2.4 store voted after the upgrade

**Found by** an independent test of `prepare-move` across the upgrade, on real processes.

**Symptom.** A peer was moved with 0.2.4's `prepare-move`, ran upgraded, and was later started from the source of the move. That copy voted at once,
and three rounds got two models.

**Cause.** Store versions 1 and 2 mark a prepared directory only by a missing identity. It was loaded as an original, so the destination drew no incarnation.

**Fix.** A used store without an identity is a moved one, for which spec/founding.pml checks the rule (the old behaviour is its mutation `MOVED_STORE_IS_INTACT`).

**Cost.** Such a directory needs a quorum of the other peers, or all peers, at its first start.

**Test.** `test_source_of_a_move_that_an_older_release_prepared_is_fenced` in tests/simulation/test_stale_sources.py.

An original that a plain copy replaced has [another cause](migrated-twins.md).
