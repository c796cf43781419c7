# A Flower strategy's config never reached the client

**Found by** an independent test. With `FedProx`, the fleet trained without the proximal term: 8, 8, 8 where Flower gives 4, 6, 7.

**Cause.** The adapter built each config from `train_config` or `on_fit_config_fn`, and never called `configure_train` or `configure_fit`.

**Fix.** The strategy builds the messages ([design](flower-apps.md)). The same imitation made `FedAdam`, `FedMedian`, `Krum` and central noise train as plain `FedAvg`. They are now refused by name.

**Cost.** Two child processes at each start. Apps with another aggregation rule no longer run. A message no longer has the extra key `server_round`, which Flower does not send.

**Test.** `test_averaging_strategy_matches_flower`, `test_other_strategy_is_refused_by_name`, `test_mod_matches_flower`, `test_box_that_starts_late_or_skips_rounds_follows_a_stateful_schedule`.
