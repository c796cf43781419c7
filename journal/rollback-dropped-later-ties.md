# A rollback to a round with some ties dropped the later ones

- **Found by** an independent test of [the earlier fix](rollback-untied-tensors.md). A fleet declared one tie, then a second, and rolled back. After one round in `compact`, 7,621 of the second tie's 12,800 values differed.
- **Cause.** Only a round without any tie received the latest declaration.
- **Fix.** Every rollback merges them. A later tie is added if the values satisfy it, and if it extends each of the round's ties with which it shares a tensor.
- **Open.** If the round's header has a declaration without the added ties, `model set --file` of a later export unties them, and prints that. Such a file is also the documented way to untie, so its header cannot tell the two apart. `model set --round` keeps them.
- **Cost.** None beyond that of the earlier fix.
- **Tests.** `test_rollback_to_a_round_with_ties_keeps_the_later_ones`. `test_export_keeps_the_ties_that_a_rollback_has_added` is marked as expected to fail.
