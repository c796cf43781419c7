"""The limits and deadlines that are known to be missed. Each test asserts the right behaviour.

A failed set-up raises Violation or pytest's Failed, so that it is no expected failure.
"""

import asyncio
from collections import Counter
from dataclasses import replace

import msgspec
import pytest

from hubfleet.aggregation.transfer import Transfers
from hubfleet.archive.space import compute_round_bytes
from hubfleet.ledger.roster import Settings
from hubfleet.service.memory import WORKING_BYTES
from simulator import Simulation, Site, connection, create_sites
from simulator.large_fleet import scale_flow_control
from simulator.workload import Workload
from tests.simulation import test_upgrades
from tests.simulation.fleets import create_config, run_to_round
from tests.simulation.test_controls import commit_change
from tests.simulation.test_reconnection import charge_handshakes  # noqa: F401


def mark_known_issue(reason, strict=True):
    return pytest.mark.xfail(strict=strict, raises=AssertionError, reason=reason)


def test_backlog_of_8_updates_per_box_is_included_in_time_on_disks_of_the_documented_size(monkeypatch):
    """The manual asks for 10 models, a reserve of 32, and the archive, which is 3 models here."""
    monkeypatch.setattr(Workload, "_run_trainer", lambda workload, host: asyncio.sleep(0))
    monkeypatch.setattr("hubfleet.archive.space.MIN_RESERVE_BYTES", 0)
    settings = Settings(round_period=0.0, collect_timeout=6.0, update_limits=False)
    config = create_config(create_sites(*[2] * 12), settings=settings, coordinates_per_peer=1024)
    with Simulation(config) as simulation:
        workload, hosts, checker = simulation.workload, simulation.hosts, simulation.monitor.exactly_once
        run_to_round(simulation, 1)
        simulation.wait_for_round(commit_change(simulation, is_paused=True) + 6, hosts)
        for host in hosts:
            host.set_disk_capacity(45 * compute_round_bytes(host.ledger.record))

        async def submit_backlog(host):
            for base_round in range(8):
                await workload._submit_with_retries(host, workload._choose_submission(host, base_round))

        for host in hosts:
            host.loop.spawn_task(submit_backlog(host), "backlog")
        simulation.run_until(lambda: len(checker.acknowledgements) == 8 * len(hosts), 300, "the backlog")
        commit_change(simulation, is_paused=False)
        deadline = simulation.now + 5 * settings.collect_timeout
        while len(checker.included_rounds) < 8 * len(hosts) and simulation.now < deadline:
            simulation.run_for(1.0)

        assert len(checker.included_rounds) == 8 * len(hosts)


def test_payloads_that_60_sites_send_to_one_hub_fit_in_its_working_memory(monkeypatch):
    """The model has 16 MB, and the hub's disk is slower than the links."""
    sites = (Site(1), *[Site(1, is_outbound_only=True)] * 59)
    config = create_config(
        sites, training_time=0.01, scaled_model_bytes=16e6, chunk_count=16, disk_latency=0.1
    )
    byte_counts, peak_bytes, serve_blocks = Counter(), 0, Transfers._serve_blocks

    async def count_payload(transfers, sender, request, payload):
        nonlocal peak_bytes
        byte_counts[transfers] += len(payload) * config.byte_scale
        peak_bytes = max(peak_bytes, byte_counts[transfers])
        try:
            return await serve_blocks(transfers, sender, request, payload)
        finally:
            byte_counts[transfers] -= len(payload) * config.byte_scale

    monkeypatch.setattr(Transfers, "_serve_blocks", count_payload)
    with scale_flow_control(config.byte_scale), Simulation(config) as simulation:
        run_to_round(simulation, 2)

    assert peak_bytes <= WORKING_BYTES


@pytest.mark.usefixtures("charge_handshakes")
def test_fast_sites_catch_up_after_an_outage_of_a_majority_site_on_a_slow_link(monkeypatch):
    monkeypatch.setattr(connection, "UNSHAPED_FRAME_BYTES", 0)
    monkeypatch.setattr(connection, "FRAME_OVERHEAD_BYTES", 160)
    sites = (
        Site(11, 0.128, 0.128),
        Site(5),
        Site(3, is_outbound_only=True),
        Site(1),
        Site(1, is_outbound_only=True),
    )
    settings = Settings(round_period=10.0, collect_timeout=10.0)
    config = create_config(sites, settings=settings, training_time=0.1, coordinates_per_peer=5000 // 21)
    with Simulation(config) as simulation:
        run_to_round(simulation, 2)
        slow_hosts, fast_hosts = simulation.hosts[:11], simulation.hosts[11:]
        cut_id = simulation.partition(slow_hosts, fast_hosts)
        simulation.run_for(30)
        simulation.wait_for_round(round_number := simulation.history.latest_round + 1)
        simulation.heal_partition(cut_id)
        simulation.run_for(59.9)  # After 60 s, the checker of P4 raises Violation.

        assert min(host.get_status().round for host in fast_hosts) >= round_number


@pytest.mark.parametrize(
    "has_seeds",
    [
        True,
        pytest.param(
            False, marks=mark_known_issue("without its store, it knows only the provisioned addresses")
        ),
    ],
)
def test_box_behind_nat_follows_an_upgrade_without_its_release_after_every_address_has_changed(has_seeds):
    release, next_release = test_upgrades.RELEASE, test_upgrades.NEXT_RELEASE
    config = replace(test_upgrades.CONFIG, sites=(*create_sites(2, 2), Site(1, is_outbound_only=True)))
    with Simulation(config) as simulation:
        upgrades, (*others, absent) = test_upgrades.stage_release(simulation), simulation.hosts
        for host in others:
            member = msgspec.structs.replace(host.member, address=f"{host.name}.invalid:7001")
            commit_change(simulation, updated=[member])
        simulation.wait_for_round(simulation.history.latest_round + 1, simulation.hosts)
        upgrades.submit_order(absent, release)
        test_upgrades.wait_for_switch(simulation, simulation.hosts)
        simulation.wait_for_round(simulation.history.latest_round + 1, simulation.hosts)
        absent.lose_power()
        upgrades.install_release(simulation.hosts, next_release)
        upgrades.submit_order(others[0], next_release)
        test_upgrades.wait_for_switch(simulation, others, next_release)
        absent.installation.installed.remove(release)
        absent.gets_seeds = has_seeds

        absent.start()
        simulation.run_for(60.0)

        assert absent.installation.running == next_release
