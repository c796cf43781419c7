# A box never started after a release was deleted in part

**Found by** an independent test of [the fix for a deleted release](deleted-release-of-an-absent-box.md). A box had missed an upgrade, and the directory of its last release was left without its program. Every start exited with "cannot run".

**Cause.** A start executes the last release without a check, if a directory has its name. An interrupted deletion or `pip uninstall` leaves that directory.

**Fix.** If a later release is installed too, the start first runs the check of the last one, without the trainer. After a failure it goes on as if that release were deleted.

| option | why not |
| --- | --- |
| Go on if the exec fails | A missing module fails only after the exec |
| The ordinary check | A failing trainer would keep the box from voting |
| Check at every start | Without a later release there is nothing else to start |

**Cost.** While a later release is installed, a start takes one more check, which imports the package and reads the store.

**Tests.** `test_absent_box_follows_after_the_release_of_its_store_is_deleted[in_part]` and `test_failing_trainer_does_not_keep_a_box_from_its_release_while_a_later_one_is_staged`.
