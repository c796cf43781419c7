# Errors that the sample and the checksum missed

- **Found by** a review after simulator seed 23005526. The model check sampled 4,096 floating-point values, so a mistake in any other committed if a quorum shared it. A sum passed if its error was below the checksum's tolerance.
- **Cause.** Both checks were approximate, although every value has exactly one correct result.
- **Fix.** `integrity/recomputation.py` computes every value of each sum and model again, with other code, and allows no difference. That includes integers, the header, and the dither of 16-bit tensors.
- **Cost.** CPU time for 20M values, one run on a loaded 32-core VM: a sum of 13 terms takes 0.76 s instead of 0.27 s. The check of a model takes 0.02 s for float32, and 0.16 s for float16.
- **Limits.** A sum that changes in memory after this check, by less than the tolerance, still passes. So does a mistake that both implementations, or all peers' formulas for the weights, share.
- **Test.** tests/unit/model/test_recomputation.py, and `lowest bit` in tests/simulation/test_faulty_machines.py. Two tests of the checkers switched the sample off to plant a wrong model.
  They now double the coefficients on every peer, with all checks on.
