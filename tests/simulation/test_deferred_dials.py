"""No member counts as absent because of a dial that the asking peer has deferred."""

import pytest

from hubfleet.ledger.roster import Settings
from hubfleet.overlay.dial_backoff import DialBackoff
from simulator import Simulation
from simulator.config import FleetConfig, Site
from simulator.faults.replacements import create_model
from tests.simulation.test_membership import commit_change
from tests.simulation.test_model_memory import EXTRA_COUNT, limit_memory
from tests.simulation.test_recovery import collect_status
from tests.simulation.test_scenarios import start_fleet


def create_thin_config(*site_sizes):
    """All sites but the first have 1 Mbit/s."""
    sites = (Site(site_sizes[0], 100.0, 100.0), *(Site(size, 1.0, 1.0) for size in site_sizes[1:]))
    return FleetConfig(
        sites, Settings(round_period=20.0, collect_timeout=15.0), irregular_update_probability=0.0
    )


def power_off_hosts(simulation, hosts):
    """Dials to hosts then time out."""
    simulation.partition(hosts, simulation.list_other_hosts(hosts))
    for host in hosts:
        host.kill()


def defer_all_dials(simulation, monkeypatch):
    """Close the pooled connections between sites, which only a dial without a backoff can then replace."""
    monkeypatch.setattr(
        DialBackoff, "is_deferred", lambda self, peer_id: not self._context.is_in_site(peer_id)
    )
    for host in simulation.hosts:

        async def reset_connections(peer, site=host.site):
            for other in simulation.hosts:
                if other.site != site:
                    peer.components.context.messenger.reset_connection(other.id)

        simulation.call_peer(host, reset_connections)


def test_start_finds_the_running_members_of_a_thin_site_with_boxes_that_are_off():
    with Simulation(create_thin_config(3, 18)) as simulation:
        running, absent = simulation.hosts[:12], simulation.hosts[12:]
        simulation.partition(running, absent)
        for host in running:
            host.start()
        simulation.run_for(45.0)

        status = simulation.call_peer(running[0], lambda peer: peer.bootstrap.collect_start_status())

        assert set(status.process_ids) == {host.id for host in running}


def test_recovery_keeps_every_running_member_of_thin_sites():
    with Simulation(create_thin_config(16, 8, 8)) as simulation:
        start_fleet(simulation, 1)
        simulation.monitor.checkers.clear()
        power_off_hosts(simulation, simulation.hosts[:16])
        survivors = simulation.hosts[16:]
        simulation.run_for(60.0)

        for via in (survivors[0], survivors[-1]):
            assert list(collect_status(simulation, via).plan.survivors) == [host.id for host in survivors]


@pytest.mark.parametrize("operation", ["removal", "model"])
def test_change_asks_the_members_to_which_every_peer_defers_its_dials(monkeypatch, operation):
    with Simulation(create_thin_config(3, 8, 8)) as simulation:
        start_fleet(simulation)
        via, others = simulation.hosts[3], simulation.hosts[11:]
        defer_all_dials(simulation, monkeypatch)
        # The forwarded requests fail too.
        for host in simulation.hosts:
            messenger = host.peer.components.context.messenger

            async def fail_forward(forward, *arguments, send_forward=messenger._send_forward):
                if forward.type_name in ("PrepareChange", "PrepareSymbols", "ListRounds"):
                    raise ConnectionError("a hop has deferred its dial")
                return await send_forward(forward, *arguments)

            monkeypatch.setattr(messenger, "_send_forward", fail_forward)

        if operation == "removal":
            assert commit_change(simulation, via, removed=others[-1:])
        else:
            limit_memory(others, 5)
            request = simulation.operator.set_model(via, create_model(simulation, 0.5, EXTRA_COUNT))
            simulation.run_until(lambda: request.error, 30.0, "the refusal")
            assert "8 of the 19 members that answer lack the memory" in str(request.error)
