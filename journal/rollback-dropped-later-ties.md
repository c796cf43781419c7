# A rollback to a round with some ties dropped the later ones

- **Found by** an independent test of [the earlier fix](rollback-untied-tensors.md). A fleet declared one tie, then a second, and rolled back. After one round in `compact`, 7,621 of the second tie's 12,800 values differed.
- **Cause.** Only a round without any tie received the latest declaration.
- **Fix.** Every rollback merges them. A later tie is added if the values satisfy it, and if it extends each of the round's ties with which it shares a tensor.
- **Exports.** If the round's header has a declaration without the added ties, `model set --file` of a later export untied them. Such a file was also the way to untie, and no header can tell the two intentions apart. It now keeps the ties of the latest format with its header, as it keeps the statistics, and warns that `--allow-untied` drops them. A lost tie is rounded apart for good, and a kept one can be dropped by repeating the command. Rewriting the header of a rollback was rejected, since that changes the round's hash.
- **Cost.** None beyond that of the earlier fix.
- **Tests.** `test_rollback_to_a_round_with_ties_keeps_the_later_ones` and `test_export_keeps_the_ties_that_a_rollback_has_added`.
