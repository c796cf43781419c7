# `model set --file` with the fleet's own export dropped statistics

**Found by** an independent test. `init --statistics` had added to round 0's declaration. After `export` and `model set --file`, those tensors were parameters, without a warning.

**Cause.** Every model keeps the header of its first round, whose declaration lacks the additions, and a file with a declaration replaced the fleet's statistics.

**Fix.** A file with the header of any of the fleet's formats keeps the statistics of the latest such format. Comparing with the current format alone would miss an export from before another `model set`.
For any other file, the command warns of each tensor that stops being a statistic. To drop an addition on purpose, change the file's metadata.

**Test.** `test_export_keeps_the_statistics_that_init_has_added`.
