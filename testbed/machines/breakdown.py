"""Where the time of a round goes: when each phase ends, what the peers do in it, and why the last are last."""

import statistics
from collections import Counter
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

from hubfleet.runtime.milestones import Milestone
from testbed.history import History
from testbed.machines.record import Observation, Reached
from testbed.machines.timelines import Timelines, TimeSplit

TAIL_PERCENTILE = 90
SLOW_MACHINE_FACTOR = 1.25
"""A machine is slower if it needs this multiple of the median machine's time."""


class Phase(NamedTuple):
    name: str
    milestone: str
    """Ends the phase."""
    predecessors: tuple[str, ...]
    """The peer's latest event of these starts the phase, or else the time at which it held the parent."""
    awaited: str
    is_repeatable: bool = False


_UPDATE = Observation.HANDED_IN, Observation.ACKNOWLEDGED
_DELTA = *_UPDATE, Observation.DELTA_ANNOUNCED, Milestone.DOWNLOADED, Milestone.REBUILT, Milestone.STORED
PHASES = (
    Phase("plan received", Observation.PLAN_RECEIVED, (), "a quorum's promises"),
    Phase("trained, handed in", Observation.HANDED_IN, (), "the schedule, the trainer"),
    Phase("encoded, acknowledged", Observation.ACKNOWLEDGED, _UPDATE[:1], "the second copy"),
    Phase("site batch complete", Milestone.BATCH_STARTED, _UPDATE, "the site's boxes and relays", True),
    Phase("site batch encoded", Milestone.BATCH_ENCODED, (Milestone.BATCH_STARTED,), "its check", True),
    Phase("uploaded to the hubs", Milestone.BATCH_UPLOADED, (Milestone.BATCH_ENCODED,), "the hubs", True),
    Phase("reduction started", Milestone.REDUCE_STARTED, _UPDATE, "the last batch, the round's check"),
    Phase("shard reduced", Milestone.REDUCED, (Milestone.REDUCE_STARTED,), "former hubs, other groups"),
    Phase("delta announced", Observation.DELTA_ANNOUNCED, _DELTA[:2], "the batches, the reduction"),
    Phase("delta downloaded", Milestone.DOWNLOADED, _DELTA[:3], "the peers upstream"),
    Phase("model rebuilt", Milestone.REBUILT, _DELTA[:4], "worker threads"),
    Phase("model stored", Milestone.STORED, _DELTA[:5], "worker threads"),
    Phase("voted", Milestone.VOTED, _DELTA, "a quorum's models, the proposal"),
    Phase("holds the result", Observation.HELD, (*_DELTA, Milestone.VOTED), "a quorum's votes, the commit"),
)
WHOLE_ROUND = Phase("whole round", Observation.HELD, (), "all of the above")


class _Span(NamedTuple):
    """One peer's phase. The times count from the parent's commit."""

    peer: str
    start_seconds: float
    end_seconds: float
    split: TimeSplit


@dataclass(frozen=True)
class PhaseSummary:
    phase: Phase
    count_per_round: float
    end_seconds: tuple[float, float, float]
    """When 50%, 90% and all had finished, from the parent's commit. Each is the median over the rounds."""
    mean_split: TimeSplit
    """Of the first 90% of each round."""
    tail_causes: Counter[str]
    tail_hosts: Counter[str]
    tail_uplinks: Counter[float | None]


class RoleCost(NamedTuple):
    """Per round: the median over all peers in the role, and the median over the rounds of the maximum."""

    cpu_seconds: float
    max_cpu_seconds: float
    sent_message_count: float
    max_sent_message_count: float


def _iterate_spans(timelines: Timelines, phase: Phase, number: int, origin_time: float) -> Iterator[_Span]:
    """A peer is left out if it has restarted since it reached a predecessor."""
    starts = [timelines.get_events(milestone, number) for milestone in phase.predecessors]
    starts.append(timelines.get_events(Observation.HELD, number - 1))
    for peer, events in timelines.get_events(phase.milestone, number).items():
        for end in events if phase.is_repeatable else events[:1]:
            earlier = (
                event for by_peer in starts for event in by_peer.get(peer, ()) if event.time <= end.time
            )
            start = max(earlier, key=lambda event: event.time, default=None)
            if start and start.counters.pid == end.counters.pid:
                split = timelines.split_interval(start, end)
                yield _Span(peer, start.time - origin_time, end.time - origin_time, split)


def _find_cause(span: _Span, median_start_seconds: float, median_split: TimeSplit, slowdown: float) -> str:
    """Return the name of the largest excess of span over the median peer."""
    computing, run_queue, disk, link, waiting = np.subtract(span.split, median_split)
    excesses = Counter(
        {
            "late start": span.start_seconds - median_start_seconds,
            "disk": disk,
            "link": link,
            "waiting": waiting,
        }
    )
    if slowdown >= SLOW_MACHINE_FACTOR:
        excesses["slower machine"] = computing + run_queue
    else:
        excesses.update({"more work": computing, "busy machine": run_queue})
    return excesses.most_common(1)[0][0]


def summarize_phase(
    timelines: Timelines, history: History, phase: Phase, slowdowns: Mapping[int, Mapping[str, float]]
) -> PhaseSummary | None:
    """slowdowns has the rounds to summarize, each with the slowdown of every host. None: no peer had the phase."""
    counts, percentiles, splits = [], [], []
    causes, hosts, uplinks = Counter[str](), Counter[str](), Counter[float | None]()
    for number, slowdown_by_host in slowdowns.items():
        origin_time = history.first_report_times[number - 1]
        if not (spans := list(_iterate_spans(timelines, phase, number, origin_time))):
            continue
        counts.append(len(spans))
        percentiles.append(np.percentile([span.end_seconds for span in spans], [50, TAIL_PERCENTILE, 100]))
        median_start_seconds = statistics.median(span.start_seconds for span in spans)
        median_split = TimeSplit(*np.median([span.split for span in spans], axis=0))
        for span in spans:
            if span.end_seconds <= percentiles[-1][1]:
                splits.append(span.split)
                continue
            host = timelines.host_by_peer[span.peer]
            has_fault = any(
                span.peer in fault.peers
                and fault.start_time < origin_time + span.end_seconds
                and origin_time < fault.end_time
                for fault in history.faults
            )
            cause = _find_cause(span, median_start_seconds, median_split, slowdown_by_host[host])
            causes["fault" if has_fault else cause] += 1
            hosts[host] += 1
            uplinks[timelines.site_by_peer[span.peer].uplink_mbit] += 1
    if not counts:
        return None
    end_seconds, mean_split = np.median(percentiles, axis=0).tolist(), np.mean(splits, axis=0).tolist()
    return PhaseSummary(
        phase, statistics.median(counts), tuple(end_seconds), TimeSplit(*mean_split), causes, hosts, uplinks
    )


def _find_role(
    timelines: Timelines, history: History, number: int, peer: str, coordinator: str | None
) -> str:
    if peer == coordinator:
        return "coordinator"
    if peer in history.rounds[number].hubs:
        return "hub"
    return "site root" if peer in timelines.get_events(Milestone.BATCH_UPLOADED, number) else "other"


def compute_role_costs(timelines: Timelines, history: History, rounds: Sequence[int]) -> dict[str, RoleCost]:
    """A peer's round lasts from holding the parent to holding the result."""
    costs: dict[str, dict[int, list[tuple[float, int]]]] = {}
    for number in rounds:
        reports = history.coordinator_reports.get(number)
        coordinator = statistics.mode(reports) if reports else None
        starts: dict[str, list[Reached]] = timelines.get_events(Observation.HELD, number - 1)
        for event in timelines.list_first_events(Observation.HELD, number):
            if event.peer in starts and (start := starts[event.peer][-1].counters).pid == event.counters.pid:
                role, end = _find_role(timelines, history, number, event.peer, coordinator), event.counters
                cost = end.cpu_seconds - start.cpu_seconds, end.sent_message_count - start.sent_message_count
                costs.setdefault(role, {}).setdefault(number, []).append(cost)
    results = {}
    for role, by_round in sorted(costs.items()):
        medians = np.median(np.concatenate(list(by_round.values())), axis=0).tolist()
        maxima = np.median([np.max(values, axis=0) for values in by_round.values()], axis=0).tolist()
        results[role] = RoleCost(medians[0], maxima[0], medians[1], maxima[1])
    return results
