# Tied tensors that start constant

- **Found by** an independent test of the data path: `norm.weight` and its alias `gain`, both ones, were 1.4756 and 1.5 after a late update.
- **Cause.** `gain` could be a variance and became a statistic, while the name of `norm.weight` made it a parameter.
- **Fix.** Both become statistics. Making both parameters was rejected, since a real variance could then become negative.
- **Cost and limits.** Such parameters miss late updates. An existing fleet keeps the kinds in its genesis. Still open: a nameless tensor of zeros is a parameter, even if it is a variance or the alias of a mean; the alternative would withhold late updates from every nameless bias.
- **Test.** tests/unit/model/test_extreme_tensors.py
