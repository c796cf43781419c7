"""A removed box that still runs leaves its site's link to the members."""

from hubfleet.ledger.roster import Settings
from simulator import FleetConfig, Simulation, create_sites
from simulator.link_costs import HANDSHAKE_BYTES
from simulator.network import NetworkInterface
from tests.simulation.test_catch_up_deadline import commit_change


def test_removed_box_spends_under_a_tenth_of_the_thinnest_link_on_handshakes(monkeypatch):
    dial_targets, connect = [], NetworkInterface.connect
    with Simulation(FleetConfig(create_sites(3, 4, 4, 4), Settings(60.0, 10.0))) as simulation:
        removed, via = simulation.hosts[0], simulation.hosts[-1]

        async def record_dial(interface, peer_id, *arguments):
            if interface.peer_id == removed.id and peer_id >= 3:
                dial_targets.append(peer_id)
            return await connect(interface, peer_id, *arguments)

        simulation.start_all()
        simulation.wait_for_round(1, simulation.hosts)
        removed.lose_power()  # One that receives the record of its removal stops by itself.
        commit_change(simulation, via, removed=[removed], abandoned_update_owners=(removed.id,))
        removed.start()
        simulation.run_for(30)
        monkeypatch.setattr(NetworkInterface, "connect", record_dial)

        for _ in range(12):
            simulation.run_for(10)
            assert removed.get_status().denial_reason

        assert 0 < len(dial_targets) * HANDSHAKE_BYTES / 120 < 128_000 / 8 / 10
