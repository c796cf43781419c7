# `config set` could not lift the refusal of a Flower app

- **Found by** an independent test. After `config set noise=0.0`, the app was still refused because "noise_multiplier is 0.3".
- **Cause.** Each start checked the defaults of `pyproject.toml`, and only `fit` the fleet's config. `run --check` did the same.
- **Fix.** Each start gets the config of the peer's current round, and checks only that. A peer that reports no round yet uses the defaults, and tries again if they are refused.
- **Cost.** None. A fleet with a config saves two runs of the `serverapp` at each start.
- **Test.** `test_fleet_config_replaces_a_refused_default`.
