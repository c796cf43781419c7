"""A returning peer joins its site's import of a delta, whose parent model it lacks (promise P4)."""

import dataclasses

import pytest

from hubfleet.ledger.roster import Settings
from simulator import Simulation, Site
from simulator.host import Host
from simulator.large_fleet import scale_flow_control
from simulator.scenarios.table.common import HUNG_SECONDS, create_config

SITES = Site(2, 100.0, 0.8), *[Site(2, 100.0, 100.0)] * 2  # The first downlink carries one model in 40 s.
CONFIG = create_config(SITES, Settings(150.0, 30.0), chunk_count=16, scaled_model_bytes=4e6)


def restart_during_import(simulation, round_number):
    importer, returning, *others = simulation.hosts
    simulation.start_all()
    simulation.wait_for_round(1, simulation.hosts)
    returning.lose_power()
    simulation.wait_for_round(round_number, others)
    returning.start()
    return importer, returning


@pytest.mark.parametrize("round_number", [3, 4])  # The ledger skips to round 4, without the parent's record.
@pytest.mark.parametrize("stop_importer", [None, Host.kill, Host.lose_power, Host.pause])
def test_peer_that_awaits_a_delta_import_catches_up_in_time(stop_importer, round_number):
    with scale_flow_control(CONFIG.byte_scale), Simulation(CONFIG) as simulation:
        importer, returning = restart_during_import(simulation, round_number)
        simulation.run_for(32.0)
        if stop_importer:
            stop_importer(importer)

        simulation.run_until(lambda: returning.get_status().round == round_number, 28, "the catch-up")


@pytest.mark.parametrize("round_number", [3, 4])
def test_peer_imports_no_parent_if_the_importer_stops_during_its_copy(round_number):
    """The LAN carries the parent in 8 s. The rest of it and then the delta would take the downlink over 60 s."""
    config = dataclasses.replace(CONFIG, lan_mbit=4.0)
    with scale_flow_control(config.byte_scale), Simulation(config) as simulation:
        importer, returning = restart_during_import(simulation, round_number)
        simulation.run_for(1.0)
        server = returning.peer.components.disseminator.server

        def has_parent_chunk():
            return any(key[0] == round_number - 1 and buffer.chunks for key, buffer in server.buffers.items())

        simulation.run_until(has_parent_chunk, 10, "a chunk of the parent")
        importer.kill()

        simulation.run_until(lambda: returning.get_status().round == round_number, 49, "the catch-up")


def test_peer_imports_the_model_if_the_parent_is_on_a_hung_disk():
    """The importer has the whole delta in memory, and goes on advertising the parent."""
    with scale_flow_control(CONFIG.byte_scale), Simulation(CONFIG) as simulation:
        importer, returning = restart_during_import(simulation, 3)
        returning.kill()
        importer.set_extra_disk_latency(HUNG_SECONDS)
        simulation.run_for(45.0)
        returning.start()
        simulation.run_for(1.0)

        simulation.run_until(lambda: returning.get_status().round == 3, 59, "the catch-up")
