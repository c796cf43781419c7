"""An update that is acknowledged in its last round is included in it (promise P3)."""

import pytest

from hubfleet.ledger.roster import Settings
from simulator import Simulation, Site
from tests.simulation.fleets import create_config, run_to_round
from tests.simulation.test_faulty_updates import disable_prediction


def list_expired_ids(simulation, last_base_round):
    """Return the acknowledged updates up to last_base_round that no round includes."""
    included = {update.update_id for view in simulation.history.views.values() for update in view.updates}
    acknowledged = simulation.monitor.exactly_once.acknowledgements
    assert included
    return [
        item for item in acknowledged if int(item.split("-")[1]) <= last_base_round and item not in included
    ]


@pytest.mark.parametrize("seed", range(3))
def test_update_that_misses_the_close_of_its_last_round_is_not_acknowledged(seed):
    """Training ends before, during and after the close."""
    config = create_config(
        (Site(3, 10.0, 10.0),) * 3,
        settings=Settings(round_period=0.0, collect_timeout=6.0, max_staleness=0),
        training_time=5.0,
        scaled_model_bytes=4e6,
    )
    with Simulation(config, seed) as simulation:
        run_to_round(simulation, 13)
        assert list_expired_ids(simulation, 11) == []


@pytest.mark.parametrize(("uplink_mbit", "roster_rate_factor"), [(0.4, 25.0), (0.125, 1.0)])
def test_update_that_is_resent_for_clipping_in_its_last_round_is_included(
    monkeypatch, uplink_mbit, roster_rate_factor
):
    """An upload takes 63 or 200 s, so promise P5 may leave no time to finish the mixed batch first."""
    config = create_config(
        (Site(3, uplink_mbit, 100.0, roster_rate_factor=roster_rate_factor), *[Site(3, 100.0, 100.0)] * 3),
        settings=Settings(round_period=0.0, collect_timeout=80.0, max_staleness=0),
        training_time=3.0,
        coordinates_per_peer=2**16,
    )
    disable_prediction(monkeypatch)
    with Simulation(config, 980200) as simulation:
        run_to_round(simulation, 1)
        simulation.workload.faulty_host = simulation.hosts[0]
        assert len(run_to_round(simulation, 2).updates) == 12


@pytest.mark.parametrize("is_restarted", [False, True])
def test_last_round_waits_for_the_new_copy_of_a_lone_box_whose_holder_has_stopped(is_restarted):
    config = create_config(
        (Site(1, 10.0, 10.0), *[Site(3, 1000.0, 1000.0)] * 3),
        settings=Settings(round_period=10.0, collect_timeout=15.0, max_staleness=0, hub_count=2),
        training_time=3.0,
        coordinates_per_peer=2**17,
    )
    with Simulation(config) as simulation:
        run_to_round(simulation, 1)
        replicas = simulation.hosts[0].peer.components.replicator.replicas
        run_to_round(simulation, 3)
        simulation.run_until(lambda: [item.manifest.base_round for item in replicas] == [3], 60, "the copy")
        ((entry, holder),) = replicas.items()
        simulation.network.site_ports[0].uplink.set_rate(0.4)
        simulation.hosts[holder].kill()
        if is_restarted:
            simulation.hosts[0].kill()
            simulation.hosts[0].start()

        simulation.run_until(lambda: 4 in simulation.history.views, 600, "round 4")
        view = simulation.history.views[4]
        assert entry.manifest.updates[0].id in [update.update_id for update in view.updates]
