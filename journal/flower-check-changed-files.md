# The check of a Flower app replaced and deleted checkpoints

- **Found by** an independent test of the [Flower check](flower-apps.md), which had caused it. A strategy that saved the model in `configure_evaluate` replaced the user's checkpoints with round 0, in 255 files. One that deleted old checkpoints deleted the real ones. Others were refused, because they renamed their checkpoint or read a file by a relative path.
- **Cause.** Only the probe redirected files, and not the schedule. It redirected only `open`, sent all writes to one file, and moved into an empty directory.
- **Fix.** From the first round, both runs have a copy-on-write overlay of Python's file functions. It keeps the latest 8 files, so that a strategy can copy its checkpoint. A mounted overlay would also cover native code, but needs privileges that a peer lacks.
- **What stays.** A file that was opened earlier, and native code with an absolute path, except `torch.save` and safetensors. The code before `start` has its real effects, as it always had. A listing shows only the real files.
- **Cost.** Up to 8 checkpoints in the temporary directory during a check. They stay there if the trainer is killed meanwhile.
- **Tests.** `test_strategy_reads_files_but_changes_none` and `test_discarded_checkpoints_take_bounded_space`. `test_log_that_is_open_before_the_start_gets_no_synthetic_result` is marked as expected to fail.

**Later.** [A check of the source code](flower-source-check.md) replaced the probe, its file overlay and the tests of those two.
