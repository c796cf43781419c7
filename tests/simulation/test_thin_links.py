"""A site with a thin link keeps promise P4, although every frame and handshake takes link time."""

import contextlib
from collections import Counter
from dataclasses import replace

import msgspec
import pytest

from hubfleet.ledger.roster import Precision, Settings
from hubfleet.overlay.congestion import LEASE_SECONDS
from hubfleet.transport.channel import Envelope
from simulator import FleetConfig, Simulation, Site
from simulator.large_fleet import scale_flow_control
from simulator.link_costs import HANDSHAKE_BYTES, patch_frame_costs
from simulator.network import NetworkInterface
from tests.simulation.test_controls import commit_change
from tests.simulation.test_reconnection import charge_handshakes  # noqa: F401
from tests.simulation.test_slow_site import measure_max_lag

MAX_UNSCALED_BYTES = 400_000

pytestmark = pytest.mark.usefixtures("charge_handshakes", "charge_frames")


@pytest.fixture
def charge_frames():
    with patch_frame_costs():
        yield


def create_config(thin_site, fast_sizes, settings, model_bytes):
    sites = (thin_site, *(Site(size, 100.0, 100.0) for size in fast_sizes))
    value_count = int(min(model_bytes, MAX_UNSCALED_BYTES) // 4)
    peer_count = sum(site.peer_count for site in sites)
    return FleetConfig(
        sites,
        settings,
        training_time=1.0,
        irregular_update_probability=0.0,
        coordinates_per_peer=4 if settings.is_compact else value_count // peer_count,
        dense_value_count=value_count * settings.is_compact,
        chunk_count=16 if model_bytes < 2e6 else 32,
        scaled_model_bytes=model_bytes if model_bytes > MAX_UNSCALED_BYTES else None,
    )


@contextlib.contextmanager
def run_fleet(config, seed=0):
    """Yield a fleet 30 s after round 1, the peers of its thin site, and the others."""
    with scale_flow_control(config.byte_scale) if config.scaled_model_bytes else contextlib.nullcontext():  # noqa: SIM117
        with Simulation(config, seed) as simulation:
            simulation.start_all()
            simulation.wait_for_round(1)
            simulation.run_for(30)
            size = config.sites[0].peer_count
            yield simulation, simulation.hosts[:size], simulation.hosts[size:]


def interrupt_link(simulation, site, others, seconds=40):
    """Cut the site off for at least seconds and one commit."""
    round_number = simulation.history.latest_round
    simulation.partition(site, others)
    simulation.run_for(seconds)
    simulation.wait_for_round(round_number + 1, max(site, others, key=len))
    simulation.heal_all()


def count_heartbeats(simulation, site, seconds):
    """Return the heartbeats that cross the site's link, by their ends."""
    site_ids, counts = {host.id for host in site}, Counter()

    def count_frame(source_id, destination_id, header, payload):
        is_heartbeat = msgspec.msgpack.decode(header, type=Envelope).type_name == "Heartbeat"
        if is_heartbeat and (source_id in site_ids) != (destination_id in site_ids):
            counts[source_id, destination_id] += 1

    simulation.network.taps.append(count_frame)
    simulation.run_for(seconds)
    simulation.network.taps.remove(count_frame)
    return counts


def test_thin_site_takes_heartbeats_on_one_link_and_replaces_it_when_it_falls_silent():
    config = create_config(Site(6, 0.256, 0.256), (3, 3, 3), Settings(300.0, 30.0), 50_000)
    with run_fleet(config) as (simulation, site, _):
        link_count = sum(len(host.peer.components.links.list_remote()) for host in site)
        counts = count_heartbeats(simulation, site, 60)
        assert link_count >= 6
        assert (
            30 <= counts.total() <= 2 * 30 + 2 * link_count
        )  # A muted link carries one each way per minute.

        ((ends, _),) = counts.most_common(1)
        simulation.partition(*([simulation.hosts[peer_id]] for peer_id in ends))

        for _ in range(40):
            simulation.run_for(0.5)
            for host in site:
                assert host.loop.time() - host.peer.components.follower.heartbeat_time < 6.5


@pytest.mark.parametrize("seed", range(2))
def test_returning_thin_site_spends_little_of_its_link_on_handshakes(monkeypatch, seed):
    settings = Settings(2.0, 2.0, precision=Precision.COMPACT)
    dial_targets, connect = [], NetworkInterface.connect

    async def record_dial(interface, peer_id, *arguments):
        if (interface.peer_id < 9) != (peer_id < 9):
            dial_targets.append(peer_id)
        return await connect(interface, peer_id, *arguments)

    with run_fleet(create_config(Site(9, 0.128, 0.128), (2, 3, 5), settings, 43_000), seed) as fleet:
        simulation, site, others = fleet
        interrupt_link(simulation, site, others, 20)
        monkeypatch.setattr(NetworkInterface, "connect", record_dial)

        assert measure_max_lag(simulation, site, 80) <= 60
        assert len(dial_targets) * HANDSHAKE_BYTES / 80 < 128_000 / 8 / 2


@pytest.mark.parametrize(
    ("site", "fast_sizes", "settings", "model_bytes"),
    [
        (Site(6, 0.128, 0.128), (2, 1, 1, 1), Settings(5.0, 2.0), 21_000),
        (Site(9, 0.256, 0.256), (2, 2, 1, 3), Settings(0.0, 10.0, precision=Precision.COMPACT), 166_000),
        (Site(6, 2.0, 16.0), (1, 1, 2, 1), Settings(120.0, 60.0), 5_300_000),
    ],
    ids=["short rounds", "back-to-back rounds", "uplink of 21 s per model"],
)
def test_other_sites_catch_up_after_the_outage_of_a_slow_majority(site, fast_sizes, settings, model_bytes):
    with run_fleet(create_config(site, fast_sizes, settings, model_bytes)) as (simulation, hosts, others):
        interrupt_link(simulation, hosts, others)

        assert measure_max_lag(simulation, others, 80) <= 60


def test_slow_majority_keeps_committing_while_its_neighbours_can_store_no_round(monkeypatch):
    config = create_config(Site(6, 0.256, 0.256), (1, 1, 1), Settings(5.0, 2.0), 21_000)
    with run_fleet(config) as (simulation, site, others):
        simulation.monitor.checkers[:] = [item for item in simulation.monitor.checkers if item.name != "P4"]
        for host in others:
            monkeypatch.setattr(host.peer.components.disseminator, "_request_chunks", lambda download: None)
        interrupt_link(simulation, site, others)
        simulation.run_for(20)
        round_number = simulation.history.latest_round

        simulation.run_for(150)

        assert round_number + 2 <= simulation.history.latest_round <= round_number + 3


def test_site_with_an_unstated_thin_link_follows_short_rounds():
    settings = Settings(2.0, 2.0, precision=Precision.COMPACT)
    config = create_config(Site(4, 0.128, 0.128), (1, 3, 1), settings, 58_000)
    with run_fleet(replace(config, has_rates_in_roster=False)) as (simulation, site, _):
        assert measure_max_lag(simulation, site, 80) <= 60


def test_large_site_on_the_thinnest_link_returns_into_back_to_back_rounds():
    config = create_config(Site(13, 0.128, 0.128), (5, 5, 4), Settings(0.0, 180.0), 83_300)
    with run_fleet(config, 6201) as (simulation, site, others):
        interrupt_link(simulation, site, others, 29.4)

        assert measure_max_lag(simulation, site, 90) <= 60


def list_congested_sites(simulation):
    return [host.peer.components.context.congested_sites for host in simulation.hosts]


def test_site_whose_link_fades_is_thin_for_every_peer_until_its_lease_ends():
    config = create_config(Site(4, 100.0, 100.0), (2, 2, 2), Settings(2.0, 2.0), 20_000)
    with run_fleet(config) as (simulation, site, _):
        assert not any(list_congested_sites(simulation))
        downlink = simulation.network.site_ports[0].downlink
        downlink.set_rate(0.128)

        assert measure_max_lag(simulation, site, 80) <= 60
        assert all(sites == {site[0].site} for sites in list_congested_sites(simulation))

        downlink.set_rate(100.0)
        commit_change(simulation, settings=Settings(300.0, 30.0))
        simulation.run_for(LEASE_SECONDS)
        assert not any(list_congested_sites(simulation))


def test_box_behind_a_slow_port_leaves_the_election_and_does_not_make_its_site_thin():
    config = create_config(Site(3, 100.0, 100.0), (3, 3), Settings(2.0, 2.0), 20_000)
    with run_fleet(replace(config, lan_mbit=1000.0)) as (simulation, (host, *_), _):
        simulation.network.peer_ports[host.id].downlink.set_rate(0.05)
        congestion = host.peer.components.links.congestion

        simulation.run_until(congestion.is_bottleneck, 20, "the verdict")

        assert host.loop.call_now(host.peer.components.elevator.is_site_slow)
        simulation.run_for(10)
        assert not any(list_congested_sites(simulation))


def test_fleet_starts_although_handshakes_fill_the_unstated_link_of_a_large_site():
    config = create_config(Site(13, 0.128, 0.128), (5, 5, 4), Settings(0.0, 180.0), 83_300)
    with Simulation(replace(config, has_rates_in_roster=False), 1) as simulation:
        simulation.start_all()

        assert simulation.wait_for_round(1) < 120
