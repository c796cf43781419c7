# `evaluated_round` was wrong in a round with a late update

- **Found by** an independent test with one slow trainer: round 6 had `evaluated_round` 5, and a third of its metrics described round 0.
- **Cause.** The field was always the parent.
- **Fix.** It follows the base models of the updates, and is null if they differ. The empty rounds of changes do not make a model differ. `rounds` prints the round or the range in `EVALUATED`.
- **Not chosen.** Averaging only the current updates would drop a slow site's training loss from every record, and change a value that a second peer recomputes and the fleet votes on.
- **Cost.** In a large fleet, many rounds have null. **Test.** `test_metrics_of_a_round_with_a_late_update_describe_its_evaluated_round`.
