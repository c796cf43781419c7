"""Pools the results of runs of one fleet, such as the segments of a day."""

from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence
from typing import Any

import msgspec
import numpy as np

from benchmarks.scale.outages import SECONDS_PER_DAY
from benchmarks.scale.results import RoundResult, RunResult, Usage
from testbed.recording import summarize_latencies

DAYS_PER_MONTH = 30
GIGABYTE = 1e9


def summarize_results(results: Sequence[RunResult]) -> dict[str, Any]:
    """Raises ValueError unless the results are of one fleet and have a round after the warm-up."""
    results = [result for result in results if result.usage]
    if not results:
        raise ValueError("no result has a round after the warm-up round")
    if any(result.sites != results[0].sites for result in results):
        raise ValueError("the results are of different fleets")
    rounds = [item for result in results for item in result.rounds[1:]]
    elections = [item for result in results for item in result.elections if item.round > 1]
    seconds = sum(item.gap_seconds for item in rounds)
    acknowledged_count = sum(result.acknowledged_count for result in results)
    latencies = _concatenate_lists(result.latencies for result in results)
    catch_up_seconds = _concatenate_lists(result.catch_up_seconds for result in results)
    return {
        "label": "simulated",
        "peer_count": len(results[0].sites),
        "site_count": len(set(results[0].sites)),
        "run_count": len(results),
        "audited_run_count": sum(result.is_audited for result in results),
        "round_count": len(rounds),
        "virtual_hours": round(seconds / 3600, 2),
        "cpu_hours": round(sum(result.cpu_seconds for result in results) / 3600, 2),
        "peak_memory_gb": round(max(result.peak_memory_bytes for result in results) / GIGABYTE, 1),
        "outage_counts": Counter(outage.kind for result in results for outage in result.outages),
        "violation_counts": sum((Counter(result.violation_counts) for result in results), Counter()),
        "first_violations": [result.violations[0] for result in results if result.violations],
        "first_commit_seconds": _describe(result.rounds[0].commit_time for result in results),
        "commit_gap_seconds": _describe(item.gap_seconds for item in rounds),
        "link_bound_seconds": round(results[0].link_bound_seconds, 1),
        "update_latency_seconds": latencies
        and summarize_latencies(latencies, {key: key for key in latencies}),
        "acknowledged_update_count": acknowledged_count,
        "included_share": round(sum(item.included_count for item in results) / max(1, acknowledged_count), 5),
        "on_time_share": round(sum(item.on_time_count for item in results) / max(1, acknowledged_count), 5),
        "catch_up_seconds": {
            kind: {"count": len(values), **_describe(values)}
            for kind, values in sorted(catch_up_seconds.items())
        },
        "election_count": len(elections),
        "repeated_election_count": sum(item.attempt > 0 for item in elections),
        "election_cycles_of_median_peer": _describe(item.median_cycle_count for item in elections),
        "election_cycles_of_last_peer": _describe(item.max_cycle_count for item in elections),
        "election_seconds_of_last_peer": _describe(item.max_seconds for item in elections),
        "election_agreeing_share": _describe(item.agreeing_share for item in elections),
        "record_bytes": _describe(item.record_bytes for item in rounds),
        "sent_messages_per_peer_per_round": _describe(item.mean_sent_message_count for item in rounds),
        "busiest_peer_messages_per_round": _describe(item.max_handled_message_count for item in rounds),
        "busiest_peer_messages_in_one_second": _describe(
            item.max_handled_messages_per_second for item in rounds
        ),
        "busiest_peer_wan_gb_per_round": _describe(item.max_wan_bytes / GIGABYTE for item in rounds),
        **_summarize_roles(rounds),
        # Round 2 commits early, so the time of a short run would overstate the rounds per day.
        **_summarize_costs(results, max(seconds, len(rounds) * results[0].parameters.round_period)),
        "message_types_per_peer_per_round": _summarize_message_types(results, len(rounds)),
    }


def _summarize_roles(rounds: Sequence[RoundResult]) -> dict[str, dict[str, float]]:
    """Return the median over rounds of each measure of each role."""
    roles = _concatenate_lists({role: [measures] for role, measures in item.roles.items()} for item in rounds)
    return {
        f"{role}_per_round": {name: float(np.median([item[name] for item in items])) for name in items[0]}
        for role, items in roles.items()
    }


def _summarize_costs(results: Sequence[RunResult], seconds: float) -> dict[str, Any]:
    totals = sum(np.array(msgspec.structs.astuple(result.usage)) for result in results)
    daily = Usage(*(totals * SECONDS_PER_DAY / seconds / GIGABYTE))
    wan = DAYS_PER_MONTH * (daily.wan_sent_bytes + daily.wan_received_bytes)
    _, site_indexes, site_sizes = np.unique(results[0].sites, return_inverse=True, return_counts=True)
    site_wan = np.bincount(site_indexes, wan)
    written = daily.vector_written_bytes + daily.metadata_written_bytes
    return {
        "wan_gb_per_box_per_month": _describe(wan),
        "wan_gb_per_site_per_month": _describe(site_wan),
        "wan_gb_of_site_per_box_per_month": _describe(site_wan / site_sizes),
        "wan_messages_per_box_per_second": _describe(daily.wan_message_count * GIGABYTE / SECONDS_PER_DAY),
        "written_gb_per_box_per_day": _describe(written),
        "written_gb_of_site_per_box_per_day": _describe(np.bincount(site_indexes, written) / site_sizes),
        "metadata_gb_per_box_per_day": _describe(daily.metadata_written_bytes),
    }


def _summarize_message_types(results: Sequence[RunResult], round_count: int) -> dict[str, str]:
    totals: dict[str, Any] = defaultdict(float)
    for result in results:
        for name, values in result.message_types.items():
            totals[name] += np.array(values) / round_count / len(result.sites)
    return {
        name: "{:.1f} messages, {:.0f} bytes; between sites {:.1f}, {:.0f}".format(*values)
        for name, values in sorted(totals.items(), key=lambda item: -item[1][0])
    }


def _concatenate_lists(mappings: Iterable[dict[str, list[Any]]]) -> dict[str, list[Any]]:
    merged: dict[str, list[Any]] = defaultdict(list)
    for mapping in mappings:
        for key, values in mapping.items():
            merged[key] += values
    return merged


def _describe(values: Iterable[float]) -> dict[str, float]:
    array = np.fromiter(values, float)
    if not len(array):
        return {}
    statistics = {"min": np.min, "p50": np.median, "mean": np.mean, "max": np.max}
    return {name: round(float(function(array)), 2) for name, function in statistics.items()}
