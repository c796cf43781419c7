"""Promise P4 with an 80 MB model on slow links, and the archive repair that shares those links."""

import contextlib
from functools import partial

import pytest

from hubfleet.distribution.import_policy import get_site_rank
from hubfleet.ledger.roster import Settings
from simulator import FleetConfig, Simulation, Site
from simulator.large_fleet import scale_flow_control

MODEL_BYTES = 80e6
FAST_SITE = Site(1, 500.0, 500.0)
SLOW_SITE = Site(1, 8.0, 30.0)


@contextlib.contextmanager
def run_fleet(*sites, heartbeat_interval=2.0):
    """Yield a fleet whose peers all hold round 1."""
    config = FleetConfig(
        sites,
        Settings(round_period=150.0, collect_timeout=100.0, heartbeat_interval=heartbeat_interval),
        irregular_update_probability=0.0,
        chunk_count=77,
        scaled_model_bytes=MODEL_BYTES,
    )
    with scale_flow_control(config.byte_scale), Simulation(config) as simulation:
        simulation.start_all()
        simulation.wait_for_round(1, simulation.hosts)
        yield simulation


def compute_transfer_seconds(rate_mbit):
    return 8 * MODEL_BYTES / (rate_mbit * 1e6)


def start_catch_up(simulation, neighbours):
    """Return the first host, which has missed round 2 and has just linked to neighbours."""
    host, *others = simulation.hosts
    host.lose_power()
    simulation.wait_for_round(2, others)
    host.start()
    for neighbour in neighbours:
        host.loop.call_now(partial(host.peer.components.links.add_link, neighbour.id))
    return host


def test_peer_whose_neighbours_are_all_slow_finds_a_fast_source():
    with run_fleet(*[SLOW_SITE] * 7, *[FAST_SITE] * 8) as simulation:
        host = start_catch_up(simulation, simulation.hosts[1:6])

        assert simulation.wait_for_round(2, [host]) < 1.3 * compute_transfer_seconds(30)


def test_only_fast_source_is_used_again_after_an_outage_made_it_time_out():
    with run_fleet(*[SLOW_SITE] * 5, FAST_SITE) as simulation:
        host = start_catch_up(simulation, simulation.hosts[1:])
        simulation.run_for(2.0)
        cut_id = simulation.partition([host], simulation.hosts[1:])
        simulation.run_for(12.0)
        simulation.heal_partition(cut_id)

        assert simulation.wait_for_round(2, [host]) < 1.5 * compute_transfer_seconds(30)


def test_peer_whose_fast_neighbour_is_busy_finds_another():
    with run_fleet(*[SLOW_SITE] * 7, *[FAST_SITE] * 8) as simulation:
        host = start_catch_up(simulation, simulation.hosts[3:8])
        simulation.hosts[7].peer.components.context.messenger._services["ReadModel"].free_slot_count = 0

        assert simulation.wait_for_round(2, [host]) < 1.3 * compute_transfer_seconds(30)


@pytest.mark.parametrize("heartbeat_interval", [2.0, 5.0])
def test_site_abandons_a_download_that_became_outdated_during_an_outage(heartbeat_interval):
    sites = Site(3, 100.0, 18.0), *[FAST_SITE] * 6
    with run_fleet(*sites, heartbeat_interval=heartbeat_interval) as simulation:
        site, others = simulation.hosts[:3], simulation.hosts[3:]
        disseminator = site[0].peer.components.disseminator
        simulation.run_until(
            lambda: disseminator._download and disseminator._download.buffer.chunks, 200, "a chunk"
        )
        cut_id = simulation.partition(site, others)
        simulation.wait_for_round(3, others)
        simulation.heal_partition(cut_id)

        assert simulation.wait_for_round(3, site) < 1.3 * compute_transfer_seconds(18)


def test_site_does_not_wait_several_long_heartbeats_for_an_importer_that_is_off():
    with run_fleet(Site(4, 100.0, 30.0), *[FAST_SITE] * 6, heartbeat_interval=8.0) as simulation:
        site, others = simulation.hosts[:4], simulation.hosts[4:]
        for host in site:
            host.lose_power()
        simulation.wait_for_round(2, others)
        durations = []
        for host in site:  # One of them has the last rank.
            host.start()
            durations.append(simulation.wait_for_round(2, [host]))
            host.lose_power()

        assert max(durations) < 1.6 * compute_transfer_seconds(30)


def start_repairs(simulation, hosts, round_number):
    """Return one task for each host, which fetches the model of round_number as the archive does."""

    async def repair_round(history):
        return await history.fetch_model(await history.fetch_commit(round_number), is_repair=True)

    return [host.loop.create_task(repair_round(host.peer.components.history)) for host in hosts]


@contextlib.contextmanager
def run_fleet_with_lost_round(site_size):
    """Yield a fleet just after round 3, and its slow site, which was off since round 1 and has just started."""
    with run_fleet(Site(site_size, 100.0, 30.0), *[FAST_SITE] * (site_size + 5)) as simulation:
        site, others = simulation.hosts[:site_size], simulation.hosts[site_size:]
        for host in site:
            host.lose_power()
        simulation.wait_for_round(3, others)
        for host in site:
            host.start()
            host.peer.components.archive._copies._add_job = ignore_job
        yield simulation, site


def ignore_job(round_number, job):
    """Keeps the archive's own repairs out of a measurement."""


def test_repair_yields_to_a_catch_up():
    with run_fleet_with_lost_round(4) as (simulation, site):
        simulation.run_for(0.5)
        repairs = start_repairs(simulation, site, 2)

        assert simulation.wait_for_round(3, site) < 1.3 * compute_transfer_seconds(30)
        assert not any(repair.done() for repair in repairs)


@pytest.mark.parametrize("repair_count", [1, 6])
def test_repairs_fill_an_idle_link_with_one_copy_each_and_a_short_queue(repair_count):
    with run_fleet_with_lost_round(6) as (simulation, site):
        simulation.wait_for_round(3, site)
        port = simulation.network.site_ports[0]
        first_byte_count, queue_lengths = port.received.byte_count, []
        repairs = start_repairs(simulation, site[:repair_count], 2)

        def is_repaired():
            queue_lengths.append(len(port.downlink._transfers))
            return all(repair.done() for repair in repairs)

        seconds = simulation.run_until(is_repaired, 600, "the repairs")

        new_round_count = simulation.history.latest_round - 3
        model_count = repair_count + new_round_count
        assert all(repair.result() for repair in repairs)
        assert port.received.byte_count - first_byte_count < 1.1 * model_count * MODEL_BYTES
        assert seconds < 1.4 * model_count * compute_transfer_seconds(30)
        assert sum(queue_lengths) / len(queue_lengths) < 4


def cut_off_retired_sources(simulation, host):
    """Cut host off from a source with a pending request, whose link it has just retired."""
    links, disseminator = host.peer.components.links, host.peer.components.disseminator
    simulation.run_until(
        lambda: disseminator._download and +disseminator._download._request_counts, 60, "a request"
    )
    sources = [simulation.hosts[peer_id] for peer_id in +disseminator._download._request_counts]
    for channel in list(links.channels):
        if simulation.hosts[channel.peer_id] in sources:
            host.loop.call_now(partial(links.retire, channel))
    simulation.partition([host], sources)


def test_request_to_a_retired_neighbour_does_not_wait_for_the_timeout_that_an_outage_has_raised():
    with run_fleet(SLOW_SITE, *[FAST_SITE] * 8) as simulation:
        host = start_catch_up(simulation, [])
        # Each request that times out in an outage doubles this.
        host.peer.components.disseminator._wan_pacer.get_extra_timeout = lambda: 260.0
        simulation.run_for(5.0)
        cut_off_retired_sources(simulation, host)

        assert simulation.wait_for_round(2, [host]) < 1.5 * compute_transfer_seconds(30)


@pytest.mark.parametrize("cut_off_count", [1, 32], ids=["without its site", "with its site"])
def test_peer_with_the_only_path_does_not_wait_for_the_importers_ranked_before_it(cut_off_count):
    with run_fleet(Site(32, 100.0, 30.0), *[Site(12, 500.0, 500.0)] * 3) as simulation:
        site, bridge = simulation.hosts[:32], simulation.hosts[-1]
        site.sort(key=lambda host: -get_site_rank(simulation.roster, host.member, 2, live_peers=0))
        host, absent = site[0], site[:cut_off_count]
        others = simulation.list_other_hosts(absent)
        cut_id = simulation.partition(absent, others)
        simulation.wait_for_round(2, others)
        simulation.partition(absent, others[:-1])
        simulation.partition(absent[1:], others)
        simulation.heal_partition(cut_id)
        simulation.run_until(lambda: bridge.id in host.peer.components.links.get_peer_ids(), 20, "the link")

        assert simulation.wait_for_round(2, absent) < 1.4 * compute_transfer_seconds(30)


def test_only_fast_source_is_used_although_it_has_withdrawn_from_the_election():
    with run_fleet(*[SLOW_SITE] * 5, FAST_SITE) as simulation:
        host = start_catch_up(simulation, simulation.hosts[1:])
        host.peer.components.disseminator.get_excluded_sources = lambda: {simulation.hosts[-1].id}

        assert simulation.wait_for_round(2, [host]) < 1.5 * compute_transfer_seconds(30)
