"""A fault that came too late is repeated, and never counts as having taken effect."""

import asyncio
from unittest import mock

import pytest

from promise_check import faults, scenarios
from promise_check.feature_scenarios import data_path
from promise_check.fleet import ScenarioError

STATUS = {"round": 7, "hubs": ["a", "b"], "coordinator": "a", "held_update_count": 3}
COMPLETE_RECORD = {"round": 8, "hubs": ["a", "b"], "updates": [{}]}
EMPTY_RECORD = {**COMPLETE_RECORD, "updates": []}


@pytest.fixture(autouse=True)
def skip_healing(monkeypatch):
    for module in (scenarios, data_path):
        monkeypatch.setattr(module, "hold_and_heal", mock.AsyncMock())


def count_outages(lost_peers, records):
    fleet = mock.Mock(intact={"a", "b", "c"} - lost_peers)
    fleet.auditor.fetch_round = mock.AsyncMock(side_effect=records)
    apply_outage = mock.AsyncMock(return_value=STATUS)
    asyncio.run(scenarios.interrupt_round(fleet, apply_outage, 0))
    fleet.auditor.fetch_round.assert_called_with(8)
    return apply_outage.call_count


def test_an_outage_is_repeated_until_the_record_lacks_the_hub():
    assert count_outages({"b"}, [COMPLETE_RECORD, {**COMPLETE_RECORD, "hubs": ["a", "c"]}]) == 2


def test_an_empty_round_may_list_a_lost_hub_other_than_the_coordinator():
    assert count_outages({"b"}, [EMPTY_RECORD]) == 1
    assert count_outages({"a", "b"}, [{**EMPTY_RECORD, "hubs": ["c", "b"]}]) == 1


@pytest.mark.parametrize(
    ("lost_peers", "record"),
    [
        ({"b"}, COMPLETE_RECORD),
        ({"a"}, EMPTY_RECORD),
        ({"a", "b"}, {**COMPLETE_RECORD, "hubs": ["c", "b"]}),
        ({"c"}, COMPLETE_RECORD),
    ],
)
def test_an_outage_without_effect_fails_the_scenario(lost_peers, record):
    with pytest.raises(ScenarioError):
        count_outages(lost_peers, [record] * scenarios.MAX_ATTEMPT_COUNT)


def test_find_role_skips_a_hub_with_excluded_role(monkeypatch):
    statuses = [STATUS, {**STATUS, "roles": ["coordinator", "hub"]}, STATUS, {**STATUS, "roles": ["hub"]}]
    monkeypatch.setattr(faults, "get_status", mock.AsyncMock(side_effect=statuses))
    status = asyncio.run(faults.find_role(mock.Mock(intact={"a"}), "hub", excluded_role="coordinator"))
    assert status["roles"] == ["hub"]


def test_a_rate_limit_that_missed_the_role_is_removed_and_applied_again(monkeypatch):
    monkeypatch.setattr(faults, "find_role", mock.AsyncMock(side_effect=[{"peer": "a"}, {"peer": "b"}]))
    monkeypatch.setattr(faults, "get_status", mock.AsyncMock(side_effect=[{"roles": []}, {"roles": ["hub"]}]))
    fleet = mock.MagicMock()
    assert asyncio.run(scenarios.limit_hub_rate(fleet, "hub")) == "b"
    assert fleet.network.mock_calls == [
        mock.call.limit_rate("a", 500),
        mock.call.remove_rate_limit("a"),
        mock.call.limit_rate("b", 500),
    ]


def test_a_fault_that_missed_the_transfer_is_repeated():
    apply_fault = mock.AsyncMock(side_effect=[False, True])
    asyncio.run(data_path.repeat_until_effective(mock.Mock(), apply_fault))
    assert apply_fault.call_count == 2
    with pytest.raises(ScenarioError):
        asyncio.run(data_path.repeat_until_effective(mock.Mock(), mock.AsyncMock(return_value=False)))


@pytest.mark.parametrize(
    ("latest_round", "file_count", "is_effective"), [(6, 2, True), (6, 3, False), (7, 2, False)]
)
def test_an_outage_interrupts_a_dissemination_only_before_a_quorum_has_the_model(
    monkeypatch, latest_round, file_count, is_effective
):
    status = {**STATUS, "peer": "b", "round": latest_round}
    monkeypatch.setattr(faults, "find_role", mock.AsyncMock(return_value=status))
    monkeypatch.setattr(data_path, "count_model_files", mock.Mock(side_effect=[1, file_count]))
    fleet, apply_outage = mock.Mock(members=list("abcde")), mock.AsyncMock()
    fleet.clients.latest_round = 5
    assert asyncio.run(data_path.interrupt_dissemination(fleet, apply_outage, slice(1))) is is_effective
    apply_outage.assert_called_once_with(fleet, ["b"])
