"""Voters that report wrong models must not depose or block a correct coordinator."""

import asyncio
import contextlib
from unittest import mock

import pytest

from hubfleet.dissemination.evaluation import ModelBuilder
from tests.simulation.test_membership import PERIODIC, run_fleet


@pytest.mark.parametrize("is_restarted", [False, True])
def test_two_peers_with_a_wrong_hash_depose_no_healthy_coordinator(is_restarted):
    """The blame checker fails if their wrong results make a coordinator name itself."""
    with run_fleet(3, 3, 3) as simulation:
        faulty, healthy = simulation.hosts[:2], simulation.hosts[2:]
        for host in faulty:
            host.corrupt_arithmetic("sha256")
            simulation.wait_for_round(simulation.history.latest_round + 2, healthy)
        for host in faulty if is_restarted else ():
            host.kill()
            host.start()
        for host in healthy:
            host.set_extra_disk_latency(0.2)  # The wrong results are reported first.
        simulation.wait_for_round(simulation.history.latest_round + 6, healthy)


def test_restarted_peers_with_a_wrong_hash_and_no_model_to_test_it_on_do_not_object():
    with run_fleet(3, 3, 3, settings=PERIODIC) as simulation:
        simulation.run_for(10.0)
        faulty = simulation.list_other_hosts(simulation.find_hosts_with_role("hub"))[:2]
        healthy = simulation.list_other_hosts(faulty)
        for host in faulty:
            host.kill()
            host.corrupt_arithmetic("sha256")
        follower = healthy[0].peer.components.follower
        with contextlib.ExitStack() as patches:
            for host in healthy:  # The objections arrive before the first vote.
                patches.enter_context(
                    mock.patch.object(host.peer.components.voter, "_may_vote", return_value=False)
                )
            simulation.run_until(lambda: follower.heartbeat and follower.heartbeat.proposal, 90, "a proposal")
            for host in faulty:
                host.start()
                patches.enter_context(
                    mock.patch.object(host.peer.components.store, "read_model", return_value=None)
                )
            simulation.run_for(10.0)
        simulation.wait_for_round(3, healthy)


@pytest.mark.parametrize("is_transient", [False, True])
def test_two_peers_whose_hash_fails_in_the_same_round_name_only_themselves(is_transient, monkeypatch):
    with run_fleet(3, 3, 3, settings=PERIODIC) as simulation:
        simulation.run_for(10.0)
        faulty = simulation.list_other_hosts(simulation.find_hosts_with_role("hub"))[:2]
        for host in simulation.list_other_hosts(faulty):
            host.set_extra_disk_latency(0.2)  # The wrong results are reported first.
        for host in faulty:
            host.corrupt_arithmetic("sha256")
        finish = ModelBuilder.finish

        def rebuild_and_repair(*arguments):
            result = finish(*arguments)
            simulation.hosts_by_name[asyncio.get_running_loop().name].repair_arithmetic()
            return result

        if is_transient:
            monkeypatch.setattr(ModelBuilder, "finish", rebuild_and_repair)

        simulation.wait_for_round(3, simulation.hosts)

        named = [host.peer.components.context.faults.list_faulty_peers() for host in simulation.hosts]
        assert named == [(host.id,) if host in faulty else () for host in simulation.hosts]


@pytest.mark.parametrize("seed", range(3))
def test_preempted_coordinator_does_not_wait_for_the_vote_of_a_faulty_peer(seed):
    """Its promises are a quorum only with that peer, as two others promised a higher ballot during a partition."""
    with run_fleet(1, 2, 3, seed=seed) as simulation:
        faulty, *healthy = simulation.hosts
        faulty.corrupt_arithmetic("sha256")
        simulation.wait_for_round(simulation.history.latest_round + 2, healthy)
        open_round = simulation.history.latest_round + 1

        def list_promisers():
            return [host for host in healthy if host.peer.components.state.acceptor.promised]

        simulation.run_until(lambda: list_promisers() == healthy, 30, "the promises")
        heartbeat = healthy[0].peer.components.follower.heartbeat
        for host in [host for host in healthy if host.id != heartbeat.coordinator][:2]:
            acceptor = host.peer.components.state.acceptor.promise((heartbeat.ballot[0] + 1, 0, host.id, 0))
            simulation.call_peer(
                host, lambda peer, acceptor=acceptor: peer.components.voter._save_acceptor(acceptor)
            )

        start_time = simulation.now
        simulation.wait_for_round(open_round, healthy)
        assert simulation.now - start_time < 2 * simulation.settings.collect_timeout
