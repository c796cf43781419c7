"""Uploads across an outage of the site's link, and behind its queue."""

import asyncio

import pytest

from hubfleet.aggregation.upload import Upload
from hubfleet.ledger.roster import Settings
from hubfleet.transport.messenger import Messenger
from simulator import Simulation, Site
from tests.simulation.fleets import (
    create_config,
    list_included_keys,
    run_first_round_on_fast_uplink,
    run_to_round,
    wait_for_updates,
)

MODEL_BYTES = 10**6


@pytest.mark.parametrize("outage_seconds", [10.0, 14.0, 20.0])
def test_site_uploads_one_batch_across_an_outage(outage_seconds):
    config = create_config(
        (Site(3, 100.0, 100.0), Site(3, 100.0, 100.0), Site(2, 0.2, 100.0)),
        settings=Settings(round_period=5.0, collect_timeout=15.0, max_staleness=0, hub_count=2),
        training_time=1.0,
        coordinates_per_peer=MODEL_BYTES // 4 // 8,
        chunk_count=16,
    )
    with Simulation(config) as simulation:
        run_first_round_on_fast_uplink(simulation, 2)
        slow_hosts, payload_sizes = simulation.hosts[-2:], []
        slow_ids = {host.id for host in slow_hosts}

        def record_payload(source_id, destination_id, header, payload):
            if source_id in slow_ids and destination_id not in slow_ids:
                payload_sizes.append(len(payload))

        simulation.network.taps.append(record_payload)
        simulation.run_for(25.0)
        cut_id = simulation.partition(slow_hosts, simulation.list_other_hosts(slow_hosts))
        simulation.run_for(outage_seconds)
        simulation.heal_partition(cut_id)

        wait_for_updates(simulation, 1, 120)
        assert 0.9 * MODEL_BYTES < sum(payload_sizes) < 1.5 * MODEL_BYTES


def test_uploaded_batch_enters_a_round_that_is_shorter_than_two_requests(monkeypatch):
    config = create_config(
        (Site(3, 100.0, 100.0), Site(3, 100.0, 100.0), Site(2, 10.0, 100.0)),
        settings=Settings(round_period=1.0, collect_timeout=2.0, hub_count=2),
        training_time=0.1,
    )
    with Simulation(config) as simulation:
        run_to_round(simulation, 2)
        slow_hosts, call_peer = simulation.hosts[-2:], Messenger.call
        slow_ids = {host.id for host in slow_hosts}

        async def call_behind_queue(messenger, peer_id, *arguments, **options):
            if messenger._peer_id in slow_ids and peer_id not in slow_ids:
                await asyncio.sleep(1.3)
            return await call_peer(messenger, peer_id, *arguments, **options)

        monkeypatch.setattr(Messenger, "call", call_behind_queue)
        views = [run_to_round(simulation, number) for number in range(5, 20)]

        assert {update.peer for view in views for update in view.updates} >= {
            host.name for host in slow_hosts
        }


@pytest.mark.parametrize("outage_seconds", [0.0, 14.0])
def test_owner_leaves_a_stalled_relay_between_repeated_outages(monkeypatch, outage_seconds):
    config = create_config(
        (Site(3, 100.0, 100.0), Site(3, 100.0, 100.0), Site(2, 10.0, 100.0)),
        settings=Settings(round_period=20.0, collect_timeout=15.0, max_staleness=30, hub_count=2),
        training_time=1.0,
    )
    with Simulation(config) as simulation:
        run_to_round(simulation, 1)
        site, relay_ids, run_upload = simulation.hosts[-2:], [], Upload.run

        async def stall_first_relay(upload, on_delivered):
            peer_id = upload._context.peer_id
            if peer_id >= site[0].id and relay_ids in ([], [peer_id]):
                relay_ids[:] = [peer_id]
                await asyncio.Event().wait()
            return await run_upload(upload, on_delivered)

        monkeypatch.setattr(Upload, "run", stall_first_relay)
        simulation.run_until(lambda: relay_ids, 60, "the relay's upload")
        for _ in range(8):
            cut_id = simulation.partition(site, simulation.list_other_hosts(site))
            simulation.run_for(outage_seconds)
            simulation.heal_partition(cut_id)
            simulation.run_for(10.0)

        views = simulation.history.views.values()
        keys = {key for view in views for key in list_included_keys(simulation, view)}
        assert any((host.id, 1) in keys for host in site)
