# A stale copy of a 0.2.4 store voted after the upgrade

**Found by** an independent test of `prepare-move` across the upgrade, on real processes.

**Symptom.** A peer was moved with 0.2.4's `prepare-move`, ran upgraded, and was later started from the source of the move. That copy voted at once,
and three rounds got two models.

**Cause.** Store versions 1 and 2 mark a prepared directory only by a missing identity. It was loaded as an original, so the destination drew no incarnation.

**Fix.** A used store without an identity is a moved one, for which spec/founding.pml checks the rule (the old behaviour is its mutation `MOVED_STORE_IS_INTACT`).

**Cost.** Such a directory needs a quorum of the other peers, or all peers, at its first start.

**Test.** `test_source_of_a_move_that_an_older_release_prepared_is_fenced` in tests/simulation/test_stale_sources.py.

## Still open: an original that a plain copy replaced under 0.2.4
Both stores migrate with incarnation 0. None of these is built.

| option | assessment |
| --- | --- |
| Every migrated store draws an incarnation | Each quorum read and each new link would carry 4,000 entries for good. |
| Fence a store that migrates after a round of version 3 | It fences every box that was off during the upgrade, which can stall a connected majority. |
| A bitmap in the registry that stands for incarnation 1, which a migrated store takes once incarnation 0 is registered | 500 bytes, and no false fence. It changes both formats. A stale copy that reaches only peers which missed the upgrade still passes, unless an upgrade needs more than a bare majority. |
