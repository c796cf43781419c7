"""The peers of a slow site share one link, so they must share their imports (promise P4)."""

from collections import Counter
from dataclasses import replace

import msgspec
import pytest

from hubfleet.ledger.roster import Precision, Settings
from hubfleet.transport.channel import Envelope
from simulator import FleetConfig, Simulation, Site, connection

MODEL_BYTES = 10**6


def create_config(slow_peer_count, model_seconds, settings, **options):
    rate = 8 * MODEL_BYTES / 1e6 / model_seconds
    fast_sites = (Site(slow_peer_count // 2 + 1, 100.0, 100.0),) * 2
    sites = (*fast_sites, Site(slow_peer_count, rate, rate))
    peer_count = sum(site.peer_count for site in sites)
    return FleetConfig(
        sites,
        settings,
        training_time=0.1,
        irregular_update_probability=0.0,
        coordinates_per_peer=MODEL_BYTES // 4 // peer_count,
        chunk_count=16,
        **options,
    )


def measure_max_lag(simulation, hosts, seconds):
    """Return the longest time for which one of hosts has lacked a committed round."""
    commit_times, max_lag = {}, 0.0
    for _ in range(2 * seconds):
        simulation.run_for(0.5)
        for number in range(simulation.history.latest_round + 1):
            commit_times.setdefault(number, simulation.now)
        held_round = min(host.peer.components.disseminator.held_round for host in hosts)
        max_lag = max(max_lag, simulation.now - commit_times.get(held_round + 1, simulation.now))
    return max_lag


@pytest.mark.parametrize(("peer_count", "model_seconds"), [(3, 16), (6, 8), (6, 16), (12, 16)])
def test_site_follows_rounds_that_are_shorter_than_a_download(peer_count, model_seconds):
    config = create_config(peer_count, model_seconds, Settings(round_period=2.0, collect_timeout=2.0))
    with Simulation(config) as simulation:
        simulation.start_all()
        simulation.wait_for_round(1)

        assert measure_max_lag(simulation, simulation.hosts[-peer_count:], 150) <= 60


@pytest.mark.parametrize("seed", range(3))
def test_control_traffic_of_short_rounds_leaves_a_slow_site_time_to_catch_up(monkeypatch, seed):
    monkeypatch.setattr(connection, "UNSHAPED_FRAME_BYTES", 0)  # Small frames take bandwidth too.
    config = create_config(12, 20, Settings(round_period=2.0, collect_timeout=2.0))
    with Simulation(config, seed) as simulation:
        simulation.start_all()
        simulation.wait_for_round(1)
        site_ids, wan_counts = {host.id for host in simulation.hosts[-12:]}, Counter()

        def count_frame(source_id, destination_id, header, payload):
            if (source_id in site_ids) != (destination_id in site_ids):
                wan_counts[msgspec.msgpack.decode(header, type=Envelope).type_name] += 1

        simulation.network.taps.append(count_frame)

        assert measure_max_lag(simulation, simulation.hosts[-12:], 150) <= 60
        round_count = simulation.history.latest_round
        assert 0 < wan_counts["GetLedger"] < 3 * round_count  # Fewer than half of the 6 gateways.
        assert 0 < wan_counts["KeepRounds"] < 2 * 5 * 12 * round_count  # Twice from 5 replicas to each peer.


@pytest.mark.parametrize("seed", [0, 4])
def test_slow_site_catches_up_in_time_with_the_packet_overhead_of_control_traffic(monkeypatch, seed):
    monkeypatch.setattr(connection, "UNSHAPED_FRAME_BYTES", 0)
    monkeypatch.setattr(connection, "FRAME_OVERHEAD_BYTES", 160)  # With TLS, TCP, IP, Ethernet and one ACK.
    config = create_config(12, 20, Settings(round_period=2.0, collect_timeout=2.0))
    with Simulation(config, seed) as simulation:
        simulation.start_all()
        simulation.wait_for_round(1)

        assert measure_max_lag(simulation, simulation.hosts[-12:], 150) <= 60


def test_slow_site_catches_up_in_time_in_the_compact_precision(monkeypatch):
    """The links, the model's size and the packet overhead are those of the previous test."""
    monkeypatch.setattr(connection, "UNSHAPED_FRAME_BYTES", 0)
    monkeypatch.setattr(connection, "FRAME_OVERHEAD_BYTES", 160)
    config = create_config(
        12, 20, Settings(round_period=2.0, collect_timeout=2.0, precision=Precision.COMPACT)
    )
    with Simulation(
        replace(config, coordinates_per_peer=4, dense_value_count=MODEL_BYTES // 4), 0
    ) as simulation:
        simulation.start_all()
        simulation.wait_for_round(1)

        assert measure_max_lag(simulation, simulation.hosts[-12:], 150) <= 60


def test_deltas_in_memory_do_not_grow_with_the_lagging_sites():
    slow_sites = [Site(1, 100.0, 8 * MODEL_BYTES / 1e6 / seconds) for seconds in (3, 5, 9, 15)]
    config = FleetConfig(
        (Site(3, 100.0, 100.0), Site(3, 100.0, 100.0), *slow_sites),
        Settings(round_period=3.0, collect_timeout=2.0),
        training_time=0.1,
        coordinates_per_peer=MODEL_BYTES // 40,
        chunk_count=16,
    )
    with Simulation(config) as simulation:
        simulation.start_all()
        delta_counts = []
        while simulation.now < 90:
            simulation.run_for(0.5)
            for host in simulation.hosts[:6]:
                buffers = host.peer.components.disseminator.server.buffers.values()
                delta_counts.append(sum(buffer.is_delta and buffer.is_complete for buffer in buffers))

        assert 1 <= max(delta_counts) <= 3  # The third is that of the download in progress.


@pytest.mark.parametrize("has_rates_in_roster", [True, False])
def test_site_with_a_saturated_uplink_and_a_fast_downlink_catches_up_in_time(
    monkeypatch, has_rates_in_roster
):
    monkeypatch.setattr(connection, "UNSHAPED_FRAME_BYTES", 0)  # Requests queue behind the uploads.
    monkeypatch.setattr(connection, "FRAME_OVERHEAD_BYTES", 160)
    config = FleetConfig(
        (Site(7, 100.0, 100.0), Site(2, 100.0, 100.0), Site(6, 0.128, 100.0)),
        Settings(round_period=2.0, collect_timeout=5.0),
        training_time=0.1,
        irregular_update_probability=0.0,
        coordinates_per_peer=100_000 // 15,
        chunk_count=16,
        has_rates_in_roster=has_rates_in_roster,
    )
    with Simulation(config, 0) as simulation:
        simulation.start_all()
        simulation.wait_for_round(1)

        assert measure_max_lag(simulation, simulation.hosts[-6:], 240) <= 60
