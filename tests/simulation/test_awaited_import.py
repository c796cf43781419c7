"""A returning peer waits for its site's import of a delta, which it cannot use itself (promise P4)."""

import pytest

from hubfleet.ledger.roster import Settings
from simulator import Simulation, Site, Violation
from simulator.large_fleet import scale_flow_control
from simulator.scenarios.table.common import create_config


@pytest.mark.parametrize(
    "is_importer_killed",
    [
        False,
        pytest.param(True, marks=pytest.mark.xfail(raises=Violation, reason="the download starts again")),
    ],
)
def test_peer_that_awaits_a_delta_import_catches_up_in_time(is_importer_killed):
    """The site's downlink carries one model in 40 s."""
    sites = Site(2, 100.0, 0.8), *[Site(2, 100.0, 100.0)] * 2
    config = create_config(sites, Settings(150.0, 30.0), chunk_count=16, scaled_model_bytes=4e6)
    with scale_flow_control(config.byte_scale), Simulation(config) as simulation:
        importer, returning, *others = simulation.hosts
        simulation.start_all()
        simulation.wait_for_round(1, simulation.hosts)
        returning.lose_power()
        simulation.wait_for_round(3, others)
        returning.start()
        simulation.run_for(32.0)
        if is_importer_killed:
            importer.kill()

        simulation.run_until(lambda: returning.get_status().round == 3, 28, "round 3")
