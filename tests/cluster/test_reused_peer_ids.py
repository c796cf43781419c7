"""Two branches of the history have each enrolled a box with the same peer id, and meet only through such a box."""

import shutil
import time
from contextlib import closing

import pytest

from hubfleet.errors import ConflictError
from hubfleet.ledger.roster import MIN_QUORUM_SIZE, Settings
from hubfleet.model.files import encode_weights
from tests.cluster.operated_fleet import OperatedFleet
from tests.cluster.workload import create_tensors, wait_until

SETTINGS = Settings(round_period=300.0, collect_timeout=180.0, heartbeat_interval=0.3)
SURVIVORS = ("north-1", "north-2")
LOST = tuple(f"south-{number}" for number in range(1, 6))

PROGRAM_WITH_CLOCK_AHEAD = (
    "python -c 'import runpy, time; seconds, nanoseconds = time.time, time.time_ns; "
    "time.time, time.time_ns = lambda: seconds() + 3600, lambda: nanoseconds() + 3600 * 10**9; "
    'runpy.run_module("hubfleet", run_name="__main__")\''
)


@pytest.fixture
def fleet(tmp_path):
    with closing(OperatedFleet(tmp_path, {"north": 3, "south": 5, "east": 2, "west": 1}, SETTINGS)) as fleet:
        yield fleet


def run_enrolment(fleet, command, running_names, added_names, output_directory, program="hubfleet"):
    """Run command through the first of running_names, with only those peers running."""
    fleet.start(*running_names)
    wait_until(
        lambda: fleet.clients[running_names[0]].get_status().heard_peer_count == len(running_names),
        f"{running_names} are connected",
    )
    fleet.run_script(
        f"{program} {command} --inventory {fleet.write_inventory('new.csv', added_names)} "
        f"--output-directory {output_directory}",
        HUBFLEET_PEER_DIRECTORY=str(fleet.get_peer_directory(running_names[0])),
    )
    wait_until(
        lambda: all(fleet.clients[name].get_status().roster_version for name in running_names),
        f"{running_names} have the new roster",
    )
    stop_peers(fleet, *running_names)


def join_fleet(fleet, output_directory, name, member_names):
    """Start member_names and the new peer name, and wait until they vote."""
    (fleet.directory / output_directory / name).rename(fleet.get_peer_directory(name))
    fleet.start(*member_names, name)
    wait_until(
        lambda: all(fleet.clients[item].get_status() for item in (*member_names, name)), "the peers run"
    )
    if len(member_names) < MIN_QUORUM_SIZE:
        wait_until(lambda: is_enrolled(fleet.clients[name]), f"{name} has the record that enrols it")
        fleet.run_script("hubfleet start", HUBFLEET_PEER_DIRECTORY=str(fleet.get_peer_directory(name)))
    fleet.wait_until_voting(*member_names, name)


def is_enrolled(client):
    try:
        return client.get_start_status()
    except ConflictError as error:
        if "no member yet" not in str(error):
            raise
        return False


def stop_peers(fleet, *names):
    for name in names:
        fleet.stop(name)


@pytest.mark.parametrize("is_recovered_first", [False, True])
@pytest.mark.parametrize(
    ("recovered_names", "lost_bridge"),
    [
        pytest.param(["east-1"], None, id="lost-peer-dials"),
        pytest.param(["east-1"], "east-2", id="unknown-lost-peer-dials"),
        pytest.param(["west-1", "east-2"], "east-2", id="new-member-dials"),
    ],
)
def test_lost_majority_is_suspended_through_a_new_member_with_a_reused_id(
    fleet, recovered_names, lost_bridge, is_recovered_first
):
    """Of the recovered fleet, only the first of recovered_names runs."""
    fleet.provision([*SURVIVORS, *LOST], encode_weights(create_tensors(0)))
    fleet.start(*SURVIVORS, *LOST)
    fleet.wait_until_voting(*SURVIVORS, *LOST)
    stop_peers(fleet, *SURVIVORS, *LOST)
    steps = [
        ("members add", LOST, ["east-1", "east-2"], "lost"),
        ("recover --yes --abandon-newer-history", SURVIVORS, recovered_names, "recovered"),
    ]
    for step in reversed(steps) if is_recovered_first else steps:
        run_enrolment(fleet, *step)

    def wait_until_suspended(names):
        wait_until(
            lambda: all(fleet.clients[name].get_status().suspension_reason for name in names),
            f"{names} are suspended",
        )

    if lost_bridge:
        join_fleet(fleet, "lost", lost_bridge, LOST)
        stop_peers(fleet, *LOST, lost_bridge)
    join_fleet(fleet, "recovered", recovered_names[0], SURVIVORS)
    stop_peers(fleet, *SURVIVORS)

    if lost_bridge:
        fleet.start(lost_bridge)
        wait_until_suspended([lost_bridge])
    fleet.start(*LOST)

    wait_until_suspended(LOST)
    assert fleet.clients[recovered_names[0]].get_status().suspension_reason is None


def start_with_new_peer_of_rival_recovery(fleet, is_rival_first):
    """Recover two disjoint sets of peers, and run one with east-1 of the other.

    Return the names of the running survivors, after they have had time to dial east-1.
    """
    survivors = LOST[:3]
    fleet.provision([*SURVIVORS, *LOST], encode_weights(create_tensors(0)))
    fleet.start(*SURVIVORS, *LOST)
    fleet.wait_until_voting(*SURVIVORS, *LOST)
    stop_peers(fleet, *SURVIVORS, *LOST)
    steps = [
        (survivors, ["east-1"], "own"),
        (SURVIVORS, ["east-1"], "rival", PROGRAM_WITH_CLOCK_AHEAD if is_rival_first else "hubfleet"),
    ]
    for step in reversed(steps) if is_rival_first else steps:
        run_enrolment(fleet, "recover --yes --abandon-newer-history", *step)
        if step is steps[1]:
            join_fleet(fleet, "rival", "east-1", SURVIVORS)
            stop_peers(fleet, *SURVIVORS, "east-1")
    fleet.start("east-1")
    fleet.start(*survivors)
    wait_until(lambda: all(fleet.clients[name].get_status() for name in survivors), "the survivors run")
    time.sleep(10 * SETTINGS.failure_timeout)
    return survivors


def test_abandoned_recovery_with_a_clock_ahead_does_not_suspend_a_later_one_of_its_admin_directory(fleet):
    survivors = start_with_new_peer_of_rival_recovery(fleet, is_rival_first=True)

    assert not any(fleet.clients[name].get_status().suspension_reason for name in survivors)
    fleet.wait_until_voting(*survivors)
    assert fleet.clients["east-1"].get_status().suspension_reason


def test_new_peer_of_a_recovery_by_removed_peers_stops_the_fleet_until_one_more_command(fleet):
    fleet.provision([*SURVIVORS, *LOST], encode_weights(create_tensors(0)))
    fleet.start(*SURVIVORS, *LOST)
    fleet.wait_until_voting(*SURVIVORS, *LOST)
    stop_peers(fleet, *SURVIVORS)
    fleet.run_script(
        f"hubfleet members remove {' '.join(SURVIVORS)} --accept-update-loss {','.join(SURVIVORS)}",
        HUBFLEET_PEER_DIRECTORY=str(fleet.get_peer_directory(LOST[0])),
    )
    stop_peers(fleet, *LOST)
    run_enrolment(fleet, "members add", LOST, ["east-1"], "own")
    run_enrolment(fleet, "recover --yes --abandon-newer-history", SURVIVORS, ["east-1"], "rival")
    join_fleet(fleet, "rival", "east-1", SURVIVORS)
    stop_peers(fleet, *SURVIVORS)

    fleet.start(*LOST)
    wait_until(
        lambda: all(fleet.clients[name].get_status().suspension_reason for name in LOST),
        "the fleet is suspended",
    )
    history = [view.record_hash for view in map(fleet.clients[LOST[0]].get_round, range(3))]

    output = fleet.run_script(
        "hubfleet recover --yes 2>&1 || hubfleet recover --yes --abandon-newer-history",
        HUBFLEET_PEER_DIRECTORY=str(fleet.get_peer_directory(LOST[0])),
    )

    assert "a later recovery has taken effect" in output and "locked out for good" not in output
    assert "Repeat any recent removal, replacement or certificate renewal" in output
    fleet.wait_until_voting(*LOST)
    assert [view.record_hash for view in map(fleet.clients[LOST[0]].get_round, range(3))] == history


def test_earlier_recovery_is_suspended_through_a_new_peer_of_a_later_one(fleet):
    survivors = start_with_new_peer_of_rival_recovery(fleet, is_rival_first=False)

    assert all(fleet.clients[name].get_status().suspension_reason for name in survivors)


@pytest.mark.parametrize("bridge", ["east-1", "west-1"])
def test_fork_is_reported_through_a_peer_with_a_reused_id(fleet, bridge):
    """The first roster is founded twice. east-1 has the lower key generation, and west-1 the higher one."""
    founders, peers_directory = ("north-1", "north-2", "north-3"), fleet.directory / "fleet" / "peers"
    fleet.provision(founders, encode_weights(create_tensors(0)))
    shutil.copytree(peers_directory, fleet.directory / "image")
    other_name = "west-1" if bridge == "east-1" else "east-1"
    for name in ("east-1", "west-1"):
        run_enrolment(fleet, "members add", founders, [name], "added")
        if name == bridge:
            join_fleet(fleet, "added", name, founders)
            stop_peers(fleet, *founders, name)
        (fleet.directory / name).mkdir()
        for founder in founders:
            (peers_directory / founder).rename(fleet.directory / name / founder)
            shutil.copytree(fleet.directory / "image" / founder, peers_directory / founder)
    for founder in founders:
        shutil.rmtree(peers_directory / founder)
        (fleet.directory / other_name / founder).rename(peers_directory / founder)
    join_fleet(fleet, "added", other_name, founders)

    fleet.start(bridge)

    def get_branch_peers(name):
        fork = fleet.clients[name].get_status().fork
        return fork and {branch.is_own: branch.peers for branch in fork.branches}

    expected = {True: sorted([*founders, other_name]), False: ["#3"]}
    wait_until(
        lambda: all(get_branch_peers(name) == expected for name in expected[True]),
        f"the branches are {expected}",
    )
    wait_until(lambda: get_branch_peers(bridge), f"{bridge} reports the fork")
    assert fleet.clients[bridge].get_status().fork.is_stopped
    fleet.wait_until_voting(*founders, other_name)

    output = fleet.run_script("hubfleet recover --yes")

    assert "Survivors: 4 of 4" in output and "Abandoned, with" not in output
    fleet.wait_until_voting(*founders, other_name)
    assert not fleet.clients[bridge].get_status().is_voter
