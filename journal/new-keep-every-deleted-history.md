# A new `--keep-every` deleted the rounds that the old one had kept

- **Found by** an independent test. Going from 4 to 3, which asks for more rounds, deleted 4 of the 5 kept models at once. From 288 to 100 it would delete 96% of the daily models.
- **Cause.** The new setting's expiry started at round 0, so only the multiples of both values stayed.
- **Fix.** A round that an expiry has kept as a multiple is spared by all later ones. Expiries that an earlier release has replaced keep their effect, since those models are gone.
- **Rejected.** A confirmation in the command. The operator could then not change the setting at all without the loss.
- **Elsewhere.** A lower `--keep-rounds` is meant to delete, and a higher one revives nothing.
- **Cost.** A larger `--keep-every` no longer thins out the past. Only `prune` deletes those rounds. No new stored field.
- **Tests.** `test_new_keep_every_applies_only_to_later_rounds`, and the definitions in `test_retention_and_window_follow_their_definitions` and in both checkers.
