"""What a peer answers before it knows the latest round: never an error that a client takes as final."""

import asyncio
import math

import pytest

from hubfleet.errors import InvalidUpdateError, UnavailableError
from hubfleet.ledger.roster import Settings
from simulator import FleetConfig, Simulation, create_sites
from tests.simulation.fleets import STALLABLE_OPTIONS, stall_downloads
from tests.simulation.test_scenarios import create_config, start_fleet


@pytest.mark.parametrize(
    ("send_request", "expected"),
    [
        (lambda peer: peer.get_round(3), lambda view: view.round == 3),
        (lambda peer: peer.get_model(3), len),
        (lambda peer: peer.submit_skip(3), lambda result: result is None),
    ],
    ids=["round", "model", "skip"],
)
def test_request_waits_for_the_store_to_open(send_request, expected):
    with Simulation(create_config(2, 2, 1)) as simulation:
        start_fleet(simulation, 4)
        host = simulation.hosts[0]
        host.kill()
        host.start()

        assert expected(simulation.call_peer(host, send_request))


def test_skip_of_an_unknown_round_is_refused_for_good_only_with_a_quorum():
    with Simulation(create_config(2, 2, 1)) as simulation:
        start_fleet(simulation, 2)
        host = simulation.hosts[0]
        with pytest.raises(InvalidUpdateError, match="in the future"):
            simulation.call_peer(host, lambda peer: peer.submit_skip(100))

        for other in simulation.list_other_hosts([host]):
            other.kill()
        simulation.run_until(lambda: host.get_status().state == "isolated", 60, "the isolation")

        with pytest.raises(UnavailableError, match="hears no quorum"):
            simulation.call_peer(host, lambda peer: peer.submit_skip(100))


@pytest.mark.parametrize("is_deleted", [False, True])
def test_damage_to_the_latest_round_in_the_archive_fences_a_peer_that_has_just_caught_up(is_deleted):
    """The state file names that round only from the next promise on."""
    with Simulation(FleetConfig(create_sites(5), Settings(), **STALLABLE_OPTIONS)) as simulation:
        host, *others = simulation.hosts
        simulation.start_all()
        simulation.wait_for_round(1, simulation.hosts)
        with stall_downloads(simulation, host):
            simulation.wait_for_round(2, others)
            simulation.run_for(10)
            assert (host.ledger.round, host.get_status().round) == (2, 1)
        simulation.run_until(lambda: 2 in host.peer.components.store.archived_rounds, 30, "the archive copy")
        simulation.run_for(5)
        host.kill()
        sha256 = simulation.history.reports[2].model_hash
        damage_file = host.disk.files.remove if is_deleted else host.flip_bit
        host._mark_damaged()
        damage_file(f"archive/{2:010}-{sha256}.safetensors")
        simulation.partition([host], others)
        host.start()
        simulation.run_for(30)

        assert host.get_status().fence_reason == "round 2 is missing or damaged"
        simulation.finish()


def test_deleted_model_of_a_vote_fences_no_peer_that_holds_a_later_round():
    """A crash can come after that deletion, and before the state file forgets the vote."""
    with Simulation(create_config(3, 3, 3)) as simulation:
        start_fleet(simulation, 1)
        host, voted_rounds = simulation.hosts[0], []
        state, store = host.peer.components.state, host.peer.components.store
        write_state = state._write

        async def write_only_records_after_a_vote():
            acceptor = state.acceptor
            while voted_rounds:
                await store.save_commit(host.ledger.commit)
                await asyncio.sleep(0.1)
            await write_state()
            if acceptor.vote and acceptor is state.acceptor:
                voted_rounds.append(acceptor.round)

        state._write = write_only_records_after_a_vote
        simulation.run_until(lambda: voted_rounds, 120, "a vote")
        # Without a write of its state file, host holds the later rounds but reports none.
        (checker,) = (item for item in simulation.monitor.checkers if item.name == "P4")
        checker.timeouts[host] = math.inf
        disseminator = host.peer.components.disseminator
        simulation.run_until(lambda: disseminator.held_round >= voted_rounds[0] + 3, 600, "the later rounds")
        simulation.partition([host], simulation.hosts[1:])
        simulation.call_peer(host, lambda peer: store.remove_round(voted_rounds[0]))
        host.kill()
        host.start()
        simulation.run_for(5)

        assert host.get_status().fence_reason is None
