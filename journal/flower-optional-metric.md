# A weight from an optional metric passed the Flower check

- **Found by** an independent test. A strategy scaled each weight `if "quality" in result.metrics`. It was accepted, and trained to 5, 7.5, 8.75 where Flower gives 8.03, 12.05, 14.05.
- **Cause.** A synthetic reply had any metric that the strategy read, but none that it tested for.
- **Fix.** It has those too, so this strategy is refused. They are numbers, and a strategy that fails after such a test may expect text. The probe then runs again without them.
- **What stays.** A strategy that iterates over the metrics sees only the weight.
- **Cost.** A third run of the `serverapp` after such a failure.
- **Tests.** `test_weight_from_an_optional_metric_is_refused` and `test_optional_metric_of_another_type_is_accepted`.

**Later.** [A check of the source code](flower-source-check.md) replaced the probe, its file overlay and the tests of those two.
