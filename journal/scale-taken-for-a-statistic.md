# A scale of ones was taken for a statistic

**Found by** an independent test. Without a declaration, a parameter named `gain`, or a LayerNorm's scale in a numbered list, became a statistic. Late updates skipped it, so two equal tensors with equal deltas ended as 1.476 and 1.5.

**Cause.** A new scale and a new variance are both vectors of ones.

**Fix, in part.** A tensor named `g` or `gain` is a parameter. Stored kinds, and the rule for fleets that store none, are unchanged.

**Open.** `[kernel, zeros, ones, kernel]` is a biased layer and an RMSNorm, or a BatchNorm without a scale and a bias. One file needs opposite treatments, so no rule on round 0 can be right, and a declaration is the only remedy. These ways to make the guess harmless fail:

| option | why it fails |
| --- | --- |
| Take a late delta wherever the result stays positive | A late delta repeats a change. For a true variance that has fallen from 1 to 0.05, a late update with 5% of the weight leaves 0.0025, which is positive and 20 times too small. Keras lists would get that to spare the scales |
| Treat it as a parameter that cannot become negative | The same, and a true scale could no longer cross zero, even without a late update |
| Make every equal parameter a statistic too, as release 0.3.0 did | The two stay equal, but one unnamed variance makes every LayerNorm of its width skip the late updates |

**Tried and undone.** Ones before a bias of zeros in a numbered list counted as a LayerNorm's scale. An independent test showed the price: Keras's `BatchNormalization(center=False)` before a `PReLU` has the same values as two LayerNorms, and a late update left a variance of -0.62. That is worse than a scale that skips late updates.

**Tests.** `test_gain_is_a_parameter_except_in_a_legacy_fleet` and `test_variance_between_a_scale_and_a_zero_slope_in_a_list_is_a_statistic`. `test_scale_and_bias_of_a_layer_norm_in_a_list_are_parameters` and `test_scale_after_a_zero_bias_in_a_list_is_a_parameter` are expected failures.
