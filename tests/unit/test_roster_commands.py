"""The commands that change the roster refuse unusable settings, and report no outcome that they do not know."""

import dataclasses
import errno
import json
import os
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import Mock

import msgspec
import pytest
from typer.main import get_command

from hubfleet.cli import members
from hubfleet.cli.changes import ChangeCommand
from hubfleet.cli.option_groups import SettingOptions
from hubfleet.errors import ConfigurationError, UnavailableError
from hubfleet.ledger.change import sign_change
from hubfleet.ledger.ledger import Ledger
from hubfleet.ledger.record import Commit
from hubfleet.ledger.roster import Acknowledgement, Settings
from hubfleet.provisioning.admin import AdminDirectory
from hubfleet.provisioning.enrolment import Enrolment
from hubfleet.provisioning.fleet import build_roster, create_fleet
from hubfleet.provisioning.peer_directory import PeerDirectory
from hubfleet.provisioning.roster_edit import RosterEdit
from hubfleet.provisioning.validation import InventoryRow, validate_settings
from hubfleet.views import ChangeView
from tests.unit.core.builders import create_ledger
from tests.unit.test_provisioning import MODEL

ROSTER = build_roster([InventoryRow(f"p{index}", "a", f"host{index}:7000") for index in range(5)], Settings())


@pytest.mark.parametrize(
    ("name", "value"),
    [
        ("collect_timeout", 1e20),
        ("collect_timeout", 540),
        ("round_period", 1e20),
        ("round_period", 540),
        ("heartbeat_interval", 12.5),
        ("heartbeat_interval", 0.02),
        ("max_staleness", 17_000),
    ],
)
def test_setting_that_would_stop_the_fleet_or_break_a_promise_is_refused(name, value):
    with pytest.raises(ConfigurationError, match=name.replace("_", "-")):
        validate_settings(Settings(**{name: value}), 4000)


def test_stored_setting_that_is_now_invalid_blocks_no_other_change():
    edit = RosterEdit(msgspec.structs.replace(ROSTER, settings=Settings(round_period=3600.0)))
    edit.remove_member("p0")
    assert edit.build_roster().settings.round_period == 3600


@pytest.mark.parametrize("target", [{"site": "a"}, {"name": "p0"}])
def test_update_applies_both_the_inventory_and_the_options(target, tmp_path):
    (inventory := tmp_path / "peers.csv").write_text("name,site,address\np0,a,moved:7000\n")
    edit = RosterEdit(ROSTER)
    options = {"inventory": inventory, "uplink_mbit": 20, **target}

    members.update_members.__wrapped__(Mock(edit=edit), SettingOptions(), **options)

    member = edit.build_roster().by_name["p0"]
    assert (member.address, member.uplink_mbit) == ("moved:7000", 20)


@pytest.mark.parametrize(
    ("former_addresses", "updated_address", "replacement_address", "expected_addresses"),
    [
        (("10.0.0.1:7000", "127.0.0.1:9999"), None, "moved:7001", ("*:7001", "127.0.0.1:9999")),
        (("10.0.0.1:7000", "127.0.0.1:9999"), "10.0.0.9:7000", None, ("10.0.0.9:7000", "127.0.0.1:9999")),
        (("*:7000", "10.0.0.1:9999"), "10.0.0.9:7001", None, ("10.0.0.9:7001", "127.0.0.1:20005")),
        (("*:7000", "10.0.0.1:9999"), "10.0.0.1:7001", None, ("10.0.0.1:7001", "10.0.0.1:9999")),
        (("192.168.0.5:7000", "0.0.0.0:9999"), "10.0.0.9:7000", None, ("192.168.0.5:7000", "0.0.0.0:9999")),
        (("*:7001", "10.0.0.9:9999"), "10.0.0.9:7001", None, ("*:7001", "10.0.0.9:9999")),
    ],
    ids=["replace --address", "host", "host and port", "port", "forwarded port", "edited copy"],
)
def test_replacement_inherits_only_the_addresses_that_are_still_valid(
    former_addresses, updated_address, replacement_address, expected_addresses, tmp_path
):
    rows = [InventoryRow(f"p{index}", "a", f"10.0.0.{index + 1}:7000") for index in range(5)]
    rows[0] = dataclasses.replace(
        rows[0], listen_address=former_addresses[0], api_address=former_addresses[1]
    )
    create_fleet(rows, MODEL, Settings(), tmp_path)
    admin = AdminDirectory(tmp_path / "admin")
    ledger = Ledger.from_genesis(admin.read_genesis())
    if updated_address:
        moved = msgspec.structs.replace(ledger.roster.members[0], address=updated_address)
        change = sign_change(ledger.roster, 0, admin.sign, members=(moved,))
        record = ledger.build_record(ledger.record.body.model, live_peers=31, change=change)
        ledger = ledger.advance(Commit(record, 31))
    row = InventoryRow("p0", "a", replacement_address or updated_address)

    (config,) = Enrolment(admin, ledger, {5: row}, tmp_path / "peers")._configs

    assert (config.listen_address, config.api_address) == expected_addresses


def test_replacement_inherits_no_address_that_an_earlier_replacement_has_changed(tmp_path):
    rows = [InventoryRow(f"p{index}", "a", f"10.0.0.{index + 1}:7000") for index in range(5)]
    create_fleet(rows, MODEL, Settings(), tmp_path)
    admin = AdminDirectory(tmp_path / "admin")
    ledger = Ledger.from_genesis(admin.read_genesis())
    member = msgspec.structs.replace(ledger.roster.members[0], id=5, address="10.0.0.9:7001")
    change = sign_change(ledger.roster, 0, admin.sign, members=(member,), removed=(0,))
    record = ledger.build_record(ledger.record.body.model, live_peers=31, change=change)
    ledger = ledger.advance(Commit(record, 63))

    (config,) = Enrolment(
        admin, ledger, {6: InventoryRow("p0", "a", member.address)}, tmp_path / "peers"
    )._configs

    assert config.listen_address == member.address


@pytest.mark.parametrize("token", ["secret\nsecond", "secret\u20ac"])
def test_token_that_fits_no_header_is_refused_without_showing_it(token, tmp_path):
    (tmp_path / "api.token").write_text(token, "utf-8")
    with pytest.raises(ConfigurationError, match="one line") as error:
        PeerDirectory(tmp_path).read_token()
    assert "secret" not in str(error.value)


def test_rejected_token_after_the_first_offer_leaves_the_outcome_unknown(tmp_path):
    client = Mock()
    client.submit_change.side_effect = [
        ChangeView("pending", waiting_for="round 1"),
        ConfigurationError("401"),
    ]
    admin = SimpleNamespace(sign=lambda purpose, data: b"", path=tmp_path)
    command = ChangeCommand(tmp_path, tmp_path)
    command.client, command.admin, command.ledger = client, admin, create_ledger(ROSTER)
    with pytest.raises(UnavailableError, match="may still commit"):
        command.commit_change(removed=(0,))


def test_replacement_into_another_output_directory_keeps_the_api_address(tmp_path):
    rows = [InventoryRow(f"p{index}", "a", f"host{index}:7000", "0.0.0.0:9999") for index in range(5)]
    create_fleet(rows, MODEL, Settings(), tmp_path / "fleet")
    admin, new_rows = AdminDirectory(tmp_path / "fleet" / "admin"), {5: InventoryRow("p0", "a", "host0:7000")}

    with PeerDirectory(tmp_path / "fleet" / "peers" / "p0").lock():
        (config,) = Enrolment(admin, create_ledger(ROSTER), new_rows, tmp_path / "other")._configs

    assert config.api_address == "0.0.0.0:9999"


def test_directories_with_the_same_name_and_id_are_all_retired(tmp_path):
    """A recovery that abandons an enrolment issues its id again."""
    rows = [InventoryRow(f"p{index}", "a", f"host{index}:7000") for index in range(5)]
    create_fleet(rows, MODEL, Settings(), tmp_path / "fleet")
    admin, output_directory = AdminDirectory(tmp_path / "fleet" / "admin"), tmp_path / "fleet" / "peers"
    ledger, certificates = Ledger.from_genesis(admin.read_genesis()), set()
    edit = RosterEdit(ledger.roster)
    edit.remove_member("p0")
    edit.add_member(rows[0])

    for _ in range(4):
        certificates.add((output_directory / "p0" / "peer.crt").read_bytes())
        enrolment = Enrolment(admin, ledger, edit.added, output_directory)
        enrolment.write_directories(edit.build_members())
        enrolment.publish_directories(pytest.fail)

    assert {path.read_bytes() for path in output_directory.glob(".retired/*/peer.crt")} == certificates
    assert len(certificates) == 4


@pytest.mark.parametrize("successful_rename_count", range(4))
def test_committed_change_reports_the_directories_that_cannot_be_renamed(
    successful_rename_count, tmp_path, monkeypatch, capsys
):
    rows = [InventoryRow(f"p{index}", "a", f"host{index}:7000") for index in range(5)]
    create_fleet(rows, MODEL, Settings(), tmp_path / "fleet")
    admin = AdminDirectory(tmp_path / "fleet" / "admin")
    ledger = Ledger.from_genesis(admin.read_genesis())
    edit = RosterEdit(ledger.roster)
    for row in rows[:2]:
        edit.remove_member(row.name)
        edit.add_member(row)
    original_rename, calls = os.rename, []

    def rename_until_full(*arguments):
        if len(calls) == successful_rename_count:
            raise OSError(errno.ENOSPC, "No space left")
        calls.append(original_rename(*arguments))

    command = members.RosterCommand(tmp_path, tmp_path, as_json=True)
    command.admin, command.ledger, command.edit = admin, ledger, edit
    command.client = Mock(**{"get_whole_ledger.return_value": ledger})
    command.commit_change = Mock(return_value=1)
    monkeypatch.setattr(os, "rename", rename_until_full)

    command.commit_edit()

    output = capsys.readouterr()
    paths = json.loads(output.out)["directories"]
    assert [PeerDirectory(Path(path)).config.peer_id for path in paths] == [5, 6]
    assert "No space left" in output.err


def test_remote_acknowledgement_is_refused_for_a_fleet_of_one_site():
    rows = [InventoryRow(f"p{index}", site, f"host{index}:7000") for index, site in enumerate("aaab")]
    settings = Settings(acknowledgement=Acknowledgement.REMOTE)
    with pytest.raises(ConfigurationError, match="needs a second site"):
        build_roster(rows[:3], settings)
    (update := RosterEdit(ROSTER)).update_settings(acknowledgement=Acknowledgement.REMOTE)
    (removal := RosterEdit(build_roster(rows, settings))).remove_member("p3")
    for edit in (update, removal):
        with pytest.raises(ConfigurationError, match="needs a second site"):
            edit.build_roster()

    removal.update_settings(acknowledgement=Acknowledgement.SITE)
    assert len(removal.build_roster().members) == 3


@pytest.mark.parametrize(("command", "has_option"), [("remove", True), ("replace", True), ("update", False)])
def test_only_commands_that_remove_a_peer_accept_an_update_loss(command, has_option):
    parameters = get_command(members.group).commands[command].params

    assert any("--accept-update-loss" in parameter.opts for parameter in parameters) == has_option
