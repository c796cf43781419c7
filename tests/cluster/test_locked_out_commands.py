"""`recover` and `start` through peers that the running members have locked out."""

import pytest

from tests.cluster.admin_commands import run_as_admin
from tests.cluster.test_bootstrap import reimage_peers, save_images
from tests.cluster.workload import NO_COLLECT_TIMEOUT


@pytest.mark.parametrize("command", [("recover", "--yes"), ("start",)], ids=["recover", "start"])
def test_running_members_that_deny_the_asked_peer_are_not_taken_for_lost(create_workload, command):
    workload = create_workload(peer_count=7, site_count=7, collect_timeout=NO_COLLECT_TIMEOUT, start=False)
    fleet = workload.fleet
    reimaged, intact = fleet.names[:4], fleet.names[4:]
    image_directory = save_images(fleet)
    fleet.start(*fleet.names)
    workload.wait_until_voting(*fleet.names)
    saved_round = workload.run_rounds(2)
    assert run_as_admin(fleet, intact[0], "certificates", "renew").returncode == 0
    workload.wait_for_round(saved_round + 1, *intact)
    fleet.kill(*reimaged)
    reimage_peers(fleet, image_directory, *reimaged)
    fleet.start(*reimaged)
    for name in reimaged:
        workload.get_status(name)

    result = run_as_admin(fleet, reimaged[0], *command)

    assert result.returncode == 1 and "these members are running" in result.stderr, result
    assert all(name in result.stderr for name in intact)
    assert [workload.get_status(name).round for name in reimaged] == [None] * 4


@pytest.mark.parametrize("command", [("recover", "--yes"), ("start",)], ids=["recover", "start"])
def test_running_member_of_a_later_roster_is_not_taken_for_lost(create_workload, tmp_path, command):
    workload = create_workload(site_count=5, collect_timeout=NO_COLLECT_TIMEOUT, start=False)
    fleet = workload.fleet
    reimaged, replaced = fleet.names[:3], fleet.names[4]
    image_directory = save_images(fleet)
    fleet.start(*fleet.names)
    workload.wait_until_voting(*fleet.names)
    options = "--output-directory", tmp_path / "new", "--api-address", fleet.clients[replaced].address
    assert run_as_admin(fleet, reimaged[0], "certificates", "renew").returncode == 0
    assert run_as_admin(fleet, reimaged[0], "members", "replace", replaced, *options).returncode == 0
    fleet.kill(*fleet.names)
    reimage_peers(fleet, image_directory, *reimaged)
    reimage_peers(fleet, tmp_path / "new", replaced)
    fleet.start(*reimaged, replaced)
    for name in (*reimaged, replaced):
        workload.get_status(name)

    result = run_as_admin(fleet, reimaged[0], *command)

    assert result.returncode == 1 and "a later roster" in result.stderr, result
    assert [workload.get_status(name).round for name in reimaged] == [None] * 3
