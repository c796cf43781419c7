"""When `hubfleet upgrade` refuses, and when it signs its order."""

from contextlib import nullcontext
from unittest.mock import Mock

import pytest

from hubfleet.cli.upgrade import _check_staging, upgrade_fleet
from hubfleet.errors import UnavailableError
from hubfleet.ledger.errors import ChangeRefusedError
from hubfleet.ledger.roster import Member, Roster, Settings
from hubfleet.upgrade.proof import Release, decode_release
from hubfleet.upgrade.survey import ReleaseReport

READY = ReleaseReport("1.0.0", ("1.1.0",), is_voter=True)


def check_staging(member_count, unready_count, dialable_count=None, report=None):
    """The first members are dialable, and not ready."""
    members = tuple(Member(index, f"p{index}", f"s{index}", "host:1") for index in range(member_count))
    sites = tuple(member.site for member in members[dialable_count or member_count :])
    command = Mock()
    command.ledger.roster = Roster(members, Settings(), outbound_only_sites=sites)
    reports = {item.name: report if item.id < unready_count else READY for item in members}
    command.client.get_releases.return_value = {name: item for name, item in reports.items() if item}
    return _check_staging(command, "1.1.0")[0]


@pytest.mark.parametrize(("member_count", "required_count"), [(3, 3), (5, 4), (200, 151), (4000, 3001)])
@pytest.mark.parametrize(
    "report", [None, ReleaseReport("1.0.0", is_voter=True), ReleaseReport("1.0.0", ("1.1.0",))]
)
def test_three_quarters_must_vote_and_have_the_release(member_count, required_count, report):
    spare_count = member_count - required_count
    assert len(check_staging(member_count, spare_count, report=report)) == spare_count
    with pytest.raises(ChangeRefusedError, match=f"an upgrade needs {required_count}"):
        check_staging(member_count, spare_count + 1, report=report)


def test_most_dialable_members_must_be_ready():
    assert check_staging(7, 1, dialable_count=3) == ["p0"]
    with pytest.raises(ChangeRefusedError, match="0 of the 1 members that outbound-only sites can dial"):
        check_staging(7, 1, dialable_count=1)


def create_command(commit_count):
    """Return a command whose fleet commits commit_count changes, and then has no quorum."""
    command = Mock(as_json=True, commit_count=commit_count)
    members = tuple(Member(index, f"p{index}", "s0", "host:1") for index in range(3))
    command.ledger.roster = Roster(members, Settings())
    command.ledger.admin_changes, command.ledger.epoch.generation = [], 0
    command.client.get_releases.return_value = {member.name: READY for member in members}
    command.client.get_ledger.return_value = command.ledger
    command.admin.sign.return_value = bytes(64)

    def commit_change(upgrade, restarts_peers=False):
        if len(command.ledger.admin_changes) == command.commit_count:
            raise UnavailableError("no quorum")
        command.ledger.admin_changes.append(Mock(**{"signed.decode.return_value.upgrade": upgrade}))
        return len(command.ledger.admin_changes)

    command.commit_change = commit_change
    return command


def test_upgrade_that_never_commits_signs_no_order():
    command = create_command(commit_count=0)
    with pytest.raises(UnavailableError, match="no quorum"):
        upgrade_fleet.__wrapped__(command, "1.1.0")
    command.admin.sign.assert_not_called()


def test_repeated_command_completes_a_decided_upgrade():
    command = create_command(commit_count=1)
    with pytest.raises(
        UnavailableError, match=r"has decided on release 1\.1\.0.*no quorum; repeat the command"
    ):
        upgrade_fleet.__wrapped__(command, "1.1.0")
    with pytest.raises(ChangeRefusedError, match=r"cannot return to 1\.0\.5"):
        upgrade_fleet.__wrapped__(command, "1.0.5")

    command.commit_count = 10
    for _ in range(2):
        upgrade_fleet.__wrapped__(command, "1.1.0")

    steps = [entry.signed.decode().upgrade for entry in command.ledger.admin_changes]
    assert [(decode_release(step), len(step)) for step in steps] == [
        (Release(1, 1, 0), size) for size in (6, 78)
    ]


@pytest.mark.parametrize("first_release", ["1.0.0", "1.1.0"])
def test_only_a_switch_of_the_peer_shows_that_an_unanswered_order_has_committed(first_release):
    command = create_command(commit_count=1)
    command.client.get_status.side_effect = lambda: Mock(
        release="1.1.0" if command.admin.sign.called else first_release
    )
    with nullcontext() if first_release == "1.0.0" else pytest.raises(UnavailableError, match="no quorum"):
        upgrade_fleet.__wrapped__(command, "1.1.0")
