# A low disk counted each hard link as a model

- **Found by** a review. If the newest archived rounds share one file, a low disk gave up a few of them per check, and freed nothing until the whole run had gone.
- **Cause.** Its limit excluded as many rounds as it lacked models.
- **Fix.** Consecutive rounds with the same model count as one copy, so the limit falls to the start of a run.
- **Test.** `test_low_disk_counts_the_rounds_that_share_a_file_as_one_copy` covers the counting. No fleet has shown the bug.
