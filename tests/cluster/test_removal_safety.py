"""No command loses a saved round, an acknowledged update or a file without a refusal that names the loss."""

import random
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import pytest
from typer.testing import CliRunner

from hubfleet.api.admin_client import AdminClient
from hubfleet.cli.main import create_application
from hubfleet.errors import HubfleetError
from testbed.fleet import Fleet
from tests.cluster.workload import NO_COLLECT_TIMEOUT, Workload, WorkloadFactory


def run_command(fleet: Fleet, name: str, *arguments: object) -> None:
    """Raises HubfleetError where the command exits with status 1."""
    environment = {
        "HUBFLEET_PEER_DIRECTORY": str(fleet.get_peer_directory(name)),
        "HUBFLEET_ADMIN_DIRECTORY": str(fleet.directory / "fleet" / "admin"),
    }
    result = CliRunner().invoke(
        create_application(), list(map(str, arguments)), env=environment, catch_exceptions=False
    )
    assert result.exit_code == 0, result.output


def get_refusal(fleet: Fleet, name: str, *arguments: object) -> str:
    client = AdminClient.from_peer_directory(fleet.get_peer_directory(name))
    version = client.get_members().roster_version
    with pytest.raises(HubfleetError) as refusal:
        run_command(fleet, name, *arguments)
    assert client.get_members().roster_version == version
    return str(refusal.value)


def parse_options(refusal: str) -> list[str]:
    return refusal.partition("repeat the command with ")[2].split()


def defer_update(workload: Workload, owner: str, holder: str, base_round: int) -> str:
    """Leave an acknowledged update on only owner and holder, which are off afterwards."""
    fleet = workload.fleet
    others = [name for name in fleet.list_running() if name not in (owner, holder)]
    fleet.stop(*others)
    update_id = workload.submit_update(owner, base_round)
    fleet.kill(owner, holder)
    fleet.start(*others)
    workload.wait_until_voting(*others)
    return update_id


def test_removed_site_hands_over_every_update_that_it_acknowledged(create_workload: WorkloadFactory) -> None:
    workload = create_workload(collect_timeout=NO_COLLECT_TIMEOUT)
    fleet = workload.fleet
    leaving, staying = fleet.names[:2], fleet.names[2:]
    for base_round in range(8):
        for name in leaving:
            fleet.clients[name].skip_round(base_round)
        workload.run_rounds(names=staying)
    workload.wait_for_round(8, *leaving)
    workload.submit_update(leaving[0], 8)

    with ThreadPoolExecutor() as executor:
        removal = executor.submit(run_command, fleet, leaving[0], "members", "remove", "--site", "site000")
        for base_round in range(7):
            for name in leaving:
                with suppress(HubfleetError):
                    workload.submit_update(name, base_round, timeout=0.0)
                time.sleep(fleet.settings.heartbeat_interval / 8)
        removal.result()
    fleet.kill(*leaving)

    for update_id in workload.acknowledged:
        view = fleet.clients[staying[0]].get_update_status(update_id)
        assert view.state == "committed" or len(view.holders) >= 2, (update_id, view)
    workload.verify_history()


def test_boxes_that_are_off_keep_their_updates_unless_the_loss_is_accepted(
    create_workload: WorkloadFactory,
) -> None:
    workload = create_workload(7, 4, collect_timeout=NO_COLLECT_TIMEOUT)
    fleet = workload.fleet
    owner, holder, via, *_ = fleet.names
    workload.run_rounds()
    update_id = defer_update(workload, owner, holder, 1)
    workload.run_rounds(3)

    refusal = get_refusal(fleet, via, "members", "remove", "--site", "site000")
    assert f"{owner}, {holder} may have acknowledged updates" in refusal
    assert f"{owner}, {holder} may have" in get_refusal(fleet, via, "members", "update", "--max-staleness", 1)

    run_command(fleet, via, "members", "remove", owner)  # holder may still return with its copy.
    refusal = get_refusal(fleet, via, "members", "remove", holder)
    assert parse_options(refusal) == ["--accept-update-loss", f"{owner},{holder}"]
    run_command(fleet, via, "members", "remove", holder, *parse_options(refusal))
    assert fleet.clients[via].get_update_status(update_id).holders == []


def test_lower_max_staleness_is_refused_while_it_would_expire_an_update(
    create_workload: WorkloadFactory,
) -> None:
    workload = create_workload(collect_timeout=NO_COLLECT_TIMEOUT)
    fleet = workload.fleet
    owner, *others = fleet.names
    for base_round in range(3):
        fleet.clients[owner].skip_round(base_round)
        workload.run_rounds(names=others)
    workload.submit_update(owner, 0)

    refusal = get_refusal(fleet, others[-1], "members", "update", "--max-staleness", 1)

    assert f"expires the deferred updates of {owner} (base round 0)" in refusal
    workload.verify_history()
    run_command(fleet, others[-1], "members", "update", "--max-staleness", 1)


def test_removal_of_the_holders_of_a_round_needs_intact_copies_or_an_accepted_loss(
    create_workload: WorkloadFactory,
) -> None:
    workload = create_workload(11, 11, collect_timeout=NO_COLLECT_TIMEOUT)
    fleet = workload.fleet
    workload.run_rounds(2)
    views = [fleet.clients[fleet.names[0]].get_round(number) for number in (1, 2)]

    def list_holders(round_number: int) -> list[str]:
        model_hash = views[round_number - 1].model_hash
        return [
            name for name in fleet.list_running() if fleet.stores[name].has_model(round_number, model_hash)
        ]

    workload.run_rounds_until(
        lambda: len(list_holders(1)) == len(list_holders(2)) == 5, "only the archive has rounds 1 and 2"
    )

    # Round 2 has one intact copy, and its holder leaves.
    intact_holder, *damaged_holders = list_holders(2)
    via = next(name for name in fleet.names if name not in list_holders(1) + list_holders(2))
    fleet.pause(*damaged_holders)
    for name in damaged_holders:
        assert fleet.stores[name].flip_bit("archive/0000000002-*", random.Random(0))
    fleet.resume(*damaged_holders)
    run_command(fleet, via, "members", "remove", intact_holder)
    fleet.kill(intact_holder)
    assert len(list_holders(2)) >= 3


def test_export_replaces_only_a_file_that_the_fleet_can_restore(
    create_workload: WorkloadFactory, tmp_path: Path
) -> None:
    workload = create_workload(3, 1, collect_timeout=NO_COLLECT_TIMEOUT)
    fleet, output = workload.fleet, tmp_path / "exported.safetensors"
    name = fleet.names[0]
    workload.run_rounds(2)
    for round_number in (1, 2):
        run_command(fleet, name, "export", "--round", round_number, "--output", output)
    assert output.read_bytes() == fleet.clients[name].get_model_file(2)

    output.write_bytes(b"the only copy of another model")
    assert "--overwrite" in get_refusal(fleet, name, "export", "--output", output)
    assert output.read_bytes() == b"the only copy of another model"
    run_command(fleet, name, "export", "--output", output, "--overwrite")
    assert output.read_bytes() == fleet.clients[name].get_model_file(2)
