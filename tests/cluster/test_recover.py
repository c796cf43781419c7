"""The procedures of docs/runbooks.md, on real peers."""

import itertools
import shutil
import subprocess
import time
from contextlib import ExitStack
from functools import partial
from pathlib import Path

import pytest

from hubfleet import Client
from hubfleet.cluster.ports import LOOPBACK_HOST, reserve_ports
from hubfleet.errors import InvalidUpdateError, UnavailableError
from hubfleet.views import RoundView
from tests.cluster.admin_commands import (
    copy_admin_with_other_key,
    parse_lines,
    run_as_admin,
    run_through_peer,
)
from tests.cluster.workload import NO_COLLECT_TIMEOUT, TIMEOUT_SECONDS, Workload, WorkloadFactory, wait_until
from tests.compatibility.stored_fleet import build_command


def record_history(workload: Workload) -> list[RoundView]:
    workload.run_rounds(3)
    views, fleet = workload.verify_history(), workload.fleet
    wait_until(lambda: all(len(fleet.clients[name].get_holders(0)) >= 3 for name in fleet.names), "archived")
    return views


def assert_history_is_kept(workload: Workload, views: list[RoundView]) -> None:
    """The survivors replace the lost copies in the background, and the audit requires 3 of each round."""
    client = workload.fleet.clients[workload.fleet.list_running()[0]]
    wait_until(lambda: all(len(client.get_holders(view.round)) >= 3 for view in views), "repaired")
    hashes = [view.record_hash for view in workload.verify_history()]
    assert hashes[: len(views)] == [view.record_hash for view in views]


def destroy_peers(workload: Workload, *names: str) -> None:
    workload.fleet.kill(*names)
    for name in names:
        workload.fleet.stores[name].wipe()


def test_survivors_continue_and_a_returning_majority_is_suspended(create_workload: WorkloadFactory) -> None:
    workload = create_workload(peer_count=7, site_count=7, collect_timeout=NO_COLLECT_TIMEOUT)
    fleet = workload.fleet
    survivors, lost = fleet.names[:3], fleet.names[3:]
    views = record_history(workload)
    last_round = views[-1].round
    result = run_as_admin(fleet, survivors[0], "recover", "--yes")
    assert result.returncode == 1 and "needs no recovery" in result.stderr
    fleet.kill(*lost)
    pending_id = workload.submit_update(survivors[1], last_round)

    result = run_as_admin(fleet, survivors[0], "recover")
    assert "Survivors: 3 of 7" in result.stdout and "Nothing has changed" in result.stdout, result
    options = "--yes", "--admin-directory", copy_admin_with_other_key(fleet)
    result = run_through_peer(fleet, survivors[0], "recover", *options)
    assert result.returncode == 1 and "not signed with this fleet's admin key" in result.stderr
    assert [workload.get_status(name).suspension_reason for name in survivors] == [None] * 3

    [report] = parse_lines(run_as_admin(fleet, survivors[0], "recover", "--yes", "--json"))

    assert (report["round"], report["survivors"], report["removed"]) == (last_round + 1, survivors, lost)
    assert (report["missing_rounds"], report["is_history_complete"]) == ([], False)
    workload.wait_until_voting(*survivors)
    workload.run_rounds(2)
    assert fleet.clients[survivors[2]].get_update_status(pending_id).state == "committed"
    assert_history_is_kept(workload, views)

    # The old majority runs alone for a while, and commits a longer history than the recovered one.
    recovered_views = workload.verify_history()
    fleet.stop(*survivors)
    fleet.start(*lost)
    workload.wait_until_voting(*lost)
    old_side = Workload(fleet)
    old_round = old_side.run_rounds(6)
    assert old_round > recovered_views[-1].round
    fleet.start(*survivors)

    def is_suspended(name: str) -> bool:
        return "lacks the recovery" in (workload.get_status(name).suspension_reason or "")

    wait_until(lambda: all(map(is_suspended, lost)), "the old side is suspended")
    workload.wait_until_voting(*survivors)
    assert workload.wait_for_round(0, *survivors) == recovered_views[-1].round
    workload.run_rounds(2, survivors)
    fleet.kill(*fleet.names)
    fleet.start(*lost)  # They stay suspended, also out of the survivors' reach.
    time.sleep(3 * fleet.settings.failure_timeout)
    assert all(is_suspended(name) and workload.get_status(name).round is None for name in lost)
    fleet.kill(*lost)
    fleet.start(*survivors)
    workload.wait_until_voting(*survivors)
    assert_history_is_kept(workload, recovered_views)
    parse_lines(run_through_peer(fleet, survivors[0], "audit", "--all", "--json"))


def test_three_peers_continue_after_one_is_wiped(create_workload: WorkloadFactory) -> None:
    workload = create_workload(peer_count=3, collect_timeout=NO_COLLECT_TIMEOUT)
    fleet, wiped = workload.fleet, workload.fleet.names[0]
    views = record_history(workload)
    destroy_peers(workload, wiped)
    result = run_as_admin(fleet, fleet.names[1], "recover", "--yes")
    assert result.returncode == 1 and "2 of 3 members answer" in result.stderr
    fleet.start(wiped)
    assert wait_until(lambda: workload.get_status(wiped).fence_reason, "the wiped peer is fenced")

    [report] = parse_lines(run_as_admin(fleet, wiped, "recover", "--yes", "--json"))

    assert (report["removed"], report["missing_rounds"], report["is_history_complete"]) == ([], [], True)
    workload.wait_until_voting(*fleet.names)
    workload.run_rounds(2)
    wait_until(
        lambda: all(fleet.stores[wiped].has_model(view.round, view.model_hash) for view in views),
        "the archive is repaired",
    )
    assert_history_is_kept(workload, views)


def test_one_survivor_continues_with_new_peers(create_workload: WorkloadFactory, tmp_path: Path) -> None:
    workload = create_workload(collect_timeout=NO_COLLECT_TIMEOUT)
    fleet = workload.fleet
    survivor, replaced, *others = fleet.names
    views = record_history(workload)
    destroy_peers(workload, replaced, *others)
    with pytest.raises(UnavailableError):  # It is on one disk, and so may still be included.
        workload.submit_update(survivor, views[-1].round, timeout=0)

    with ExitStack() as stack:
        addresses = [f"{LOOPBACK_HOST}:{port}" for port in stack.enter_context(reserve_ports(4))]
        rows = [f"{name},new,{addresses.pop()},{addresses.pop()}" for name in (replaced, "added")]
        (tmp_path / "new.csv").write_text("\n".join(["name,site,address,api_address", *rows]))

        result = run_as_admin(
            fleet, survivor, "recover", "--inventory", tmp_path / "new.csv", "--yes", "--json"
        )

        [report] = parse_lines(result)
        assert (report["survivors"], report["added"]) == ([survivor], [replaced, "added"])
        for directory in report["directories"]:
            process = stack.enter_context(subprocess.Popen(build_command("run", directory)))
            stack.callback(process.kill)
            fleet.clients[Path(directory).name] = Client.from_peer_directory(directory)
        fleet.names.append("added")
        names = [survivor, replaced, "added"]
        for name in names:
            workload.get_status(name)
        fleet.bootstrap_fleet(survivor)
        workload.wait_until_voting(*names)
        workload.submit_update(survivor, views[-1].round)
        last_round = workload.run_rounds(2, names)
        assert sorted(fleet.clients["added"].get_round(last_round).voters) == sorted(names)
        wait_until(lambda: len(fleet.clients["added"].get_holders(1)) == 3, "the new peers hold old rounds")
        assert_history_is_kept(workload, views)


def test_round_without_a_surviving_copy_is_reported_and_can_be_restored(
    create_workload: WorkloadFactory,
) -> None:
    workload = create_workload(peer_count=9, site_count=9, collect_timeout=NO_COLLECT_TIMEOUT)
    fleet = workload.fleet
    workload.run_rounds(4)
    views = workload.verify_history()

    def list_holders() -> list[str]:
        return [name for name in fleet.names if fleet.stores[name].has_model(1, views[1].model_hash)]

    wait_until(lambda: len(list_holders()) == 5, "only the archive holders have round 1")
    lost = list_holders()
    fleet.kill(*lost)
    survivors = fleet.list_running()

    [report] = parse_lines(run_as_admin(fleet, survivors[0], "recover", "--yes", "--json"))

    assert 1 in report["missing_rounds"]
    workload.wait_until_voting(*survivors)
    with pytest.raises(UnavailableError, match="round 1"):
        fleet.clients[survivors[0]].get_model_file(1, views[1].model_hash)
    fleet.stop(survivors[1])
    for round_number, name in itertools.product(report["missing_rounds"], lost):
        for path in fleet.stores[name].path.glob(f"archive/{round_number:010d}*"):
            shutil.copy(path, fleet.stores[survivors[1]].path / "archive")
    fleet.start(survivors[1])
    workload.wait_until_voting(*survivors)
    wait_until(lambda: set(survivors) <= set(list_holders()), "every survivor holds round 1")
    assert_history_is_kept(workload, views)


def test_client_names_the_abandoned_model_that_it_trained_on(create_workload: WorkloadFactory) -> None:
    workload = create_workload(peer_count=7, site_count=7, collect_timeout=NO_COLLECT_TIMEOUT)
    fleet = workload.fleet
    wiped, *stale = survivors = fleet.names[:3]
    workload.run_rounds(1)
    fleet.stop(*stale)
    base_round = workload.run_rounds(3)
    client = Client.from_peer_directory(fleet.get_peer_directory(wiped))
    abandoned = client.wait_for_model(base_round, TIMEOUT_SECONDS)
    destroy_peers(workload, *fleet.list_running())
    fleet.start(*survivors)
    for name in survivors:
        workload.get_status(name)
    assert run_as_admin(fleet, stale[0], "recover", "--yes").returncode == 0
    workload.wait_until_voting(*survivors)
    workload.wait_for_round(2, *survivors)
    for number in range(2, base_round):
        fleet.clients[wiped].wait_for_model(number, TIMEOUT_SECONDS)
        workload.run_rounds(1)
    delta = workload.create_update(wiped, base_round).delta
    submit_delta = partial(client.submit_update, delta, base_round=base_round, sample_count=1)
    # An evaluation in the same program gets the current model while the training is still running.
    assert client.wait_for_model(base_round, TIMEOUT_SECONDS).model_hash != abandoned.model_hash

    for _ in range(2):
        with pytest.raises(InvalidUpdateError, match="abandoned"):
            submit_delta(timeout=TIMEOUT_SECONDS)

    client.get_model_file(base_round)
    assert submit_delta(timeout=TIMEOUT_SECONDS)
