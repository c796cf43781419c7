# `export` replaced the last copy of a pruned round

- **Found by** an independent test of the operator's commands, on real processes.
- **Symptom.** Through a cut-off peer, `export` without `--overwrite` replaced an export of a round that the majority had pruned.
- **Cause.** The check believed the peer's own roster and copies.
- **Fix.** Once it has found the file's round, the command has a quorum confirm the roster version from before the search.
- **Cost.** Replacing an earlier export takes one quorum read. It fails without a quorum, or if the roster changes during the check.
- **Test.** `test_export_is_not_replaced_through_a_peer_that_has_missed_its_pruning`.
