# The source check missed three ways to change a Flower config

**Found by** an independent test. Each app halved its rate on a plateau. It was accepted, and trained at a constant rate.

| form | cause | fix |
| --- | --- | --- |
| `wrapper if evaluate_fn else None` in an overridden `start`, or a rate from `evaluate_fn(0, ...)` | The replacement of `evaluate_fn` was false, so the box took another branch than Flower | It is true in a `start` without a loop, so the wrapper is passed on and checked. A call of it there is refused. An own loop keeps the false one, and may neither assign it to an attribute or entry nor call another `start`. |
| An own loop passes the config to `evaluate_fn` | Calls of the replacement were not checked | They are checked as calls of the real function |
| `self.state["config"] = config`, changed in `aggregate_train` | An entry had the label of its value before round 1 | An entry that the config code may assign has the label of its dictionary |

**Elsewhere.** An attribute that starts as a number and is then assigned the config had the same hole. A label that only changed, without a new name, caused no further pass.

**Limit.** An attribute or a `ConfigRecord` entry that starts as a scalar gets a label only if it is visibly assigned a container. A container that arrives through a call or a local variable is missed there (xfail `test_config_that_replaces_a_number_through_a_function_is_refused`). Labelling every assignment would refuse the logging of any computed rate.

**Tests.** The cases of `test_app_is_refused_with_the_reason`, from "decay in a wrapper of evaluate_fn" on.
