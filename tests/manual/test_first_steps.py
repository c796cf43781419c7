"""Runs the trainer of the README, and the manual's steps from a trainer or a declaration to a fleet."""

import json
import re
from contextlib import closing

import numpy as np
import pytest
import safetensors.numpy

from hubfleet import Client
from hubfleet.model.kinds import resolve_kinds
from hubfleet.provisioning.peer_directory import PeerDirectory
from tests.cluster.operated_fleet import OperatedFleet
from tests.cluster.workload import wait_until as wait_for_condition
from tests.launcher.support import TIMEOUT_SECONDS, wait_until
from tests.manual.examples import SETTINGS, read_example, start_script


@pytest.fixture
def fleet(tmp_path):
    """The directory has the README's trainer and an inventory on loopback, but no fleet yet."""
    with closing(OperatedFleet(tmp_path, {"north": 3, "south": 2}, SETTINGS)) as operated_fleet:
        (tmp_path / "my_trainer.py").write_text(read_example("README.md", "class MyTrainer"))
        operated_fleet.write_inventory("peers.csv", operated_fleet.names)
        yield operated_fleet


def write_initial_model(fleet):
    (fleet.directory / "save.py").write_text(read_example("docs/training.md", "create_initial_model"))
    fleet.run_script("python save.py")


def wait_for_first_model(fleet, name):
    """The README's trainer moves the bias halfway to the mean of its data, which is near 3."""
    client = Client.from_peer_directory(fleet.get_peer_directory(name))
    client.wait_for_round(1, TIMEOUT_SECONDS)
    assert safetensors.numpy.load(client.get_model_file(1))["bias"] == pytest.approx(
        np.full(10, 1.5), abs=0.5
    )
    return client


def test_readme_trains_locally_and_then_on_provisioned_boxes(fleet):
    output = fleet.run_script(read_example("README.md", "--directory local-fleet"))
    first_loss, *_, last_loss = map(
        float, re.findall(r"^round \d+ .*loss[ =]([\d.e-]+)", output, re.MULTILINE)
    )
    assert last_loss < first_loss / 10

    init, _, run = read_example("README.md", "hubfleet run NAME").splitlines()
    fleet.run_script(init)
    script = "".join(
        f"{run.replace('NAME', str(fleet.get_peer_directory(name)))} &\n" for name in fleet.names
    )
    with start_script(script + "wait", fleet.directory, fleet.environment):
        model = wait_for_first_model(fleet, "north-1").get_model_file(1)
        served_path = fleet.get_peer_directory("south-2") / "data" / "model.safetensors"
        wait_until(lambda: served_path.exists() and served_path.read_bytes() == model)


def test_fleet_starts_on_one_machine_without_some_boxes(fleet):
    write_initial_model(fleet)
    fleet.run_script(read_example("docs/deployment.md", "hubfleet init --inventory"))
    fleet.write_inventory("peers.csv", ["north-1", "north-2", "north-3"])
    launch = read_example("docs/deployment.md", "hubfleet cluster start")
    launch = launch.replace("alpha", fleet.addresses["north-1"][0].rpartition(":")[0])

    with start_script(launch.replace("create_trainer", "MyTrainer"), fleet.directory, fleet.environment):
        client = Client.from_peer_directory(fleet.get_peer_directory("north-1"))
        wait_for_condition(
            lambda: client.get_health().awaited_peers == ["south-1", "south-2"], "a quorum runs"
        )
        fleet.run_script(read_example("docs/deployment.md", "hubfleet start --peer-directory"))

        wait_for_first_model(fleet, "north-1")


def test_inventory_is_accepted(fleet):
    write_initial_model(fleet)
    (fleet.directory / "peers.csv").write_text(read_example("docs/deployment.md", "outbound_only\n"))

    fleet.run_script(read_example("docs/deployment.md", "hubfleet init --inventory"))

    roster = PeerDirectory(fleet.get_peer_directory("north-2")).read_genesis().roster
    assert roster.outbound_only_sites == ("south",)
    assert (roster.by_name["north-2"].uplink_mbit, roster.by_name["north-2"].downlink_mbit) == (50, 100)


def test_declaration_has_a_statistic_and_a_transposed_tie(tmp_path):
    encoder = np.arange(3 * 64, dtype=np.float32).reshape(3, 64)
    weights = {"encoder": encoder, "decoder": encoder.T.copy(), "norm.ema": np.zeros(4, np.float32)}
    path = tmp_path / "model.safetensors"
    names = {"json": json, "safetensors": safetensors, "weights": weights, "path": path}

    exec(read_example("docs/training.md", "declaration = {"), names)

    kinds = resolve_kinds(path.read_bytes(), [])
    assert set(kinds.statistics) == {"norm.ema"}
    assert [{view.name for view in tie} for tie in kinds.ties] == [{"encoder", "decoder"}]
