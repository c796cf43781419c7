# A rollback dropped a corrected statistic, also from the exports

- **Found by** an independent test. `model set --statistics` had corrected a kind. A rollback to an earlier round made that tensor a parameter without a word, and so did a later `model set --file` of an export from the corrected rounds. One late update then made a variance negative.
- **Cause.** Only a file was compared with the current statistics. An export took those of the latest format with its header, which was the rollback's.
- **Fix.** Every `model set` names the statistics that it drops, and `--statistics` also works with `--round`. A file keeps the statistics of every format with its header, and the command names those that only an older format has.
- **Rejected:** keeping later statistics in a rollback, as for ties. A tie can be checked against the values, and a statistic cannot, so a rollback could no longer undo a wrong `--statistics`.
- **Cost.** An export from after such an undoing gets the wrong statistic back, with a warning, unless its metadata is changed.
- **Test.** `test_statistic_that_a_rollback_drops_is_named_and_stays_in_its_export`.
