"""Every scenario by name: those of P1 to P5, and those of the features."""

from functools import partial

from promise_check import scenarios
from promise_check.dtypes import INITIAL_TENSORS
from promise_check.feature_scenarios import (
    archive,
    close_rule,
    controls,
    data_path,
    destruction,
    disks,
    forks,
    live_upgrade,
    monitoring,
    nat,
    odd_training,
    operators,
    precision,
    recovery,
    restores,
    site_figures,
    streams,
    sums,
    trainers,
    updates,
    upgrade_faults,
    upgrade_history,
    upgrades,
)
from promise_check.settings import Settings, create_large_settings

create_settings = partial(Settings, is_observed=True)
create_recovery_settings = partial(create_settings, has_recovery=True)
create_control_settings = partial(create_settings, (3, 2, 2), has_controls=True, has_trainers=True)
create_odd_settings = partial(Settings, has_statistic=True, is_started_by_scenario=True)


def create_sum_settings(site_sizes: tuple[int, ...], parameter_count: int = 1_000_000, **fields) -> Settings:
    return Settings(site_sizes, parameter_count, 3, 5, precision="compact", **fields)


SCENARIOS = {
    "remove_expired": (operators.run_expired_removal, Settings(round_period=2)),  # The longest starts first.
    "upgrade": (restores.run_upgrade, Settings(starts_on_old_release=True, has_trainers=True)),
    "upgrade_history": (
        upgrade_history.run_upgrade_with_history,
        Settings((4, 4, 3, 2), starts_on_old_release=True),
    ),
    **{
        f"live_upgrade_{name}{suffix}": (
            partial(live_upgrade.run_live_upgrade, has_voted_change=bool(suffix)),
            create_recovery_settings(
                (4, 3, 2, 2, 1),
                precision=name,
                has_controls=True,
                has_trainers=True,
                starts_on_old_release=True,
                is_started_by_scenario=True,
            ),
        )
        for name in precision.PRECISIONS
        for suffix in ("", "_vote")
    },
    "fleet_upgrades": (upgrades.run_fleet_upgrades, Settings((4, 4, 2, 2), has_trainers=True)),
    "upgrade_faults": (
        upgrade_faults.run_upgrade_faults,
        Settings((4, 3, 2, 1), has_trainers=True, nat_sites=("s1", "s2")),
    ),
    "upgrade_controls": (
        upgrade_faults.run_upgrades_with_controls,
        create_recovery_settings((3, 2, 1), has_controls=True, precision="compact"),
    ),
    "upgrade_missing_releases": (upgrade_faults.run_missing_releases, Settings((2, 2, 1))),
    "upgrade_after_recovery": (
        upgrade_faults.run_upgrade_after_recovery,
        create_recovery_settings((3, 2, 2)),
    ),
    "upgrade_behind_nat": (
        upgrade_faults.run_unready_dialable_site,
        Settings((1, 2, 2, 2), nat_sites=("s1", "s2", "s3")),
    ),
    "large_200": (scenarios.run_defining_failures, create_large_settings(200, 25_000, collect_timeout=10)),
    "large_upgrades": (upgrades.run_fleet_upgrades, create_large_settings(200, 25_000, collect_timeout=5)),
    "mistakes": (operators.run_mistakes, create_odd_settings((5, 3, 2, 1))),
    "mistakes_with_disks": (operators.run_mistakes, create_odd_settings((3, 3, 3), has_own_disks=True)),
    "odd_training": (odd_training.run_each_oddity, create_odd_settings((5, 3, 1), is_observed=True)),
    "odd_training_random": (
        partial(odd_training.run_with_odd_training, run_steps=scenarios.run_random_faults),
        create_odd_settings((4, 2, 1), is_observed=True),
    ),
    "founding": (restores.run_founding, create_recovery_settings((2, 2, 1), is_started_by_scenario=True)),
    "founding_window": (
        restores.run_founding_window,
        Settings((2, 2, 1), init_age_hours=25, is_started_by_scenario=True),
    ),
    "remote_acknowledgement": (destruction.run_remote_acknowledgement, Settings()),
    "symbols": (destruction.run_symbols, Settings((4, 4, 3, 1))),
    "restores": (restores.run_restores, create_settings((2, 1, 2), is_started_by_scenario=True)),
    "remove_sites": (operators.run_site_removals, Settings((4, 3, 3, 2))),
    "remove_interrupted": (
        operators.run_interrupted_removals,
        Settings((4, 3, 2, 2, 2, 2), round_period=4, collect_timeout=4),
    ),
    "fork": (forks.run_fork, Settings((2, 1, 2), has_own_disks=True, has_recovery=True)),
    "remove_holders": (operators.run_holder_removals, Settings((4, 3, 3, 2, 1))),
    "remove_substitute": (operators.run_substitute_removal, Settings()),
    "archive_repair": (archive.run_archive_repair, Settings((3, 3, 3, 3), collect_timeout=1)),
    "archive_full": (
        archive.run_full_archive,
        Settings((2, 2, 1), 1_000_000, collect_timeout=5, has_own_disks=True),
    ),
    "dissemination_outages": (
        data_path.run_dissemination_outages,
        Settings((2, 2, 2, 1, 1, 1), 1_000_000, round_period=5, collect_timeout=8),
    ),
    "slow_upload_outages": (data_path.run_slow_upload_outages, Settings((3, 3, 3, 2), 300_000)),
    "sum_outages": (
        sums.run_sum_outages,
        create_sum_settings((6, 5, 1, 1, 1), has_own_disks=True, inclusion_limit=90),
    ),
    "sum_outages_15_sites": (
        sums.run_sum_outages,
        create_sum_settings((6, 2, *[1] * 13), 600_000, has_own_disks=True, inclusion_limit=90),
    ),
    **{
        f"stream_{fault_name}_{name}": (
            partial(streams.run_stream_faults, apply_fault=apply_fault),
            Settings(
                streams.SITE_SIZES,
                streams.PARAMETER_COUNTS[name],
                round_period=3,
                collect_timeout=15,
                precision=name,
                checks_blocks=True,
                has_own_disks=fault_name == "hung_disks",
                disk_mib=4000,
                inclusion_limit=90 if fault_name == "hung_disks" else 60,
            ),
        )
        for fault_name, apply_fault in streams.FAULTS.items()
        for name in precision.PRECISIONS
    },
    "sum_io_errors": (sums.run_io_errors, create_sum_settings((6, 5, 1, 1, 1))),
    "fleet_io_errors": (sums.run_fleet_io_errors, create_sum_settings((5, 1, 1), 300_000)),
    "close_rule": (close_rule.run_stragglers, Settings((6, 5, 4, 3, 2, 1), collect_timeout=30)),
    "signing_keys": (controls.run_signing_keys, create_control_settings(nat_sites=("s2",))),
    "second_delta": (
        sums.run_second_deltas,
        create_sum_settings((2, 2, 1, 1, 1, 1, 1), 2_000_000, has_trainers=True),
    ),
    **scenarios.SCENARIOS,
    "recover_vote": (recovery.run_kept_vote, create_recovery_settings()),
    "recover_partition": (recovery.run_abandoned_majority, create_recovery_settings()),
    "recover_mistake": (forks.run_mistaken_recovery, Settings(has_recovery=True)),
    "recover_new_peers": (recovery.run_new_peers, create_recovery_settings((4, 4, 4))),
    "recover_three": (recovery.run_lost_stores, create_recovery_settings((2, 1))),
    "recover_stores": (recovery.run_lost_stores, create_recovery_settings((3, 2, 1))),
    "outliers": (updates.run_outliers, create_settings((5, 3, 1))),
    "stable_model": (scenarios.run_random_faults, create_settings(has_trainers=True)),
    "failing_trainers": (
        trainers.run_failing_trainers,
        create_settings(has_trainers=True, collect_timeout=8),
    ),
    "timed_training": (
        trainers.run_timed_training,
        Settings((3, 3, 2, *[1] * 13), round_period=5, collect_timeout=8, has_trainers=True),
    ),
    "slow_fsync": (disks.run_slow_fsync, create_settings((3, 2, 2))),
    "low_disks": (disks.run_low_disks, create_settings(has_own_disks=True)),
    "precision_switches": (precision.run_precision_switches, create_settings((5, 2, 2), has_trainers=True)),
    "controls": (controls.run_controls, create_control_settings()),
    "controls_compact": (controls.run_controls, create_control_settings(precision="compact")),
    "controls_recovery": (
        controls.run_controls_with_recoveries,
        create_recovery_settings((3, 2, 1), has_controls=True, precision="compact"),
    ),
    "controls_upgrade": (
        controls.run_controls_after_upgrade,
        Settings((3, 2, 2), has_controls=True, starts_on_old_release=True, has_eight_bit_batches=True),
    ),
    "compact_random": (scenarios.run_random_faults, create_settings(precision="compact")),
    "compact_dtypes": (
        updates.run_arithmetic,
        create_settings((3, 2, 1), precision="compact", extra_tensors=tuple(INITIAL_TENSORS)),
    ),
    "dtypes": (updates.run_arithmetic, create_settings((3, 2, 1), extra_tensors=tuple(INITIAL_TENSORS))),
    "nat_forwarder": (
        nat.run_forwarder_loss,
        Settings((1, 1, 2, *[1] * 7), 250_000, 12, 8, nat_sites=tuple(f"s{index}" for index in range(2, 10))),
    ),
    "nat_random": (scenarios.run_random_faults, create_settings((2, 3, 2, 1, 1), nat_sites=("s1", "s2"))),
    "nat_roster": (scenarios.run_roster_changes, Settings((2, 3, 2, 1, 1), nat_sites=("s1", "s2"))),
    "nat_remove_holders": (
        operators.run_holder_removals,
        Settings((4, 3, 3, 2, 1), nat_sites=("s1", "s3", "s4")),
    ),
    "nat_remote_acknowledgement": (
        destruction.run_remote_acknowledgement,
        Settings((3, 3, 3, 1), nat_sites=("s0", "s1")),
    ),
    "nat_symbols": (destruction.run_symbols, Settings((4, 4, 3, 1), nat_sites=("s2", "s3"))),
    "nat_recover": (recovery.run_lost_stores, create_recovery_settings((3, 2, 1), nat_sites=("s0", "s1"))),
    "nat_survivors": (nat.run_recovery_behind_nat, create_recovery_settings((3, 2, 2), nat_sites=("s0",))),
    "nat_controls": (controls.run_controls, create_control_settings(nat_sites=("s1", "s2"))),
    "site_figures": (
        site_figures.run_site_figures,
        create_settings((4, 2, 2, 1), 100_000, 3, 4, is_started_by_scenario=True, nat_sites=("s1",)),
    ),
    "monitoring": (monitoring.run_monitoring, create_settings()),
}
