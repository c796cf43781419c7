# The source check refused common logging code

**Found by** an independent test. Apps that compute plain FedAvg were refused, some with a false reason and all without a remedy.

**Cause.** A number or a key inherited the label of its container, and only one spelling of some forms was known.

**Fix.** Now accepted: the values of `reply.content["metrics"]`, `.get` with a constant key, the keys of `.items()` and the index of `enumerate`, a client's `node_id`, a round number that `configure_*` has stored, a wait with a deadline in its condition, Flower's own test of `accept_failures`, a `return` in `with` or with a conditional expression, and `json.dumps`, `typing.cast` and `os.path.join` in config code.
The first holds only if that key has no arrays, so a reply that has them there fails with the reason. The messages on effects, config code and nodes name a remedy.

**Still refused.** `wandb.log` or the clock in config code: every box would run it, for hundreds of rounds at once, and skipping it needs an analysis of which values reach the config. A `DictConfig` can interpolate the environment, and a `Path` reads files.
Not attempted: `getattr`, `asdict` and `logging.getLogger(...)` in config code, `FedAvg.aggregate_fit(self, ...)`, and one variable that both config code and aggregation write.

**Tests.** The cases of `test_app_matches_flower` from "metrics of each reply" on, each compared with Flower, and the xfail `test_timer_in_config_code_is_accepted`.
