# A large count hides an oversized update

**Found by** simulator seed 700001925.

**How it shows.** Round 2 includes, unclipped and with 86% of the weight, an update of about 800 times the median norm.

**Cause.** The counts are 1, 5, 7, 202, 791 and 6,061. The cap is 100 times their median of 104.5, so 6,061 is not capped. The threshold grows by a tenth of
the ratio to the lower median of 7, so 87 times. That allowance is meant for a large half whose norms follow its counts, but it was given without a look at their norms.

**Fix.** A constant bound on the factor would clip the ordinary updates of such a fleet. So the growth beyond the square root now needs evidence: it is at most what the rule gives for the upper median count
and the median norm of the large half. The first version took the upper median of all norms, which is the smallest of that half,
and an independent test showed that one small norm then got the rest of it clipped. The factor is 29 here. Nothing changes if the two median counts are equal, as with an odd number of peers.

**Cost.** None was measured: the tests of uneven honest fleets pass unchanged. The square root remains, so a large box may still send a larger norm than a small one.

**Still open.** In a large half of two peers, one oversized norm is that median, and looks like an ordinary norm beside a small one.
`test_oversized_update_of_one_of_two_large_peers_is_clipped` is expected to fail.

**Test.** `test_oversized_update_with_a_large_uncapped_count_is_clipped`, and the seed.
