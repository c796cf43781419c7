"""A member that sends an update under another's name, in the simulator."""

import pytest

from hubfleet.aggregation.admission import Submit
from hubfleet.aggregation.authorship import sign_update
from hubfleet.aggregation.manifest import Manifest
from hubfleet.aggregation.transfer import Offer, OfferReply
from hubfleet.aggregation.vector_store import VectorKind
from hubfleet.ledger.record import Batch, Update
from hubfleet.ledger.roster import Settings
from hubfleet.transport.channel import RefusedError
from simulator import FleetConfig, Simulation, create_sites
from simulator.keyring import SimulatedKeyring

CONFIG = FleetConfig(
    create_sites(3, 2, 2),
    settings=Settings(round_period=0.0, collect_timeout=180.0),
    training_time=30.0,
    irregular_update_probability=0.0,
)


def sign(keyring, update, *encoding_digests):
    return sign_update(keyring, Manifest(Batch((update,)), {}, encoding_digests=encoding_digests))


@pytest.mark.parametrize(
    "signer", ["nobody", "forger", "victim, for another delta", "victim, for another encoding"]
)
def test_update_under_another_name_is_refused_by_relays_and_the_coordinator(signer):
    with Simulation(CONFIG, 0) as simulation:
        simulation.start_all()
        simulation.wait_for_round(1, simulation.hosts)
        simulation.run_for(3.0)  # The plan of round 2 is out, and no peer has finished training.
        (coordinator,) = simulation.find_hosts_with_role("coordinator")
        forger, victim, relay = [host for host in simulation.hosts if host is not coordinator][:3]
        own, forged = Update(forger.id, 1, 10, bytes(16)), Update(victim.id, 1, 10, bytes(16))
        keyring = SimulatedKeyring(forger.id)
        signatures = {
            "nobody": (),
            "forger": (sign(keyring, forged),),
            "victim, for another delta": (
                sign(SimulatedKeyring(victim.id), Update(victim.id, 1, 10, b"1" * 16)),
            ),
            "victim, for another encoding": (sign(SimulatedKeyring(victim.id), forged, b"1" * 16),),
        }[signer]
        components = forger.peer.components
        checksum = components.vector_store.calculator.compute_checksum(
            bytes(components.vector_store.chunk_layout.vector_size)
        )
        single = Manifest(Batch((forged,)), {}, ((1.0, 0.0),), signatures, checksum)
        nested = Manifest(
            Batch((own,), (single.batch,)),
            {},
            ((1.0, 0.0),) * 2,
            (sign(keyring, own), *signatures),
            checksum,
        )
        plan_id, reasons = components.current_plan.plan.id, []
        shard_map = ((coordinator.id, len(components.vector_store.chunk_layout.chunks)),)

        async def send_forgeries():
            for target, request, response_type in (
                (relay, Offer(single, VectorKind.UPDATE), OfferReply),
                (relay, Offer(nested, VectorKind.BATCH), OfferReply),
                (coordinator, Submit(plan_id, single, shard_map), list),
                (coordinator, Submit(plan_id, nested, shard_map), list),
            ):
                with pytest.raises(RefusedError, match=r"is not signed by peer|has [01] signatures") as error:
                    await components.context.messenger.call(target.id, request, response_type)
                reasons.append(error.value)

        forger.loop.spawn_task(send_forgeries(), "forged requests")
        simulation.run_until(lambda: len(reasons) == 4, 2, "four refusals")
        simulation.run_until(lambda: 2 in simulation.history.views, 200, "round 2")
        updates = simulation.history.views[2].updates
        assert len(updates) == len(simulation.hosts) and forged.id not in {item.update_id for item in updates}
        simulation.finish()
