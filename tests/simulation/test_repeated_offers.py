"""An offer is repeated every heartbeat, and carries its signatures only while the replica lacks them."""

import asyncio

from hubfleet.aggregation.relay import Relay
from hubfleet.aggregation.transfer import Offer, Transfers
from hubfleet.aggregation.vector_store import VectorKind
from hubfleet.ledger.roster import Settings
from simulator import FleetConfig, Simulation, create_sites
from tests.simulation.internals import record_frames


def test_signatures_travel_again_only_to_a_replica_that_lost_them():
    config = FleetConfig(create_sites(3, 3), Settings(), training_time=1.0, irregular_update_probability=0.0)
    with Simulation(config, seed=0) as simulation:
        simulation.start_all()
        simulation.wait_for_round(1, simulation.hosts)
        simulation.run_for(20)
        owner, frames = simulation.hosts[0], record_frames(simulation)
        ((entry, replica_id),) = owner.peer.components.replicator.replicas.items()
        vector_store = simulation.hosts[replica_id].peer.components.vector_store

        def count_signatures():
            offers = [
                item.request for item in frames if item.source is owner and isinstance(item.request, Offer)
            ]
            return [len(offer.manifest.signatures) for offer in offers if offer.kind == VectorKind.UPDATE]

        async def remove_copy(peer):
            vector_store.remove([vector_store.entries[entry.key]])

        simulation.run_for(10)
        assert set(count_signatures()) == {0}
        simulation.call_peer(simulation.hosts[replica_id], remove_copy)
        simulation.run_for(10)
        assert sum(count_signatures()) == 1
        assert vector_store.entries[entry.key].is_durable


def test_owner_leaves_a_replica_that_relays_nothing_and_delays_a_repeated_offer(monkeypatch):
    """The replica's keepalives let the offer wait for 60 s."""
    key, replica_ids, serve_offer, is_valid = (0, 1), [], Transfers._serve_offer, Relay._is_valid

    async def delay_repeated_offer(transfers, sender, offer, payload):
        if offer.kind == VectorKind.UPDATE and key in offer.manifest.keys:
            if not replica_ids:
                replica_ids.append(transfers._context.peer_id)
            elif transfers._context.peer_id in replica_ids:
                await asyncio.Event().wait()
        return await serve_offer(transfers, sender, offer, payload)

    def is_relayed(relay, entry):
        is_stalled = relay._context.peer_id in replica_ids and key in entry.manifest.keys
        return not is_stalled and is_valid(relay, entry)

    monkeypatch.setattr(Transfers, "_serve_offer", delay_repeated_offer)
    monkeypatch.setattr(Relay, "_is_valid", is_relayed)
    settings = Settings(round_period=2.0, collect_timeout=3.0)
    config = FleetConfig(
        create_sites(*[1] * 5), settings, training_time=1.0, irregular_update_probability=0.0
    )
    with Simulation(config, seed=0) as simulation:
        simulation.start_all()
        simulation.run_until(lambda: replica_ids, 60, "the first offer")

        simulation.run_until(lambda: not simulation.hosts[0].ledger.settled.is_open(key), 30, "the inclusion")
