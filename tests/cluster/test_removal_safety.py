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
from hubfleet.views import RoundView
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


def remove_with_accepted_loss(fleet: Fleet, via: str, *names: str) -> None:
    """Remove names one by one, and require that each command is first refused."""
    for name in names:
        refusal = get_refusal(fleet, via, "members", "remove", name)
        assert f"{name} did not answer, and may have acknowledged updates" in refusal
        options = parse_options(refusal)
        assert options == ["--accept-update-loss", name]
        run_command(fleet, via, "members", "remove", name, *options)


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
    assert f"{owner}, {holder} did not answer, and may have acknowledged updates" in refusal

    remove_with_accepted_loss(fleet, via, owner, holder)
    assert fleet.clients[via].get_update_status(update_id).holders == []


def test_pair_in_different_sites_is_refused_when_removed_by_separate_commands(
    create_workload: WorkloadFactory,
) -> None:
    workload = create_workload(7, 7, collect_timeout=NO_COLLECT_TIMEOUT)
    fleet = workload.fleet
    owner, holder, via, *_, last = fleet.names
    workload.run_rounds()
    defer_update(workload, owner, holder, 1)

    remove_with_accepted_loss(fleet, via, owner, holder)
    fleet.kill(last)
    remove_with_accepted_loss(fleet, via, last)


def test_pair_that_has_just_failed_is_refused_when_removed_by_separate_commands(
    create_workload: WorkloadFactory,
) -> None:
    """The coordinator's liveness check still lists both peers when the first command starts."""
    workload = create_workload(7, 7, collect_timeout=NO_COLLECT_TIMEOUT, heartbeat_interval=1.0)
    fleet = workload.fleet
    workload.run_rounds()
    coordinator = workload.get_status(fleet.names[0]).coordinator
    first, second, *_ = (name for name in fleet.names if name != coordinator)
    fleet.kill(first, second)

    remove_with_accepted_loss(fleet, coordinator, first, second)


def test_lower_max_staleness_expires_no_update_of_boxes_that_are_off(
    create_workload: WorkloadFactory,
) -> None:
    workload = create_workload(collect_timeout=NO_COLLECT_TIMEOUT)
    fleet = workload.fleet
    owner, holder, via, *_ = fleet.names
    update_id = defer_update(workload, owner, holder, 0)
    workload.run_rounds(3)

    run_command(fleet, via, "members", "update", "--max-staleness", 1)

    workload.run_rounds(3)
    assert fleet.clients[via].get_update_status(update_id).state == "deferred"
    fleet.start(owner, holder)
    workload.verify_history()


def list_holders(fleet: Fleet, view: RoundView) -> list[str]:
    return [
        name for name in fleet.list_running() if fleet.stores[name].has_model(view.round, view.model_hash)
    ]


def archive_first_round(workload: Workload) -> tuple[RoundView, list[str], str]:
    """Return round 1, its 5 holders and another peer. The long round period then delays every repair."""
    fleet = workload.fleet
    workload.run_rounds()
    view = fleet.clients[fleet.names[0]].get_round(1)
    workload.run_rounds_until(lambda: len(list_holders(fleet, view)) == 5, "only the archive has round 1")
    run_command(fleet, fleet.names[0], "members", "update", "--round-period", 300)
    time.sleep(2 * fleet.settings.failure_timeout)  # The checks that were due by the old period.
    holders = list_holders(fleet, view)
    return view, holders, next(name for name in fleet.names if name not in holders)


def test_only_intact_copy_of_a_round_is_handed_over(create_workload: WorkloadFactory) -> None:
    workload = create_workload(7, 7, collect_timeout=NO_COLLECT_TIMEOUT)
    fleet = workload.fleet
    view, (intact_holder, *damaged_holders), via = archive_first_round(workload)
    for name in damaged_holders:
        assert fleet.stores[name].flip_bit("archive/0000000001-*", random.Random(0))

    run_command(fleet, via, "members", "remove", intact_holder)

    fleet.kill(intact_holder)
    assert len(list_holders(fleet, view)) >= 3
    fleet.kill(damaged_holders[0])
    remove_with_accepted_loss(fleet, via, damaged_holders[0])
    assert len(list_holders(fleet, view)) >= 3


def test_holders_that_are_off_are_removed_only_with_the_accepted_loss_of_their_round(
    create_workload: WorkloadFactory,
) -> None:
    workload = create_workload(11, 11, collect_timeout=NO_COLLECT_TIMEOUT)
    fleet = workload.fleet
    _, holders, via = archive_first_round(workload)
    fleet.kill(*holders)
    command = "members", "remove", *holders

    refusal = get_refusal(fleet, via, *command)

    round_option, rounds, *update_option = parse_options(refusal)
    assert round_option == "--accept-round-loss" and "1" in rounds.replace("0-", "1,").replace(
        "-", ","
    ).split(",")
    assert "would lose data" in get_refusal(fleet, via, *command, "--skip-hand-over", *update_option)
    assert "does not lose" in get_refusal(fleet, via, *command, round_option, "0-99", *update_option)
    run_command(fleet, via, *command, round_option, rounds, *update_option)
    run_command(fleet, via, "members", "remove", next(name for name in fleet.list_running() if name != via))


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
