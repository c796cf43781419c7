# Over 64 metrics stopped a Flower client from contributing

**Found by** an independent test, with one accuracy for each of 100 classes. Every round after the first was empty.

**Cause.** The adapter passed all metrics on, and the peer refused the whole update. A long or unprintable name of an evaluation metric did the same.

**Fix.** The adapter keeps 64 and logs a warning: `loss`, then those of the method that has fewer, in the client's order. It shortens and escapes names. A refusal at the start is impossible, since the metrics are known only after `fit`.

**Cost.** The other metrics are not recorded. **Test.** `test_metrics_never_cost_the_update`.
