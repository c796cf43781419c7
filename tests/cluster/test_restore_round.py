"""`hubfleet restore-round` and the symbol margin of `hubfleet audit`, on real peers."""

import hashlib
import json
import subprocess
import sys
from pathlib import Path
from unittest.mock import Mock

import pytest

from hubfleet.cli import restore
from hubfleet.errors import PrunedError, UnavailableError
from tests.cluster.admin_commands import run_as_admin
from tests.cluster.test_archive_repair import wait_for_five_copies
from tests.cluster.workload import NO_COLLECT_TIMEOUT, TIMEOUT_SECONDS, WorkloadFactory, wait_until


def run_command(peer_directory: Path, *arguments: str) -> subprocess.CompletedProcess:
    command = [sys.executable, "-m", "hubfleet", *arguments, "--peer-directory", peer_directory]
    return subprocess.run(command, capture_output=True, text=True, timeout=4 * TIMEOUT_SECONDS)


def test_operator_restores_a_round_whose_holders_are_destroyed(create_workload: WorkloadFactory) -> None:
    workload = create_workload(peer_count=11, site_count=11, collect_timeout=NO_COLLECT_TIMEOUT)
    fleet = workload.fleet
    last_round = workload.run_rounds(5) - 3
    holders = [name for name, number in wait_for_five_copies(fleet, last_round) if number == 1]
    via = next(name for name in fleet.names if name not in holders)
    directory, client = fleet.get_peer_directory(via), fleet.clients[via]
    model_hash = client.get_round(1).model_hash
    wait_until(
        lambda: not any(list(store.path.glob("rounds/0000000001*")) for store in fleet.stores.values()),
        "only the holders have round 1",
    )
    assert "Symbol margin: 3 " in run_command(directory, "audit", "--all").stdout

    fleet.kill(*holders)
    for name in holders:
        fleet.stores[name].wipe()
    audit = run_command(directory, "audit", "--all", "--json")
    assert (audit.returncode, json.loads(audit.stdout)["symbol_margin"]) == (1, -2)

    restoration = run_command(directory, "restore-round", f"0-{last_round + 3}", "--json")
    assert restoration.returncode == 0, restoration.stderr
    results = [json.loads(line) for line in restoration.stdout.splitlines()]
    assert results[1]["is_restored"] and len(results[1]["holders"]) >= 3 and not results[-1]["is_restored"]
    assert hashlib.sha256(client.get_model_file(1)).hexdigest() == model_hash

    fleet.start(*holders)
    workload.run_rounds_until(lambda: all(map(workload.is_voting, holders)), "the fences end")
    workload.run_rounds(2)
    wait_until(lambda: "Symbol margin: 3 " in run_command(directory, "audit", "--all").stdout, "the refresh")
    workload.verify_history()
    for argument, message in (("999", "does not know round 999"), ("3-1", "ascending range")):
        result = run_command(directory, "restore-round", argument)
        assert result.returncode == 1 and message in result.stderr


def test_range_restores_the_records_of_expired_rounds_and_the_kept_models(
    create_workload: WorkloadFactory,
) -> None:
    workload = create_workload(peer_count=11, site_count=11, collect_timeout=NO_COLLECT_TIMEOUT)
    fleet = workload.fleet
    last_round = workload.run_rounds(8)
    copies = wait_for_five_copies(fleet, last_round - 3)
    holders = [name for name, number in copies if number == 1]
    via = next(name for name in fleet.names if name not in holders)
    directory, client = fleet.get_peer_directory(via), fleet.clients[via]
    views = [client.get_round(number) for number in range(last_round)]
    assert (
        run_as_admin(fleet, via, "members", "update", "--keep-rounds", 2, "--keep-every", 4).returncode == 0
    )
    workload.run_rounds(2)
    directories = [store.path / name for store in fleet.stores.values() for name in ("rounds", "symbols")]
    wait_until(
        lambda: not any(list(path.glob("0000000001*")) for path in directories),
        "round 1 has only the symbols of its record",
    )
    wait_until(lambda: "Symbol margin: 3 " in run_command(directory, "audit", "--all").stdout, "the symbols")

    fleet.kill(*holders)
    for name in holders:
        fleet.stores[name].wipe()
    restoration = run_command(directory, "restore-round", f"1-{last_round}", "--json")

    assert restoration.returncode == 0, restoration.stderr
    results = [json.loads(line) for line in restoration.stdout.splitlines()]
    assert [result["round"] for result in results] == list(range(1, last_round + 1))
    assert results[0]["is_restored"] and len(results[0]["holders"]) >= 3
    assert [client.get_round(view.round).record_hash for view in views] == [
        view.record_hash for view in views
    ]
    assert hashlib.sha256(client.get_model_file(4)).hexdigest() == views[4].model_hash


def test_range_skips_the_rounds_that_a_prune_has_deleted(
    monkeypatch: pytest.MonkeyPatch, capsys: pytest.CaptureFixture[str]
) -> None:
    client = Mock(**{"get_holders.return_value": ["a", "b", "c"]})
    client.restore_round.side_effect = [PrunedError("pruned"), PrunedError("pruned"), True]
    monkeypatch.setattr(restore.AdminClient, "from_peer_directory", lambda *arguments: client)

    restore.restore_rounds("1-3", Path())

    assert capsys.readouterr() == ("Round 3 is restored. Holders: 3.\n", "Skipped the pruned rounds 1-2.\n")


def test_timeout_is_shared_by_the_rounds_that_gain_no_holder(monkeypatch: pytest.MonkeyPatch) -> None:
    """In a fleet without a quorum, no round gains a holder."""
    client, delays = Mock(**{"get_holders.return_value": ["north-1"]}), []
    monkeypatch.setattr(restore.AdminClient, "from_peer_directory", lambda *arguments: client)
    monkeypatch.setattr(restore, "time", Mock(sleep=delays.append, monotonic=lambda: sum(delays)))

    with pytest.raises(UnavailableError, match=r"1-100\. .* quorum"):
        restore.restore_rounds("1-100", Path(), timeout=600.0)
    assert sum(delays) == 600.0
