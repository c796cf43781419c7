# An upgrade accepted a release whose trainer cannot start

**Found by** [an independent test](independent-test-of-nat-and-upgrades.md). An upgrade cannot be undone, so it could stop the training on every box. The refusals of [Flower apps](flower-apps.md) would have done that.

**Cause.** `run --check` only looked for the trainer's top-level module.

**Fix.** It starts the trainer's process, for the layout and the config of the stored round, and reports the error. Three cases needed more:

- A box must vote whatever its trainer does. Once the upgrade is committed, the check that precedes the switch omits the trainer.
- Each `members` and `upgrade` starts a new check, and waits 8 s and 40 s for it. A slower trainer could never have been staged, and the waiting code is that of the old release.
  So a slow check leaves its result in `data/`, for 15 minutes or until the code, the settings or the config change. A failure is reused once.
- The old release ends a check after 120 s, and `start_timeout` is 300 s. A trainer that has not failed after 90 s passes.

**Not covered.** The check does not call `fit`, which may consume the box's data and needs the accelerator that the running trainer holds.

**Cost.** While a release is staged, `members` and `upgrade` start a second trainer for a moment. A factory that takes an exclusive resource, such as a camera, fails the check until it takes that in `fit`.

**Test.** `tests/cluster/test_upgrade_trainer_check.py`, and `test_start_for_a_check_refuses_the_app_for_the_model_and_config_of_the_fleet`.
