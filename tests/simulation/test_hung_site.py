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


def measure_acknowledgement(has_hung_hub):
    with Simulation(create_config(create_sites(4, 5, 4), settings=Settings(3.0, 15.0))) as simulation:
        simulation.workload.is_submitting = False
        run_to_round(simulation, 2)
        owner, *neighbours = simulation.hosts[:4]
        hub_id = owner.peer.components.routes.list_remote_replicas(owner.member.id)[0]
        for host in neighbours + [simulation.hosts[hub_id]] * has_hung_hub:
            host.set_extra_disk_latency(HUNG_DISK_SECONDS)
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


@pytest.mark.parametrize(
    "has_hung_hub",
    [
        False,
        pytest.param(
            True, marks=pytest.mark.xfail(raises=AssertionError, reason="each hung replica costs a timeout")
        ),
    ],
)
def test_update_is_acknowledged_in_time_although_the_other_disks_of_its_site_hang(has_hung_hub):
    assert measure_acknowledgement(has_hung_hub) <= MAX_ACKNOWLEDGEMENT_SECONDS
