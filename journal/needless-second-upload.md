# A large sample count below the limit cost its site a second upload

- **Found by** a [review](review-of-changed-checks.md#from-d989f50-to-992364f) of why `capacity/sweep-70-percent` had become a known failure. A count of 9,544, with a limit of 11,600, left its site's batch, and an update missed its round.
- **Cause.** A relay separated every count above half of its limit. That margin is for round 1, in which it knows only its own site's counts. Later it has those of the whole fleet from the last record.
- **Fix.** Counts have the margin only while the record has none. Norms keep it.
- **Result.** The row's throughput share on seed 0 rises from 0.791 to 0.837, for a limit of 0.8 (simulated). Without any margin on counts, seeds 7 and 9 pass too, and seed 11 fails as before.
- **Cost.** If the limit falls below a count within one round, the coordinator returns that site's batch, as it did before when the limit had halved.
- **Tests.** That row, and `test_count_below_the_limit_is_separated_only_without_a_history`.
