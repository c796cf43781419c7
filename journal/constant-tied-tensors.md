# Tied tensors that start constant

- **Found by** an independent test of the data path: `norm.weight` and its alias `gain`, both ones, were 1.4756 and 1.5 after a late update.
- **Cause.** `gain` could be a variance and became a statistic, while the name of `norm.weight` made it a parameter.
- **Fix.** Both become statistics. Making both parameters was rejected, since a real variance could then become negative.
- **Cost and limits.** Such parameters miss late updates. An existing fleet keeps the kinds in its genesis. Tensors of zeros are in [nameless-zero-statistics.md](nameless-zero-statistics.md).
- **Test.** tests/unit/model/test_extreme_tensors.py
