"""The link of a hub or a relay falls back to 0.5 Mbit/s, which still carries its liveness checks."""

import pytest

from hubfleet.ledger.roster import Settings
from simulator import FleetConfig, Simulation, Site, create_sites
from simulator.large_fleet import scale_flow_control
from tests.simulation.test_commit_gap import run_round_with_straggler, wait_for_closing_coordinator
from tests.simulation.test_data_path import create_config, list_site_tree, run_to_round

SITES = (
    Site(2, 10.0, 30.0),
    Site(1, 50.0, 100.0),
    *[Site(2, 200.0, 200.0)] * 3,
    *[Site(1, 500.0, 500.0)] * 2,
)


@pytest.mark.parametrize(
    ("role", "direction", "phase"),
    [
        ("hub", "downlink", "upload"),
        ("hub", "uplink", "sum"),
        ("coordinator", "uplink", "upload"),
        ("coordinator", "downlink", "sum"),
        ("coordinator", "uplink", "spread"),
    ],
)
def test_round_includes_most_updates_in_time(role, direction, phase):
    with run_round_with_straggler(SITES, Settings(hub_count=3), chunk_count=80) as simulation:
        simulation.run_until(lambda: simulation.find_hosts_with_role("coordinator"), 10, "a coordinator")
        (host,) = simulation.find_hosts_with_role("coordinator")
        if phase != "upload":
            host = wait_for_closing_coordinator(simulation)
        if phase == "spread":
            simulation.run_until(lambda: host.peer.components.follower.heartbeat.proposal, 60, "the proposal")
        if role == "hub":
            host = next(hub for hub in simulation.find_hosts_with_role("hub") if hub is not host)
        port = simulation.network.site_ports[simulation.config.site_indexes[host.id]]
        getattr(port, direction).set_rate(0.5)
        # One model needs 21 minutes on that downlink, which is outside promise P4.
        checkers = simulation.monitor.checkers
        checkers[:] = [checker for checker in checkers if direction == "uplink" or checker.name != "P4"]
    assert len(simulation.history.views[3].updates) > len(simulation.hosts) / 2


@pytest.mark.parametrize(("uplink_mbit", "delay", "site_size"), [(1.5, 3, 3), (3.0, 3, 3), (1.5, 2, 6)])
def test_round_commits_in_time_if_the_uplink_slows_after_a_part_of_the_model(uplink_mbit, delay, site_size):
    config = FleetConfig(
        (Site(site_size, 100.0, 100.0),) * 4,
        Settings(hub_count=3),
        irregular_update_probability=0.0,
        chunk_count=80,
        scaled_model_bytes=80e6,
    )
    with scale_flow_control(config.byte_scale), Simulation(config) as simulation:
        run_to_round(simulation, 1)
        host = wait_for_closing_coordinator(simulation)
        simulation.run_until(lambda: host.peer.components.follower.heartbeat.proposal, 60, "the proposal")
        simulation.run_for(delay)
        simulation.network.site_ports[config.site_indexes[host.id]].uplink.set_rate(uplink_mbit)

        assert len(run_to_round(simulation, 2).updates) >= 3 * site_size


def test_updates_go_around_a_relay_whose_port_has_become_slow():
    config = create_config(create_sites(3, 3, 3), coordinates_per_peer=2**17, lan_mbit=1000.0)
    with Simulation(config) as simulation:
        run_to_round(simulation, 1)
        simulation.run_for(1)
        hubs = simulation.find_hosts_with_role("hub")
        trees = (list_site_tree(simulation, site, base_round=1) for site in simulation.roster.by_site)
        relay, sender, _ = next(tree for tree in trees if tree[0] not in hubs)
        replicator, messenger = sender.peer.components.replicator, relay.peer.components.context.messenger

        def slow_down_relay():
            """With an earlier fault, a timeout of the relay's own request can close the connection under test."""
            if replicator.list_own():
                simulation.network.peer_ports[relay.id].downlink.set_rate(0.5)

        sender.peer.components.inbox.changed.subscribe(slow_down_relay)
        simulation.run_until(replicator.list_own, 120, "the update")
        simulation.run_for(1)
        messenger._pool[sender.id].served_request_count += 1  # Any other request makes relay send keepalives.
        # A timeout of its own offer would end the keepalives.
        messenger._pool[sender.id].close = lambda: None

        simulation.run_until(lambda: replicator.replicas, 14, "the second copy")

        assert relay.id not in replicator.replicas.values()


def test_no_update_leaves_its_relay_on_a_lan_that_is_slow_for_all():
    config = FleetConfig(
        (Site(9, 10.0, 100.0), Site(1, 100.0, 100.0)),
        Settings(),
        irregular_update_probability=0.0,
        scaled_model_bytes=80e6,
        lan_mbit=50.0,
    )
    with scale_flow_control(config.byte_scale), Simulation(config) as simulation:
        simulation.start_all()
        simulation.run_for(60)
        components = [host.peer.components for host in simulation.hosts[:9]]
        assert sum(not item.replicator.replicas for item in components) >= 7, "the transfers ended too early"
        assert not any(item.routes._suspects for item in components)
