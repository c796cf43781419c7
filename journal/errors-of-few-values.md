# `error_bounds` understated a tensor with one changed value

**Found by** CI's `test_mean_of_signed_zeros_and_extreme_values_commits`, once the dithers had other seeds: a tensor's error was 1.40 times its bound.

**Cause.** One value was rounded twice, with errors of the same sign and size. The record adds the squared errors of the roundings, which is right only on average over many values.
[The earlier fix](compact-error-above-half.md#above-error_bounds) had left this case, and the test passed by the luck of its dithers.

| option | result |
| --- | --- |
| Add the errors' norms instead of their squares | Always a bound, but 1.5 times too large for one smooth batch, and far more for the mean of many |
| Send a very sparse piece raw | 32 bits for each of its zeros |
| A finer step | The ratio of the error to its bound stays |
| **A piece states at least 64 times its largest squared error** | Chosen. For a single value that is a strict bound up to 64 roundings, and 8 standard deviations beyond. A smooth piece has at least 170 squared steps, so it is unchanged, and no bound exceeds half of the change |

**Cost.** The bound of a tensor in which under about 400 values per chunk have an error is up to 8 times its error. Above that, the bound is still statistical.

**Test.** `test_stated_errors_bound_the_error_of_several_roundings_of_few_values`.
