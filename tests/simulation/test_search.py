"""A cut-off peer that can reach one member only must still catch up within 60 s (promise P4)."""

import msgspec
import pytest

from hubfleet.overlay.search import NEWEST_COUNT
from tests.simulation.test_membership import commit_change, run_fleet


def add_many_members(simulation):
    commit_change(simulation, simulation.hosts[0], added_count=NEWEST_COUNT + 1)
    return simulation.hosts[-NEWEST_COUNT - 1]


def move_member(simulation):
    host = simulation.hosts[7]
    commit_change(simulation, host, updated=[msgspec.structs.replace(host.member, address="new.invalid:1")])
    return host


def select_known_member(simulation):
    return simulation.hosts[7]


@pytest.mark.parametrize("prepare_bridge", [add_many_members, move_member, select_known_member])
def test_cut_off_peer_catches_up_through_a_single_member(prepare_bridge):
    with run_fleet(*[4] * 14, spares=(0,) * (NEWEST_COUNT + 1), is_audited=False) as simulation:
        absent = simulation.hosts[20]
        others = [host for host in simulation.all_hosts if host is not absent]
        cut_id = simulation.partition([absent], others)
        simulation.wait_for_round(simulation.history.latest_round + 2)
        bridge = prepare_bridge(simulation)
        simulation.partition([absent], [host for host in others if host is not bridge])
        simulation.heal_partition(cut_id)
        round_number = simulation.history.latest_round

        assert simulation.wait_for_round(round_number, [absent]) < 35
