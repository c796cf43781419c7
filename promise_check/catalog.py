"""Every scenario by name: those of P1 to P5, and those of the features."""

from functools import partial

from promise_check import scenarios
from promise_check.dtypes import INITIAL_TENSORS, UNQUANTIZED_TENSORS
from promise_check.feature_scenarios import disks, monitoring, recovery, trainers, updates
from promise_check.settings import Settings

create_settings = partial(Settings, is_observed=True)

SCENARIOS = {
    **scenarios.SCENARIOS,
    "recover_vote": (recovery.run_kept_vote, create_settings()),
    "recover_partition": (recovery.run_abandoned_majority, create_settings()),
    "recover_new_peers": (recovery.run_new_peers, create_settings((4, 4, 4))),
    "recover_three": (recovery.run_lost_stores, create_settings((2, 1))),
    "recover_stores": (recovery.run_lost_stores, create_settings((3, 2, 1))),
    "outliers": (updates.run_outliers, create_settings((5, 3, 1))),
    "stable_model": (scenarios.run_random_faults, create_settings(has_trainers=True)),
    "failing_trainers": (
        trainers.run_failing_trainers,
        create_settings(has_trainers=True, collect_timeout=8),
    ),
    "slow_fsync": (disks.run_slow_fsync, create_settings((3, 2, 2))),
    "low_disks": (disks.run_low_disks, create_settings(has_own_disks=True)),
    "eight_bit": (
        updates.run_arithmetic,
        create_settings((3, 2, 1), eight_bit_sites=("s1",), extra_tensors=UNQUANTIZED_TENSORS),
    ),
    "dtypes": (updates.run_arithmetic, create_settings((3, 2, 1), extra_tensors=tuple(INITIAL_TENSORS))),
    "monitoring": (monitoring.run_monitoring, create_settings()),
}
