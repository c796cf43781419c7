# A removal after an upgrade lost an update

**Found by** an independent test of the upgrade on real processes. One holder of an update was wiped under release 0.2.4. After the upgrade,
`members remove` of the other holder, which was off, exited with 0 and lost the update.

**Cause.** Incarnation 0 was taken as proof of an original store. A migrated store has it too, whatever it replaced.

**Fix.** Only a store that this release has started from an unused directory records itself as original, in the file `incarnation`.
Any store without that file counts as replaced in the round in which it first reads a quorum.

**Cost.** For `max_staleness` rounds after the upgrade, a leaving box that does not answer needs `--accept-update-loss`.

**Test.** `test_store_of_an_earlier_release_counts_as_replaced_for_one_staleness_window`.
