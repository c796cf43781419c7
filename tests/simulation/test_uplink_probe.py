"""The second copy of a one-peer site's update goes to another holder only if the first one is the bottleneck."""

import contextlib

from hubfleet.aggregation.inbox import Purpose
from hubfleet.aggregation.transfer import Piece
from simulator import Simulation, Site
from simulator.traffic import record_frames
from tests.simulation.test_data_path import create_config, list_pieces, run_to_round


@contextlib.contextmanager
def run_fleet():
    """Yield the simulation and a host that is no hub, before the updates of round 2."""
    with Simulation(create_config((Site(1, 100.0, 100.0),) * 6, coordinates_per_peer=2**17)) as simulation:
        run_to_round(simulation, 1)
        simulation.run_for(1)
        hubs = simulation.find_hosts_with_role("hub")
        yield simulation, next(host for host in simulation.hosts if host not in hubs)


def wait_for_second_copy(simulation, sender, timeout):
    """Return the ids of the peers that received pieces of it."""
    replicator, frames = sender.peer.components.replicator, record_frames(simulation)
    simulation.run_until(replicator.list_own, 120, "the update")
    simulation.run_until(lambda: replicator.replicas, timeout, "the second copy")
    return {
        frame.destination.id
        for frame in list_pieces(frames)
        if frame.source is sender and frame.request.purpose == Purpose.ORIGINAL
    }


def test_sender_keeps_its_holder_if_its_own_uplink_has_become_slow():
    with run_fleet() as (simulation, sender):
        simulation.network.site_ports[sender.id].uplink.set_rate(0.5)

        assert len(wait_for_second_copy(simulation, sender, timeout=60)) == 1


def test_sender_leaves_a_slow_holder_despite_an_outdated_low_estimate_of_its_uplink():
    with run_fleet() as (simulation, sender):
        sender.peer.components.replicator._transfers._wan_pacer.saturated_bytes_per_second = 50_000.0
        holder = sender.peer.components.replicator._routes.list_carriers(1, sender.id)[0]
        simulation.network.site_ports[holder].downlink.set_rate(0.7)

        assert len(wait_for_second_copy(simulation, sender, timeout=14)) == 2


def test_long_push_resumes_on_its_holder_after_a_timeout():
    with run_fleet() as (simulation, sender):
        simulation.network.site_ports[sender.id].uplink.set_rate(1.0)
        replicator, frames = sender.peer.components.replicator, record_frames(simulation)
        simulation.run_until(replicator.list_own, 120, "the update")
        simulation.run_for(18)
        holder = next(frame.destination for frame in list_pieces(frames) if frame.source is sender)
        messenger = sender.peer.components.context.messenger
        call, errors = messenger.call, [TimeoutError("the piece timed out")]

        async def fail_one_piece(peer_id, request, *arguments, **options):
            if isinstance(request, Piece) and errors:
                raise errors.pop()
            return await call(peer_id, request, *arguments, **options)

        messenger.call = fail_one_piece

        simulation.run_until(lambda: replicator.replicas, 15, "the second copy")

        assert not errors
        assert list(replicator.replicas.values()) == [holder.id]
