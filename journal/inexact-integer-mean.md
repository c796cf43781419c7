# The mean of equal integer deltas

- **Found by** an independent test of the clients: equal int64 deltas above 2^50 committed off by 1 or 2.
- **Cause.** The coefficients of a mean are rounded, and add up to 1 only within a few units of the last place.
- **Fix.** A float64 sum whose coefficients add up to 1 is limited to the range of its terms. When the batches are on several sets of holders, each partial result is a mean too.
- **Cost and limits.** Two comparisons per float64 value and term. The mean of *different* deltas keeps the 53 bits of the vector format.
- **Test.** tests/unit/model/test_extreme_tensors.py, tests/unit/core/test_group_sums.py, tests/cluster/test_tensor_arithmetic.py
