# A large count hides an oversized update (open)

**Found by** simulator seed 700001925.

**How it shows.** Round 2 includes, unclipped and with 86% of the weight, an update of about 800 times the median norm.

**Cause.** The counts are 1, 5, 7, 202, 791 and 6,061. The cap is 100 times their median of 104.5, so 6,061 is not capped. The threshold grows by a tenth of
the ratio to the lower median of 7, so 87 times. That is the documented rule, but the simulator's checker does not allow for it.

**Fix.** None was tried. A bound on the factor would also clip the ordinary updates of a fleet in which half of the peers are large.

**Test.** `test_oversized_update_with_a_large_uncapped_count_is_clipped`, expected to fail.
