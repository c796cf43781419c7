# `prepare-move` failed with a raw error on an unused directory

- **Found by** an independent test of the operator's commands.
- **Cause.** A peer writes `data/state` at its first start, and the command reported only the `ENOENT`.
- **Fix.** It says that an unused directory needs no preparation, and that any other without that file will be fenced.
- **Cost.** None.
- **Test.** `test_prepare_move_explains_a_missing_state_file`.
