"""A peer's response to a heartbeat can commit the round before the other handlers of that heartbeat run."""

from unittest import mock

from hubfleet.consensus.messages import Flag, Votes
from hubfleet.ledger.bitmap import encode_bitmap, make_bitmap
from tests.simulation.test_membership import PERIODIC, run_fleet


def test_response_that_completes_the_quorum_raises_no_exception():
    with run_fleet(3, settings=PERIODIC) as simulation:
        simulation.run_for(10.0)
        host, *_ = simulation.list_other_hosts(simulation.find_hosts_with_role("coordinator"))
        others, follower = simulation.list_other_hosts([host]), host.peer.components.follower
        send_response = follower.send_response

        def drop_own_vote(response, is_urgent):
            if not any(entry & Flag.VOTED for entry in response.entries):
                send_response(response, is_urgent)

        def list_votes():
            return [item.peer.components.state.acceptor.vote for item in simulation.hosts]

        async def deliver_other_votes(peer):
            follower._on_votes(
                None, Votes(3, list_votes()[0], encode_bitmap(make_bitmap(x.id for x in others)))
            )

        with mock.patch.object(follower, "send_response", drop_own_vote):
            simulation.run_until(lambda: all(list_votes()), 90, "the votes")
            simulation.run_for(0.5)
            simulation.call_peer(host, deliver_other_votes)
        assert host.ledger.round == 2

        simulation.wait_for_round(3, simulation.hosts)
