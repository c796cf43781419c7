"""Runs the manual's command sequences line by line on real peers, with the fleet's own round numbers."""

import json
import re
import shutil
import subprocess

import numpy as np
import pytest
import safetensors.numpy

from hubfleet.errors import PrunedError
from tests.cluster.workload import wait_until as wait_for_condition
from tests.launcher.support import TIMEOUT_SECONDS, wait_until
from tests.manual.examples import CHECKOUT, read_example, run_example_fleet, write_trainer
from tests.programs import find_program

WIDEN_SOURCE = """
import sys

import numpy as np
from safetensors.numpy import load_file, save_file

save_file({"bias": np.append(load_file(sys.argv[1])["bias"], np.float32(0))}, sys.argv[2])
"""


@pytest.fixture
def fleet(tmp_path, monkeypatch):
    with run_example_fleet(tmp_path, monkeypatch) as running_fleet:
        running_fleet.clients["north-1"].wait_for_round(4, TIMEOUT_SECONDS)
        wait_for_training(running_fleet)
        yield running_fleet


def read_commands(text, numbers=None):
    """Return the lines of an example, in which each key of numbers is replaced by its value."""
    example = read_example("docs/operations.md", text)
    return re.sub(
        r"\d+", lambda match: str((numbers or {}).get(int(match[0]), match[0])), example
    ).splitlines()


def read_served_model(fleet, name):
    return (fleet.get_peer_directory(name) / "data" / "model.safetensors").read_bytes()


def wait_for_served_rounds(fleet, **rounds_by_site):
    for name, site in fleet.site_by_peer.items():
        expected = fleet.clients[name].get_model_file(rounds_by_site[site])
        wait_until(lambda name=name, expected=expected: read_served_model(fleet, name) == expected)
        wait_until(
            lambda name=name, site=site: fleet.clients[name].get_status().pinned_round == rounds_by_site[site]
        )


def wait_for_training(fleet):
    """Return a later round that has an update of every box."""
    client = fleet.clients["north-1"]
    first_round = client.get_ledger().round + 1
    for round_number in range(first_round, first_round + 50):
        client.wait_for_round(round_number, TIMEOUT_SECONDS)
        if {update.peer for update in client.get_round(round_number).updates} == set(fleet.names):
            return round_number
    pytest.fail(f"none of the 50 rounds up to {round_number} has an update of every box")


def test_pins(fleet):
    later_round = wait_for_training(fleet)
    *commands, unpin = read_commands("--site north    # try", {120: 1, 135: later_round})
    expected_rounds = [(1, 1), (later_round, 1), (1, 1), (later_round, later_round), (1, 1)]

    for command, (north, south) in zip(commands, expected_rounds, strict=True):
        fleet.run_script(command)
        wait_for_served_rounds(fleet, north=north, south=south)
    fleet.run_script(unpin)

    wait_until(
        lambda: all(client.get_status().served_round > later_round for client in fleet.clients.values())
    )


def test_rollback(fleet):
    rollback, _ = read_commands("model set --round", {120: 1})
    client = fleet.clients["north-1"]

    fleet.run_script(rollback)

    (round_number,) = client.get_ledger().roster.replacement_rounds
    assert client.get_round(round_number).model_hash == client.get_round(1).model_hash
    assert client.get_round(wait_for_training(fleet)).model_hash != client.get_round(1).model_hash


def test_class_is_added_without_a_failure_of_inference_or_a_misleading_message(fleet):
    (fleet.directory / "widen.py").write_text(WIDEN_SOURCE)
    *commands, release = read_commands("widen.py", {120: 1})
    output = ""

    for command in commands:
        if command.startswith("# Install the new trainer"):
            write_trainer(fleet, 3)
        output += fleet.run_script(f"exec 2>&1\n{command}")
        if "model pin" in command:
            wait_for_served_rounds(fleet, north=1, south=1)
    new_round = wait_for_training(fleet)

    assert not re.search("cannot reach|Warning", output), output
    assert {read_served_model(fleet, name) for name in fleet.names} == {
        fleet.clients["north-1"].get_model_file(1)
    }
    fleet.run_script(release.replace("135", str(new_round)))
    wait_for_served_rounds(fleet, north=new_round, south=new_round)
    *old_classes, new_class = safetensors.numpy.load(read_served_model(fleet, "south-2"))["bias"]
    assert len(old_classes) == 2 and min(old_classes) > new_class > 0


def test_config(fleet):
    def read_learning_rates():
        round_number = fleet.clients["north-1"].get_ledger().round
        models = [
            fleet.clients[name].wait_for_model(round_number, TIMEOUT_SECONDS)
            for name in ("north-2", "south-1")
        ]
        assert [model.config["epochs"] for model in models] == [2, 2]
        return [model.config["learning_rate"] for model in models]

    *commands, show = read_commands("config unset")
    for command, expected in zip(commands, ([0.01, 0.01], [0.001, 0.01], [0.01, 0.01]), strict=True):
        fleet.run_script(command)
        assert read_learning_rates() == expected

    rows = sorted(line.split()[1:] for line in fleet.run_script(show).splitlines()[1:])
    assert rows == [["epochs", "2"], ["learning_rate", "0.01"]]


def test_signing_keys(fleet):
    issue, pin, revoke = read_commands("keys issue", {135: 1})

    fleet.run_script(issue)
    fleet.run_script(f"unset HUBFLEET_ADMIN_DIRECTORY\n{pin}")
    wait_for_served_rounds(fleet, north=1, south=1)
    fleet.run_script(revoke)

    assert "revoked" in fleet.run_script(f"exec 2>&1\n! {pin}")


def test_retention(fleet):
    client = fleet.clients["north-1"]
    update, prune_by_count, prune_by_round = read_commands("--keep-every", {10000: 4})

    fleet.run_script(update)
    settings = client.get_members().settings
    assert (settings.keep_rounds, settings.keep_every) == (1000, 288)

    fleet.run_script(prune_by_count)
    oldest_round = client.get_ledger().roster.pruned_round_count
    assert oldest_round >= 2
    client.wait_for_round(oldest_round + 4, TIMEOUT_SECONDS)
    fleet.run_script(prune_by_round.replace("52000", str(oldest_round + 1)))

    with pytest.raises(PrunedError):
        client.get_model_file(oldest_round)
    assert client.get_model_file(oldest_round + 1)


def test_changes_of_links_and_addresses(fleet):
    address_update, link_update, inventory_update = read_commands("corrected.csv")
    client, address = fleet.clients["north-1"], fleet.addresses["north-3"][0]
    rows = [f"{name},{site},{fleet.addresses[name][0]},70" for name, site in fleet.site_by_peer.items()]
    (fleet.directory / "corrected.csv").write_text("\n".join(["name,site,address,uplink_mbit", *rows]))

    def get_member(name):
        return next(member for member in client.get_members().members if member.name == name)

    new_address = address.replace("127.0.0.1", "localhost")
    fleet.run_script(address_update.replace("10.1.0.13:7400", new_address))
    assert get_member("north-3").address == new_address != address

    fleet.run_script(link_update)
    member = get_member("south-2")
    assert (member.uplink_mbit, member.downlink_mbit, member.outbound_only) == (20, 100, True)

    fleet.run_script(inventory_update)
    assert (get_member("north-3").address, get_member("south-2").uplink_mbit) == (address, 70)
    wait_for_training(fleet)


def test_update_that_curl_submits_is_included(tmp_path, monkeypatch):
    find_program("curl")
    with run_example_fleet(tmp_path, monkeypatch, trainer=None) as fleet:
        client = fleet.clients["north-1"]
        safetensors.numpy.save_file({"bias": np.float32([1, -2])}, "delta.safetensors")
        (tmp_path / "api.token").symlink_to(fleet.get_peer_directory("north-1") / "api.token")
        command = read_example("docs/reference.md", "curl").replace("base_round=7", "base_round=0")

        output = fleet.run_script(
            command.replace("127.0.0.1:20000", fleet.addresses["north-1"][1]), no_proxy="*"
        )

        update_id = json.loads(output)["update_id"]
        wait_for_condition(lambda: client.get_update_status(update_id).state == "committed", "it commits")
        model = client.wait_for_model(client.get_update_status(update_id).round, TIMEOUT_SECONDS)
        assert model.weights["bias"].tolist() == [1, -2]


def test_prometheus_accepts_the_configuration(tmp_path):
    (tmp_path / "prometheus.yml").write_text(read_example("docs/operations.md", "scrape_configs"))
    (tmp_path / "alerts.yml").symlink_to(CHECKOUT / "deploy" / "alerts.yml")

    command = [find_program("promtool"), "check", "config", tmp_path / "prometheus.yml"]
    result = subprocess.run(command, capture_output=True, text=True)

    assert result.returncode == 0 and "rules found" in result.stdout, result


def test_round_that_only_a_backup_has_is_restored(fleet):
    client, backup_directory = fleet.clients["south-1"], fleet.directory / "old-disk" / "data" / "archive"
    round_number = wait_for_training(fleet)
    client.wait_for_round(round_number + 3, TIMEOUT_SECONDS)
    model, prefix = client.get_model_file(round_number), f"{round_number:010}"
    archive_directory = fleet.get_peer_directory("north-2") / "data" / "archive"
    wait_until(lambda: len(list(archive_directory.glob(f"{prefix}[.-]*"))) == 2)
    for name in fleet.names:
        fleet.stop(name)
    shutil.copytree(archive_directory, backup_directory)
    for path in fleet.directory.glob(f"fleet/peers/*/data/*/{prefix}[.-]*"):
        path.unlink()
    fleet.start(*(others := [name for name in fleet.names if name != "north-2"]))
    fleet.wait_until_voting(*others)
    restore = read_example("docs/runbooks.md", "restore-round").replace("52000", str(round_number + 1))
    fleet.run_script(f"! {restore}")

    script = read_example("docs/runbooks.md", "old-disk").replace("0000000057", prefix)
    fleet.run_script(script.replace("NAME", "fleet/peers/north-2"))
    fleet.start("north-2")

    wait_for_condition(lambda: len(client.get_holders(round_number)) >= 3, "the round has 3 holders")
    fleet.run_script(restore)
    assert client.get_model_file(round_number) == model
