"""In a fleet with short rounds, the uplink of a peer that others depend on drops to 0.1 Mbit/s."""

import asyncio
from dataclasses import replace

import pytest

from hubfleet.ledger.roster import Settings
from simulator import FleetConfig, Simulation, Site
from tests.simulation.test_data_path import list_site_tree

CONFIG = FleetConfig(
    (Site(1, 100.0, 100.0),) * 7,
    Settings(round_period=5.0, collect_timeout=4.0),
    training_time=0.5,
    coordinates_per_peer=72_000,
    chunk_count=16,
    irregular_update_probability=0.0,
)


@pytest.mark.parametrize("seed", range(2))
def test_coordinator_and_carrier_is_bypassed_within_a_minute(seed):
    with Simulation(CONFIG, seed) as simulation:
        simulation.start_all()
        simulation.wait_for_round(3, simulation.hosts)
        simulation.run_for(2.5)
        (coordinator,) = simulation.find_hosts_with_role("coordinator")
        replicators = [host.peer.components.replicator for host in simulation.list_other_hosts([coordinator])]
        carried = [
            (replicator, entry)
            for replicator in replicators
            for entry, holder in replicator.replicas.items()
            if holder == coordinator.id
        ]
        assert carried

        simulation.network.site_ports[coordinator.id].uplink.set_rate(0.1)

        simulation.run_until(
            lambda: all(entry not in replicator.replicas for replicator, entry in carried),
            60,
            "the carried updates",
        )


def test_coordinator_that_has_abandoned_its_model_leaves_the_next_elections():
    with Simulation(CONFIG) as simulation:
        simulation.start_all()
        simulation.wait_for_round(3, simulation.hosts)
        simulation.run_for(2.5)
        (coordinator,) = simulation.find_hosts_with_role("coordinator")
        coordinator.peer.components.elevator._has_slow_uploads = lambda: False
        uplink = simulation.network.site_ports[coordinator.id].uplink
        uplink.set_rate(0.1)
        simulation.wait_for_round(4)
        uplink.set_rate(100.0)

        simulation.run_until(lambda: 13 in simulation.history.views, 120, "round 13")

        assert not any(coordinator.name in simulation.history.views[number].hubs for number in range(6, 14))
        simulation.run_until(lambda: coordinator in simulation.find_hosts_with_role("hub"), 200, "its return")


def test_failover_does_not_renew_the_wait_for_an_unacknowledged_update():
    config = replace(CONFIG, settings=Settings(round_period=5.0, collect_timeout=4.0, max_staleness=0))
    with Simulation(config) as simulation:
        simulation.start_all()
        simulation.wait_for_round(3, simulation.hosts)
        simulation.run_until(lambda: len(simulation.find_hosts_with_role("hub")) == 2, 1, "the hubs")
        hubs = simulation.find_hosts_with_role("hub")
        slow = next(
            host
            for host in simulation.list_other_hosts(hubs)
            if not host.peer.components.replicator.list_own()
        )
        simulation.network.site_ports[slow.id].uplink.set_rate(0.1)
        simulation.run_for(32)
        assert simulation.history.latest_round == 3

        hubs[0].kill()

        simulation.run_until(lambda: simulation.history.latest_round > 3, 20, "round 4")


def test_acknowledged_updates_leave_a_relay_whose_own_port_is_congested():
    with Simulation(replace(CONFIG, sites=(Site(3, 100.0, 100.0),) * 4, lan_mbit=1000.0)) as simulation:
        simulation.start_all()
        simulation.wait_for_round(3, simulation.hosts)
        hubs = simulation.find_hosts_with_role("hub")
        trees = (list_site_tree(simulation, site, base_round=3) for site in simulation.roster.by_site)
        relay, *senders = next(tree for tree in trees if tree[0] not in hubs)
        service = relay.peer.components.context.messenger._services["Offer"]
        serve_offer = service.handler

        async def serve_after_queue(*arguments):
            await asyncio.sleep(1)  # The simulated links do not queue small frames.
            return await serve_offer(*arguments)

        service.handler = serve_after_queue
        relay.peer.components.relay._uploader.send_to_hubs = lambda *arguments: asyncio.sleep(120)

        simulation.run_until(
            lambda: not any(host.ledger.settled.is_open((host.id, 3)) for host in senders), 40, "the updates"
        )


def test_failover_renews_the_wait_for_acknowledged_updates_of_a_silent_site():
    settings = Settings(round_period=5.0, collect_timeout=4.0, max_staleness=0)
    config = replace(
        CONFIG, sites=(Site(2, 100.0, 100.0),) * 5, settings=settings, coordinates_per_peer=50_000
    )
    with Simulation(config) as simulation:
        simulation.start_all()
        simulation.wait_for_round(3, simulation.hosts)
        simulation.run_until(lambda: len(simulation.find_hosts_with_role("hub")) == 2, 1, "the hubs")
        hub_sites = {host.site for host in simulation.find_hosts_with_role("hub")}
        owners = [host for host in simulation.hosts if host.site not in hub_sites][:2]
        uplink = simulation.network.site_ports[config.site_indexes[owners[0].id]].uplink
        uplink.set_rate(0.15)
        simulation.run_for(30)
        assert all(host.peer.components.replicator.replicas for host in owners)
        simulation.find_hosts_with_role("coordinator")[0].kill()
        simulation.run_for(6)
        assert simulation.history.latest_round == 3

        for host in owners:
            host.pause()
        simulation.run_for(16)
        uplink.set_rate(100.0)
        for host in owners:
            host.resume()

        simulation.run_until(lambda: 4 in simulation.history.views, 30, "round 4")
        assert len(simulation.history.views[4].updates) == 10
