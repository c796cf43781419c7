"""A peer whose downlink needs many rounds for one model."""

import asyncio

import pytest

from hubfleet.dissemination.disseminator import LAGGING_COMMIT_COUNT
from hubfleet.ledger.genesis import Genesis
from hubfleet.ledger.record import USUAL_CHUNK_BYTES
from simulator import Simulation
from simulator.scenarios.table.catch_up import LAGGING_PEER_CONFIG

LAGGING_ID = 6


@pytest.fixture
def simulation():
    """The last peer has needed 16 s per model for 40 s."""
    with Simulation(LAGGING_PEER_CONFIG) as simulation:
        simulation.start_all()
        simulation.wait_for_round(3, simulation.hosts)
        simulation.network.site_ports[-1].downlink.set_rate(0.05)
        simulation.run_for(40)
        yield simulation


def test_small_model_of_an_earlier_release_gets_small_chunks(monkeypatch):
    create_genesis = Genesis.create
    monkeypatch.setattr(
        Genesis, "create", lambda *arguments: create_genesis(*arguments[:3], USUAL_CHUNK_BYTES)
    )
    with Simulation(LAGGING_PEER_CONFIG) as simulation:
        simulation.start_all()
        context = simulation.hosts[0].peer.components.context
        assert len(context.ledger.record.body.model.chunk_digests) == 1
        simulation.wait_for_round(5, simulation.hosts)
        assert len(context.ledger.record.body.model.chunk_digests) == 13
        simulation.finish()


def test_replica_whose_reply_is_retransmitted_for_over_a_request_timeout_is_listed(simulation):
    host = simulation.hosts[LAGGING_ID]
    round_number = simulation.history.latest_round
    simulation.run_for(60)
    replicas = simulation.list_round_replicas(round_number)
    expected = sorted(simulation.call_peer(host, lambda peer: peer.get_holders(round_number)))
    assert len(expected) == len(replicas) == 5

    cut_id = simulation.network.partition(range(LAGGING_ID), [LAGGING_ID], is_one_way=True)
    simulation.scheduler.call_later(
        LAGGING_PEER_CONFIG.settings.request_timeout, simulation.network.heal, cut_id
    )

    assert sorted(simulation.call_peer(host, lambda peer: peer.get_holders(round_number))) == expected


def test_peer_that_cannot_fetch_the_announced_ledgers_lags_while_they_are_on_offer(monkeypatch):
    with Simulation(LAGGING_PEER_CONFIG) as simulation:
        simulation.start_all()
        simulation.wait_for_round(3, simulation.hosts)
        host = simulation.hosts[LAGGING_ID]
        components, others = host.peer.components, simulation.list_other_hosts([host])
        monkeypatch.setattr(components.context, "may_adopt", lambda ledger: False)
        monkeypatch.setattr(components.records, "_fetch_ledger", lambda source: asyncio.sleep(1.0))
        simulation.wait_for_round(host.ledger.round + LAGGING_COMMIT_COUNT + 3, others)
        assert components.disseminator.is_lagging

        for other in others:
            other.kill()
        simulation.run_for(30)
        assert not components.disseminator.is_lagging
