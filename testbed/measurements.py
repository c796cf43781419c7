"""Derives the figures of a run from its history. Sizes "in M" are multiples of the model's size."""

import statistics
from collections.abc import Mapping, Sequence
from typing import Any

import msgspec

from benchmarks.recording import PeerTimeline, compute_latencies, summarize_latencies
from hubfleet.audit.checks import Violation
from hubfleet.ledger.roster import Member, Roster, Settings
from hubfleet.provisioning.link_bound import compute_link_bound
from testbed.checker import list_commit_gaps
from testbed.history import FaultEvent, History
from testbed.network.provider import Site
from testbed.timeline import Timeline

MAX_LISTED_ROWS = 50
_MIB = 2**20


def compute_site_link_bound(sites: Sequence[Site], settings: Settings, model_size: int) -> float | None:
    """Return the link bound of the true rates, or None if a link is unshaped."""
    if not all(site.uplink_mbit and site.downlink_mbit for site in sites):
        return None
    peer_sites = [site for site in sites for _ in range(site.peer_count)]
    members = tuple(
        Member(i, "", s.name, "", s.uplink_mbit, s.downlink_mbit) for i, s in enumerate(peer_sites)
    )
    return compute_link_bound(Roster(members, settings), model_size)


def summarize_verdict(history: History, violations: Sequence[Violation]) -> dict[str, Any]:
    return {
        "passed": not violations and not history.errors,
        "violation_count": len(violations),
        "violations": msgspec.to_builtins(violations[:MAX_LISTED_ROWS]),
        "errors": history.errors[:MAX_LISTED_ROWS],
    }


class Measurements:
    """measured_rounds follow the warm-up. The measured updates are those trained for these rounds."""

    def __init__(self, history: History, measured_rounds: range, model_size: int) -> None:
        self._history, self._rounds, self._model_size = history, measured_rounds, model_size
        self._durations = {
            number: history.first_report_times[number] - history.first_report_times[number - 1]
            for number in measured_rounds
        }

    def summarize_updates(self, timelines: Mapping[str, PeerTimeline]) -> dict[str, Any]:
        history = self._history
        held_rounds = {n: max((e.round for e in t.round_events), default=0) for n, t in timelines.items()}
        views, included_count, on_time_count = [], 0, 0
        for view in history.rounds.values():
            updates = [update for update in view.updates if update.base_round + 1 in self._rounds]
            included_count += len(updates)
            on_time_count += sum(update.base_round + 1 == view.round for update in updates)
            timed = [
                update
                for update in updates
                if held_rounds[update.peer] >= view.round
                and update.base_round in timelines[update.peer].submit_times
            ]
            views.append(msgspec.structs.replace(view, updates=timed))
        latencies = compute_latencies(timelines, views)
        submitted_count = sum(s.base_round + 1 in self._rounds for s in history.submissions)
        slot_count = len(self._rounds) * len(history.site_by_peer)
        return {
            "update_latency_seconds": summarize_latencies(latencies, history.site_by_peer)
            if latencies
            else None,
            "submitted_update_count": submitted_count,
            "included_share": included_count / submitted_count if submitted_count else None,
            "on_time_share": on_time_count / slot_count if slot_count else None,
        }

    def summarize_rounds(self) -> dict[str, Any]:
        history, durations = self._history, self._durations
        rows = []
        for view in filter(None, map(history.rounds.get, self._rounds[:MAX_LISTED_ROWS])):
            missing = sorted(set(history.site_by_peer).difference(update.peer for update in view.updates))
            rows.append(
                {
                    "round": view.round,
                    "seconds": durations[view.round],
                    "hubs": view.hubs,
                    "update_count": len(view.updates),
                    "stale_update_count": sum(u.base_round + 1 < view.round for u in view.updates),
                    "missing_peer_count": len(missing),
                    "missing_peers": missing[:MAX_LISTED_ROWS],
                }
            )
        gaps = list_commit_gaps(history, Timeline(history))
        return {
            "measured_round_count": len(durations),
            "median_round_seconds": statistics.median(durations.values()) if durations else None,
            "longest_commit_gap_seconds": max(durations.values(), default=None),
            "longest_majority_commit_gap_seconds": max((end - start for start, end in gaps), default=None),
            "rounds": rows,
        }

    def summarize_site_bytes(self, sites: Sequence[Site]) -> dict[str, Any]:
        history, rounds = self._history, self._rounds
        # A hub also sends after its round's commit, and receives before a slow site has the round before.
        views = filter(None, map(history.rounds.get, range(rounds.start - 1, rounds.stop + 1)))
        hub_sites = {history.site_by_peer[hub] for view in views for hub in view.hubs}
        rows = {}
        for site in sites:
            counts = history.byte_counts[site.name]
            numbers = [number for number in counts if rounds.start - 1 <= number < rounds.stop]
            if len(numbers) >= 2:
                first, last = counts[min(numbers)], counts[max(numbers)]
                unit = (max(numbers) - min(numbers)) * self._model_size
                rows[site.name] = {
                    "peer_count": site.peer_count,
                    "uplink_mbit": site.uplink_mbit,
                    "had_hub": site.name in hub_sites,
                    "up": (last.up - first.up) / unit,
                    "down": (last.down - first.down) / unit,
                }
        plain = [row for row in rows.values() if not row["had_hub"]]
        slowest_rate = min(site.uplink_mbit or float("inf") for site in sites)
        slowest = [row for row in plain if (row["uplink_mbit"] or float("inf")) == slowest_rate]
        return {
            "max_down_without_hub": max((row["down"] for row in plain), default=None),
            "max_up_without_hub": max((row["up"] for row in plain), default=None),
            "max_up_on_slowest_uplinks": max((row["up"] for row in slowest), default=None),
            "sites": rows,
        }

    def summarize_memory(self) -> dict[str, float] | None:
        peaks = [size / _MIB for size in self._history.peak_rss_bytes.values()]
        return {"median": statistics.median(peaks), "max": max(peaks)} if peaks else None

    def summarize_faults(self) -> list[dict[str, Any]]:
        faults = self._history.faults
        disturbed = {number for fault in faults for number in self._list_rounds(fault.start_time, fault)}
        usual = [seconds for number, seconds in self._durations.items() if number not in disturbed]
        usual_seconds = statistics.median(usual) if usual else None
        return [self._summarize_fault(fault, usual_seconds) for fault in faults[:MAX_LISTED_ROWS]]

    def _list_rounds(self, start_time: float, fault: FaultEvent) -> list[int]:
        """Return the measured rounds that were open between start_time and the recovery from fault."""
        times = self._history.first_report_times
        end_time = (fault.end_time or fault.start_time) + ((fault.catch_up and fault.catch_up.seconds) or 0)
        return [
            number for number in self._rounds if times[number] > start_time and times[number - 1] <= end_time
        ]

    def _summarize_fault(self, fault: FaultEvent, usual_seconds: float | None) -> dict[str, Any]:
        seconds = self._durations.get(fault.open_round)
        row: dict[str, Any] = {
            "action": fault.action,
            "target": fault.target,
            "peer_count": len(fault.peers),
            "held_update_count": fault.held_update_count,
            "round": fault.open_round,
            "round_seconds": seconds,
            "usual_round_seconds": usual_seconds,
            "delay_seconds": seconds - usual_seconds if seconds and usual_seconds else None,
        }
        if (catch_up := fault.catch_up) and fault.end_time:
            recovery_rounds = self._list_rounds(fault.end_time, fault)
            down = {
                site: size / catch_up.site_model_counts[site] / self._model_size
                for site, size in catch_up.site_down_bytes.items()
            }
            row["catch_up"] = {
                "rounds_behind": catch_up.target_round + 1 - fault.open_round,
                "seconds": catch_up.seconds,
                "served_in_m": catch_up.served_bytes / self._model_size,
                "hub_share": catch_up.hub_served_bytes / catch_up.served_bytes
                if catch_up.served_bytes
                else None,
                "max_site_down_in_m_per_model": max(down.values(), default=None),
                "site_down_in_m_per_model": down,
                "longest_round_seconds": max(map(self._durations.get, recovery_rounds), default=None),
            }
        return row
