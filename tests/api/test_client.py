"""hubfleet.Client, and the commands that read through it, on real peers."""

import functools
import hashlib
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from unittest.mock import DEFAULT, Mock

import numpy as np
import pytest

from hubfleet import Client, HubfleetError
from hubfleet.cluster.ports import reserve_ports
from hubfleet.errors import ConflictError, InvalidUpdateError, NotFoundError, PrunedError, UnavailableError
from hubfleet.model.files import decode_file
from hubfleet.updates.pending_keys import MAX_PENDING_COUNT
from tests.api.support import create_delta, wait_for_unused_round
from tests.launcher.support import (
    TIMEOUT_SECONDS,
    assert_error_line,
    parse_json_lines,
    run_command,
    run_fleet,
    wait_until,
)


def wait_for_commit(client, update_id):
    wait_until(lambda: client.get_update_status(update_id).state == "committed")
    round_number = client.get_update_status(update_id).round
    client.wait_for_round(round_number, TIMEOUT_SECONDS)
    return round_number


def test_importing_the_package_loads_no_dependency():
    code = "import sys, hubfleet; print({'numpy', 'aiohttp', 'msgspec', 'typer'} & set(sys.modules))"
    assert subprocess.check_output([sys.executable, "-c", code], text=True) == "set()\n"


def test_update_is_idempotent_and_changes_the_model(fleet):
    client = fleet.clients[0]
    model = client.wait_for_model(wait_for_unused_round(client))
    delta = create_delta(client, 0.25)
    arguments = {"base_round": model.round, "sample_count": 7, "metrics": {"loss": np.float32(0.5)}}
    update_id = client.submit_update(delta, **arguments)
    assert client.submit_update(delta, **arguments) == update_id
    with pytest.raises(ConflictError):
        client.submit_update(create_delta(client, 0.5), **arguments)

    round_number = wait_for_commit(client, update_id)
    view = client.get_round(round_number)
    assert ([update.update_id for update in view.updates], view.metrics) == ([update_id], {"loss": 0.5})
    step = 0.25 / np.sqrt(round_number - model.round)
    for name, tensor in decode_file(client.get_model_file(round_number)).items():
        assert model.weights[name].flags.writeable
        np.testing.assert_allclose(tensor, model.weights[name] + step, atol=1e-6)


def test_errors_keep_their_type_and_proxy_variables_are_ignored(fleet, monkeypatch):
    with reserve_ports(1) as (closed_port,):
        for name in ("http_proxy", "HTTP_PROXY"):
            monkeypatch.setenv(name, f"http://127.0.0.1:{closed_port}")
        for name in ("no_proxy", "NO_PROXY"):
            monkeypatch.delenv(name, raising=False)
        with pytest.raises(NotFoundError):
            fleet.clients[0].get_round(10**9)
        with pytest.raises(HubfleetError) as error_info:
            Client(fleet.clients[0].address, "wrong").get_round(0)
        assert error_info.value.code == "unauthorized"
        with pytest.raises(TimeoutError):
            fleet.clients[0].wait_for_model(10**9, timeout=0.2)
        with pytest.raises(UnavailableError, match="connection refused; start the peer"):
            Client(f"127.0.0.1:{closed_port}").submit_update(b"", base_round=0, sample_count=1, timeout=0.2)


@pytest.mark.parametrize("error_type", [NotFoundError, PrunedError, UnavailableError])
def test_waiting_for_a_model_survives_the_loss_of_the_reported_round(fleet, monkeypatch, error_type):
    client = Client.from_peer_directory(fleet.paths[0])
    download = Mock(wraps=client._download_model, side_effect=[error_type("gone"), DEFAULT])
    monkeypatch.setattr(client, "_download_model", download)

    model = client.wait_for_model(timeout=TIMEOUT_SECONDS)

    assert (download.call_count, model.model_hash) == (2, client.get_round(model.round).model_hash)


def test_submission_is_retried_across_a_restart_and_listed_while_deferred():
    with run_fleet(round_period=0.2, collect_timeout=0.5) as fleet, ThreadPoolExecutor(1) as executor:
        client, names = fleet.clients[0], [path.name for path in fleet.paths]
        delta, base_round = create_delta(client, 0.1), wait_for_unused_round(client)
        fleet.group.kill(names[0], names[2])
        submission = executor.submit(client.submit_update, delta, base_round=base_round, sample_count=1)
        fleet.group.start(names[0])
        update_id = submission.result(TIMEOUT_SECONDS)

        result = run_command("updates", "--peer-directory", fleet.paths[0], "--state", "deferred", "--json")
        assert [row["update_id"] for row in parse_json_lines(result)] == [update_id]
        fleet.group.start(names[2])
        assert wait_for_commit(client, update_id) > base_round


def test_round_does_not_wait_for_peers_that_skip_it():
    with run_fleet(round_period=0, collect_timeout=4 * TIMEOUT_SECONDS) as fleet:
        client, *others = fleet.clients
        for base_round in range(2):
            client.wait_for_round(base_round, TIMEOUT_SECONDS)
            update_id = client.submit_update(create_delta(client, 0.1), base_round=base_round, sample_count=1)
            for other in others:
                other.skip_round(base_round)
            assert wait_for_commit(client, update_id) == base_round + 1
        with pytest.raises(InvalidUpdateError, match="base_round 9 is in the future"):
            client.skip_round(9)


def test_deferred_updates_do_not_pile_up():
    with run_fleet(round_period=0, collect_timeout=0.1) as fleet:
        client = fleet.clients[0]
        client.wait_for_round(MAX_PENDING_COUNT, TIMEOUT_SECONDS)
        fleet.group.kill(fleet.paths[2].name)
        submit = functools.partial(client.submit_update, create_delta(client, 0.1), sample_count=1)
        wait_until(lambda: client.get_status().state == "isolated")
        update_ids = [submit(base_round=base_round) for base_round in range(MAX_PENDING_COUNT)]
        with pytest.raises(UnavailableError, match="8 updates of this peer are still deferred"):
            submit(base_round=MAX_PENDING_COUNT, timeout=0)
        assert submit(base_round=0, timeout=0) == update_ids[0]
        assert sorted(client.list_held_updates()) == sorted(update_ids)
        fleet.group.start(fleet.paths[2].name)
        for update_id in [submit(base_round=MAX_PENDING_COUNT), *update_ids]:
            wait_for_commit(client, update_id)


def test_commands_show_the_history(fleet, tmp_path):
    client, path = fleet.clients[2], fleet.paths[2]
    update_id = client.submit_update(
        create_delta(client, 0.25), base_round=wait_for_unused_round(client), sample_count=3
    )
    view = client.get_round(wait_for_commit(client, update_id))
    peer_option = ("--peer-directory", path)
    range_options = (*peer_option, "--first-round", view.round, "--last-round", view.round)

    (status,) = parse_json_lines(run_command("status", *peer_option, "--json"))
    assert status["peer"] == path.name
    assert "of 3 peers, needs 3" in run_command("status", cwd=path).stdout
    (listed_round,) = parse_json_lines(run_command("rounds", *range_options, "--json"))
    assert listed_round["model_hash"] == view.model_hash
    assert view.model_hash[:12] in run_command("rounds", *range_options).stdout

    assert update_id in run_command("updates", *range_options, "--site", status["site"]).stdout
    for filters, expected_ids in [
        (("--peer", path.name, "--state", "committed"), [update_id]),
        (("--peer", fleet.paths[1].name), []),
        (("--site", fleet.clients[0].get_status().site), []),
        (("--state", "rejected"), []),
    ]:
        rows = parse_json_lines(run_command("updates", *range_options, *filters, "--json"))
        assert [row["update_id"] for row in rows] == expected_ids
    assert_error_line(run_command("updates", *peer_option, "--site", "unknown"), "no site 'unknown'")

    assert run_command("export", *peer_option, "--round", view.round, cwd=tmp_path).returncode == 0
    assert_error_line(run_command("export", *peer_option, "--round", 10**9, cwd=tmp_path), str(10**9))
    (exported_path,) = tmp_path.iterdir()
    assert hashlib.sha256(exported_path.read_bytes()).hexdigest() == view.model_hash
