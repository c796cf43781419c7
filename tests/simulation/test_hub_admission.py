"""Hubs that are offered more than their disks or their memory can hold."""

import asyncio
import contextlib

import msgspec
import pytest

from hubfleet.aggregation.transfer import Transfers
from hubfleet.aggregation.vector_store import VectorKind
from hubfleet.archive.space import compute_round_bytes
from hubfleet.ledger.bitmap import has_bit
from hubfleet.ledger.roster import Settings
from hubfleet.overlay.plan import CurrentPlan
from simulator import Simulation, create_sites
from simulator.workload import Workload
from tests.simulation.fleets import create_config, find_host_with_role, run_to_round, wait_for_updates
from tests.simulation.test_controls import commit_change

BACKLOG_COUNT = 8
DOCUMENTED_MODEL_COUNT = 45
"""The manual asks for 10 models, a reserve of 32, and the archive, which is 3 models here."""


@pytest.fixture(autouse=True)
def remove_min_reserve(monkeypatch):
    monkeypatch.setattr("hubfleet.archive.space.MIN_RESERVE_BYTES", 0)


def submit_updates(simulation, base_rounds):
    workload, acknowledgements = simulation.workload, simulation.monitor.exactly_once.acknowledgements
    expected_count = len(acknowledgements) + len(base_rounds) * len(simulation.hosts)

    async def submit_all(host):
        for base_round in base_rounds:
            await workload._submit_with_retries(host, workload._choose_submission(host, base_round))

    for host in simulation.hosts:
        host.loop.spawn_task(submit_all(host), "backlog")
    simulation.run_until(lambda: len(acknowledgements) == expected_count, 300, "the acknowledgements")


@contextlib.contextmanager
def run_with_backlog(monkeypatch, site_count, backlog_count=BACKLOG_COUNT, seed=0, **options):
    """Yield a paused fleet of two-box sites, with disks of the documented size."""
    monkeypatch.setattr(Workload, "_run_trainer", lambda workload, host: asyncio.sleep(0))
    settings = Settings(**{"round_period": 0.0, "collect_timeout": 6.0, "update_limits": False} | options)
    config = create_config(create_sites(*[2] * site_count), settings=settings, coordinates_per_peer=1024)
    with Simulation(config, seed) as simulation:
        simulation.start_all()
        simulation.wait_for_round(0, simulation.hosts)
        simulation.wait_for_round(commit_change(simulation, is_paused=True) + 7, simulation.hosts)
        for host in simulation.hosts:
            host.set_disk_capacity(DOCUMENTED_MODEL_COUNT * compute_round_bytes(host.ledger.record))
        submit_updates(simulation, range(backlog_count))
        yield simulation


def wait_for_inclusion(simulation, timeout):
    checker = simulation.monitor.exactly_once
    deadline = simulation.now + timeout
    while len(checker.included_rounds) < len(checker.acknowledgements) and simulation.now < deadline:
        simulation.run_for(1.0)
    assert len(checker.included_rounds) == len(checker.acknowledgements)


@pytest.fixture
def excluded_peers(monkeypatch):
    """The bitmap of each plan that excludes a peer."""
    bitmaps, publish = [], CurrentPlan.publish

    def record_plan(current_plan, plan, *arguments, **options):
        bitmaps.extend([plan.excluded_peers] if plan and plan.excluded_peers else [])
        publish(current_plan, plan, *arguments, **options)

    monkeypatch.setattr(CurrentPlan, "publish", record_plan)
    return bitmaps


@pytest.mark.parametrize(("site_count", "hub_count"), [(16, 2), (10, 1), (16, 3)])
def test_full_hubs_keep_their_role_while_a_backlog_drains(monkeypatch, excluded_peers, site_count, hub_count):
    with run_with_backlog(monkeypatch, site_count, hub_count=hub_count) as simulation:
        commit_change(simulation, is_paused=False)

        wait_for_inclusion(simulation, 60.0)

        assert len(set(simulation.monitor.exactly_once.included_rounds.values())) > 1
        assert not excluded_peers


def test_round_does_not_wait_for_the_deferred_updates_of_its_own_base_round(monkeypatch):
    with run_with_backlog(monkeypatch, 12, BACKLOG_COUNT - 1) as simulation:
        settings = msgspec.structs.replace(simulation.settings, collect_timeout=180.0, round_period=30.0)
        resume_round = commit_change(simulation, is_paused=False, settings=settings)
        simulation.wait_for_round(resume_round, simulation.hosts)
        submit_updates(simulation, [resume_round])

        assert simulation.wait_for_round(resume_round + 1) < 40.0
        base_rounds = [int(item.split("-")[1]) for item in simulation.monitor.exactly_once.included_rounds]
        assert base_rounds.count(0) == len(simulation.hosts) > base_rounds.count(resume_round)


def test_backlog_drains_after_a_third_of_the_peers_restart_during_its_upload(monkeypatch):
    with run_with_backlog(monkeypatch, 12) as simulation:
        commit_change(simulation, is_paused=False)
        simulation.run_for(0.5)
        for host in simulation.hosts[::3]:
            host.kill()
        simulation.run_for(5.0)
        for host in simulation.hosts[::3]:
            host.start()

        wait_for_inclusion(simulation, 120.0)


def test_repeated_request_keeps_a_shard_on_a_full_hub(monkeypatch):
    """A sender repeats a request whose connection has closed before the response."""
    serve_blocks, stored_sizes = Transfers._serve_blocks, []

    async def serve_twice(transfers, sender, request, payload):
        reply = await serve_blocks(transfers, sender, request, payload)
        if request.kind == VectorKind.SHARD and len(payload) and not stored_sizes:
            host, entries = simulation.hosts[transfers._context.peer_id], transfers._vector_store.entries
            stored_sizes.append(sum(entry.stored_bytes for entry in entries.values() if entry.is_shard))
            host.set_disk_capacity(host.disk.files.count_used_bytes())
            with contextlib.suppress(OSError):
                await serve_blocks(transfers, sender, request, payload)
            host.set_disk_capacity(None)
            stored_sizes.append(sum(entry.stored_bytes for entry in entries.values() if entry.is_shard))
        return reply

    monkeypatch.setattr(Transfers, "_serve_blocks", serve_twice)
    with Simulation(create_config(create_sites(2, 2, 2))) as simulation:
        run_to_round(simulation, 1)

    assert stored_sizes[1] == stored_sizes[0] > 0


def test_hub_whose_disk_is_too_small_for_an_ordinary_round_is_replaced(excluded_peers):
    config = create_config(create_sites(*[2] * 12), coordinates_per_peer=1024)
    with Simulation(config) as simulation:
        run_to_round(simulation, 1)
        simulation.run_for(2.0)
        hub = find_host_with_role(simulation, "hub")
        hub.set_disk_capacity(hub.disk.files.count_used_bytes() + 8 * compute_round_bytes(hub.ledger.record))

        updates = wait_for_updates(simulation, 1, 200.0, simulation.list_other_hosts([hub]))

        assert any(has_bit(bitmap, hub.id) for bitmap in excluded_peers)
        assert {
            simulation.monitor.exactly_once.included_rounds[item.update_id] for item in updates.values()
        } == {2}
