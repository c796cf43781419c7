# Flower strategies were refused for their sampling

**Found by** an independent test of the [Flower check](flower-apps.md), which had caused it. The manual says that every box trains, whatever the strategy samples.

| strategy | cause | fix |
| --- | --- | --- |
| `fraction_fit=0.0` with `min_fit_clients` | Taken for one that trains nothing, which holds only in the Message API | It is refused only if the minimum is 0 too |
| A small fraction with a minimum of 0 | It sampled one of the probe's 6 nodes, and none of the schedule's 3 | Each minimum is at least 1 |
| A fixed number of nodes above 3 | The sampling failed | The client manager and `random.sample` return at most all nodes. A larger grid would slow every check, and a larger number would still fail |

- **What stays.** Sampling over 3 nodes with another library, such as NumPy, is refused with its error.
- **Cost.** None.
- **Later.** Sampling for training is now [refused on purpose](flower-rules-beyond-the-probe.md), with its own reason. Sampling for evaluation stays accepted.
- **Test.** `test_box_trains_and_evaluates_if_the_strategy_trains_all_nodes_of_the_probe`.

**Later.** [A check of the source code](flower-source-check.md) replaced the probe, its file overlay and the tests of those two.
