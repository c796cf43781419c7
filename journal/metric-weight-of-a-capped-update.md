# The metrics of a capped update lost their weight

- **Found by** an independent test of the clients. Three boxes each evaluated 500 samples, and the one with a capped `sample_count` counted as 2.
- **Cause.** Every metric's count was scaled by the ratio of the capped to the stated `sample_count`, also one that was not too large.
- **Fix.** Such a count is limited to `capped_sample_count` instead.
- **Cost.** None.
- **Test.** `test_metric_of_a_capped_update_keeps_its_count_up_to_the_cap`.
