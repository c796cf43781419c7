# No recovery was possible from the model of a pruned round

**Found by** an independent test of `recover` on real processes. A box that had missed a prune had fetched the latest record, but not its model,
when the others were lost. Every `recover` failed with "round 3 was pruned by an operator".

**Cause.** The asked peer fetched the model's manifest through the history, which refuses pruned rounds.

**Fix.** The survivor's report includes the manifest of its newest intact model.

**Cost.** About 1 kB more per report.

**Tests**, in `tests/simulation/test_recovery_survivors.py`:

- `test_recovery_continues_from_the_model_of_a_pruned_round`
