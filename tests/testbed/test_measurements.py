"""The figures that follow from a history, and the watchers that record it."""

import itertools
import threading
from types import SimpleNamespace

import pytest

from hubfleet.views import IncludedUpdate, RoundView
from testbed import watchers
from testbed.client import CompatibleClient
from testbed.history import Condition, FaultEvent, History, Sample, Submission, Usage
from testbed.measurements import Measurements
from testbed.network.provider import ByteCount, Site

MODEL_SIZE = 1_250_000
SITES = [Site("fast", 2, 100, 100), Site("slow", 1, 10, 20)]


def create_history() -> History:
    """Round 1 lasts from 100 s to 190 s. Its planned hub b did no work."""
    updates = [IncludedUpdate(peer, peer, 0, 1, 1, 1.0, 1.0) for peer in "abc"]
    history = History({"a": "fast", "b": "fast", "c": "slow"}, 10, [Condition(0.0)], end_time=300.0)
    history.rounds = {1: RoundView(1, "", "", "", ["a"], [], {}, updates, [])}
    history.first_report_times = {0: 100.0, 1: 190.0}
    history.samples = {
        peer: [Sample(100.0, 0), Sample(time, 1)] for peer, time in zip("abc", (190, 191, 210), strict=True)
    }
    history.submissions = [
        Submission(peer, 0, 1, 100.0 + s, training_seconds=s - 1)
        for peer, s in zip("abc", (2, 4, 10), strict=True)
    ]
    history.upload_intervals = [(101.0, 102.0), (115.0, 150.0), (160.0, 175.0), (195.0, 200.0)]
    history.first_copy_times = {1: 182.0}
    history.planned_hubs = {1: {"a", "b"}}
    history.usages = {
        "a": {0: Usage(1, 1.0, 0, 0), 1: Usage(1, 3.5, 3 * MODEL_SIZE, 0)},
        "b": {0: Usage(2, 1.0, 0, 0), 1: Usage(3, 0.5, 0, 0)},
    }
    history.coordinator_reports = {1: ["c", "a", "a"]}
    history.byte_counts = {"slow": {0: ByteCount(0, 0), 1: ByteCount(2 * MODEL_SIZE, MODEL_SIZE)}}
    return history


def summarize_history(history: History) -> dict:
    return Measurements(history, range(1, 2), MODEL_SIZE).summarize_run(SITES, 60.0)


def test_round_is_split_into_consecutive_phases() -> None:
    (row,) = summarize_history(create_history())["rounds"]

    assert (row["seconds"], row["link_bound_ratio"]) == (90, 1.5)
    assert row["phase_seconds"] == {
        "idle": 1,
        "train": 9,
        "wait": 5,
        "upload": 60,
        "combine": 7,
        "vote": 8,
        "spread": 20,
    }


def test_phases_without_observations_still_add_up_to_the_round() -> None:
    history = create_history()
    history.upload_intervals, history.first_copy_times, history.samples["c"] = [], {}, []

    phases = summarize_history(history)["rounds"][0]["phase_seconds"]

    assert phases == {"idle": 1, "train": 9, "wait": 0, "upload": 0, "combine": 80, "vote": 0, "spread": None}


def test_others_exclude_slowed_fits_and_the_peers_of_a_fault() -> None:
    history = create_history()
    history.slowed_fits = {("c", 0), ("a", 1)}
    history.faults = [
        FaultEvent("starve", "hub", ["b"], 1, 100.0),
        FaultEvent("kill", "hub", ["a"], 2, 200.0),
    ]

    summary = Measurements(history, range(1, 2), MODEL_SIZE).summarize_updates()

    assert summary["others_latency_seconds"]["max"] == summary["others_latency_seconds"]["p50"] == 88
    assert (summary["others_on_time_share"], summary["others_share"]) == (1, 1 / 3)


def test_latency_usage_and_link_seconds() -> None:
    summary = summarize_history(create_history())

    latency = summary["update_latency_seconds"]
    assert (latency["p50"], latency["max"], latency["worst_site"]) == (88, 100, "slow")
    assert summary["latency_with_training_seconds"]["max"] == 109
    assert summary["updates_per_hour"] == 120
    assert summary["cpu_seconds_per_peer_and_round"]["mean"] == 2.5, "the restarted peer b must be left out"
    assert summary["written_per_peer_and_round_in_m"]["mean"] == 3
    site_bytes = summary["bytes_per_round_in_m"]
    assert (site_bytes["max_uplink_seconds"], site_bytes["max_downlink_seconds"]) == (2, 0.5)
    assert site_bytes["max_gb_per_month_on_slowest_uplinks"] == 32.4
    assert summary["coordinator_cpu_seconds_per_round"]["median"] == 2.5


def test_shares_are_given_by_site() -> None:
    history = create_history()
    late_update = history.rounds[1].updates.pop()
    del history.rounds[1].updates[0]
    history.rounds[2] = RoundView(2, "", "", "", ["a"], [], {}, [late_update], [])

    summary = summarize_history(history)

    assert summary["included_share_by_site"] == {"fast": 0.5, "slow": 1}
    assert summary["on_time_share_by_site"] == {"fast": 0.5, "slow": 0}


@pytest.mark.parametrize(("killed_peer", "expected_count"), [("b", 0), ("c", 1)])
def test_replaced_hub_is_live_unless_a_fault_hit_it(killed_peer: str, expected_count: int) -> None:
    history = create_history()
    history.faults = [FaultEvent("kill", "hub", [killed_peer], 1, 120.0, 130.0)]

    summary = summarize_history(history)

    assert summary["rounds"][0]["replaced_hubs"] == ["b"]
    assert summary["replaced_live_hub_count"] == expected_count


def test_hub_is_planned_only_after_consecutive_statuses_name_it(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(watchers, "SAMPLE_SECONDS", 0)
    hub_lists = ["ax", "ab", "ax", "ab", "ab", "ab", "ab", "ac", "ac", "ac", "ac"]
    statuses = (SimpleNamespace(state="active", round=4, hubs=list(hubs)) for hubs in hub_lists)
    client = SimpleNamespace(get_status=statuses.__next__)

    planned = watchers.iterate_planned_hubs([client], threading.Event())

    assert list(itertools.islice(planned, 3)) == [(5, "a"), (5, "b"), (5, "c")]


def test_slow_sites_are_within_twice_the_slowest_uplink() -> None:
    sites = [Site("a", 1, 10), Site("b", 1, 15), Site("c", 1, 100), Site("d", 1)]

    assert watchers.select_slow_sites(sites) == sites[:2]


def test_record_of_release_0_2_4_is_read(monkeypatch: pytest.MonkeyPatch) -> None:
    body = (
        b'{"round": 1, "record_hash": "", "parent_hash": "", "model_hash": "", "hubs": [], "voters": [], '
        b'"metrics": {}, "rejected": [], "updates": '
        b'[{"update_id": "i", "peer": "a", "base_round": 0, "sample_count": 7, "weight": 7.0}]}'
    )
    monkeypatch.setattr(CompatibleClient, "_send_request", lambda *arguments: body)

    assert CompatibleClient("unused").get_round(1).updates == [IncludedUpdate("i", "a", 0, 7, 7, 1.0, 7.0)]
