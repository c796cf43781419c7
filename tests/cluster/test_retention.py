"""`hubfleet prune`, the archive after a removal, and a low disk, on real peers."""

import subprocess
from collections.abc import Callable
from pathlib import Path

import pytest

from hubfleet.errors import InvalidUpdateError, PrunedError
from hubfleet.views import RoundView
from testbed.fleet import Fleet
from tests.cluster.admin_commands import (
    copy_admin_with_other_key,
    parse_lines,
    run_as_admin,
    run_through_peer,
)
from tests.cluster.test_stores import mount_tmpfs  # noqa: F401
from tests.cluster.workload import NO_COLLECT_TIMEOUT, WorkloadFactory, wait_until


def list_stored_rounds(fleet: Fleet, name: str) -> set[int]:
    store_path = fleet.stores[name].path
    return {int(path.name[:10]) for item in ("rounds", "archive") for path in (store_path / item).iterdir()}


def count_copies(fleet: Fleet, views: list[RoundView], names: list[str]) -> set[int]:
    return {
        sum(fleet.stores[name].has_model(view.round, view.model_hash) for name in names) for view in views
    }


def test_prune_removes_rounds_everywhere_and_nothing_else(
    create_workload: WorkloadFactory, tmp_path: Path
) -> None:
    workload = create_workload(collect_timeout=NO_COLLECT_TIMEOUT, max_staleness=3)
    fleet = workload.fleet
    first, second, *_, absent = fleet.names
    client = fleet.clients[second]
    workload.run_rounds(2)
    fleet.stop(absent)
    workload.run_rounds(7)
    views = workload.verify_history()

    result = run_as_admin(fleet, first, "prune", "--before", views[-1].round + 1, "--yes")
    assert result.returncode == 1 and "the latest round cannot be pruned" in result.stderr
    options = "--before", 5, "--yes", "--admin-directory", copy_admin_with_other_key(fleet)
    result = run_through_peer(fleet, first, "prune", *options)
    assert result.returncode == 1 and "not signed with this fleet's admin key" in result.stderr
    assert "would remove rounds 0 to 4" in run_as_admin(fleet, first, "prune", "--before", 5).stdout
    assert client.get_status().oldest_round == 0

    [report] = parse_lines(run_as_admin(fleet, first, "prune", "--before", 5, "--yes", "--json"))

    assert (report["oldest_round"], report["round_count"]) == (5, 5)
    workload.wait_for_round(report["round"], *fleet.list_running())
    assert min(list_stored_rounds(fleet, absent)) == 0
    fleet.start(absent)
    wait_until(
        lambda: min(min(list_stored_rounds(fleet, name)) for name in fleet.names) == 5, "all have pruned"
    )
    for name in (second, absent):
        for request in (fleet.clients[name].get_round, fleet.clients[name].get_holders):
            with pytest.raises(PrunedError, match="the oldest round is 5") as error:
                request(4)
            assert error.value.http_status == 410
    with pytest.raises(PrunedError):
        client.get_model_file(4, views[4].model_hash)
    with pytest.raises(PrunedError):  # Not "expired": it was committed.
        client.get_update_status(views[4].updates[0].update_id)
    with pytest.raises(PrunedError):  # A repetition of a committed update, and other content, look alike.
        workload.submit_update(second, 2)
    for base_round in (2, 4):
        with pytest.raises(InvalidUpdateError, match="expired"):
            workload.submit_update(absent, base_round)
    for view in views[5:]:
        assert client.get_round(view.round).record_hash == view.record_hash
        assert {client.get_update_status(update.update_id).round for update in view.updates} == {view.round}

    assert parse_lines(run_through_peer(fleet, absent, "rounds", "--json"))[0]["round"] == 5
    assert min(row["round"] for row in parse_lines(run_through_peer(fleet, absent, "updates", "--json"))) == 5
    [audit] = parse_lines(run_through_peer(fleet, absent, "audit", "--all", "--json"))
    assert (audit["first_round"], audit["record_count"]) == (5, audit["last_round"] - 4)
    result = run_through_peer(fleet, absent, "export", "--round", 4, "-o", tmp_path / "model")
    assert result.returncode == 1 and "pruned" in result.stderr and not (tmp_path / "model").exists()
    assert "Nothing to prune" in run_as_admin(fleet, first, "prune", "--before", 2, "--yes").stdout
    fleet.kill(absent)
    fleet.start(absent)
    workload.wait_until_voting(absent)


def test_copies_of_removed_holders_are_repaired(create_workload: WorkloadFactory) -> None:
    workload = create_workload(peer_count=9, site_count=9, collect_timeout=NO_COLLECT_TIMEOUT)
    fleet = workload.fleet
    workload.run_rounds(8)
    views = workload.verify_history()[:5]
    wait_until(lambda: count_copies(fleet, views, fleet.names) == {5}, "only the holders have the rounds")
    staying, leaving = fleet.names[:6], fleet.names[6:]
    assert count_copies(fleet, views, leaving) != {0}

    parse_lines(run_as_admin(fleet, staying[0], "members", "remove", *leaving, "--json"))

    wait_until(lambda: count_copies(fleet, views, staying) == {5}, "five staying peers hold each round")
    fleet.kill(*leaving)
    workload.verify_history()


def resize_tmpfs(path: Path, size: str) -> None:
    subprocess.run(["mount", "-o", f"remount,size={size}", path], check=True)


def test_low_disk_is_reported_and_its_copies_move(
    create_workload: WorkloadFactory,
    mount_tmpfs: Callable[[Path], None],  # noqa: F811
) -> None:
    workload = create_workload(peer_count=6, site_count=6, start=False, collect_timeout=NO_COLLECT_TIMEOUT)
    fleet = workload.fleet
    *others, victim = fleet.names
    data_path = fleet.stores[victim].path
    mount_tmpfs(data_path)
    resize_tmpfs(data_path, "600m")
    (data_path / "unused").touch()
    fleet.start(*fleet.names)
    workload.wait_until_voting(*fleet.names)
    workload.run_rounds(8)
    views = workload.verify_history()[:6]
    wait_until(lambda: count_copies(fleet, views, fleet.names) == {5}, "only the holders have the rounds")
    assert 1 in count_copies(fleet, views, [victim])
    assert not workload.get_status(victim).is_disk_low

    resize_tmpfs(data_path, "200m")

    wait_until(lambda: count_copies(fleet, views, [victim]) == {0}, "the low disk has no old round")
    assert count_copies(fleet, views, others) == {5}
    status = workload.get_status(victim)
    assert (status.is_disk_low, status.is_voter, status.storage_error) == (True, True, None)
    assert 150 * 2**20 < status.free_disk_bytes < 200 * 2**20
    assert "\nhubfleet_disk_low 1" in fleet.clients[victim].get_metrics()
    assert "low disk" in (fleet.directory / "logs" / f"{victim}.log").read_text()
    last_round = workload.run_rounds(4)
    assert not list(data_path.glob(f"archive/{last_round - 1:010d}*"))

    resize_tmpfs(data_path, "600m")

    wait_until(lambda: 1 in count_copies(fleet, views, [victim]), "the peer holds old rounds again")
    assert not workload.get_status(victim).is_disk_low
    workload.verify_history()
