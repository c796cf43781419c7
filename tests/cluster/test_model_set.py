"""`hubfleet model set` on real processes. test_model_operations.py runs it under load."""

import hashlib
import json
import re
import shutil
from contextlib import closing
from functools import partial
from unittest import mock

import numpy as np
import pytest
from typer.testing import CliRunner

from hubfleet.api.admin_client import AdminClient
from hubfleet.cli.main import create_application
from hubfleet.errors import ConflictError, InvalidUpdateError, UnavailableError
from hubfleet.ledger.roster import Settings
from hubfleet.model.files import decode_file, encode_weights
from hubfleet.model.kinds import TensorKinds
from hubfleet.model.ties import View
from hubfleet.training.synthetic import create_initial_weights
from tests.cluster.admin_commands import (
    copy_admin_with_other_key,
    parse_lines,
    run_as_admin,
    run_through_peer,
)
from tests.cluster.operated_fleet import OperatedFleet
from tests.cluster.test_controls import assert_refused, commit
from tests.cluster.workload import create_tensors, wait_until


def test_command_returns_once_its_peer_has_a_quorum_in_the_new_format(create_workload, tmp_path):
    workload = create_workload()
    fleet = workload.fleet
    workload.run_rounds(1)
    directory, path = fleet.get_peer_directory(fleet.names[0]), tmp_path / "new.safetensors"
    path.write_bytes(encode_weights({"weight": np.ones(3, np.float32)}))
    get_ledger, results = AdminClient.get_ledger, []

    def recover_once_after_the_commit(client):
        results.append(get_ledger(client).roster.replacement_rounds)
        if results[-1] and not any(results[:-1]):
            raise UnavailableError("the peer is recovering")
        return get_ledger(client)

    arguments = ["model", "set", "--file", path, "--peer-directory", directory]
    with mock.patch.object(AdminClient, "get_ledger", recover_once_after_the_commit):
        result = CliRunner().invoke(
            create_application(),
            [*map(str, arguments), "--admin-directory", str(directory.parents[1] / "admin")],
        )

    assert result.exit_code == 0, result.output
    assert sum(map(bool, results)) >= 2


@pytest.mark.parametrize("rival", ["config", "model"])
def test_command_signs_again_after_another_change_unless_that_replaces_the_model(
    create_workload, tmp_path, rival
):
    workload = create_workload()
    fleet = workload.fleet
    workload.run_rounds(1)
    directory, path = fleet.get_peer_directory(fleet.names[0]), tmp_path / "new.safetensors"
    path.write_bytes(encode_weights(create_tensors(5)))
    upload_model = AdminClient.upload_model
    rivals = [("config", "set", "key=1") if rival == "config" else ("model", "set", "--round", 0)]

    def upload_after_another_change(client, model):
        if rivals:
            commit(fleet, *rivals.pop())
        upload_model(client, model)

    arguments = ["model", "set", "--file", path, "--peer-directory", directory]
    with mock.patch.object(AdminClient, "upload_model", upload_after_another_change):
        result = CliRunner().invoke(
            create_application(),
            [*map(str, arguments), "--admin-directory", str(directory.parents[1] / "admin")],
        )

    ledger = AdminClient.from_peer_directory(directory).get_ledger()
    is_committed = ledger.record.body.model.sha256 == hashlib.sha256(path.read_bytes()).digest()
    assert is_committed == (result.exit_code == 0) == (rival == "config"), result.output
    assert len(ledger.roster.replacement_rounds) == 1


def test_invalid_commands_change_nothing(create_workload, tmp_path):
    workload = create_workload()
    fleet, name = workload.fleet, workload.fleet.names[0]
    workload.run_rounds(3)
    commit(fleet, "prune", "--before", 2, "--yes")
    model = encode_weights(create_tensors(5))
    files = {
        "valid": model,
        "truncated": model[:-1],
        "empty": b"",
        "archive": b"PK\x03\x04" + bytes(100),
        "nan": encode_weights({"weight": np.array([1, np.nan], np.float32)}),
        "declaration": encode_weights(create_tensors(5), TensorKinds(("missing",)).encode_metadata()),
    }
    for file_name, content in files.items():
        (tmp_path / file_name).write_bytes(content)

    for arguments, text in (
        ((), "either --round or --file"),
        (("--round", 2, "--file", tmp_path / "valid"), "either --round or --file"),
        (("--round", 2, "--statistics", "*.ema"), "matches the whole name of no"),
        (("--round", 10**6), "round 1000000"),
        (("--round", 1), "round 1 was pruned"),
        (("--file", tmp_path / "missing"), "No such file"),
        (("--file", tmp_path), "Is a directory"),
        (("--file", tmp_path / "truncated"), "its header describes"),
        (("--file", tmp_path / "empty"), "not a valid safetensors file"),
        (("--file", tmp_path / "archive"), "torch.save"),
        (("--file", tmp_path / "nan"), "'weight' of the model contains a NaN"),
        (("--file", tmp_path / "declaration"), "'missing' is not in the model"),
        (("--file", tmp_path / "valid", "--statistics", "*.ema"), "matches the whole name of no"),
    ):
        assert_refused(run_as_admin(fleet, name, "model", "set", *arguments), text)
    other_admin = copy_admin_with_other_key(fleet)
    result = run_through_peer(fleet, name, "model", "set", "--round", 2, "--admin-directory", other_admin)
    assert_refused(result, "admin key")
    assert workload.get_status(name).roster_version == 1


def test_file_brings_its_statistics_and_ties_and_a_rollback_restores_the_earlier_ones(
    create_workload, tmp_path
):
    workload = create_workload(collect_timeout=500.0)  # An empty round would make the update stale.
    fleet, name = workload.fleet, workload.fleet.names[0]
    client, ones = fleet.clients[name], np.ones(50_000, np.float32)
    old_round = workload.run_rounds(2)
    kinds = TensorKinds(("ema",), ((View("input"), View("output")),))
    tensors = {"input": ones, "output": ones, "ema": ones[:3], "count": np.array([7])}
    (path := tmp_path / "new.safetensors").write_bytes(encode_weights(tensors, kinds.encode_metadata()))

    def list_tensors():
        rows = parse_lines(run_through_peer(fleet, name, "tensors", "--json"))
        return {row["name"]: (row["kind"], row["tied_to"]) for row in rows}

    new_round = commit(fleet, "model", "set", "--file", path)
    workload.wait_for_round(new_round, *fleet.names)
    assert client.get_model_file(new_round) == path.read_bytes()
    assert list_tensors()["ema"] == ("statistic", None)
    assert list_tensors()["output"] == ("parameter", "input")
    with pytest.raises(InvalidUpdateError, match=f"round {new_round} has replaced the model"):
        client.submit_update(tensors, base_round=old_round, sample_count=1)
    replaced_id = client.submit_update(create_tensors(1), base_round=old_round, sample_count=1)
    assert client.get_update_status(replaced_id).reason == "model_replaced"
    with pytest.raises(InvalidUpdateError, match="tied"):
        client.submit_update(tensors | {"output": 2 * ones}, base_round=new_round, sample_count=1)
    update_id = client.submit_update(tensors, base_round=new_round, sample_count=1)
    for other in fleet.names[1:]:
        fleet.clients[other].skip_round(new_round)
    workload.wait_for_round(
        trained_round := wait_until(lambda: client.get_update_status(update_id).round, "a commit"), name
    )
    trained = decode_file(client.get_model_file(trained_round))
    assert (trained["output"][0], trained["ema"][0], trained["count"][0]) == (2, 2, 14)

    last_round = commit(fleet, "model", "set", "--round", old_round)
    workload.wait_for_round(last_round, *fleet.names)
    assert set(list_tensors()) == set(create_tensors(0))
    late_id = client.submit_update(create_tensors(1), base_round=old_round, sample_count=1)  # Its shapes fit.
    assert client.get_update_status(late_id).reason == "model_replaced"

    workload.run_rounds(3)
    hashes = {number: client.get_round(number).model_hash for number in (0, old_round, new_round, last_round)}
    assert hashes[last_round] == hashes[old_round]
    for number, model_hash in hashes.items():
        parse_lines(run_through_peer(fleet, name, "export", "--round", number, "-o", path, "--json"))
        assert hashlib.sha256(path.read_bytes()).hexdigest() == model_hash


def test_repeated_request_gets_the_answer_of_its_update_after_a_change_of_the_tensors(
    create_workload, tmp_path
):
    workload = create_workload(collect_timeout=500.0)
    fleet, name = workload.fleet, workload.fleet.names[0]
    client, base_round = fleet.clients[name], workload.run_rounds(1)
    submit_update = partial(client.submit_update, base_round=base_round, sample_count=1)
    update_id = submit_update(create_tensors(1))
    for other in fleet.names[1:]:
        fleet.clients[other].skip_round(base_round)
    wait_until(lambda: client.get_update_status(update_id).round, "its commit")
    (path := tmp_path / "new.safetensors").write_bytes(encode_weights({"weight": np.ones(3, np.float32)}))
    workload.wait_for_round(commit(fleet, "model", "set", "--file", path), name)

    assert submit_update(create_tensors(1)) == update_id
    assert client.get_update_status(update_id).state == "committed"
    with pytest.raises(ConflictError):
        submit_update(create_tensors(2))


@pytest.mark.parametrize("has_other_tensors", [False, True])
def test_replaced_update_is_listed_logged_and_counted_once(tmp_path, has_other_tensors):
    with closing(
        OperatedFleet(tmp_path, {"a": 2, "b": 2}, Settings(0.5, 500.0, heartbeat_interval=0.4))
    ) as fleet:
        fleet.provision(fleet.names, encode_weights(create_tensors(0)))
        fleet.start(*fleet.names)
        fleet.wait_until_voting(*fleet.names)
        base_round = json.loads(fleet.run_script("hubfleet pause --json"))["round"]
        fleet.clients["b-1"].wait_for_round(base_round, 60)
        update_id = fleet.clients["b-1"].submit_update(
            create_tensors(1), base_round=base_round, sample_count=1
        )
        tensors = {"weight": np.ones(3, np.float32)} if has_other_tensors else create_tensors(5)
        (tmp_path / "new.safetensors").write_bytes(encode_weights(tensors))
        new_round = json.loads(fleet.run_script("hubfleet model set --file new.safetensors --json"))["round"]

        def count_rejections(name):
            metrics = fleet.clients[name]._send_request("GET", "/metrics").decode()
            return float(re.search(r'rejected_updates_total{reason="other"} (\S+)', metrics)[1])

        def list_rejections():
            rows = map(json.loads, fleet.run_script("hubfleet updates --state rejected --json").splitlines())
            return [(row["update_id"], row["round"], row["reason"]) for row in rows]

        for name in fleet.names:
            fleet.clients[name].wait_for_round(new_round, 60)
        wait_until(lambda: count_rejections("b-1"), "the counter")
        assert list_rejections() == [(update_id, new_round, "model_replaced")]
        assert sum(map(count_rejections, fleet.names)) == 1

        update_path = fleet.get_peer_directory("b-1") / "data" / "updates" / update_id
        wait_until(lambda: not update_path.exists(), "the deletion of the update")
        for name in ("b-1", "b-2"):
            fleet.stop(name)
        fleet.start("b-1")
        fleet.wait_until_voting("a-1", "b-1")
        assert wait_until(list_rejections, "the listing") == [(update_id, new_round, "model_replaced")]
        assert (tmp_path / "b-1.log").read_text().count(f"update {update_id} is rejected") == 1


def test_peer_that_has_missed_the_new_model_does_not_refuse_its_update_as_invalid(tmp_path):
    with closing(
        OperatedFleet(tmp_path, {"a": 3, "b": 1}, Settings(0.5, 1.0, heartbeat_interval=0.4))
    ) as fleet:
        fleet.provision(fleet.names, encode_weights(create_initial_weights(2000)))
        fleet.start(*fleet.names)
        (client := fleet.clients["b-1"]).wait_for_round(1, 60)
        fleet.stop("b-1")
        (tmp_path / "new.safetensors").write_bytes(encode_weights(create_tensors(0)))
        new_round = json.loads(fleet.run_script("hubfleet model set --file new.safetensors --json"))["round"]
        for name in ("a-1", "a-2", "a-3"):
            fleet.stop(name)
        fleet.start("b-1")
        wait_until(lambda: client.get_status().state == "isolated", "the end of the quorum read")

        with pytest.raises(UnavailableError, match=f"does not know round {new_round}"):
            client.submit_update(create_tensors(1), base_round=new_round, sample_count=1, timeout=1.0)

        fleet.start("a-1", "a-2", "a-3")
        update_id = client.submit_update(create_tensors(1), base_round=new_round, sample_count=1)
        wait_until(lambda: client.get_update_status(update_id).round, "a commit")


def test_wiped_box_restarts_for_another_format_without_a_storage_error(tmp_path):
    """That restart stores the record of its ledger, and removes the temporary files of the previous start."""
    with closing(
        OperatedFleet(tmp_path, {"a": 3, "b": 2}, Settings(0.5, 1.0, heartbeat_interval=0.4))
    ) as fleet:
        fleet.provision(fleet.names, encode_weights(create_initial_weights(2000)))
        fleet.start(*fleet.names)
        fleet.wait_until_voting(*fleet.names)
        (tmp_path / "new.safetensors").write_bytes(encode_weights(create_tensors(0)))
        fleet.run_script("hubfleet model set --file new.safetensors")

        for name in fleet.names:
            fleet.kill(name)
            shutil.rmtree(fleet.get_peer_directory(name) / "data")
            fleet.start(name)
            fleet.wait_until_voting(*fleet.names)
            assert "cannot use the data directory" not in (tmp_path / f"{name}.log").read_text()


def test_box_whose_trainer_does_not_fit_says_so_and_keeps_voting(tmp_path):
    with closing(
        OperatedFleet(tmp_path, {"a": 2, "b": 1}, Settings(0.5, 4.0, heartbeat_interval=0.4))
    ) as fleet:
        fleet.provision(fleet.names, encode_weights(create_initial_weights(2000)))
        fleet.start("a-1", trainer="synthetic")
        fleet.start("a-2", "b-1", trainer="noop")
        client = fleet.clients["a-1"]
        client.wait_for_round(2, 60)
        (tmp_path / "new.safetensors").write_bytes(encode_weights(create_tensors(0)))

        new_round = json.loads(fleet.run_script("hubfleet model set --file new.safetensors --json"))["round"]
        client.wait_for_round(new_round + 3, 60)
        assert "needs the synthetic model" in client.get_status().trainer_error
        view = client.get_round(new_round + 3)
        assert (view.voters, {update.peer for update in view.updates}) == (fleet.names, {"a-2", "b-1"})

        fleet.run_script("hubfleet model set --round 1")
        wait_until(
            lambda: client.get_status().round and not client.get_status().trainer_error, "it trains again"
        )
