# `config set` replaced a Flower schedule, and weights were rounded

**Found by** an independent test. `config set lr=0.5` turned `lr / round` into a constant. The weights 0.2, 0.3 and 0.6 became 0, 0 and 1.

**Cause.** The fleet's config was merged over the message's config, which the `serverapp` had already computed from it. The weight went through `round`.

**Fix.** The fleet's config overrides only the `run_config`, like Flower's `--run-config`. A fractional weight fails the round with an error, at the first reply, since no start can know it. A sample count is an integer, and scaling only the fractional ones would silently outweigh a box that reports 1. Scaling all of them would falsify the sample counts of every app.

**Cost.** A key that the `serverapp` does not pass on no longer reaches a message. An app with fractional weights must scale them.

**Test.** `test_fleet_config_changes_only_the_run_config`, `test_fractional_weight_is_not_rounded`.
