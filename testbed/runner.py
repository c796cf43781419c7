"""Runs one scenario: start, warm-up, measured rounds with faults, settling, and the checks."""

import itertools
import os
import random
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack, closing
from pathlib import Path
from typing import Any

import msgspec

from hubfleet.audit.checks import Violation
from hubfleet.errors import ConfigurationError
from hubfleet.service.limits import raise_file_limit
from promise_check.record import RECORD_NAME
from testbed.collection import read_final_states, read_ledger, save_models, wait_until_settled
from testbed.faults import FaultRunner
from testbed.fleet import Fleet
from testbed.history import History
from testbed.load import ApiLoad, Load, TrainerLoad
from testbed.measurements import Measurements, compute_link_bound
from testbed.monitor import MeasuringMonitor
from testbed.network.loopback import LoopbackNetwork
from testbed.network.namespaces import NamespaceNetwork
from testbed.network.netns import find_unavailable_reason
from testbed.network.provider import NetworkProvider, Site
from testbed.run_state import RunState
from testbed.scenario import Scenario, build_sites
from testbed.stalls import run_stalls
from testbed.summary import build_summary
from testbed.verdict import check_history

_IDLE_LEAD_SECONDS = 5.0


def create_network(scenario: Scenario, sites: Sequence[Site]) -> NetworkProvider:
    if scenario.network.provider == "loopback":
        return LoopbackNetwork(sites)
    if reason := find_unavailable_reason():
        raise ConfigurationError(f'network.provider = "namespaces" is unavailable: {reason}')
    options = scenario.network
    return NamespaceNetwork(
        sites, options.queue_seconds, options.congestion_control, options.mtu, None, options.nat_idle_seconds
    )


def build_inventory_sites(scenario: Scenario, sites: list[Site]) -> list[Site]:
    """Return the rates that the peers are told. "wrong" swaps the slowest with the fastest, and so on."""
    match scenario.fleet.inventory_rates:
        case "none":
            return [Site(site.name, site.peer_count, None, None, site.is_outbound_only) for site in sites]
        case "wrong":
            shuffled = random.Random(scenario.seed).sample(sites, len(sites))
            ranked = sorted(shuffled, key=lambda site: site.uplink_mbit or 0)
            opposite = dict(zip(ranked, reversed(ranked), strict=True))
            return [
                Site(
                    s.name,
                    s.peer_count,
                    opposite[s].uplink_mbit,
                    opposite[s].downlink_mbit,
                    s.is_outbound_only,
                )
                for s in sites
            ]
    return sites


def run_scenario(
    scenario: Scenario, directory: Path, source_directory: Path | None = None, load: Load | None = None
) -> dict[str, Any]:
    """Run in the empty directory, write history.json and the record there, and return verdict and measurements.

    load replaces the one that scenario.load.kind names.
    """
    if scenario.load.trainer != "seeded":
        raise ConfigurationError(f"load.trainer = {scenario.load.trainer!r} needs `testbed machines run`")
    raise_file_limit()
    sites = build_sites(scenario.fleet)
    load = load or (ApiLoad(scenario) if scenario.load.kind == "api" else TrainerLoad(scenario, directory))
    with ExitStack() as stack:
        network = stack.enter_context(closing(create_network(scenario, sites)))
        stack.enter_context(network.enter_management_network())
        fleet = Fleet(
            directory,
            build_inventory_sites(scenario, sites),
            network,
            load.initial_model,
            scenario.settings,
            load.workload,
            source_directory,
            scenario.boxes.disk_mb_per_second,
        )
        state = RunState(stack.enter_context(closing(fleet)))
        stack.callback(state.load_stopped.set)
        stack.callback(state.recording_stopped.set)
        history = state.history
        measured_rounds = _run_load(state, scenario, sites, load)
        state.log("the load has stopped")
        wait_until_settled(state, load, 1.0 if history.errors else scenario.deadlines.settle)
        state.record_peak_rss(*fleet.names)
        idle_bytes = _measure_idle_bytes(state, sites, scenario.load.idle_seconds)
        read_final_states(state)
        _check_processes(state)
        state.recording_stopped.set()
        history.end_time = time.monotonic()
        read_ledger(state)
        save_models(state, directory / "models")
    _add_late_submissions(state, load)

    state.log("checking the history")
    history.violations += _check_weights(history, load, directory)
    (directory / "history.json").write_bytes(msgspec.json.encode(history))
    measurements = Measurements(history, measured_rounds, fleet.model_size)
    result = {
        **check_history(history, scenario.deadlines, directory / RECORD_NAME),
        "package_directory": str(fleet.package_directory),
        "core_count": len(os.sched_getaffinity(0)),
        "seed": scenario.seed,
        "peer_count": len(fleet.names),
        "site_count": len(sites),
        "model_bytes": fleet.model_size,
        "idle_bytes_per_peer_per_second": idle_bytes,
        **measurements.summarize_run(sites, compute_link_bound(scenario, sites, fleet.model_size)),
    }
    return result | {"summary": build_summary(result)}


def _run_load(state: RunState, scenario: Scenario, sites: list[Site], load: Load) -> range:
    """Return the measured rounds: at least round_count, and one whole round after the last fault."""
    history, warm_up_count = state.history, scenario.load.warm_up_round_count

    def wait_for_progress(predicate: Callable[[], bool]) -> None:
        while not state.load_stopped.is_set() and not predicate():
            time.sleep(0.1)
            _check_processes(state)
            last_change = max(history.first_report_times.get(state.latest_round, 0), state.condition.time)
            if time.monotonic() > last_change + scenario.deadlines.commit_gap + 1:
                history.errors.append(f"no round after {state.latest_round} within deadlines.commit_gap")
                state.load_stopped.set()

    state.fleet.start(*state.fleet.names)
    history.load_start_time = time.monotonic()
    MeasuringMonitor(state, sites).start()
    for name in state.fleet.names if scenario.boxes.stall_seconds else ():
        state.start_thread(run_stalls, state.fleet, name, scenario, state.load_stopped)
    load.start(state)
    faults = FaultRunner(state, scenario)
    wait_for_progress(lambda: state.latest_round >= warm_up_count)
    faults.start()
    wait_for_progress(faults.is_finished)
    last_round = warm_up_count + scenario.load.round_count
    if history.faults:
        last_round = max(last_round, state.latest_round + 2)
    wait_for_progress(lambda: state.latest_round >= last_round)
    names = {name for name, site in history.site_by_peer.items() if site in scenario.load.single_update_sites}
    wait_for_progress(
        lambda: (
            bool(history.violations) or names <= {item.peer for item in history.submissions if item.update_id}
        )
    )
    state.load_stopped.set()
    history.load_end_time = time.monotonic()
    faults.join()
    return range(warm_up_count + 1, min(last_round, state.latest_round) + 1)


def _check_processes(state: RunState) -> None:
    """A peer that exits by itself ends the run."""
    with state.fault_lock:
        exited = set(state.fleet.names).difference(state.fleet.list_running(), state.condition.stopped)
        if exited:
            state.history.errors += state.fleet.describe_exits(*sorted(exited))
            state.record_condition(stopped=state.condition.stopped | exited)
            state.load_stopped.set()


def _add_late_submissions(state: RunState, load: Load) -> None:
    """Trainers go on submitting while the final states are read."""
    known = {(s.peer, s.base_round): s for s in state.history.submissions}
    load.update_submissions(state)
    state.history.submissions = [known.get((s.peer, s.base_round), s) for s in state.history.submissions]


def _measure_idle_bytes(state: RunState, sites: list[Site], seconds: float) -> dict[str, float] | None:
    """Return the bytes that leave a site per peer and second. No round may commit meanwhile."""
    network = state.fleet.network
    if not seconds or network.read_byte_count(sites[0].name) is None:
        return None
    time.sleep(_IDLE_LEAD_SECONDS)
    round_before, before = state.latest_round, [network.read_byte_count(site.name) for site in sites]
    time.sleep(seconds)
    rates = [
        (network.read_byte_count(s.name).up - b.up) / seconds for s, b in zip(sites, before, strict=True)
    ]
    if state.latest_round != round_before:
        state.history.errors.append("a round committed during load.idle_seconds; raise settings.round_period")
    return {
        "mean": sum(rates) / len(state.fleet.names),
        "worst_site": max(rate / site.peer_count for rate, site in zip(rates, sites, strict=True)),
    }


def _check_weights(history: History, load: Load, directory: Path) -> Iterator[Violation]:
    """Check each run of consecutive rounds whose models were saved. A missing one is a violation already."""
    paths = {
        number: directory / "models" / str(number) for number in range(max(history.rounds, default=0) + 1)
    }
    for is_saved, numbers in itertools.groupby(paths, key=lambda number: paths[number].exists()):
        if is_saved:
            views = [history.rounds[number] for number in numbers]
            yield from load.check_weights(history, views, lambda number: paths[number].read_bytes())
