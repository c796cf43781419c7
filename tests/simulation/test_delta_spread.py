"""What a delta does not wait for, between its announcement and the vote."""

import asyncio

import pytest

from hubfleet.dissemination.chunk_server import UPLOAD_SLOT_COUNT
from hubfleet.dissemination.model_buffer import ModelBuffer
from hubfleet.ledger.roster import Precision, Settings
from hubfleet.store.files import StoreFiles
from hubfleet.transport.channel import BusyError
from hubfleet.transport.messenger import Messenger
from simulator import Simulation, Site, create_sites
from tests.simulation.fleets import create_config, run_to_round


def list_calls_for_the_delta(monkeypatch, owner, method_name, training_time):
    """Return the arguments of the calls of a method that peers make while they have the candidate of round 3."""
    settings = Settings(round_period=100.0, collect_timeout=90.0, precision=Precision.COMPACT, hub_count=1)
    config = create_config(create_sites(8), settings=settings, training_time=0.1, dense_value_count=20_000)
    method, calls = getattr(owner, method_name), []
    with Simulation(config) as simulation:

        def record_call(self, *arguments):
            host = simulation.hosts_by_name[asyncio.get_running_loop().name]
            disseminator = host.peer.components.disseminator
            if disseminator.held_round == 2 and disseminator.get_candidate_progress():
                calls.append(arguments)
            return method(self, *arguments)

        run_to_round(simulation, 1)
        simulation.workload.fixed_training_times[simulation.hosts[0]] = training_time
        monkeypatch.setattr(owner, method_name, record_call)
        assert len(run_to_round(simulation, 3).updates) == len(simulation.hosts)
    return calls


@pytest.mark.parametrize("collection_seconds", [5, 45])
def test_parent_is_verified_before_the_announcement_of_a_timed_round(monkeypatch, collection_seconds):
    assert not list_calls_for_the_delta(monkeypatch, StoreFiles, "check_chunks", 100.0 + collection_seconds)


def test_neighbours_in_the_site_are_dialled_before_the_announcement_of_a_timed_round(monkeypatch):
    assert not list_calls_for_the_delta(monkeypatch, Messenger, "open_channel", 105.0)


@pytest.mark.parametrize("is_delta", [True, False])
def test_readers_with_slow_downlinks_leave_a_source_slots_for_a_delta_in_memory(is_delta):
    sites = (Site(3, 500.0, 500.0), *[Site(1, 30.0, 30.0)] * (UPLOAD_SLOT_COUNT + 2))
    settings = Settings(round_period=100.0, hub_count=1)
    config = create_config(sites, settings=settings, training_time=0.1, dense_value_count=200_000)
    with Simulation(config) as simulation:
        run_to_round(simulation, 1)
        source, errors = simulation.hosts[0], []
        body = source.ledger.record.body
        buffer = ModelBuffer(body.delta if is_delta else body.model, is_delta=is_delta)
        request = buffer.build_request(1, 0, len(buffer.manifest.chunk_digests))

        async def read_chunks(host):
            try:
                await host.peer.components.context.messenger.call(source.id, request, bool)
            except BusyError as error:
                errors.append(error)

        tasks = [host.loop.create_task(read_chunks(host)) for host in simulation.hosts[3:]]
        simulation.run_until(lambda: all(task.done() for task in tasks), 10, "the replies")

    assert len(errors) == (0 if is_delta else 2)
