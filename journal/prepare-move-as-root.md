# `prepare-move` as root left a state file that the service could not read

- **Found by** a reading of the operator's commands.
- **Cause.** The command replaces the state file, and the new one belonged to the caller.
- **Fix.** Root gives it to the owner of `data/`. No other command writes into an existing store. **Cost:** none.
- **Test.** `test_prepare_move_as_root_leaves_the_store_to_its_owner`.
