# A Flower app without its pyproject.toml swapped layers

**Found by** an independent test. Under the systemd unit, whose working directory is the peer directory, the client got empty configs and its arrays in another order.

**Cause.** A missing file counted as an empty project, and the adapter then sorted the tensor names by length.

**Fix.** The trainer is refused if the file is missing, has no `serverapp`, or names another `clientapp`. The order is that of round 0 of the `serverapp`, and a fleet model with other names is refused instead of sorted.

**Cost.** Such a box needs the file before it can upgrade.

**Test.** `test_app_without_its_project_is_refused`, `test_mismatches_give_clear_errors`.
