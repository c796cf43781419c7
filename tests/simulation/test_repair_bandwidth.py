"""The archive's repair of 80 MB models, on a slow link that it shares with the rounds."""

import contextlib

import pytest

from hubfleet.ledger.roster import Settings
from simulator import FleetConfig, Simulation, Site
from simulator.large_fleet import scale_flow_control

MODEL_BYTES = 80e6
FAST_SITE = Site(1, 500.0, 500.0)


@contextlib.contextmanager
def run_fleet(*sites):
    """Yield a fleet whose peers all hold round 1."""
    config = FleetConfig(
        sites,
        Settings(round_period=150.0, collect_timeout=100.0),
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


def test_repairs_of_a_whole_site_do_not_delay_a_new_round():
    site_size, model_bytes, model_seconds = 20, 4.2e6, 39
    config = FleetConfig(
        (Site(site_size, 100.0, 8 * model_bytes / 1e6 / model_seconds), *[Site(7, 100.0, 100.0)] * 3),
        Settings(round_period=100.0, collect_timeout=10.0),
        irregular_update_probability=0.0,
        scaled_model_bytes=model_bytes,
        chunk_count=16,
    )
    with scale_flow_control(config.byte_scale), Simulation(config) as simulation:
        site, others = simulation.hosts[:site_size], simulation.hosts[site_size:]
        simulation.start_all()
        simulation.wait_for_round(1, simulation.hosts)
        for host in site:
            host.lose_power()
        simulation.wait_for_round(3, others)
        for host in site:
            host.start()
            host.peer.components.archive._copies._add_job = ignore_job
        simulation.wait_for_round(3, site)
        repairs = start_repairs(simulation, site, 2)

        simulation.wait_for_round(4)

        assert simulation.wait_for_round(4, site) <= 60
        assert not any(repair.done() for repair in repairs)


def test_repair_continues_if_the_peer_that_reads_for_the_site_is_paused():
    with run_fleet_with_lost_round(4) as (simulation, site):
        simulation.wait_for_round(3, site)
        repairs = start_repairs(simulation, site[1:], 2)
        simulation.run_for(5.0)

        site[0].pause()

        simulation.run_until(lambda: all(repair.done() for repair in repairs), 200, "the repairs")
        assert all(repair.result() for repair in repairs)
