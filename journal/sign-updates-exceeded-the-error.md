# Updates of one magnitude exceeded the error of `compact`

- **Found by** an independent test. Two sites of 3 boxes submitted independent signs, as Lion, signSGD and one step of Adam produce. Without a fault, the error was 0.525 to 0.528 of the change.
- **Cause.** The [step ratios](compact-error-above-half.md) assume a sixth of the squared step, which holds for smooth values. A mean of 3 signs has two magnitudes, both far from a code, and gets 0.23.
- **Fix.** `choose_step` estimates the expected error from about 4,096 evenly spaced values of each piece. Above 0.174 of the squared step, it takes 0.83 times the step, with which no values exceed that. The choice does not depend on the dither, so the rounding stays unbiased.
  With every rounding at that limit, a round's error is 0.495 by calculation.

| option | result |
| --- | --- |
| A finer step for all values | By calculation, a quarter of a bit per value for every fleet |
| Round again if the measured error is too large | The choice would depend on the dither, which biases it |
| The expectation over all values | A further pass over each vector |

- **Elsewhere.** Updates, sums and the round's change all use `choose_step`.
- **What stays.** Values whose pattern has the period of the sample's stride can mislead the estimate. `error_bounds` has the measured error in any case.
- **Cost.** About a quarter of a bit per value for such pieces. Encoding 20M smooth values gives the same size, and took 0.115 to 0.127 s of CPU instead of 0.110 to 0.123 in one tensor, and 0.195 to 0.231 s instead of 0.151 to 0.196 in 2,000 tensors (three runs each, on a loaded machine).
- **Tests.** `test_error_is_below_half_of_the_change_for_updates_of_one_magnitude` and `test_error_of_values_with_few_magnitudes_is_at_most_that_of_smooth_values`.
