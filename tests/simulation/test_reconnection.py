"""The dials of an isolated site must neither congest its link nor exceed its flow limit."""

import bisect

import pytest

from hubfleet.ledger.roster import Settings
from hubfleet.overlay import reachability
from hubfleet.overlay.links import Links
from simulator import FleetConfig, Simulation, create_sites
from simulator.config import Site
from simulator.link_costs import HANDSHAKE_BYTES, patch_handshake_costs
from simulator.network import NetworkInterface
from tests.simulation.test_search import run_regular_fleet


@pytest.fixture
def charge_handshakes():
    with patch_handshake_costs():
        yield


@pytest.mark.usefixtures("charge_handshakes")
@pytest.mark.parametrize("has_rates_in_roster", [True, False])
@pytest.mark.parametrize("site_size", [13, 20, 32, 64])
def test_site_on_a_slow_link_catches_up_after_an_outage(site_size, has_rates_in_roster):
    config = FleetConfig(
        (Site(site_size, 0.128, 0.128), *create_sites(*[site_size // 3 + 2] * 3)),
        Settings(round_period=60.0),
        irregular_update_probability=0.0,
        coordinates_per_peer=8,
        has_rates_in_roster=has_rates_in_roster,
    )
    with Simulation(config) as simulation:
        site, others = simulation.hosts[:site_size], simulation.hosts[site_size:]
        simulation.start_all()
        simulation.wait_for_round(1, simulation.hosts)
        cut_id = simulation.partition(site, others)
        simulation.wait_for_round(2, others)
        simulation.heal_partition(cut_id)

        assert simulation.wait_for_round(2, site) < 60
        for _ in range(30):
            simulation.run_for(2)
            assert all(host.get_status().state == "active" for host in site)


def test_dials_of_an_isolated_site_do_not_grow_with_its_size(monkeypatch):
    dial_targets, connect = [], NetworkInterface.connect

    async def record_dial(interface, peer_id, *arguments):
        if interface.peer_id < 20 <= peer_id:
            dial_targets.append(peer_id)
        return await connect(interface, peer_id, *arguments)

    with run_regular_fleet(20, 8, 8, 8) as simulation:
        simulation.partition(simulation.hosts[:20], simulation.hosts[20:])
        simulation.run_for(30)
        monkeypatch.setattr(NetworkInterface, "connect", record_dial)
        simulation.run_for(30)

        assert 0 < len(dial_targets) * HANDSHAKE_BYTES / 30 < 128_000 / 8


def test_refused_dials_and_probes_share_the_flow_limit_of_a_site(monkeypatch):
    monkeypatch.setattr(reachability, "SITE_PROBES_PER_SECOND", 48 / 16)  # One roster per scan.
    flow_times = []

    def record_flows(owner, name):
        original = getattr(owner, name)

        async def open_flow(instance, peer_id, *arguments):
            if peer_id >= 12:
                flow_times.append(simulation.network.scheduler.now)
            return await original(instance, peer_id, *arguments)

        monkeypatch.setattr(owner, name, open_flow)

    with run_regular_fleet(*[12] * 4) as simulation:
        for host in simulation.hosts[12:]:
            host.kill()
        simulation.run_for(40)
        record_flows(NetworkInterface, "probe_port")
        record_flows(Links, "_dial")
        simulation.run_for(60)

        counts = [bisect.bisect(flow_times, time + 4.9) - index for index, time in enumerate(flow_times)]
        assert 0 < max(counts) <= 5 * reachability.SITE_PROBES_PER_SECOND


def cut_off_site(simulation, site, paused=()):
    """Return the cut's id once site has missed two rounds. No other member can dial site afterwards."""
    others = simulation.list_other_hosts(site)
    cut_id = simulation.partition(site, others)
    simulation.network.dropped_dials.update((other.id, host.id) for other in others for host in site)
    for host in paused:
        host.pause()
    simulation.wait_for_round(simulation.history.latest_round + 2)
    return cut_id


@pytest.mark.parametrize("source_id", [0, 19], ids=["gateway", "standby gateway"])
@pytest.mark.parametrize(
    ("paused_ids", "is_reachable_by_site"),
    [(range(20, 32), False), (range(20, 32), True), (range(1, 7), True), (range(1, 13), True)],
    ids=["remote for the source", "remote for the site", "6 in the site", "12 in the site"],
)
def test_paused_members_do_not_block_the_only_path(source_id, paused_ids, is_reachable_by_site):
    with run_regular_fleet(20, 13, 20, 20) as simulation:
        hosts = simulation.hosts
        site, paused = hosts[:20], [hosts[index] for index in paused_ids]
        cut_id = cut_off_site(simulation, site, paused)
        simulation.partition(site, hosts[33:] + [host for host in hosts[20:32] if host not in paused])
        blocked_targets = [hosts[32]] if is_reachable_by_site else hosts[20:33]
        simulation.partition([host for host in site if host.id != source_id], blocked_targets)
        simulation.heal_partition(cut_id)

        running_hosts = [host for host in site if host not in paused]
        assert simulation.wait_for_round(simulation.history.latest_round, running_hosts) < 60


def test_standby_gateway_with_the_only_path_dials_within_one_scan():
    with run_regular_fleet(20, 13, 20, 20) as simulation:
        site, others = simulation.hosts[:20], simulation.hosts[20:]
        cut_id = cut_off_site(simulation, site)
        simulation.partition(site[:-1], others)
        simulation.partition(site, others[:-2])
        links = site[-1].peer.components.links
        generation = links._partition.generation
        simulation.run_until(lambda: links._partition.generation > generation, 20, "the end of a scan")
        simulation.run_for(3.5)  # The last probes of that scan have been retransmitted for the last time.
        simulation.heal_partition(cut_id)

        simulation.run_until(links.list_remote, 18, "a link to another site")
