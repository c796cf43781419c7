"""`hubfleet model set` with a model that exceeds the memory of some boxes."""

from contextlib import contextmanager
from dataclasses import replace
from functools import partial
from unittest import mock

import pytest

from hubfleet.archive.replicas import CopyState, KeepRounds
from hubfleet.dissemination.disseminator import ModelDisseminator
from hubfleet.dissemination.model_buffer import ModelBuffer
from hubfleet.runtime.memory_limit import MemoryLimit
from hubfleet.store import deltas
from simulator.config import create_sites
from simulator.faults.replacements import create_model
from tests.simulation.fleets import run_to_round
from tests.simulation.test_model_replacement import FAST_CONFIG, run_fleet, set_model

EXTRA_COUNT = 100_000
"""The large model has about 400 kB, and the initial one a few kB."""


def limit_memory(hosts, buffer_count):
    """The hosts have room for buffer_count of the large model from their next start or admission on."""
    for host in hosts:
        host.memory_limit = MemoryLimit("the limit", int(buffer_count * 4 * EXTRA_COUNT))


def restart_hosts(hosts):
    for host in hosts:
        host.kill()
        host.start()


@contextmanager
def forbid_large_buffers():
    create_buffer, load_model = ModelBuffer.__init__, deltas.load_model

    def create_small_buffer(buffer, manifest, *arguments, **options):
        assert manifest.size < 4 * EXTRA_COUNT
        create_buffer(buffer, manifest, *arguments, **options)

    def load_small_model(files, key, manifest, chain):
        assert manifest.size < 4 * EXTRA_COUNT
        return load_model(files, key, manifest, chain)

    with (
        mock.patch.object(ModelBuffer, "__init__", create_small_buffer),
        mock.patch.object(deltas, "load_model", load_small_model),
    ):
        yield


@pytest.mark.parametrize("short_count", [1, 8])
def test_file_that_a_member_cannot_run_is_refused_before_its_upload(short_count):
    with run_fleet() as simulation, forbid_large_buffers():
        limit_memory(short := simulation.hosts[-short_count:], 6.9)
        request = simulation.operator.set_model(
            simulation.hosts[0], create_model(simulation, 0.5, EXTRA_COUNT)
        )
        simulation.run_until(lambda: request.error, 10.0, "the refusal")
        expected = (
            f"{short_count} of the 8 members that answer lack the memory for the model: {short[0].name}"
        )
        assert expected in str(request.error)
        simulation.wait_for_round(simulation.history.latest_round + 2)
        assert not simulation.history.replacements


def test_box_that_has_missed_the_admission_votes_without_being_a_hub():
    with run_fleet() as simulation:
        (absent := simulation.hosts[-1]).kill()
        limit_memory([absent], 5)
        round_number = set_model(simulation, simulation.hosts[0], create_model(simulation, 0.5, EXTRA_COUNT))
        run_to_round(simulation, round_number + 1)
        assert "MB of memory" in absent.peer.trainer_error
        assert absent.get_status().is_voter
        run_to_round(simulation, round_number + 12)
        for number in range(round_number + 3, round_number + 13):
            assert absent.name not in simulation.history.views[number].hubs


def test_rollback_to_a_larger_model_needs_the_memory_only_on_a_quorum():
    with run_fleet() as simulation:
        via, large_model = simulation.hosts[0], create_model(simulation, 0.5, EXTRA_COUNT)
        run_to_round(simulation, (large_round := set_model(simulation, via, large_model)) + 1)
        run_to_round(simulation, set_model(simulation, via, create_model(simulation, 0.5, 0)) + 1)
        limit_memory(simulation.hosts[-4:], 5)
        request = simulation.operator.set_model(via, large_model, large_round)
        simulation.run_until(lambda: request.error, 10.0, "the refusal")
        limit_memory(simulation.hosts[-1:], 8)
        set_model(simulation, via, large_model, large_round)


@pytest.mark.parametrize("seed", range(3))
def test_fleet_that_cannot_load_its_model_commits_a_rollback(seed):
    with run_fleet(
        replace(FAST_CONFIG, sites=create_sites(4, 4, 3)), seed
    ) as simulation:  # It keeps symbols.
        hosts = simulation.hosts
        large_round = set_model(simulation, hosts[0], create_model(simulation, 0.5, EXTRA_COUNT))
        simulation.wait_for_round(large_round + seed, hosts)
        simulation.run_for(3.0 * seed)
        simulation.scheduler.ignored_checkers |= {"P4", "P5"}
        simulation.workload.is_submitting = False
        limit_memory(hosts, 1)
        restart_hosts(hosts)
        with forbid_large_buffers():
            simulation.run_for(200.0)
            assert all(host.is_running and host.peer.trainer_error for host in hosts)
            holder = next(host for host in hosts if host.peer.has_model(large_round))
            transfer = holder.peer.components.symbol_keeper._transfer
            assert not simulation.call_peer(holder, lambda peer: transfer.find_commit(large_round, True))
            round_number = set_model(simulation, hosts[1], simulation.history.models[1], 1)
            simulation.workload.is_submitting = True
            assert len(run_to_round(simulation, round_number + 3).updates) == len(hosts)
            assert not any(host.peer.trainer_error for host in hosts)
        limit_memory(hosts, 8)
        restart_hosts(hosts)


@pytest.mark.parametrize("buffer_count", [3, 1])
@pytest.mark.parametrize("has_parent_model", [False, True])
def test_rollback_commits_after_the_loss_of_a_peer_during_a_vote(buffer_count, has_parent_model):
    with run_fleet() as simulation:
        able, short = simulation.hosts[:5], simulation.hosts[5:]
        round_number = set_model(simulation, able[0], create_model(simulation, 0.5, EXTRA_COUNT))
        simulation.wait_for_round(round_number + 1, simulation.hosts)
        simulation.scheduler.ignored_checkers |= {"P4", "P5"}
        simulation.workload.is_submitting = False
        limit_memory(short, buffer_count)
        restart_hosts(short)
        if not has_parent_model:
            simulation.wait_for_round(simulation.history.latest_round + 2, able)
        lost = []

        def stop_before_vote(host):
            heartbeat = host.peer.components.follower.heartbeat
            if heartbeat and heartbeat.proposal and heartbeat.coordinator != host.id and not lost:
                lost.append(host)
                simulation.scheduler.call_later(0.0, host.lose_power)

        for host in able[1:]:
            host.peer.components.follower.heartbeat_received.subscribe(partial(stop_before_vote, host))
        simulation.run_until(lambda: lost, 300.0, "a proposal")

        set_model(simulation, able[0], simulation.history.models[1], 1)

        simulation.workload.is_submitting = True
        limit_memory(short, 8)
        restart_hosts(short)


@pytest.mark.parametrize("buffer_count", [3, 1])
def test_replica_that_cannot_follow_the_rounds_keeps_no_model_on_the_other_disks(buffer_count):
    with run_fleet() as simulation:
        *able, short = simulation.hosts
        short.kill()
        limit_memory([short], buffer_count)
        round_number = set_model(simulation, able[0], create_model(simulation, 0.5, EXTRA_COUNT))
        simulation.scheduler.ignored_checkers |= {"P4", "P5"}
        short.start()
        unarchived_counts = []
        for number in range(round_number + 1, round_number + 30):
            simulation.wait_for_round(number, able)
            body = able[0].ledger.record.body
            unarchived_counts.append(body.round - body.archived_round_count + len(body.unarchived_rounds))

        assert max(unarchived_counts[10:]) <= 3
        limit_memory([short], 8)
        restart_hosts([short])


def test_box_with_memory_for_three_models_that_misses_the_proposals_does_not_delay_the_archive(monkeypatch):
    """On a fast network, each proposal commits before the box has downloaded its whole model."""
    has_memory = ModelDisseminator._has_memory
    monkeypatch.setattr(
        ModelDisseminator, "_has_memory", lambda self, target, is_proposal=False: has_memory(self, target)
    )
    test_replica_that_cannot_follow_the_rounds_keeps_no_model_on_the_other_disks(3)


def test_box_refuses_the_copy_of_a_round_that_exceeds_its_memory_after_a_rollback():
    with run_fleet() as simulation:
        *able, short = simulation.hosts
        short.kill()
        limit_memory([short], 1)
        large_round = set_model(simulation, able[0], create_model(simulation, 0.5, EXTRA_COUNT))
        simulation.wait_for_round(large_round + 2, able)
        small_round = set_model(simulation, able[0], create_model(simulation, 0.5, 0))
        run_to_round(simulation, small_round + 2)

        def is_refused():
            return request_copy_state(simulation, able[0], short, large_round) == CopyState.REFUSED

        assert any(is_refused() or simulation.run_for(2.0) for _ in range(5))
        assert request_copy_state(simulation, able[0], short, small_round) != CopyState.REFUSED


def request_copy_state(simulation, sender, host, round_number):
    async def send_request(peer):
        history = peer.components.history
        request = KeepRounds((round_number,), history.get_branch(round_number), is_required=True)
        return (await history.call(host.id, request, list[CopyState]))[0][0]

    return simulation.call_peer(sender, send_request)
