"""An acknowledged update that misses every round of the staleness window is included later (promise P3)."""

import pytest

from hubfleet.ledger.roster import Settings
from simulator import Simulation, Site
from tests.simulation.fleets import (
    create_config,
    find_host_with_role,
    run_first_round_on_fast_uplink,
    run_to_round,
    wait_for_updates,
)
from tests.simulation.test_faulty_updates import disable_prediction


@pytest.mark.parametrize("seed", range(3))
def test_update_that_is_acknowledged_around_the_close_is_included(seed):
    """Training ends before, during and after the close."""
    config = create_config(
        (Site(3, 10.0, 10.0),) * 3,
        settings=Settings(round_period=0.0, collect_timeout=6.0, max_staleness=0),
        training_time=5.0,
        scaled_model_bytes=4e6,
    )
    with Simulation(config, seed) as simulation:
        run_to_round(simulation, 13)
        checker = simulation.monitor.exactly_once
        update_ids = set(checker.acknowledgements)

        run_to_round(simulation, 15)

        assert update_ids <= checker.included_rounds.keys()
        assert any(checker.included_rounds[item] > int(item.split("-")[1]) + 1 for item in update_ids)


@pytest.mark.parametrize(("uplink_mbit", "roster_rate_factor"), [(0.4, 25.0), (0.125, 1.0)])
def test_update_that_is_resent_for_clipping_is_included(monkeypatch, uplink_mbit, roster_rate_factor):
    """An upload takes 63 or 200 s, and the site needs one for the mixed batch and two for its parts."""
    config = create_config(
        (Site(3, uplink_mbit, 100.0, roster_rate_factor=roster_rate_factor), *[Site(3, 100.0, 100.0)] * 3),
        settings=Settings(round_period=0.0, collect_timeout=80.0, max_staleness=0),
        training_time=3.0,
        coordinates_per_peer=2**16,
    )
    disable_prediction(monkeypatch)
    with Simulation(config, 980200) as simulation:
        run_first_round_on_fast_uplink(simulation, 0)
        simulation.workload.faulty_host = simulation.hosts[0]

        updates = wait_for_updates(simulation, 1, 4 * 25 / uplink_mbit + 160)

        assert [name for name, update in updates.items() if update.clip_factor < 1] == ["p0"]


@pytest.mark.parametrize("is_restarted", [False, True])
def test_update_of_a_lone_box_whose_replica_has_stopped_is_included(is_restarted):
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
        ((entry, replica),) = replicas.items()
        simulation.network.site_ports[0].uplink.set_rate(0.4)
        simulation.hosts[replica].kill()
        if is_restarted:
            simulation.hosts[0].kill()
            simulation.hosts[0].start()

        assert (
            wait_for_updates(simulation, 3, 600, simulation.hosts[:1])["p0"].update_id
            == entry.manifest.updates[0].id
        )


@pytest.mark.parametrize("is_majority_restarted", [False, True])
@pytest.mark.parametrize("seed", range(2))
def test_update_that_is_acknowledged_just_before_a_failover_is_included(is_majority_restarted, seed):
    config = create_config(
        (Site(2, 100.0, 100.0),) * 4, settings=Settings(round_period=0.0, max_staleness=0, hub_count=2)
    )
    with Simulation(config, seed) as simulation:
        workload = simulation.workload
        workload.fixed_training_times = dict.fromkeys(simulation.hosts, 1e9)
        run_to_round(simulation, 1)
        simulation.run_for(10.0)
        hub_sites = {config.site_indexes[host.id] for host in simulation.find_hosts_with_role("hub")}
        site_hosts = [host for host in simulation.hosts if config.site_indexes[host.id] not in hub_sites][:2]
        other_hosts = [host for host in simulation.hosts if host not in site_hosts]
        acknowledgements = simulation.monitor.exactly_once.acknowledgements
        for index, host in enumerate([*other_hosts, site_hosts[0]]):
            workload._start_submit(host, workload._choose_submission(host, 1))
            simulation.run_until(lambda index=index: len(acknowledgements) > index, 10, "the 202")

        cut_id = simulation.network.partition(
            [host.id for host in site_hosts], [host.id for host in other_hosts]
        )
        if is_majority_restarted:
            for host in other_hosts:
                host.kill()
            simulation.start_all()
        else:
            find_host_with_role(simulation, "coordinator").kill()
        simulation.run_for(60.0)
        simulation.network.heal(cut_id)

        updates = wait_for_updates(simulation, 1, 400, [*other_hosts, site_hosts[0]])
        assert {update.update_id for update in updates.values()} == set(acknowledgements)
