"""A peer that cannot know yet whether something exists waits or answers 503, and never 404 or 422."""

import asyncio

import msgspec
import pytest

from hubfleet.consensus.quorum_read import QuorumReadRequest
from hubfleet.errors import InvalidUpdateError, NotFoundError, UnavailableError
from hubfleet.transport.channel import Envelope
from simulator import Simulation
from tests.simulation.test_membership import PERIODIC, commit_change, run_fleet
from tests.simulation.test_scenarios import create_config, start_fleet


def submit_zeros(peer, base_round):
    return peer.submit_update(base_round, 1, bytes(peer.layout.vector_size))


def test_restarted_peer_does_not_deny_the_round_that_it_reported():
    with Simulation(create_config(3, 2)) as simulation:
        start_fleet(simulation, 3)
        host = simulation.hosts[0]
        round_number = host.get_status().round
        host.kill()
        host.start()

        assert simulation.call_peer(host, lambda peer: peer.get_round(round_number)).round == round_number
        simulation.finish()


def test_isolated_peer_does_not_deny_the_update_of_a_member_that_it_may_have_missed():
    with Simulation(create_config(3, 2)) as simulation:
        start_fleet(simulation, 3)
        host, update_id = simulation.hosts[0], f"5-3-{'0' * 32}"
        with pytest.raises(NotFoundError):
            simulation.call_peer(host, lambda peer: peer.get_update(update_id))
        simulation.partition([host], simulation.hosts[1:])
        with pytest.raises(UnavailableError):
            simulation.call_peer(host, lambda peer: peer.get_update(update_id))
        simulation.run_until(lambda: host.get_status().state == "isolated", 60, "the isolation")

        with pytest.raises(UnavailableError):
            simulation.call_peer(host, lambda peer: peer.get_update(update_id))
        simulation.finish()


def test_delayed_heartbeat_does_not_justify_denying_the_update_of_a_new_member():
    with run_fleet(3, 3, 1, spares=(0,), settings=PERIODIC) as simulation:
        simulation.run_for(5)
        host, network, get_latency = simulation.hosts[6], simulation.network, simulation.network.get_latency
        network.get_latency = lambda source, target: 4.0 if target == 6 else get_latency(source, target)
        for connection in network.interfaces[6].connections:
            connection.remote._latency = 4.0
        simulation.run_for(5)
        round_number = commit_change(simulation, simulation.hosts[0], added_count=1)
        assert (host.get_status().state, host.get_status().peer_count) == ("active", 7)

        with pytest.raises(UnavailableError):
            simulation.call_peer(host, lambda peer: peer.get_update(f"7-{round_number}-{'0' * 32}"))
        network.get_latency = get_latency
        network.reset_connections(6)


@pytest.mark.parametrize(
    "send_request", [submit_zeros, lambda peer, number: peer.submit_skip(number + 1)], ids=["update", "skip"]
)
def test_base_round_that_committed_just_after_a_cut_is_not_called_future(send_request):
    with run_fleet(3, 3, 1, settings=PERIODIC) as simulation:
        via, host = simulation.hosts[0], simulation.hosts[6]
        simulation.run_for(5)
        simulation.partition([host], simulation.list_other_hosts([host]))
        round_number = commit_change(simulation, via, settings=msgspec.structs.replace(PERIODIC, hub_count=3))
        assert host.get_status().state == "active"

        with pytest.raises(UnavailableError):
            simulation.call_peer(host, lambda peer: send_request(peer, round_number))


def test_base_round_whose_commit_only_a_cut_off_peer_knows_is_not_called_future():
    with run_fleet(3, 3, 1, settings=PERIODIC) as simulation:
        simulation.run_for(5)
        coordinator = next(host for host in simulation.hosts if "coordinator" in host.get_status().roles)
        others = simulation.list_other_hosts([coordinator])
        with pytest.MonkeyPatch.context() as patch:
            for host in others:
                patch.setattr(host.peer.components.records, "commit", lambda record_hash, voters: None)
                patch.setattr(host.peer.components.records, "_list_later_sources", list)
            simulation.wait_for_round(3, [coordinator])
            simulation.partition([coordinator], others)

            with pytest.raises(UnavailableError):
                simulation.call_peer(others[0], lambda peer: submit_zeros(peer, 3))


def test_concurrent_requests_for_future_rounds_share_their_quorum_reads():
    async def send_requests(peer):
        requests = (submit_zeros(peer, number) for number in range(3, 103))
        return await asyncio.gather(*requests, return_exceptions=True)

    def record_request(source_id, destination_id, header, payload):
        envelope = msgspec.msgpack.decode(header, type=Envelope)
        if envelope.type_name == "QuorumReadRequest":
            read_ids.add(msgspec.msgpack.decode(envelope.body, type=QuorumReadRequest).id)

    with run_fleet(3, 3, 1, settings=PERIODIC) as simulation:
        read_ids = set()
        simulation.network.taps.append(record_request)
        errors = simulation.call_peer(simulation.hosts[0], send_requests)

        assert {type(error) for error in errors} == {InvalidUpdateError}
        assert 1 <= len(read_ids) <= 3
