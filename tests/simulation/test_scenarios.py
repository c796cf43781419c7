"""Scripted faults. The checkers run throughout, and finish() heals the fleet and audits its history."""

import hashlib

import pytest

from hubfleet.archive.replicas import compute_grace_period
from hubfleet.errors import UnavailableError
from simulator import FleetConfig, Simulation, create_sites
from simulator.deltas import create_background


def create_config(*site_sizes, **options):
    return FleetConfig(create_sites(*site_sizes), irregular_update_probability=0.0, **options)


def start_fleet(simulation, round_number=2):
    simulation.start_all()
    simulation.wait_for_round(round_number, simulation.hosts)


@pytest.mark.parametrize("is_restarted", [False, True])
def test_round_survives_the_destruction_of_its_archive_replicas_one_after_another(is_restarted):
    with Simulation(create_config(3, 3, 2, 2, 2, 1)) as simulation:
        start_fleet(simulation)
        simulation.run_until(lambda: len(simulation.list_round_replicas(1)) == 5, 600, "round 1 to be pruned")
        replicas = simulation.list_round_replicas(1)
        assert len({host.site for host in replicas}) == 5
        copy_count = (
            5 if is_restarted else 3
        )  # A replica that is off is replaced only after its grace period.
        for replica in replicas:
            replica.wipe_disk()
            if is_restarted:
                replica.start()
            simulation.run_until(
                lambda: len(simulation.list_round_replicas(1)) >= copy_count, 600, "the repair"
            )
        timeout = compute_grace_period(simulation.settings) + 600
        simulation.run_until(lambda: len(simulation.list_round_replicas(1)) >= 5, timeout, "5 copies")
        reader = simulation.list_other_hosts(replicas)[0]
        model = simulation.call_peer(reader, lambda peer: peer.get_model(1))
        assert hashlib.sha256(model).hexdigest() == simulation.history.reports[1].model_hash
        simulation.finish()


def test_peer_with_a_full_disk_says_why_acknowledges_nothing_and_recovers():
    with Simulation(create_config(3, 2)) as simulation:
        start_fleet(simulation)
        host = simulation.hosts[0]
        host.set_disk_full(True)
        simulation.wait_for_round(5, simulation.hosts[1:])
        simulation.run_for(1.0)
        status = host.get_status()
        assert "No space left" in status.storage_error
        assert not status.is_voter
        assert host.name not in simulation.history.views[5].voters
        vector = create_background(simulation.config).tobytes()
        with pytest.raises(UnavailableError):
            simulation.call_peer(host, lambda peer: peer.submit_update(status.round, 1, vector))
        host.set_disk_full(False)
        simulation.wait_for_round(7, simulation.hosts)
        status = host.get_status()
        assert (status.storage_error, status.fence_reason, status.is_voter) == (None, None, True)
        simulation.finish()


def test_copied_directory_is_fenced():
    with Simulation(create_config(3, 2)) as simulation:
        start_fleet(simulation)
        host = simulation.hosts[0]
        host.kill()
        host.restore_disk(host.disk.files.copy_files())
        host.start()
        simulation.run_for(0.5)
        assert host.get_status().fence_reason
        simulation.finish()
