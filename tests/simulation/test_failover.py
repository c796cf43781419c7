"""Rule S5: a live coordinator keeps its ballot."""

import pytest

from hubfleet.ledger.roster import Settings
from simulator import FleetConfig, Simulation, create_sites
from simulator.network import NetworkInterface

SETTINGS = Settings(round_period=0.0, collect_timeout=180.0, hub_count=4)
CONFIG = FleetConfig(create_sites(*[2] * 8), SETTINGS, training_time=30.0, irregular_update_probability=0.0)


def find_planning_coordinator(simulation):
    simulation.start_all()
    simulation.wait_for_round(2, simulation.hosts)
    simulation.run_for(5)
    (coordinator,) = simulation.find_hosts_with_role("coordinator")
    return coordinator


def get_heartbeat(host):
    return host.peer.components.follower.heartbeat


@pytest.mark.parametrize("seed", range(4))
def test_peer_that_a_firewall_keeps_from_the_coordinator_does_not_end_its_ballot(seed, monkeypatch):
    with Simulation(CONFIG, seed) as simulation:
        coordinator = find_planning_coordinator(simulation)
        ballot = get_heartbeat(coordinator).ballot
        link = next(iter(coordinator.peer.components.links.channels))
        witness = simulation.hosts[link.peer_id]
        followers = simulation.list_other_hosts([coordinator])
        connect = NetworkInterface.connect

        async def connect_unless_rejected(interface, peer_id, *arguments):
            if {interface.peer_id, peer_id} == {witness.id, coordinator.id}:
                raise ConnectionRefusedError("rejected by a firewall")
            return await connect(interface, peer_id, *arguments)

        def has_seen_refutation(host):
            return get_heartbeat(host).check_count > 0 and not host.peer.components.follower.is_suspected

        async def repeat_suspicion(peer):
            peer.components.follower.suspect_coordinator(peer.components.follower.heartbeat)

        async def close_link(peer):
            link.close()

        monkeypatch.setattr(NetworkInterface, "connect", connect_unless_rejected)
        simulation.call_peer(coordinator, close_link)
        simulation.run_for(SETTINGS.failure_timeout)
        for _ in range(10):
            simulation.call_peer(witness, repeat_suspicion)
            simulation.run_for(0.5)
            assert all(map(has_seen_refutation, followers))
        assert {get_heartbeat(host).ballot for host in simulation.hosts} == {ballot}
        simulation.finish()


@pytest.mark.parametrize("seed", range(2))
def test_coordinator_keeps_its_ballot_while_a_quorum_waits_for_its_disks(seed):
    with Simulation(CONFIG, seed) as simulation:
        find_planning_coordinator(simulation)

        def stall_disk(host):
            if host.ledger.round == 3:
                host.set_extra_disk_latency(1e9)

        for host in simulation.hosts:
            host.peer.components.context.ledger_changed.subscribe(lambda host=host: stall_disk(host))
        simulation.run_until(lambda: all(host.ledger.round == 3 for host in simulation.hosts), 200, "round 3")
        simulation.run_for(SETTINGS.request_timeout)
        (coordinator,) = simulation.find_hosts_with_role("coordinator")
        ballot = get_heartbeat(coordinator).ballot

        simulation.run_for(3 * SETTINGS.failure_timeout)
        assert not get_heartbeat(coordinator).has_quorum
        assert {get_heartbeat(host).ballot for host in simulation.hosts} == {ballot}
        simulation.finish()
