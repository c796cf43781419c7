"""A removal finds every copy that it may lose, and ends with a commit or a refusal. In virtual time."""

import errno

import pytest

from hubfleet.distribution.placement import Placement
from hubfleet.errors import UnavailableError
from tests.simulation.test_archive_repair import REPAIR_SECONDS, corrupt_model, has_intact_model, run_fleet
from tests.simulation.test_membership import commit_change, submit_change
from tests.unit.core.builders import create_roster


def get_refusal(simulation, via, **fields):
    request = submit_change(simulation, via, **fields)
    simulation.run_until(lambda: request.round or request.error, 120, "the outcome of the change")
    assert request.round is None
    return str(request.error)


def test_stopped_substitute_with_the_last_intact_copy_is_not_removed():
    with run_fleet(*[1] * 11) as simulation:
        holders = simulation.list_round_holders(1)
        for host in holders[:3]:
            host.kill()
        simulation.run_until(
            lambda: len(simulation.list_round_holders(1)) > 5, REPAIR_SECONDS, "a third copy"
        )
        simulation.run_for(REPAIR_SECONDS)
        (substitute,) = set(simulation.list_round_holders(1)) - set(holders)
        substitute.kill()
        for host in holders[:3]:
            host.start()
        simulation.wait_for_round(simulation.history.latest_round + 1, holders)
        for host in holders:
            corrupt_model(simulation, host, 1)

        assert get_refusal(simulation, holders[0], removed=[substitute]).endswith("--accept-round-loss 1")


@pytest.mark.parametrize("fault", ["EIO", "ENOMEM", "flipped bits", "no source"])
def test_hand_over_replaces_a_holder_that_cannot_make_an_intact_copy(fault):
    with run_fleet(*[1] * 9) as simulation:
        leaving, *staying = simulation.list_round_holders(1)
        via = simulation.list_other_hosts([leaving, *staying])[0]
        for host in staying[:2]:
            if fault == "no source":
                corrupt_model(simulation, host, 1)
                host.peer.parts.history.fetch_model = raise_unavailable
            else:
                host.corrupt_reads(getattr(errno, fault, None), ("archive/",))

        commit_change(simulation, via, removed=[leaving])

        healthy = simulation.list_other_hosts(staying[:2])
        assert sum(has_intact_model(simulation, host, 1) for host in healthy) >= 3


async def raise_unavailable(*arguments, **options):
    raise UnavailableError("no holder can be reached")


@pytest.mark.parametrize("is_prompt", [True, False])
def test_interrupted_hand_over_is_resumed_only_while_its_verifications_are_recent(is_prompt):
    with run_fleet(*[1] * 5, round_count=30) as simulation:
        via, *_, leaving = simulation.hosts
        roster = via.ledger.build_roster(simulation.operator.sign_change(via, removed=[leaving]))
        for host in simulation.hosts:
            host.set_extra_disk_latency(0.2)

        async def advance_to_count(peer, pending_count):
            """Return the pending_count of the first report."""
            hand_over = peer.parts.archive.start_hand_over()
            first = report = await hand_over.advance(roster)
            while report.pending_count > pending_count:
                report = await hand_over.advance(roster)
            return first.pending_count

        simulation.call_peer(via, lambda peer: advance_to_count(peer, 10))
        simulation.run_for(5.0 if is_prompt else 120.0)

        first_count = simulation.call_peer(via, lambda peer: advance_to_count(peer, 0))
        assert first_count <= 12 if is_prompt else first_count > 20


def test_dead_box_of_a_large_fleet_has_a_small_share_of_the_rounds_verified():
    placement, rounds = Placement(create_roster(*[10] * 400)), range(10_000)
    may_have_copy = placement.build_copy_filter([7])

    selected = set(filter(may_have_copy, rounds))

    assert len(selected) < 0.03 * len(rounds)
    # With every other peer off, peer 7 is a holder of each round for which it can be one.
    assert selected == {number for number in rounds if placement.select_holders(number, (7).__eq__)}
