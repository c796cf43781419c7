"""A round whose loss an operator has accepted is protected like any other once it has copies again."""

import re
from contextlib import contextmanager

import pytest

from hubfleet.errors import PrunedError, UnavailableError
from hubfleet.ledger.round_ranges import contains_round, parse_ranges
from tests.simulation.test_membership import PERIODIC, commit_change, retire_hosts, run_fleet, run_rounds
from tests.simulation.test_removal_checks import get_refusal


def list_named_ranges(simulation, via, leaving):
    match = re.search(r"--accept-round-loss (\S+)", get_refusal(simulation, via, removed=leaving))
    return tuple(parse_ranges(match[1])) if match else ()


@contextmanager
def run_fleet_with_accepted_loss(removed_count):
    """Stop the replicas of round 1 and remove some. Yield the fleet, the others, and an update of that round."""
    with run_fleet(*[1] * 12, settings=PERIODIC, is_audited=False) as simulation:
        run_rounds(simulation, 20)
        replicas, update_id = (
            simulation.list_round_replicas(1),
            simulation.history.views[1].updates[0].update_id,
        )
        leaving, via = replicas[:removed_count], simulation.list_other_hosts(replicas)[0]
        retire_hosts(leaving)
        for host in replicas[removed_count:]:
            host.kill()
        ranges, owners = list_named_ranges(simulation, via, leaving), tuple(host.id for host in leaving)
        assert contains_round(ranges, 1)
        commit_change(
            simulation, via, removed=leaving, abandoned_rounds=ranges, abandoned_update_owners=owners
        )
        yield simulation, replicas[removed_count:], update_id


@contextmanager
def run_fleet_with_stopped_replicas_of_a_repaired_round():
    with run_fleet_with_accepted_loss(1) as (simulation, stopped, update_id):
        for host in stopped:
            host.start()
        run_rounds(simulation, 10)
        replicas = simulation.list_round_replicas(1)
        assert len(replicas) == 5
        for host in replicas:
            host.kill()
        via = simulation.list_other_hosts(replicas)[-1]
        via.kill()  # This empties its caches.
        via.start()
        run_rounds(simulation, 2)
        yield simulation, via, replicas, update_id


def test_removal_names_a_round_that_has_regained_its_copies():
    with run_fleet_with_stopped_replicas_of_a_repaired_round() as (simulation, via, replicas, _):
        assert contains_round(list_named_ranges(simulation, via, replicas), 1)


def test_update_of_a_repaired_round_is_not_reported_as_gone_while_the_replicas_are_off():
    with (
        run_fleet_with_stopped_replicas_of_a_repaired_round() as (simulation, via, _, update_id),
        pytest.raises(UnavailableError),
    ):
        simulation.call_peer(via, lambda peer: peer.get_update(update_id))


def test_round_that_no_member_has_blocks_no_removal_and_its_updates_are_gone():
    with run_fleet_with_accepted_loss(5) as (simulation, _, update_id):
        via = simulation.hosts[0]
        commit_change(simulation, via, removed=simulation.hosts[-1:])

        with pytest.raises(PrunedError):
            simulation.call_peer(via, lambda peer: peer.get_update(update_id))
