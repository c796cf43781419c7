"""Server momentum in a simulated fleet. Simulation.finish checks each round's change against the formula."""

import asyncio
import itertools
from contextlib import contextmanager

import pytest

from hubfleet.aggregation import reduction
from hubfleet.dissemination.model_buffer import ReadModel
from hubfleet.ledger.roster import Precision, Settings
from hubfleet.store import deltas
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


def run_empty_rounds(simulation, count):
    simulation.workload.is_submitting = False
    run_to_round(simulation, simulation.history.latest_round + 2 + count)


def run_round_with_updates(simulation):
    simulation.workload.is_submitting = True
    for number in itertools.count(simulation.history.latest_round + 1):
        if (view := run_to_round(simulation, number)).updates:
            return view


@PRECISIONS
@pytest.mark.parametrize("empty_round_count", [0, 8])
def test_power_loss_of_the_fleet_keeps_the_momentum(monkeypatch, precision, empty_round_count):
    monkeypatch.setattr(deltas, "MAX_CATCH_UP_ROUND_COUNT", 4)
    with run_fleet(precision) as simulation:
        if empty_round_count:
            run_empty_rounds(simulation, empty_round_count)
        for host in simulation.hosts:
            host.lose_power()
        run_round_with_updates(simulation)
        run_to_round(simulation, simulation.history.latest_round + 1)
        assert precision == Precision.COMPACT or all(
            len(host.peer.components.store.deltas.files) <= 2 for host in simulation.hosts
        )
    assert_momentum_was_kept(simulation)


def test_restart_of_one_peer_at_a_time_keeps_the_momentum():
    with run_fleet() as simulation:
        run_empty_rounds(simulation, 1)
        for host in simulation.hosts:
            host.kill()
            run_empty_rounds(simulation, 0)
        run_round_with_updates(simulation)
    assert_momentum_was_kept(simulation)


def test_hub_whose_requests_for_the_last_change_time_out_keeps_the_momentum(monkeypatch):
    with run_fleet(hub_count=7) as simulation:
        run_empty_rounds(simulation, 1)
        (hub := simulation.hosts[1]).wipe_disk()
        run_empty_rounds(simulation, 2)
        messenger, timeouts = hub.peer._context.messenger, []
        call, last_round = messenger.call, hub.ledger.last_change.round

        async def call_slowly(peer_id, request, *arguments, **options):
            if isinstance(request, ReadModel) and request.round == last_round and peer_id != hub.id:
                timeouts.append(peer_id)
                await asyncio.sleep(simulation.settings.request_timeout)
                raise TimeoutError
            return await call(peer_id, request, *arguments, **options)

        monkeypatch.setattr(messenger, "call", call_slowly)
        run_round_with_updates(simulation)
        assert timeouts
    assert_momentum_was_kept(simulation)


def test_round_goes_on_if_no_live_peer_has_the_last_change():
    with run_fleet() as simulation:
        simulation.monitor.checkers.clear()  # They allow no loss of the momentum.
        run_empty_rounds(simulation, 1)
        for host in simulation.hosts:
            host.peer.components.disseminator.server.buffers.clear()
            host.peer.components.store.deltas.files.clear()
        simulation.workload.is_submitting, first_round = True, simulation.history.latest_round
        for host in simulation.hosts[-3:]:
            host.lose_power()
        simulation.wait_for_round(first_round + 4)
        views = [simulation.history.views[first_round + index] for index in (1, 2, 3)]
        assert [view.is_momentum_lost for view in views if view.updates][:2] == [True, False]
        simulation.finish = lambda: None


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
