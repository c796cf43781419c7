"""An offer is repeated every heartbeat, and carries its signatures only while the holder lacks them."""

from hubfleet.aggregation.transfer import Offer
from hubfleet.aggregation.vector_store import VectorKind
from hubfleet.ledger.roster import Settings
from simulator import FleetConfig, Simulation, create_sites
from tests.simulation.internals import record_frames


def test_signatures_travel_again_only_to_a_holder_that_lost_them():
    config = FleetConfig(create_sites(3, 3), Settings(), training_time=1.0, irregular_update_probability=0.0)
    with Simulation(config, seed=0) as simulation:
        simulation.start_all()
        simulation.wait_for_round(1, simulation.hosts)
        simulation.run_for(20)
        owner, frames = simulation.hosts[0], record_frames(simulation)
        ((entry, holder_id),) = owner.peer.components.replicator.replicas.items()
        vector_store = simulation.hosts[holder_id].peer.components.vector_store

        def count_signatures():
            offers = [
                item.request for item in frames if item.source is owner and isinstance(item.request, Offer)
            ]
            return [len(offer.manifest.signatures) for offer in offers if offer.kind == VectorKind.UPDATE]

        async def remove_copy(peer):
            vector_store.remove([vector_store.entries[entry.key]])

        simulation.run_for(10)
        assert set(count_signatures()) == {0}
        simulation.call_peer(simulation.hosts[holder_id], remove_copy)
        simulation.run_for(10)
        assert sum(count_signatures()) == 1
        assert vector_store.entries[entry.key].is_durable
