"""An intact peer acknowledges an update although the other disks of its site hang."""

from contextlib import suppress

import pytest

from hubfleet.errors import UnavailableError
from hubfleet.ledger.roster import Settings
from simulator import Simulation, create_sites
from simulator.deltas import create_background
from simulator.faults.failed_disks import HUNG_DISK_SECONDS
from simulator.history import Submission
from tests.simulation.fleets import create_config, run_to_round

MAX_ACKNOWLEDGEMENT_SECONDS = 45
"""The promise check allows a 503 for a request that starts within 30 s of a fault, and that request lasts 15 s."""


def submit_until_acknowledged(simulation, owner):
    """Return the seconds that it takes."""
    start_time, base_round = simulation.now, owner.ledger.round
    vector = create_background(simulation.config).tobytes()
    simulation.history.submissions[owner.name, base_round] = [
        Submission(owner.name, base_round, 1, 0, 0.0, start_time)
    ]
    for _ in range(20):
        with suppress(UnavailableError):
            simulation.call_peer(owner, lambda peer: peer.submit_update(base_round, 1, vector))
            break
    return simulation.now - start_time


def measure_acknowledgement(has_hung_hub):
    with Simulation(create_config(create_sites(4, 5, 4), settings=Settings(3.0, 15.0))) as simulation:
        simulation.workload.is_submitting = False
        run_to_round(simulation, 2)
        owner, *neighbours = simulation.hosts[:4]
        hub_id = owner.peer.components.routes.list_remote_replicas(owner.member.id)[0]
        for host in neighbours + [simulation.hosts[hub_id]] * has_hung_hub:
            host.set_extra_disk_latency(HUNG_DISK_SECONDS)
        return submit_until_acknowledged(simulation, owner)


@pytest.mark.parametrize("has_hung_hub", [False, True])
def test_update_is_acknowledged_in_time_although_the_other_disks_of_its_site_hang(has_hung_hub):
    assert measure_acknowledgement(has_hung_hub) <= MAX_ACKNOWLEDGEMENT_SECONDS


@pytest.mark.parametrize("hung_count", [2, 5])
def test_first_request_is_acknowledged_however_many_disks_of_the_site_hang(hung_count):
    config = create_config(create_sites(hung_count + 1, 5, 4), settings=Settings(3.0, 15.0))
    with Simulation(config) as simulation:
        simulation.workload.is_submitting = False
        run_to_round(simulation, 2)
        for host in simulation.hosts[1 : hung_count + 1]:
            host.set_extra_disk_latency(HUNG_DISK_SECONDS)

        assert submit_until_acknowledged(simulation, simulation.hosts[0]) < 15


def test_hung_disk_of_a_hub_does_not_make_the_uplink_of_its_sender_slow():
    with Simulation(create_config(create_sites(1, 5, 4), settings=Settings(3.0, 3.0))) as simulation:
        simulation.workload.is_submitting = False
        run_to_round(simulation, 2)
        owner, verdicts = simulation.hosts[0], []
        simulation.run_for(1.0)  # The plan of the open round names the hub.
        hub_id = owner.peer.components.routes.list_remote_replicas(owner.id)[0]
        simulation.hosts[hub_id].set_extra_disk_latency(HUNG_DISK_SECONDS)
        simulation.network.taps.append(
            lambda source_id, *_: (
                source_id == owner.id and verdicts.append(owner.peer.components.elevator.is_site_slow())
            )
        )

        assert submit_until_acknowledged(simulation, owner) > 3

        assert verdicts and not any(verdicts)
