# Statistics that start at zero

- **Found by** a review of the classification, for the variance. An independent test of the clients showed the alias: `norm.mean` and `head.input_mean`, both zeros, differed after a late update.
- **Cause.** A tensor of zeros without a telling name was always a parameter.
- **Fix.** A vector of zeros after another of the same shape is a possible variance. A tensor that equals a named statistic is one too, with every constant parameter that it equals.
- **Cost.** Such tensors miss late updates if they are parameters. An existing fleet keeps the kinds in its genesis.
- **No fix for a lone variance of zeros.** A kernel followed by a nameless vector of zeros is the same file whether that vector is a bias or a variance, and both can receive the same deltas.
  The bias must take the late one and may become negative, and the variance must not, so no rule serves both. A name settles it.
- **Test.** tests/unit/model/test_extreme_tensors.py
