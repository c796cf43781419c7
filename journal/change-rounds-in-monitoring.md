# The empty round of a change counted as a round in which every trainer failed

**Found by** an independent test that ran the manual's evaluator loop.

| how it showed | cause |
| --- | --- |
| `HubfleetEmptyRounds` fired after 11 minutes, and `hubfleet_site_metric` vanished | The metrics read only the latest record |
| Every site was `lagging` after a pin, a resume or a rollback | The lag was a difference of round numbers |
| An update that spanned a pin was `LATE`, and a change that closed a round halfway lowered `INCLUDED` | Each figure had its own definition of a round that counts |
| `rounds` showed a row with 0 updates, and blamed the sites that were training | It had no column for the change |
| A pin hid `round N included no update` | That too read only the latest record |

**Fix.** One rule: a change does not wait for updates, so its round says nothing about a peer whose update it lacks. `TrainingHistory` keeps the latest record without a change and
the later ones with updates, and the metrics, the status and the lags read it. A peer that restarts on a change's round has none, and omits those series.
Lateness is the staleness of the weights. `rounds` has a column `CHANGE`.

A counter of included updates with `increase()` was the alternative for the alert. It would have left the site series absent, and counts wrongly on a peer that skips rounds.

**Cost.** Each peer keeps up to 4 records. **Tests.** `test_pin_after_each_trained_round_raises_no_alert`, `test_site_metrics_outlast_the_empty_round_of_a_pin`,
`test_no_site_is_lagging_after_the_empty_round_of_a_change`, `test_change_hides_no_round_without_updates`.
