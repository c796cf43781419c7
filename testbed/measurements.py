"""Derives the figures of a run from its history. Sizes "in M" are multiples of the model's size."""

import itertools
import statistics
from collections import Counter
from collections.abc import Mapping, Sequence
from typing import Any

from testbed.history import FaultEvent, History
from testbed.network.provider import Site
from testbed.phases import compute_phase_seconds, find_arrival_time
from testbed.recording import summarize_latencies
from testbed.scenario import Scenario

MAX_LISTED_ROWS = 50
_MIB = 2**20
ROUNDS_PER_MONTH = 30 * 288
"""At the default period."""


def compute_link_bound(scenario: Scenario, sites: Sequence[Site], model_size: int) -> float | None:
    """Return the seconds in which model_size bytes leave every site and then reach it. None if one is unshaped.

    It does not depend on the product, so that every checkout is compared with the same bound. Only an explicit
    settings.hub_count limits the hubs, which are then at the fastest downlinks.
    """
    if scenario.network.provider == "loopback" or not all(s.uplink_mbit and s.downlink_mbit for s in sites):
        return None
    uplinks = [site.uplink_mbit for site in sites]
    downlinks = sorted((site.downlink_mbit for site in sites), reverse=True)
    collect_seconds = max(1 / min(uplinks), len(sites) / sum(downlinks[: scenario.settings.hub_count]))
    spread_seconds = max(1 / min(downlinks), (len(sites) - 1) / sum(uplinks))
    return model_size / 125_000 * (collect_seconds + spread_seconds)


def _summarize_values(values: Sequence[float]) -> dict[str, float] | None:
    if not values:
        return None
    return {"median": statistics.median(values), "mean": statistics.fmean(values), "max": max(values)}


class Measurements:
    """measured_rounds follow the warm-up. The measured updates are those trained for these rounds."""

    def __init__(self, history: History, measured_rounds: range, model_size: int) -> None:
        self._history, self._rounds, self._model_size = history, measured_rounds, model_size
        self._durations = {
            number: history.first_report_times[number] - history.first_report_times[number - 1]
            for number in measured_rounds
        }

    def summarize_run(self, sites: Sequence[Site], link_bound_seconds: float | None) -> dict[str, Any]:
        return {
            "link_bound_seconds": link_bound_seconds,
            **self.summarize_updates(),
            **self.summarize_usage(),
            "peak_rss_mib": _summarize_values(
                [size / _MIB for size in self._history.peak_rss_bytes.values()]
            ),
            **self.summarize_rounds(link_bound_seconds),
            "rounding": self.summarize_rounding(),
            "fault_count": len(self._history.faults),
            "faults": self.summarize_faults(),
            "bytes_per_round_in_m": self.summarize_site_bytes(sites),
        }

    def summarize_updates(self) -> dict[str, Any]:
        history = self._history
        submissions = {(s.peer, s.base_round): s for s in reversed(history.submissions)}
        latencies: dict[str, list[float]] = {}
        training_latencies: dict[str, list[float]] = {}
        included_counts, on_time_counts = Counter[str](), Counter[str]()
        other_keys, other_on_time_count = self._find_other_keys(), 0
        other_latencies: dict[str, list[float]] = {}
        for view in history.rounds.values():
            for update in (update for update in view.updates if update.base_round + 1 in self._rounds):
                included_counts[history.site_by_peer[update.peer]] += 1
                on_time_counts[history.site_by_peer[update.peer]] += update.base_round + 1 == view.round
                submission = submissions.get(key := (update.peer, update.base_round))
                other_on_time_count += key in other_keys and update.base_round + 1 == view.round
                if submission and (arrival_time := find_arrival_time(history, update.peer, view.round)):
                    seconds = arrival_time - submission.time
                    latencies.setdefault(update.peer, []).append(seconds)
                    if key in other_keys:
                        other_latencies.setdefault(update.peer, []).append(seconds)
                    if submission.training_seconds is not None:
                        training_latencies.setdefault(update.peer, []).append(
                            seconds + submission.training_seconds
                        )
        submitted_counts = Counter(
            history.site_by_peer[s.peer] for s in history.submissions if s.base_round + 1 in self._rounds
        )
        slot_counts = Counter(len(self._rounds) * list(history.site_by_peer.values()))
        submitted_count, slot_count = submitted_counts.total(), slot_counts.total()
        return {
            "update_latency_seconds": self._summarize_latencies(latencies),
            "latency_with_training_seconds": self._summarize_latencies(training_latencies),
            "others_latency_seconds": self._summarize_latencies(other_latencies),
            "others_on_time_share": other_on_time_count / len(other_keys) if other_keys else None,
            "others_share": len(other_keys) / slot_count if slot_count else None,
            "submitted_update_count": submitted_count,
            "included_share": included_counts.total() / submitted_count if submitted_count else None,
            "on_time_share": on_time_counts.total() / slot_count if slot_count else None,
            "included_share_by_site": {
                site: included_counts[site] / n for site, n in sorted(submitted_counts.items())
            },
            "included_count_by_site": Counter(
                history.site_by_peer[update.peer]
                for view in history.rounds.values()
                for update in view.updates
            ),
            "on_time_share_by_site": {site: on_time_counts[site] / n for site, n in slot_counts.items()},
            "updates_per_hour": self._compute_updates_per_hour(),
        }

    def _find_other_keys(self) -> set[tuple[str, int]]:
        """Return the peer and the base round of each fit that is not slowed, and follows no fault of its peer."""
        history = self._history
        keys = {(peer, number - 1) for peer in history.site_by_peer for number in self._rounds}
        for fault in history.faults:
            keys.difference_update(
                itertools.product(fault.peers, range(fault.open_round - 1, self._rounds.stop))
            )
        return keys - history.slowed_fits

    def _summarize_latencies(self, latencies: Mapping[str, list[float]]) -> dict[str, float | str] | None:
        return summarize_latencies(latencies, self._history.site_by_peer) if latencies else None

    def _compute_updates_per_hour(self) -> float | None:
        """Count the updates that the measured rounds include, whatever their base round."""
        views, seconds = (
            filter(None, map(self._history.rounds.get, self._rounds)),
            sum(self._durations.values()),
        )
        return 3600 * sum(len(view.updates) for view in views) / seconds if seconds else None

    def summarize_usage(self) -> dict[str, Any]:
        """Summarize the peers' means per round. An interval with a restart is left out."""
        cpu_seconds, written_in_m = [], []
        for usages in self._history.usages.values():
            numbers = [n for n in sorted(usages) if self._rounds.start - 1 <= n < self._rounds.stop]
            pairs = [(a, b) for a, b in itertools.pairwise(numbers) if usages[a].pid == usages[b].pid]
            if round_count := sum(b - a for a, b in pairs):
                seconds = sum(usages[b].cpu_seconds - usages[a].cpu_seconds for a, b in pairs)
                size = sum(usages[b].written_bytes - usages[a].written_bytes for a, b in pairs)
                cpu_seconds.append(seconds / round_count)
                written_in_m.append(size / round_count / self._model_size)
        return {
            "cpu_seconds_per_peer_and_round": _summarize_values(cpu_seconds),
            "written_per_peer_and_round_in_m": _summarize_values(written_in_m),
            "coordinator_cpu_seconds_per_round": _summarize_values(self._list_coordinator_cpu_seconds()),
        }

    def _list_coordinator_cpu_seconds(self) -> list[float]:
        """Return all that the process used in each round which it coordinated, its duties as a peer included."""
        seconds = []
        for number in self._rounds:
            reports = self._history.coordinator_reports.get(number)
            usages = self._history.usages.get(statistics.mode(reports), {}) if reports else {}
            start, end = usages.get(number - 1), usages.get(number)
            if start and end and start.pid == end.pid:
                seconds.append(end.cpu_seconds - start.cpu_seconds)
        return seconds

    def summarize_rounding(self) -> dict[str, float] | None:
        rows = [
            row for row in self._history.round_errors if row.round in self._rounds and row.bound_over_change
        ]
        if not rows:
            return None
        return {
            "compact_round_count": len(rows),
            "max_error_over_change": max(row.error_over_change for row in rows),
            "max_bound_over_change": max(row.bound_over_change for row in rows),
        }

    def _list_replaced_hubs(self, round_number: int) -> list[str]:
        view = self._history.rounds.get(round_number)
        return (
            sorted(self._history.planned_hubs.get(round_number, set()).difference(view.hubs)) if view else []
        )

    def _count_replaced_live_hubs(self) -> int:
        """A hub is live unless a fault acted on it during its round."""
        faults = self._history.faults
        return sum(
            not any(hub in f.peers and number in self._list_rounds(f.start_time, f) for f in faults)
            for number in self._rounds
            for hub in self._list_replaced_hubs(number)
        )

    def summarize_rounds(self, link_bound_seconds: float | None = None) -> dict[str, Any]:
        history, durations = self._history, self._durations
        rows = []
        for view in filter(None, map(history.rounds.get, self._rounds[:MAX_LISTED_ROWS])):
            missing = sorted(set(history.site_by_peer).difference(update.peer for update in view.updates))
            rows.append(
                {
                    "round": view.round,
                    "seconds": durations[view.round],
                    "link_bound_ratio": link_bound_seconds and durations[view.round] / link_bound_seconds,
                    "phase_seconds": compute_phase_seconds(history, view),
                    "hubs": view.hubs,
                    "replaced_hubs": self._list_replaced_hubs(view.round),
                    "update_count": len(view.updates),
                    "stale_update_count": sum(u.base_round + 1 < view.round for u in view.updates),
                    "missing_peer_count": len(missing),
                    "missing_peers": missing[:MAX_LISTED_ROWS],
                }
            )
        median_seconds = statistics.median(durations.values()) if durations else None
        return {
            "measured_round_count": len(durations),
            "median_round_seconds": median_seconds,
            "worst_over_median_round": max(durations.values()) / median_seconds if median_seconds else None,
            "longest_commit_gap_seconds": max(durations.values(), default=None),
            "replaced_live_hub_count": self._count_replaced_live_hubs(),
            "rounds": rows,
        }

    def summarize_site_bytes(self, sites: Sequence[Site]) -> dict[str, Any]:
        history, rounds = self._history, self._rounds
        # A hub also sends after its round's commit, and receives before a slow site has the round before.
        views = filter(None, map(history.rounds.get, range(rounds.start - 1, rounds.stop + 1)))
        hub_sites = {history.site_by_peer[hub] for view in views for hub in view.hubs}
        rows = {}
        for site in sites:
            counts = history.byte_counts.get(site.name, {})
            numbers = [number for number in counts if rounds.start - 1 <= number < rounds.stop]
            if len(numbers) >= 2:
                first, last = counts[min(numbers)], counts[max(numbers)]
                unit = (max(numbers) - min(numbers)) * self._model_size
                rows[site.name] = {
                    "peer_count": site.peer_count,
                    "uplink_mbit": site.uplink_mbit,
                    "downlink_mbit": site.downlink_mbit,
                    "had_hub": site.name in hub_sites,
                    "up": (last.up - first.up) / unit,
                    "down": (last.down - first.down) / unit,
                }
        plain = [row for row in rows.values() if not row["had_hub"]]
        slowest_rate = min(site.uplink_mbit or float("inf") for site in sites)
        slowest = [row for row in plain if (row["uplink_mbit"] or float("inf")) == slowest_rate]

        def compute_max_seconds(direction: str) -> float | None:
            rates = ((row[direction], row[f"{direction}link_mbit"]) for row in rows.values())
            return max(
                (size * self._model_size / 125_000 / rate for size, rate in rates if rate), default=None
            )

        return {
            "max_uplink_seconds": compute_max_seconds("up"),
            "max_downlink_seconds": compute_max_seconds("down"),
            "max_down_without_hub": max((row["down"] for row in plain), default=None),
            "max_up_without_hub": max((row["up"] for row in plain), default=None),
            "max_up_on_slowest_uplinks": max((row["up"] for row in slowest), default=None),
            "max_gb_per_month_on_slowest_uplinks": max(
                ((row["up"] + row["down"]) * self._model_size * ROUNDS_PER_MONTH / 1e9 for row in slowest),
                default=None,
            ),
            "sites": rows,
        }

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
