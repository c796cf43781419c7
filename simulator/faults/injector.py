"""Starts faults at random times, and advances them."""

import itertools
from collections.abc import Collection

from simulator.faults import bootstrap, disks, failed_disks, hardware, links, processes, restores
from simulator.faults.absences import leave_with_updates
from simulator.faults.changes import ChangeFaults
from simulator.faults.context import Fault, FaultContext, Steps
from simulator.faults.controls import ControlFaults
from simulator.faults.recoveries import RECOVERY_FAULT_NAMES
from simulator.faults.replacements import ReplacementFaults
from simulator.faults.retention import RetentionFaults
from simulator.faults.sites import destroy_site
from simulator.faults.symbols import destroy_replicas
from simulator.faults.upgrades import Upgrades
from simulator.monitoring_run import MONITORING_FAULT_NAME

FAULT_WEIGHTS: dict[Fault, float] = {
    processes.stop_targets: 6,
    processes.stop_replacements: 2,
    processes.stop_first_replicas: 3,
    processes.stop_fleet: 1,
    processes.crash_repeatedly: 2,
    links.isolate_targets: 2,
    links.split_evenly: 1,
    links.split_bare_majority: 1,
    links.split_three_ways: 1,
    links.cut_one_way: 1,
    links.cut_two_sites: 1,
    links.split_with_bridge: 1,
    links.flap_targets: 1,
    links.rotate_majority: 1,
    links.reset_connections: 1,
    links.lose_acknowledgements: 1,
    links.deliver_frames_late: 1,
    disks.fill_disks: 1,
    disks.slow_disks: 1,
    disks.wipe_disks: 2,
    disks.flip_bit: 2,
    hardware.corrupt_reads: 3,
    hardware.corrupt_arithmetic: 3,
    hardware.fail_syncs: 2,
    restores.restore_backups: 2,
    restores.reimage_hosts: 1,
    restores.move_store: 1,
    restores.return_original_store: 1,
    bootstrap.run_start_command: 1,
    restores.overwrite_stable_path: 1,
}


def get_change_weights(
    faults: ChangeFaults, retention: RetentionFaults, has_maintenance: bool
) -> dict[Fault, float]:
    maintenance: dict[Fault, float] = {faults.renew_keys: 8, retention.prune_rounds: 12}
    return {
        faults.add_members: 3,
        faults.remove_members: 3,
        faults.remove_replicas: 3,
        faults.replace_members: 3,
        faults.update_members: 2,
        faults.change_settings: 3,
        faults.race_changes: 1,
        faults.replay_change: 1,
    } | (maintenance if has_maintenance else {})


def get_control_weights(faults: ControlFaults) -> dict[Fault, float]:
    return {
        faults.pin_round: 4,
        faults.unpin_round: 1,
        faults.set_config: 1,
        faults.pause_fleet: 1,
        faults.change_retention: 2,
        faults.toggle_signing_key: 1,
    }


def get_copy_weights(faults: ChangeFaults | None) -> dict[Fault, float]:
    """Return the faults that are aimed at the last copies of rounds and updates."""
    weights: dict[Fault, float] = {failed_disks.fail_disks: 2, failed_disks.fail_disk_of_isolated_replica: 2}
    if faults:
        weights |= {faults.interrupt_removal: 3, faults.remove_partner_of_reimaged_host: 3}
    return weights


BOOTSTRAP_FAULTS = (
    bootstrap.bootstrap_after_window,
    bootstrap.shift_wall_clocks,
    bootstrap.reimage_first_roster,
)


def list_fault_names() -> list[str]:
    faults = (
        *FAULT_WEIGHTS,
        *get_copy_weights(None),
        restores.erase_majority,
        bootstrap.bootstrap_without_minority,
    )
    names = [
        fault.__name__
        for fault in (*faults, *BOOTSTRAP_FAULTS, destroy_replicas, destroy_site, leave_with_updates)
    ]
    names += [*RECOVERY_FAULT_NAMES, MONITORING_FAULT_NAME, Upgrades.upgrade_fleet.__name__]
    return sorted(
        names
        + [
            name
            for name in (
                *vars(ChangeFaults),
                *vars(RetentionFaults),
                *vars(ReplacementFaults),
                *vars(ControlFaults),
            )
            if not name.startswith("_")
        ]
    )


class FaultInjector:
    """Each run enables a random subset of the faults, so that rare combinations repeat within it."""

    def __init__(
        self, context: FaultContext, weights: dict[Fault, float], names: Collection[str] = ()
    ) -> None:
        """With names, the subset is the faults of those names."""
        self._names = names
        self.started_faults: list[str] = []
        self._context = context
        share = context.rng.choice((0.15, 0.4, 1.0))
        faults = context.rng.sample(list(weights), max(min(2, len(weights)), round(share * len(weights))))
        if names:
            faults = [fault for fault in weights if fault.__name__ in names]
        self._weights = {fault: weights[fault] for fault in faults}

    def start(self, mean_interval: float) -> None:
        """Start the hosts in a random order, and then a fault every mean_interval seconds on average."""
        self._advance(processes.restart_hosts(self._context, self._context.fleet.hosts))
        self.start_faults(mean_interval)

    def start_faults(self, mean_interval: float) -> None:
        self._advance(self._start_faults(mean_interval))

    def start_once(self, fault: Fault, probability: float, max_delay: float) -> None:
        rng = self._context.rng
        if fault.__name__ in self._names if self._names else rng.random() < probability:
            self._advance(itertools.chain([rng.uniform(0.0, max_delay)], self._run_fault(fault)))

    def freeze(self) -> None:
        """Start no more faults, and leave the current ones in effect."""
        self._context.is_active = False

    def _start_faults(self, mean_interval: float) -> Steps:
        context = self._context
        while self._weights:
            yield context.rng.expovariate(1 / mean_interval)
            (fault,) = context.rng.choices(list(self._weights), list(self._weights.values()))
            self._advance(self._run_fault(fault))

    def _run_fault(self, fault: Fault) -> Steps:
        self.started_faults.append(fault.__name__)
        self._context.fleet.record_event("fault", fault.__name__)
        yield from fault(self._context)

    def _advance(self, steps: Steps) -> None:
        if self._context.is_active and (delay := next(steps, None)) is not None:
            self._context.fleet.scheduler.call_later(delay, self._advance, steps)
