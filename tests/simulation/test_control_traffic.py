"""Gateways and the heartbeat's tree cut control traffic, and the fleet does not depend on either."""

from collections import Counter

import msgspec
import pytest

from hubfleet.dissemination.import_policy import IMPORT_FAN_OUT
from hubfleet.ledger.roster import Settings
from hubfleet.overlay.gateways import GATEWAY_COUNT
from hubfleet.overlay.links import REMOTE_DEGREE
from hubfleet.transport.channel import Envelope
from simulator import FleetConfig, Simulation, Site, create_sites

LARGE_SITE_SIZE = GATEWAY_COUNT + 5


def create_simulation(sites, seed, round_period):
    settings = Settings(round_period=round_period, collect_timeout=10.0)
    config = FleetConfig(sites, settings, training_time=1.0, irregular_update_probability=0.0)
    return Simulation(config, seed)


def list_remote_links(simulation, host):
    return [
        link
        for link in host.peer.components.links.channels
        if simulation.hosts[link.peer_id].site != host.site
    ]


def count_messages(simulation, seconds):
    """Run for seconds, and return the number of messages of each type."""
    counts = Counter()

    def count_frame(source_id, destination_id, header, payload):
        counts[msgspec.msgpack.decode(header, type=Envelope).type_name] += 1

    simulation.network.taps.append(count_frame)
    simulation.run_for(seconds)
    simulation.network.taps.remove(count_frame)
    return counts


def test_only_gateways_have_links_to_other_sites():
    with create_simulation(create_sites(20, 20, 3, 1, 1), seed=0, round_period=300.0) as simulation:
        simulation.start_all()
        simulation.wait_for_round(1, simulation.hosts)
        simulation.run_for(150)  # A peer that is no gateway has retired the links that it dialled.

        degrees = [len(list_remote_links(simulation, host)) for host in simulation.hosts]

        for site in degrees[:20], degrees[20:40]:
            assert all(site[:GATEWAY_COUNT])
            assert sum(site) <= GATEWAY_COUNT * (REMOTE_DEGREE + 1)

        # An importer's link to the round's coordinator lasts until it is the oldest at a redraw.
        coordinator = simulation.hosts_by_name[simulation.history.views[1].hubs[0]]
        for peer_id in *range(GATEWAY_COUNT, 20), *range(20 + GATEWAY_COUNT, 40):
            assert degrees[peer_id] <= (IMPORT_FAN_OUT if peer_id == coordinator.id else 0)


@pytest.mark.parametrize("fault", ["kill", "pause", "partition"])
def test_site_contributes_after_losing_all_its_gateways(fault):
    # The large site is too slow for a coordinator, to which importers would link.
    sites = Site(LARGE_SITE_SIZE, 100.0, 100.0), *create_sites(3, 3, 3, 3)
    with create_simulation(sites, seed=1, round_period=10.0) as simulation:
        simulation.start_all()
        simulation.wait_for_round(3, simulation.hosts)
        gateways, others = simulation.hosts[:GATEWAY_COUNT], simulation.hosts[GATEWAY_COUNT:LARGE_SITE_SIZE]

        assert not any(list_remote_links(simulation, host) for host in others)
        first_round = simulation.hosts[0].get_status().round + 3

        if fault == "partition":
            simulation.partition(gateways, simulation.hosts[LARGE_SITE_SIZE:])
        else:
            for host in gateways:
                getattr(host, fault)()

        simulation.wait_for_round(first_round + 4, others)
        included = {
            update.peer
            for number in range(first_round, first_round + 4)
            for update in simulation.history.views[number].updates
        }
        assert included >= {host.name for host in others}
        simulation.finish()


def test_idle_link_carries_each_heartbeat_about_once_and_each_peer_sends_one_report():
    with create_simulation(create_sites(*[4] * 6), seed=0, round_period=300.0) as simulation:
        simulation.start_all()
        simulation.wait_for_round(1, simulation.hosts)
        simulation.run_for(10)
        link_count = sum(len(host.peer.components.links.channels) for host in simulation.hosts) / 2

        counts = count_messages(simulation, 20 * simulation.settings.heartbeat_interval)

        assert 0.9 < counts["Heartbeat"] / 20 / link_count < 1.35  # A plain flood has 1.8.
        assert 0.9 < counts["HeartbeatResponse"] / 20 / len(simulation.hosts) < 1.2


@pytest.mark.parametrize("seed", range(2))
def test_heartbeats_go_around_a_frozen_parent(seed):
    with create_simulation(create_sites(*[4] * 6), seed, round_period=300.0) as simulation:
        simulation.start_all()
        simulation.wait_for_round(1, simulation.hosts)
        simulation.run_for(10)
        followers = {host: host.peer.components.follower for host in simulation.hosts}
        parents = Counter(item.parent.peer_id for item in followers.values() if item.parent)
        del parents[followers[simulation.hosts[0]].heartbeat.coordinator]
        frozen = simulation.hosts[parents.most_common(1)[0][0]]
        frozen.pause()
        del followers[frozen]

        for _ in range(5):
            sequences = {host: follower.heartbeat.sequence for host, follower in followers.items()}
            simulation.run_for(1.4 * simulation.settings.heartbeat_interval)
            assert all(follower.heartbeat.sequence > sequences[host] for host, follower in followers.items())


def test_slow_promises_do_not_start_a_search_for_links():
    with create_simulation(create_sites(*[4] * 6), seed=0, round_period=300.0) as simulation:
        simulation.start_all()
        simulation.wait_for_round(1, simulation.hosts)
        simulation.run_for(10)
        for host in simulation.hosts:
            host.set_extra_disk_latency(100.0)
        simulation.find_hosts_with_role("coordinator")[0].kill()  # Its successors need new promises.
        simulation.run_for(20)

        counts = count_messages(simulation, 40)

        # A search dials 20 times per peer.
        assert counts["Link"] + counts["PartitionGossip"] < 2 * len(simulation.hosts)
