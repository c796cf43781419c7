"""One random run: a fleet, a load and a fault schedule, all derived from a seed."""

import math
import random
import time
import traceback
from collections.abc import Callable, Collection, Sequence
from contextlib import AbstractContextManager, nullcontext
from dataclasses import dataclass, replace
from typing import TextIO
from unittest import mock

import msgspec

from hubfleet.aggregation import weighted_sum
from simulator.checkers.p5_progress import MAX_COMMIT_GAP_SECONDS
from simulator.config import FleetConfig, add_nat, add_spares, add_timed_training, generate_config
from simulator.faults.absences import MAX_ABSENT_ROUND_COUNT, leave_with_updates
from simulator.faults.bootstrap import (
    bootstrap_after_window,
    bootstrap_without_minority,
    reimage_first_roster,
    shift_wall_clocks,
)
from simulator.faults.changes import ChangeFaults
from simulator.faults.context import FaultContext
from simulator.faults.controls import ControlFaults
from simulator.faults.injector import (
    FAULT_WEIGHTS,
    FaultInjector,
    get_change_weights,
    get_control_weights,
    get_copy_weights,
)
from simulator.faults.links import drop_large_frames
from simulator.faults.precision import draw_precision
from simulator.faults.replacements import ReplacementFaults
from simulator.faults.restores import erase_majority
from simulator.faults.retention import RetentionFaults
from simulator.faults.sites import destroy_site, draw_acknowledgement
from simulator.faults.symbols import destroy_replicas
from simulator.faults.upgrades import Upgrades
from simulator.monitoring_run import MonitoringRun, generate_monitoring_config, has_monitoring
from simulator.operator import CHANGE_TIMEOUT_SECONDS, Operator
from simulator.recovery_run import RecoveryRun, generate_recovery_config, has_recoveries
from simulator.simulation import Simulation
from simulator.violation import Violation

CHANGE_PROBABILITY = 0.5
MAINTENANCE_PROBABILITY = 0.5
ABSENT_FOUNDER_PROBABILITY = 0.15
LATE_BOOTSTRAP_PROBABILITY = 0.15
REIMAGED_ROSTER_PROBABILITY = 0.05
ERASED_MAJORITY_PROBABILITY = 0.15
SMALL_DISK_PROBABILITY = 0.2
MAX_DEFERRED_ROUNDS = 2
FIRST_COPY_FAULT_SEED = 700_000_000
"""Lower seeds lack the faults of get_copy_weights, so that fixed seeds keep their schedules."""
LONG_ABSENCE_PROBABILITY = 0.25
MAX_LONG_RUN_PEER_COUNT = 10
FIRST_ABSENCE_FAULT_SEED = 800_000_000
"""Lower seeds lack leave_with_updates."""
FIRST_SITE_FAULT_SEED = 800_000_000
"""Lower seeds lack destroy_site and --acknowledgement remote."""
FIRST_SYMBOL_FAULT_SEED = 800_000_000
"""Lower seeds lack destroy_replicas."""
FIRST_CLOCK_FAULT_SEED = 800_000_000
"""Lower seeds lack wrong wall clocks, and the faults that depend on them."""
FIRST_REPLACEMENT_FAULT_SEED = 1_000_000_000
"""Lower seeds lack `hubfleet model set`."""
FIRST_CONTROL_FAULT_SEED = 1_100_000_000
"""Lower seeds lack pins, config, pauses, the retention settings and signing keys."""
FIRST_SERVER_STEP_SEED = 1_300_000_000
"""Lower seeds lack the server's learning rate and momentum."""
FIRST_COMPACT_SEED = 1_200_000_000
"""Lower seeds are exact throughout."""
FIRST_TIMED_TRAINING_SEED = 1_400_000_000
"""From here on, the trainers of every third seed start in time for the round's opening."""
FIRST_NAT_SEED = 1_600_000_000
"""Lower seeds lack outbound-only sites."""
NAT_PROBABILITY = 0.5
FIRST_UPGRADE_SEED = 1_700_000_000
"""Lower seeds lack `hubfleet upgrade`."""
UPGRADE_PROBABILITY = 0.5
FIRST_STREAMING_SEED = 1_800_000_000
"""In lower seeds, a batch has one segment, so its manifest is never provisional."""
STREAMING_PROBABILITY = 0.7
DENSE_TENSOR_PROBABILITY = 0.7


@dataclass(frozen=True)
class SeedResult:
    seed: int
    peer_count: int
    round_count: int
    acknowledged_update_count: int
    included_update_count: int
    """Of the acknowledged updates."""
    has_lost_stores: bool
    """Whether the faults have destroyed so many stores that no progress is promised."""
    faults: tuple[str, ...]
    compact_round_count: int
    change_count: int
    """Of the roster and the settings, committed."""
    pruned_round_count: int
    renewed_peer_count: int
    """The peers whose first key is revoked."""
    longest_commit_gap: float
    virtual_seconds: float
    cpu_seconds: float
    trace_digest: str
    violation: str | None
    violation_traceback: str | None


def run_seed(
    seed: int,
    peer_range: tuple[int, int] = (5, 50),
    timeline: TextIO | None = None,
    has_peer_logs: bool = False,
    change_probability: float = CHANGE_PROBABILITY,
    maintenance_probability: float = MAINTENANCE_PROBABILITY,
    has_black_holes: bool = False,
    fault_names: Collection[str] = (),
) -> SeedResult:
    """change_probability is the share of seeds in which an operator also changes the roster.

    maintenance_probability is the share of those in which the operator also renews keys and prunes rounds.
    has_black_holes adds paths that drop only large frames (journal/black-holes.md). Turn it on after a change to the
    transport or the failover. It is off by default, so that fixed seeds keep their faults.
    fault_names, if any, are the only faults that start.
    """
    if has_recoveries(seed, fault_names):
        return _run_recovery_seed(seed, timeline, has_peer_logs, fault_names)
    if has_monitoring(seed, fault_names):
        return _run_monitoring_seed(seed, timeline, has_peer_logs)
    start_time = time.process_time()
    config = generate_config(random.Random(f"{seed}/config"), *peer_range)
    if (change_rng := random.Random(f"{seed}/spares")).random() < change_probability:
        config = add_spares(config, change_rng)
    if has_site_faults := seed >= FIRST_SITE_FAULT_SEED or destroy_site.__name__ in fault_names:
        config = draw_acknowledgement(config, random.Random(f"{seed}/acknowledgement"))
    config = _draw_precision(seed, config, fault_names)
    if seed >= FIRST_TIMED_TRAINING_SEED and (seed - FIRST_TIMED_TRAINING_SEED) % 3 == 0:
        config = add_timed_training(config)
    config = _draw_nat(seed, config)
    absence_rng = random.Random(f"{seed}/absence")
    if has_absence := _draw_absence(seed, config, absence_rng, fault_names):
        settings = msgspec.structs.replace(config.settings, max_staleness=absence_rng.choice((0, 1, 4)))
        config = replace(config, settings=settings)
    maintenance_rng = random.Random(f"{seed}/maintenance")
    has_maintenance = bool(config.spare_site_indexes) and maintenance_rng.random() < maintenance_probability
    with _draw_segment_size(seed), Simulation(config, seed, timeline, has_peer_logs) as simulation:
        simulation.write_line("scenario", str(config))
        if (rng := simulation.create_rng("faulty host")).random() < 0.3:
            simulation.workload.faulty_host = rng.choice(simulation.hosts)
        context = FaultContext(simulation)
        retention = RetentionFaults(context, simulation.operator)
        injectors = [FaultInjector(context, FAULT_WEIGHTS | {retention.limit_disk_space: 1}, fault_names)]
        changes = None
        if config.spare_site_indexes:
            change_context = FaultContext(simulation, "changes")
            changes = ChangeFaults(change_context, simulation.operator)
            weights = get_change_weights(changes, retention, has_maintenance)
            injectors.append(FaultInjector(change_context, weights, fault_names))
        if fault_names or seed >= FIRST_COPY_FAULT_SEED:
            copy_context = FaultContext(simulation, "copies")
            injectors.append(FaultInjector(copy_context, get_copy_weights(changes), fault_names))
        if fault_names or seed >= FIRST_SYMBOL_FAULT_SEED:
            injectors.append(
                FaultInjector(FaultContext(simulation, "symbols"), {destroy_replicas: 1}, fault_names)
            )
        if fault_names or seed >= FIRST_CLOCK_FAULT_SEED:
            injector = FaultInjector(FaultContext(simulation, "clocks"), {shift_wall_clocks: 1}, fault_names)
            injector.start_once(bootstrap_after_window, LATE_BOOTSTRAP_PROBABILITY, 0.0)
            injector.start_once(reimage_first_roster, REIMAGED_ROSTER_PROBABILITY, 15 * context.round_time)
            injectors.append(injector)
        if fault_names or has_site_faults:
            weights = {destroy_site: 1.0} | ({changes.change_acknowledgement: 1.0} if changes else {})
            injectors.append(FaultInjector(FaultContext(simulation, "sites"), weights, fault_names))
        if fault_names or seed >= FIRST_REPLACEMENT_FAULT_SEED:
            faults = ReplacementFaults(simulation.operator)
            weights = {faults.roll_back_model: 1.0, faults.set_model_file: 1.0}
            if fault_names or seed >= FIRST_SERVER_STEP_SEED:
                weights[faults.change_server_step] = 2.0
            injectors.append(FaultInjector(FaultContext(simulation, "replacements"), weights, fault_names))
        if fault_names or seed >= FIRST_CONTROL_FAULT_SEED:
            control_context = FaultContext(simulation, "controls")
            weights = get_control_weights(ControlFaults(control_context, simulation.operator, retention))
            injectors.append(FaultInjector(control_context, weights, fault_names))
        if changes and config.dense_value_count:
            weights = {changes.change_precision: 1.0}
            injectors.append(FaultInjector(FaultContext(simulation, "precision"), weights, fault_names))
        injectors += _create_upgrade_injectors(seed, simulation, simulation.operator, fault_names)
        if has_absence:
            injectors.append(FaultInjector(FaultContext(simulation, "absence"), {}))
            injectors[-1].start_once(leave_with_updates, 1.0, 5 * context.round_time)
        if has_black_holes:
            simulation.network.has_large_handshakes = simulation.create_rng("handshakes").random() < 0.5
            injectors.append(FaultInjector(FaultContext(simulation, "black holes"), {drop_large_frames: 1}))
        return _collect_result(
            seed,
            simulation,
            lambda: _run_phases(simulation, context, injectors, retention, has_absence),
            injectors,
            start_time,
        )


def _run_recovery_seed(
    seed: int, timeline: TextIO | None, has_peer_logs: bool, fault_names: Collection[str]
) -> SeedResult:
    start_time, config = time.process_time(), generate_recovery_config(random.Random(f"{seed}/config"))
    config = _draw_nat(seed, _draw_precision(seed, config, fault_names))
    with _draw_segment_size(seed), Simulation(config, seed, timeline, has_peer_logs) as simulation:
        simulation.write_line("scenario", str(config))
        run = RecoveryRun(simulation, fault_names)
        run.injectors += _create_upgrade_injectors(seed, simulation, None, fault_names)
        return _collect_result(seed, simulation, run.run_phases, run.injectors, start_time)


def _run_monitoring_seed(seed: int, timeline: TextIO | None, has_peer_logs: bool) -> SeedResult:
    start_time, config = time.process_time(), generate_monitoring_config(random.Random(f"{seed}/config"))
    with Simulation(config, seed, timeline, has_peer_logs) as simulation:
        simulation.write_line("scenario", str(config))
        run = MonitoringRun(simulation)
        return _collect_result(seed, simulation, run.run_phases, [run], start_time)


def _create_upgrade_injectors(
    seed: int, simulation: Simulation, operator: Operator | None, fault_names: Collection[str]
) -> list[FaultInjector]:
    is_drawn = seed >= FIRST_UPGRADE_SEED and random.Random(f"{seed}/upgrade").random() < UPGRADE_PROBABILITY
    if not (Upgrades.upgrade_fleet.__name__ in fault_names if fault_names else is_drawn):
        return []
    return [
        FaultInjector(FaultContext(simulation, "upgrades"), {Upgrades(simulation, operator).upgrade_fleet: 1})
    ]


def _collect_result(
    seed: int,
    simulation: Simulation,
    run_phases: Callable[[], None],
    injectors: Sequence[FaultInjector | MonitoringRun],
    start_time: float,
) -> SeedResult:
    violation: Exception | None = None
    try:
        run_phases()
    except Exception as error:
        violation = error
        simulation.write_host_states()
    exactly_once = simulation.monitor.exactly_once
    cause = violation.__cause__ if isinstance(violation, Violation) else violation
    return SeedResult(
        seed=seed,
        peer_count=simulation.config.peer_count,
        round_count=simulation.history.latest_round,
        acknowledged_update_count=len(exactly_once.acknowledgements),
        included_update_count=len(exactly_once.acknowledgements.keys() & exactly_once.included_rounds.keys()),
        has_lost_stores=simulation.has_lost_stores,
        faults=tuple(fault for injector in injectors for fault in injector.started_faults),
        compact_round_count=sum(view.precision == "compact" for view in simulation.history.views.values()),
        change_count=len(simulation.membership.versions) - 1,
        pruned_round_count=simulation.membership.versions[-1].pruned_round_count,
        renewed_peer_count=max(
            (len(host.ledger.roster.key_generations) for host in simulation.hosts if host.is_running),
            default=0,
        ),
        longest_commit_gap=simulation.monitor.progress.longest_gap,
        virtual_seconds=simulation.now,
        cpu_seconds=time.process_time() - start_time,
        trace_digest=simulation.get_trace_digest(),
        violation=_describe_violation(violation) if violation else None,
        violation_traceback="".join(traceback.format_exception(cause)) if cause else None,
    )


def _draw_precision(seed: int, config: FleetConfig, fault_names: Collection[str]) -> FleetConfig:
    rng = random.Random(f"{seed}/precision")
    is_drawn = seed >= FIRST_COMPACT_SEED and rng.random() < DENSE_TENSOR_PROBABILITY
    is_named = ChangeFaults.change_precision.__name__ in fault_names
    return draw_precision(config, rng) if is_drawn or is_named else config


def _draw_segment_size(seed: int) -> AbstractContextManager[object]:
    if seed >= FIRST_STREAMING_SEED and random.Random(f"{seed}/streaming").random() < STREAMING_PROBABILITY:
        return mock.patch.object(weighted_sum, "MIN_SEGMENT_BYTES", 1)
    return nullcontext()


def _draw_nat(seed: int, config: FleetConfig) -> FleetConfig:
    rng = random.Random(f"{seed}/nat")
    return add_nat(config, rng) if seed >= FIRST_NAT_SEED and rng.random() < NAT_PROBABILITY else config


def _draw_absence(seed: int, config: FleetConfig, rng: random.Random, fault_names: Collection[str]) -> bool:
    """A run with leave_with_updates is several times as long, so only small fleets with short rounds have one."""
    if fault_names:
        return leave_with_updates.__name__ in fault_names
    is_cheap = config.peer_count <= MAX_LONG_RUN_PEER_COUNT and config.settings.round_period < 60
    return seed >= FIRST_ABSENCE_FAULT_SEED and is_cheap and rng.random() < LONG_ABSENCE_PROBABILITY


def _run_phases(
    simulation: Simulation,
    context: FaultContext,
    injectors: list[FaultInjector],
    retention: RetentionFaults,
    has_absence: bool,
) -> None:
    """Inject faults; then leave the last ones in effect and require progress despite them; then heal."""
    duration = max(5 * context.round_time, context.rng.uniform(40, 100) * context.heartbeat)
    if has_absence:
        duration += 2 * MAX_ABSENT_ROUND_COUNT * context.round_time
    injectors[0].start(mean_interval=duration / context.rng.choice((4, 8, 16)))
    for injector in injectors[1:]:
        injector.start_faults(mean_interval=duration / 8)
    injectors[0].start_once(bootstrap_without_minority, ABSENT_FOUNDER_PROBABILITY, 0.0)
    injectors[0].start_once(erase_majority, ERASED_MAJORITY_PROBABILITY, 0.7 * duration)
    injectors[0].start_once(retention.shrink_disks, SMALL_DISK_PROBABILITY, 0.2 * duration)
    simulation.run_for(duration)
    for injector in injectors:
        injector.freeze()
    simulation.record_event("scenario", "the current faults stay in effect")
    has_faulty_host = any(host.is_responsive and host.has_hardware_fault for host in simulation.hosts)
    commit_count = MAX_DEFERRED_ROUNDS + 2 if has_faulty_host else 2
    target_round = simulation.history.latest_round + commit_count
    simulation.run_until(
        lambda: (
            simulation.history.latest_round >= target_round
            or simulation.connectivity.majority_since == math.inf
        ),
        (commit_count + 1) * MAX_COMMIT_GAP_SECONDS,
        f"{commit_count} commits by the connected majority",
    )
    _check_inclusion(simulation)
    deadline = simulation.now + 1.2 * CHANGE_TIMEOUT_SECONDS
    while (
        simulation.operator.has_pending_request()
        and simulation.now < deadline
        and simulation.connectivity.majority_since < math.inf
    ):
        simulation.run_for(context.heartbeat)
    simulation.finish()


def _check_inclusion(simulation: Simulation) -> None:
    """A faulty host must not keep the updates of healthy ones out."""
    checker, views = simulation.monitor.exactly_once, simulation.history.views
    for update_id, acknowledgement in checker.acknowledgements.items():
        rounds = [number for number in acknowledgement.missed_rounds if number in views]
        is_settled = update_id in checker.included_rounds or update_id in checker.rejections
        submission = acknowledgement.submission
        is_only_content = len(simulation.history.submissions[submission.peer, submission.base_round]) == 1
        if len(rounds) > MAX_DEFERRED_ROUNDS and is_only_content and not is_settled:
            checker.report_violation(f"{update_id} is deferred, although it was reachable in rounds {rounds}")


def _describe_violation(error: Exception) -> str:
    return str(error) if isinstance(error, Violation) else f"exception: {error!r}"
