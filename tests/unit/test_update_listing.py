"""`hubfleet updates` while a round commits."""

from types import SimpleNamespace

import pytest

from hubfleet.cli.history import _fetch_updates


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
        return SimpleNamespace(round=number, updates=[SimpleNamespace(update_id="id")][:number], rejected=[])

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
    assert [row[0] for row in _fetch_updates(CommittingClient(request_count), None, None, None)] == ["id"]
