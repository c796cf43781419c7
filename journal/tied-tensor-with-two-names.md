# A tied tensor diverged if its names had different kinds

- **Found by** an independent test of the clients: `head.weight` and `prior.mean` differed by 0.0098 after one late update.
- **Cause.** Equal contents decided only the kind of a tensor without a telling name.
- **Fix.** After all other rules, a tensor that equals a statistic is one too.
- **No fix for a constant vector.** A tied `bias` and `mean` of zeros are the same file as those of a new BatchNorm, whose bias must take late updates. `test_zero_parameter_that_is_tied_to_a_named_statistic_has_its_kind` is expected to fail for it.
- **Cost.** It misses late updates. An existing fleet keeps the kinds in its genesis.
- **Test.** `test_named_parameter_that_is_tied_to_a_named_statistic_has_its_kind`.
