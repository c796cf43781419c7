# Any `evaluate` crashed a trainer with a read-only backbone

- **Found by** an independent test of [an earlier fix](evaluate-left-changes-behind.md), which had caused it. A backbone outside the `state_dict` was mapped read-only, and each round ended with a segmentation fault.
- **Cause.** Such parameters were written back after `evaluate`, even if unchanged.
- **Fix.** A plain tensor in main memory is written only if its bits differ.
- **Cost.** A comparison in place of a copy.
- **Test.** `test_unchanged_parameter_outside_the_state_dict_is_not_written`.
