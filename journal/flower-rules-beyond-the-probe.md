# Four kinds of Flower app passed the check and trained another model

**Found by** a review of [the check](flower-apps.md). Each was accepted, and its rule did not apply.

| app | now refused by | what still passes |
| --- | --- | --- |
| It trains only some nodes | A `fraction_train` or `fraction_fit` below 1, or a probed round that omits a node | Own code that samples a fixed number of 6 or more |
| It caps the sample counts | Weights of 400,000 and more in the probe's second round | A higher cap; a model with a narrow dtype, which a strategy's product with such a weight would overflow; any other rule on particular values |
| Its rule begins late | One further round, which the strategy configures and aggregates as the app's last | A rule that has ended by then, or counts the rounds itself. A strategy that fails on the skipped numbers is accepted |
| Its `evaluate_fn` changes the config | The bytecode of that function: an assignment, an item assignment or a mutating method, on the config or on a variable that `on_fit_config_fn` reads | A change through another function, an attribute or a callable object |

## Why the rest stays

Whether a program computes the weighted mean for all inputs is undecidable (Rice's theorem), and any finite probe misses `if count == N` for some N. The real replies exist on no single box, and `evaluate_fn` needs the server's data, so neither can be run later.
The only complete check refuses all of the user's server code, including every subclass that only saves checkpoints and every `evaluate_fn`. A fixed number of nodes equals Flower's result if it is the fleet's size, which changes and is no property of the app.

Reproducing the sampling was not built: a box that skips a round looks like a slow one, so the rounds would wait for it.

## Cost

- An app with a fraction below 1, which the manual accepted, is refused until that is 1.0. It then trains exactly as it did. `run --check` shows the refusal before an upgrade.
- An app with more rounds than the probe runs one more round in it.

**Tests.** `test_strategy_that_trains_only_some_nodes_is_refused`, `test_cap_on_the_weights_and_late_rule_are_refused` and `test_central_evaluation_that_changes_the_config_is_refused`, each beside a test of apps that must still pass.
`test_app_beyond_the_probe_matches_flower_or_is_refused` and `test_strategy_that_trains_at_most_9_nodes_is_refused` show the rest, as expected failures.

**Later.** [A check of the source code](flower-source-check.md) replaced the probe, its file overlay and the tests of those two.
