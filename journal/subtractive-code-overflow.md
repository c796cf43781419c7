# A momentum close to 1 overflowed the codes of a short piece

- **Found by** an independent test of the [chunk format](chunk-format.md), before its release. With `--server-momentum 0.99999` and a tensor that ends 2 values after a chunk's boundary, every hub raised `RoundingError` and called itself faulty. Rounds took 7 to over 75 s. No model was wrong.
- **Cause.** `choose_step` limited the subtractive codes with the piece's value count, and `compute_step` with at least 1,024. Codes reached 40,960, which wraps in int16.
- **Fix.** Both use one function. Such a piece gets the plain rounding, whose step has a lower limit.
- **Cost.** None: the choice changes only for step ratios below 0.01.
- **Test.** `test_codes_of_a_dominant_value_do_not_overflow_at_any_step_ratio`.
