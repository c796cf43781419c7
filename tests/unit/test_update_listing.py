"""`hubfleet updates` while a round commits, and the cells of `hubfleet rounds`."""

from types import SimpleNamespace
from unittest.mock import Mock

import msgspec
import pytest

from hubfleet.api.monitoring.statistics import RoundEntry
from hubfleet.api.monitoring.views import RoundSummary, RoundTimes
from hubfleet.cli import history
from hubfleet.cli.history import _fetch_updates
from hubfleet.errors import UnavailableError
from hubfleet.ledger.round_report import RoundReport
from hubfleet.views import RejectedUpdate, RoundView


class CommittingClient:
    """Round 1 commits the only update after request_count requests."""

    def __init__(self, request_count):
        self._remaining_count = request_count

    def _get_round(self):
        self._remaining_count -= 1
        return int(self._remaining_count < 0)

    def get_status(self):
        return SimpleNamespace(round=self._get_round(), oldest_round=0)

    def get_round(self, number):
        return SimpleNamespace(
            round=number, updates=[SimpleNamespace(update_id="id")][:number], rejected=[], is_replaced=False
        )

    def list_held_updates(self):
        return [] if self._get_round() else ["id"]

    def get_update_status(self, update_id):
        return SimpleNamespace(state="committed" if self._get_round() else "deferred")

    def list_expired_updates(self):
        return []

    def get_ledger(self):
        return SimpleNamespace(roster=None)


@pytest.mark.parametrize("request_count", range(6))
def test_update_that_commits_during_the_command_is_listed_once(request_count):
    assert [row[0] for row in _fetch_updates(CommittingClient(request_count), None, None, None, [])] == ["id"]


@pytest.mark.parametrize("command", [history.list_rounds, history.list_updates])
@pytest.mark.parametrize("as_json", [False, True])
def test_missing_round_is_an_error_after_the_other_rounds_are_listed(command, as_json, monkeypatch, capsys):
    def get_round(number):
        if number == 2:
            raise UnavailableError("no holder")
        fields = dict.fromkeys(RoundView.__struct_fields__, ())
        rejected = [RejectedUpdate(f"marker{number}", "reason")]
        fields |= {"round": number, "model_hash": f"marker{number}", "metrics": {}, "rejected": rejected}
        return RoundView(**fields)

    client = Mock(get_round=get_round, list_held_updates=list, list_expired_updates=list)
    client.get_round_times.return_value = RoundTimes()
    client.get_status.return_value = SimpleNamespace(round=3, oldest_round=1)
    client.get_ledger().roster.all_by_id = {0: SimpleNamespace(name="a", site="a")}
    monkeypatch.setattr(history.Client, "from_peer_directory", lambda *arguments: client)
    monkeypatch.setattr(history, "parse_update_key", lambda update_id: (0, 0))

    with pytest.raises(UnavailableError) as caught:
        command(as_json=as_json)

    output = capsys.readouterr().out
    assert "marker1" in output and "marker3" in output
    assert str(caught.value).endswith("unavailable rounds: 2")


@pytest.mark.parametrize(("seconds", "expected"), [(0.04, None), (0.06, "north in disseminate")])
def test_round_names_no_site_for_a_phase_that_is_printed_as_zero(seconds, expected):
    report = RoundReport(1.0, {"disseminate": round(1000 * seconds)}, last_sites={"disseminate": ("north",)})
    entry = RoundEntry(RoundSummary(1, 0, 0, 0, 0, {}), 0, 0, 0, (), msgspec.msgpack.encode(report), False)
    times = entry.compute_times(None)
    assert bool(times.waited_for) == bool(expected), "the dashboard and the metrics read this field"
    cells = history._format_round(RoundView(1, "", "", "", [], [], {}, [], []), times)

    assert dict(zip(history.ROUND_COLUMNS, cells, strict=True))["WAITED FOR"] == expected
