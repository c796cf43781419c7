"""Server momentum in a simulated fleet. Simulation.finish checks each round's change against the formula."""

from contextlib import contextmanager

import pytest

from hubfleet.aggregation import reduction
from hubfleet.ledger.roster import Precision, Settings
from simulator import FleetConfig, Simulation
from simulator.config import create_sites
from simulator.runner import run_seed
from simulator.violation import Violation
from tests.simulation.fleets import find_host_with_role, run_to_round

PRECISIONS = pytest.mark.parametrize("precision", Precision)


@contextmanager
def run_fleet(precision=Precision.EXACT, hub_count=3):
    settings = Settings(
        0.0, 15.0, hub_count, precision=precision, server_learning_rate=1.5, server_momentum=0.9
    )
    config = FleetConfig(
        create_sites(3, 2, 2),
        settings,
        irregular_update_probability=0.0,
        spare_site_indexes=(1,),
        dense_value_count=8192,
    )
    with Simulation(config) as simulation:
        run_to_round(simulation, 3)
        yield simulation
        simulation.finish()


def assert_momentum_was_kept(simulation):
    views = [view for _, view in sorted(simulation.history.views.items()) if view.updates]
    assert [view.momentum_round for view in views] == [None, *(view.round for view in views[:-1])]


@PRECISIONS
@pytest.mark.parametrize("role", ["coordinator", "hub"])
def test_failover_in_the_dissemination_keeps_the_momentum(precision, role):
    with run_fleet(precision) as simulation:
        host = find_host_with_role(simulation, role)
        follower = host.peer.components.follower
        while not (follower.heartbeat and follower.heartbeat.candidate):
            simulation.run_for(0.001)
        host.lose_power()
        simulation.wait_for_round(simulation.history.latest_round + 3)
    assert_momentum_was_kept(simulation)


@PRECISIONS
def test_new_and_wiped_hubs_fetch_the_last_change_after_empty_rounds(precision):
    with run_fleet(precision, hub_count=8) as simulation:
        via, simulation.workload.is_submitting = simulation.hosts[0], False
        simulation.wait_for_round(simulation.history.latest_round + 3)
        request = simulation.operator.submit(via, simulation.operator.sign_change(via, added_count=1))
        simulation.run_until(lambda: request.round, 60.0, "the enrolment")
        simulation.hosts[1].wipe_disk()
        run_to_round(simulation, request.round + 4)
        simulation.workload.is_submitting = True
        view = run_to_round(simulation, simulation.history.latest_round + 1)
        view = view if view.updates else run_to_round(simulation, view.round + 1)

        assert {simulation.hosts[1].name, simulation.hosts[-1].name} <= set(view.hubs)
        assert view.momentum_round < request.round
    assert_momentum_was_kept(simulation)


@PRECISIONS
def test_restart_of_the_fleet_loses_only_an_exact_change(precision):
    with run_fleet(precision) as simulation:
        for host in simulation.hosts:
            host.kill()
        view = run_to_round(simulation, simulation.history.latest_round + 1)
        assert view.updates
        assert view.is_momentum_lost or precision == Precision.COMPACT


def test_checker_finds_a_missing_momentum_term(monkeypatch):
    apply_step = reduction.apply_server_step
    monkeypatch.setattr(reduction, "apply_server_step", lambda *arguments: apply_step(*arguments[:-1], []))
    with pytest.raises(Violation, match="of round 2"), run_fleet():
        pass


@pytest.mark.parametrize("seed", range(4))
def test_random_server_steps_under_other_faults(seed):
    names = "change_server_step", "roll_back_model", "stop_targets", "wipe_disks", "corrupt_arithmetic"
    result = run_seed(seed, (5, 9), fault_names=names)
    assert result.violation is None
    assert "change_server_step" in result.faults
