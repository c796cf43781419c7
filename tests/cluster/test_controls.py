"""Pins, config, the pause and signing keys, through the commands, on real processes."""

import hashlib
import json
import subprocess
from contextlib import suppress

from hubfleet.api.admin_client import AdminClient
from tests.cluster.admin_commands import (
    copy_admin_with_other_key,
    parse_lines,
    run_as_admin,
    run_through_peer,
)
from tests.cluster.workload import wait_until
from tests.compatibility.stored_fleet import build_command


def read_served_round(fleet, name):
    """Return None unless model.json describes model.safetensors."""
    path = fleet.stores[name].path
    with suppress(FileNotFoundError):
        description = json.loads((path / "model.json").read_text())
        if hashlib.sha256((path / "model.safetensors").read_bytes()).hexdigest() == description["model_hash"]:
            assert description["model_hash"] == fleet.clients[name].get_round(description["round"]).model_hash
            return description["round"]
    return None


def wait_for_served_round(fleet, round_number, names):
    for name in names:
        wait_until(lambda: read_served_round(fleet, name) == round_number, f"{name} serves {round_number}")  # noqa: B023


def commit(fleet, *arguments):
    (result,) = parse_lines(run_as_admin(fleet, fleet.names[0], *arguments, "--json"))
    return result["round"]


def assert_refused(result, text):
    assert (result.returncode, result.stdout) == (1, ""), result
    assert text in result.stderr.splitlines()[-1]
    assert "Traceback" not in result.stderr


def get_site(fleet):
    site = fleet.clients[fleet.names[-1]].get_status().site
    return site, [name for name in fleet.names if fleet.clients[name].get_status().site == site]


def test_pin_holds_through_training_a_restart_and_a_wipe(create_workload):
    workload = create_workload(peer_count=8)
    fleet = workload.fleet
    site, site_names = get_site(fleet)
    other_names = [name for name in fleet.names if name not in site_names]
    workload.run_rounds(7)

    assert commit(fleet, "model", "pin", 2)
    wait_for_served_round(fleet, 2, fleet.names)
    assert commit(fleet, "model", "pin", 2) is None
    assert commit(fleet, "model", "pin", 4, "--site", site)
    wait_for_served_round(fleet, 4, site_names)
    listing = run_through_peer(fleet, site_names[0], "members").stdout
    assert f"Round 2 is pinned for all sites.\nRound 4 is pinned for {site}.\n" in listing

    restarted, wiped = other_names[-2:]
    fleet.kill(restarted, wiped)
    inode = (fleet.stores[restarted].path / "model.safetensors").stat().st_ino
    fleet.stores[wiped].wipe()
    workload.run_rounds(2)
    fleet.start(restarted, wiped)
    assert wait_until(lambda: read_served_round(fleet, wiped), "the wiped box serves a model") == 2
    workload.wait_until_voting(*fleet.names)
    workload.run_rounds(2)
    statuses = [workload.get_status(name) for name in other_names]
    assert {(status.served_round, status.pinned_round) for status in statuses} == {(2, 2)}
    assert (fleet.stores[restarted].path / "model.safetensors").stat().st_ino == inode

    (fleet.stores[restarted].path / "model.safetensors").write_bytes(b"overwritten")
    workload.run_rounds()
    wait_for_served_round(fleet, 2, [restarted])

    assert commit(fleet, "model", "unpin", "--site", site)
    wait_for_served_round(fleet, 2, site_names)
    assert commit(fleet, "model", "unpin")
    latest_round = workload.run_rounds()
    for name in fleet.names:
        wait_until(lambda: (read_served_round(fleet, name) or 0) >= latest_round, "the latest round")  # noqa: B023
    workload.verify_history()


def test_invalid_commands_change_nothing(create_workload, tmp_path):
    workload = create_workload()
    fleet, name = workload.fleet, workload.fleet.names[0]
    workload.run_rounds(4)
    commit(fleet, "prune", "--before", 2, "--yes")
    commit(fleet, "model", "pin", 3)
    (tmp_path / "text.key").write_text("no key")

    for arguments, text in (
        (("model", "pin", 10**6), "round 1000000"),
        (("model", "pin", 1), "pruned"),
        (("model", "pin", 2, "--site", "nowhere"), "no site is named 'nowhere'"),
        (("model", "unpin", "--site", ""), "no site is named ''"),
        (
            ("model", "pin", 2, "--signing-key", tmp_path / "text.key"),
            "not an unencrypted elliptic-curve key",
        ),
        (("model", "pin", 2, "--signing-key", tmp_path / "missing.key"), "cannot read"),
        (("prune", "--before", 4, "--yes"), "round 3 is pinned"),
        (("prune", "--before", 4), "round 3 is pinned"),
        (("config", "set", "rate"), "KEY=VALUE"),
        (("config", "set", f"rate={2**64}"), "64 bits"),
        (("config", "set", "text=" + "x" * 5000), "the limit is 4096"),
        (("config", "unset", "rate"), "'rate' is not set"),
        (("keys", "revoke", "job"), "no signing key is named 'job'"),
        (("keys", "issue", "job", "--output", tmp_path / "text.key"), "File exists"),
    ):
        assert_refused(run_as_admin(fleet, name, *arguments), text)
    assert_refused(run_through_peer(fleet, name, "model", "unpin"), "--admin-directory or --signing-key")
    other_admin = copy_admin_with_other_key(fleet)
    assert_refused(
        run_through_peer(fleet, name, "model", "unpin", "--admin-directory", other_admin), "admin key"
    )

    assert workload.get_status(name).roster_version == 2
    assert (tmp_path / "text.key").read_text() == "no key"


def test_signing_key_signs_pins_and_config_until_it_is_revoked(create_workload, tmp_path):
    workload = create_workload()
    fleet, name, key_path = workload.fleet, workload.fleet.names[1], tmp_path / "job.key"
    workload.run_rounds(2)
    commit(fleet, "keys", "issue", "job", "--output", key_path)
    assert key_path.stat().st_mode & 0o777 == 0o600

    for arguments in (("model", "pin", 1), ("config", "set", "rate=0.5")):
        assert parse_lines(run_through_peer(fleet, name, *arguments, "--signing-key", key_path, "--json"))[0][
            "round"
        ]
    assert parse_lines(run_through_peer(fleet, name, "keys", "list", "--json")) == [{"name": "job"}]
    workload.wait_for_round(commit(fleet, "keys", "revoke", "job"), name)
    assert_refused(run_through_peer(fleet, name, "model", "unpin", "--signing-key", key_path), "revoked")

    wiped = fleet.names[-1]  # It verifies the log, with the changes of the revoked key.
    fleet.kill(wiped)
    fleet.stores[wiped].wipe()
    fleet.start(wiped)
    wait_for_served_round(fleet, 1, fleet.names)
    assert fleet.clients[wiped].wait_for_model(timeout=30).config == {"rate": 0.5}


def test_config_applies_from_one_base_round_with_overrides(create_workload):
    workload = create_workload()
    fleet = workload.fleet
    site, site_names = get_site(fleet)
    values = {"rate": 0.01, "epochs": 2, "is_frozen": False, "name": "Süd = 1", "id": "7", "limit": "NaN"}
    arguments = "rate=1e-2", "epochs=2", "is_frozen=false", "name=Süd = 1", 'id="7"', "limit=NaN"

    first_round = commit(fleet, "config", "set", *arguments)
    second_round = commit(fleet, "config", "set", "rate=0.5", "--site", site)
    assert commit(fleet, "config", "set", "epochs=2") is None
    third_round = commit(fleet, "config", "unset", "epochs")
    workload.wait_for_round(third_round, *fleet.names)

    for name in fleet.names:
        client, override = fleet.clients[name], {"rate": 0.5} if name in site_names else {}
        configs = []
        for number in (first_round - 1, first_round, second_round):
            with client._open_response("GET", f"/v1/rounds/{number}/model") as (response, _):
                configs.append(json.loads(response.getheader("Hubfleet-Config")))
        assert configs == [{}, values, values | override]
        assert client.wait_for_model().config | {"epochs": 2} == values | override
        assert "epochs" not in client.wait_for_model().config
    rows = parse_lines(run_through_peer(fleet, fleet.names[0], "config", "show", "--json"))
    assert (len(rows), rows[-1]) == (6, {"site": site, "key": "rate", "value": 0.5})


def test_follow_prints_each_round_once_across_a_restart(create_workload):
    workload = create_workload()
    fleet, name = workload.fleet, workload.fleet.names[0]
    arguments = "rounds", "--follow", "--json", "--first-round", 1, "--last-round", 6
    command = build_command(*arguments, "--peer-directory", fleet.get_peer_directory(name))
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        try:
            workload.run_rounds()
            lines = [process.stdout.readline()]
            fleet.kill(name)
            workload.run_rounds(2)
            fleet.start(name)
            workload.run_rounds(3)
            lines += process.stdout.readlines()
            assert process.wait(30) == 0
        finally:
            process.kill()
    views = [json.loads(line) for line in lines]
    assert [(view["round"], view["evaluated_round"]) for view in views] == [(n, n - 1) for n in range(1, 7)]


def list_stored_rounds(fleet, pattern):
    paths = (path for name in fleet.names for path in fleet.stores[name].path.glob(f"*/{pattern}"))
    return {int(path.name[:10]) for path in paths}


def test_retention_keeps_pins_multiples_and_all_records(create_workload):
    workload = create_workload(peer_count=11, keep_rounds=4, keep_every=5)
    fleet, client = workload.fleet, workload.fleet.clients[workload.fleet.names[0]]
    pinned_round = workload.run_rounds(2)
    if pinned_round % 5 == 0:  # Rounds have closed at their timeout, and keep_every would keep this one.
        pinned_round -= 1
    commit(fleet, "model", "pin", pinned_round)
    workload.run_rounds(12)
    wait_until(
        lambda: all(
            fleet.clients[fleet.names[1]].get_update_status(update_id).state == "committed"
            for update_id in workload.acknowledged
        ),
        "every update is committed",
    )

    def has_only_retained_rounds():
        latest_round = workload.wait_for_round(0, *fleet.names)
        expected = {pinned_round, *range(0, latest_round, 5), *range(latest_round - 3, latest_round + 1)}
        has_symbols = list_stored_rounds(fleet, "*.symbols") == expected
        return has_symbols and list_stored_rounds(fleet, "*.safetensors") == expected

    wait_until(has_only_retained_rounds, "the other models and symbols are deleted")
    views = parse_lines(run_through_peer(fleet, fleet.names[1], "rounds", "--first-round", 0, "--json"))
    assert [view["round"] for view in views[:14]] == list(range(14))
    included_ids = [update["update_id"] for view in views for update in view["updates"]]
    assert sorted(included_ids) == sorted(workload.acknowledged)
    assert len(included_ids) == 14 * 11
    assert client.get_model_file(pinned_round) and client.get_model_file(5)
    (report,) = parse_lines(
        audit := run_through_peer(fleet, fleet.names[0], "audit", "--model-count", 10**6, "--json")
    )
    assert audit.returncode == 0 and 0 < report["model_count"] < report["record_count"]
    assert_refused(
        run_as_admin(fleet, fleet.names[0], "members", "update", "--keep-rounds", 0), "--keep-every"
    )

    commit(fleet, "model", "pin", 5)
    wait_until(
        lambda: pinned_round not in list_stored_rounds(fleet, "*.safetensors"), "the former pin expires"
    )
    commit(fleet, "members", "update", "--keep-rounds", 0, "--keep-every", 0)
    assert_refused(run_as_admin(fleet, fleet.names[0], "model", "pin", 7), "--keep-rounds")


def test_pause_defers_updates_and_commits_empty_rounds(create_workload):
    workload = create_workload(collect_timeout=1.5, max_staleness=2)
    fleet, name, wiped = workload.fleet, workload.fleet.names[0], workload.fleet.names[-1]
    client = fleet.clients[name]
    workload.run_rounds(2)
    pause_round = commit(fleet, "pause")
    assert commit(fleet, "pause") is None
    workload.wait_for_round(pause_round, *fleet.names)
    update_ids = [workload.submit_update(item, workload.wait_for_round(0, item)) for item in fleet.names[:-1]]

    fleet.kill(wiped)
    fleet.stores[wiped].wipe()
    fleet.start(wiped)
    workload.wait_until_voting(wiped)
    workload.wait_for_round(pause_round + 6, name)
    wait_until(
        lambda: client.get_health().summary.startswith("healthy: the fleet is paused"), "a healthy pause"
    )
    assert {client.get_update_status(update_id).state for update_id in update_ids} == {"deferred"}

    resume_round = commit(fleet, "resume")
    views = workload.verify_history()
    assert len({view.model_hash for view in views[pause_round : resume_round + 1]}) == 1
    assert not any(view.updates for view in views[pause_round + 1 : resume_round + 1])


def test_config_change_stores_only_its_own_values(create_workload):
    fleet = create_workload().fleet
    commit(fleet, "config", "set", f"cameras={'x' * 3900}", "--site", get_site(fleet)[0])
    commit(fleet, "config", "set", "step=1")
    commit(fleet, "config", "unset", "step")

    ledger = AdminClient.from_peer_directory(fleet.get_peer_directory(fleet.names[0])).get_whole_ledger()
    assert [len(entry.signed.data) < 200 for entry in ledger.changes] == [False, True, True]
