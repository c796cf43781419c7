"""What the commands that commit a change print while they wait, and for an incomplete admin directory."""

from unittest.mock import Mock

import pytest

from hubfleet.cli import changes
from hubfleet.errors import ConfigurationError
from hubfleet.ledger.ledger import Ledger
from hubfleet.ledger.roster import Settings
from hubfleet.membership.changes import STAGING_STEP
from hubfleet.provisioning.admin import AdminDirectory
from hubfleet.provisioning.fleet import create_fleet
from hubfleet.provisioning.peer_directory import PeerDirectory
from hubfleet.provisioning.validation import InventoryRow
from hubfleet.views import ChangeView
from tests.unit.test_roster_commands import MODEL


@pytest.fixture
def admin(tmp_path):
    rows = [InventoryRow(f"p{index}", "a", f"host{index}:7000") for index in range(5)]
    create_fleet(rows, MODEL, Settings(), tmp_path / "fleet")
    return AdminDirectory(tmp_path / "fleet" / "admin")


def test_progress_is_printed_every_10_seconds_and_always_renews_the_timeout(admin, monkeypatch, capsys):
    steps = [f"{STAGING_STEP}: {percent}% sent" for percent in range(25)] + ["round 1 to close"]
    views = [ChangeView("pending", waiting_for=step) for step in steps] + [ChangeView("committed", 1)]
    command = changes.ChangeCommand(admin.path, admin.path, timeout=3.0)
    command.client = Mock(**{"submit_change.side_effect": views})
    command.admin, command.ledger = admin, Ledger.from_genesis(admin.read_genesis())
    monkeypatch.setattr(changes, "time", Mock(monotonic=lambda: command.client.submit_change.call_count))

    assert command.commit_change(removed=(0,)) == 1

    assert capsys.readouterr().err.splitlines() == [f"Waiting for {steps[item]}" for item in (0, 10, 20, 25)]


def test_admin_directory_without_the_initial_model_says_where_to_get_it(admin, tmp_path):
    (admin.path / "initial.safetensors").unlink()
    config = PeerDirectory(admin.default_output_directory / "p0").config

    with pytest.raises(ConfigurationError, match=r"initial\.safetensors does not exist; copy it from"):
        admin.issue_peer_directory(tmp_path / "new", config)
