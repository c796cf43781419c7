"""The simulator's check of the monitoring against injected faults: fixed seeds, and bugs that it must find."""

import random
import re
from contextlib import nullcontext
from dataclasses import replace

import pytest

from hubfleet.api.monitoring.diagnosis import Observation
from hubfleet.api.monitoring.fleet_status import FleetStatusExchange
from hubfleet.coordinator.outages import OutageTracker
from hubfleet.coordinator.round_recorder import RoundRecorder
from hubfleet.ledger.record import EncodedRecord
from hubfleet.ledger.roster import Settings
from hubfleet.peer.training_history import TrainingHistory
from simulator import FleetConfig, Simulation
from simulator.checkers.statements import StatementChecker
from simulator.config import Site
from simulator.monitoring_run import (
    LINK_MBIT,
    MONITORING_FAULT_NAME,
    SLOW_LINK_MBIT,
    MonitoringRun,
    generate_monitoring_config,
)
from simulator.runner import run_seed
from simulator.violation import Violation
from tests.monitoring.test_diagnosis import MonitoredFleet
from tests.monitoring.test_round_reports import fetch_times


def run_monitoring_seed(seed):
    return run_seed(seed, fault_names=[MONITORING_FAULT_NAME])


def ignore_missing_trainers(monkeypatch):
    monkeypatch.setattr(FleetStatusExchange, "_lacks_trainer", lambda self: False)


def start_outages_at_the_commit(monkeypatch):
    monkeypatch.setattr(OutageTracker, "sample_liveness", lambda *arguments: None)


def ignore_clock_shifts(monkeypatch):
    monkeypatch.setattr("hubfleet.coordinator.outages.MIN_CLOCK_SHIFT_SECONDS", float("inf"))


def trust_a_removed_peer(monkeypatch):
    monkeypatch.setattr(Observation, "is_liveness_known", property(lambda self: bool(self.fleet_status)))


def count_the_rounds_of_changes(monkeypatch):
    monkeypatch.setattr(EncodedRecord, "is_change_only", False)


def blame_the_last_arrival(monkeypatch):
    monkeypatch.setattr(RoundRecorder, "_list_last_peers", lambda self, live_peers: {})


@pytest.mark.parametrize("seed", range(4))
def test_statements_agree_with_the_injected_faults(seed):
    assert run_monitoring_seed(seed).violation is None


def find_violation(seed, fault_names, round_period):
    config = generate_monitoring_config(random.Random(seed))
    settings = Settings(round_period=round_period, collect_timeout=8.0, heartbeat_interval=1.0)
    with Simulation(replace(config, settings=settings, training_time=0.3), seed) as simulation:
        try:
            MonitoringRun(simulation, fault_names).run_phases()
        except Violation as violation:
            return str(violation)
    return ""


@pytest.mark.parametrize(
    ("plant_bug", "fault_names", "round_period", "kind"),
    [
        (ignore_missing_trainers, ["drop_trainers"], 30.0, "a missing trainer|who is training"),
        (start_outages_at_the_commit, ["stop_hosts"], 60.0, "the start of an outage"),
        (ignore_clock_shifts, ["stop_hosts", "shift_clocks"], 8.0, "the start of an outage"),
        (trust_a_removed_peer, ["remove_host"], 8.0, "the members after its removal"),
        (count_the_rounds_of_changes, ["shift_clocks"], 8.0, "the updates of a round"),
        (blame_the_last_arrival, ["stop_hosts"], 3.0, "the cause of a slow round|a stopped quorum"),
    ],
)
def test_checker_finds_a_planted_bug(plant_bug, fault_names, round_period, kind, monkeypatch):
    plant_bug(monkeypatch)

    violations = (find_violation(seed, fault_names, round_period) for seed in range(20))

    assert re.search(f"^statements .* is wrong about ({kind}):", next(filter(None, violations), ""))


@pytest.mark.parametrize("has_bug", [False, True])
def test_idle_site_has_a_ratio_of_0_despite_frequent_changes(has_bug, monkeypatch):
    if has_bug:
        monkeypatch.setattr(TrainingHistory, "_extend_span", lambda self, record: None)
    config = FleetConfig(
        (Site(1, LINK_MBIT, LINK_MBIT),) * 3,
        Settings(round_period=8.0, collect_timeout=8.0, heartbeat_interval=1.0),
        training_time=0.3,
        irregular_update_probability=0.0,
    )
    expectation = pytest.raises(Violation, match="an idle site") if has_bug else nullcontext()
    with expectation, Simulation(config) as simulation:
        run = MonitoringRun(simulation, ["repeat_changes"])
        monkeypatch.setattr(run, "_select_hosts", lambda: simulation.hosts[-1:])
        simulation.start_all()
        simulation.wait_for_round(2, simulation.hosts)
        run._drop_trainers()
        run._run_with_changes(1.5 * run.checker.settle_seconds)
        assert run.checker.check_counts["an idle site"]


def test_checker_does_not_change_the_trace(monkeypatch):
    with Simulation(generate_monitoring_config(random.Random(0)), 0) as simulation:
        (run := MonitoringRun(simulation)).run_phases()
        digest = simulation.get_trace_digest()
    assert run.checker.check_counts.total() > 1000
    monkeypatch.setattr(StatementChecker, "check_statements", lambda self, statements: None)

    with Simulation(generate_monitoring_config(random.Random(0)), 0) as simulation:
        MonitoringRun(simulation).run_phases()

        assert simulation.get_trace_digest() == digest


@pytest.mark.xfail(raises=AssertionError, reason="the coordinator sees only which site was the last")
def test_round_names_the_site_of_a_hub_whose_link_has_become_slow():
    config = FleetConfig(
        (Site(2, LINK_MBIT, LINK_MBIT),) * 4,
        Settings(round_period=8.0, collect_timeout=8.0, heartbeat_interval=1.0),
        training_time=0.3,
        irregular_update_probability=0.0,
        scaled_model_bytes=62_500,
    )
    with Simulation(config) as simulation:
        fleet = MonitoredFleet(simulation)
        simulation.start_all()
        simulation.wait_for_round(2, fleet.hosts)
        port = simulation.network.site_ports[3]
        port.uplink.set_rate(SLOW_LINK_MBIT)
        port.downlink.set_rate(SLOW_LINK_MBIT)
        simulation.wait_for_round(12, fleet.hosts)

        rounds = [fetch_times(fleet, fleet.hosts[0], number) for number in range(4, 12)]

    assert [times for times in rounds if set(times.waited_for) - {"s3"}] == []
