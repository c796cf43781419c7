# A scale of ones was taken for a statistic

**Found by** an independent test. Without a declaration, a parameter named `gain`, or a LayerNorm's scale in a numbered list, became a statistic. Late updates skipped it, so two equal tensors with equal deltas ended as 1.476 and 1.5.

**Cause.** A new scale and a new variance are both vectors of ones.

**Fix, in part.** A tensor named `g` or `gain` is a parameter. So are ones before a bias of zeros in a numbered list, as in PyTorch's LayerNorm, unless they follow zeros that could be their mean. Stored kinds, and the rule for fleets that store none, are unchanged.

**Open.** `[kernel, zeros, ones, kernel]` is a biased layer and an RMSNorm, or a BatchNorm without a scale and a bias. One file needs opposite treatments, so no rule on round 0 can be right, and a declaration is the only remedy. These ways to make the guess harmless fail:

| option | why it fails |
| --- | --- |
| Take a late delta wherever the result stays positive | A late delta repeats a change. For a true variance that has fallen from 1 to 0.05, a late update with 5% of the weight leaves 0.0025, which is positive and 20 times too small. Keras lists would get that to spare the scales |
| Treat it as a parameter that cannot become negative | The same, and a true scale could no longer cross zero, even without a late update |
| Make every equal parameter a statistic too, as release 0.3.0 did | The two stay equal, but one unnamed variance makes every LayerNorm of its width skip the late updates |

**Cost.** A list with a variance before its mean, both untrained, is now taken for a LayerNorm. No framework that the tests cover has that order. An independent test found a second case: Keras's `BatchNormalization(center=False)` before a `PReLU` gives `[ones, zeros, ones, zeros]`, and a late update left a variance of -0.62. The two consecutive LayerNorms of a PyTorch transformer layer have the same values, so only a declaration helps. `test_variance_between_a_scale_and_a_zero_slope_in_a_list_is_a_statistic` is an expected failure.

**Tests.** `test_gain_is_a_parameter_except_in_a_legacy_fleet` and `test_scale_and_bias_of_a_layer_norm_in_a_list_are_parameters`. `test_scale_after_a_zero_bias_in_a_list_is_a_parameter` is an expected failure.
