"""When `hubfleet upgrade` refuses."""

from unittest.mock import Mock

import pytest

from hubfleet.cli.upgrade import _check_staging
from hubfleet.ledger.errors import ChangeRefusedError
from hubfleet.ledger.roster import Member, Roster, Settings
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
    return _check_staging(command, "1.1.0")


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
