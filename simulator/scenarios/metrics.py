"""Numbers that a scenario can measure. Comparing one with a limit gives a Condition."""

import abc
import itertools
import operator
from collections import Counter
from collections.abc import Callable

from hubfleet.views import IncludedUpdate
from simulator import store
from simulator.checkers.p3_exactly_once import Acknowledgement
from simulator.host import Host
from simulator.scenarios.context import Context, Measurement, RoundNumber
from simulator.scenarios.hosts import ALL, Expression, Hosts, expression
from simulator.violation import Violation

OPERATORS: dict[str, Callable[[float, float], bool]] = {
    "<": operator.lt,
    "<=": operator.le,
    "==": operator.eq,
    ">=": operator.ge,
    ">": operator.gt,
}


@expression
class Condition:
    metric: "Metric"
    operator: str
    limit: float

    def evaluate(self, context: Context) -> Measurement:
        value = round(self.metric.measure(context), 9)
        is_passed = OPERATORS[self.operator](value, self.limit)
        return Measurement(type(self.metric).__name__, value, self.operator, self.limit, is_passed)

    def __repr__(self) -> str:
        return f"{self.metric} {self.operator} {self.limit:g}"


class Metric(Expression, abc.ABC):
    @abc.abstractmethod
    def measure(self, context: Context) -> float: ...

    def __lt__(self, limit: float) -> Condition:
        return Condition(self, "<", limit)

    def __le__(self, limit: float) -> Condition:
        return Condition(self, "<=", limit)

    def __eq__(self, limit: float) -> Condition:
        return Condition(self, "==", limit)

    def __ge__(self, limit: float) -> Condition:
        return Condition(self, ">=", limit)

    def __gt__(self, limit: float) -> Condition:
        return Condition(self, ">", limit)


def select_some(context: Context, hosts: Hosts) -> list[Host]:
    """Return hosts. Raises Violation if there is none, since a fault or a limit on no host tests nothing."""
    selected = hosts.select(context)
    if not selected:
        raise Violation("scenario", f"{hosts} selects no host", context.simulation.now)
    return selected


def _select_names(context: Context, hosts: Hosts) -> set[str]:
    return {host.name for host in select_some(context, hosts)}


def _list_updates(
    context: Context, hosts: Hosts, first: RoundNumber, last: RoundNumber | None
) -> list[tuple[int, IncludedUpdate]]:
    """Return (round number, update) for the updates of hosts in the rounds first to last."""
    names, views = _select_names(context, hosts), context.list_views(first, last)
    return [(view.round, update) for view in views for update in view.updates if update.peer in names]


def _get_acknowledgements(context: Context, hosts: Hosts) -> dict[str, Acknowledgement]:
    names, checker = _select_names(context, hosts), context.simulation.monitor.exactly_once
    return {key: item for key, item in checker.acknowledgements.items() if item.submission.peer in names}


def _get_commit_time(context: Context, round_number: int) -> float:
    return context.history.reports[round_number].time if round_number else 0.0


@expression
class HostCount(Metric):
    hosts: Hosts

    def measure(self, context: Context) -> float:
        return len(self.hosts.select(context))


@expression
class LatestRound(Metric):
    def measure(self, context: Context) -> float:
        return context.history.latest_round


@expression
class RoundsBehind(Metric):
    """How many rounds before round_number the last of hosts is. Without hosts, the latest commit."""

    round_number: RoundNumber
    hosts: Hosts | None = None

    def measure(self, context: Context) -> float:
        round_number = context.resolve_round(self.round_number)
        if self.hosts is None or context.history.latest_round < round_number:
            return max(0, round_number - context.history.latest_round)
        held_rounds = [host.reported_round_since_start or 0 for host in select_some(context, self.hosts)]
        return max(0, round_number - min(held_rounds))


@expression
class SecondsSinceCommit(Metric):
    round_number: RoundNumber

    def measure(self, context: Context) -> float:
        return context.simulation.now - _get_commit_time(context, context.resolve_round(self.round_number))


@expression
class CommitGap(Metric):
    """The longest time from the previous commit to that of the rounds first to last. Round 0 commits at 0 s.

    Without last, the time since the latest commit counts too.
    """

    first: RoundNumber
    last: RoundNumber | None = None

    def measure(self, context: Context) -> float:
        first = context.resolve_round(self.first)
        last = context.history.latest_round if self.last is None else context.resolve_round(self.last)
        times = [_get_commit_time(context, number) for number in range(first - 1, last + 1)]
        times += [context.simulation.now] if self.last is None else []
        return max(later - earlier for earlier, later in itertools.pairwise(times))


@expression
class CommitDelay(Metric):
    """The seconds from the mark, or from the last submission of an update for it if later, to a round's commit."""

    round_number: int

    def measure(self, context: Context) -> float:
        commit_time = _get_commit_time(context, self.round_number)
        submit_times = [
            submission.submit_time
            for (_, base_round), submissions in context.history.submissions.items()
            for submission in submissions
            if base_round == self.round_number - 1 and submission.submit_time < commit_time
        ]
        return commit_time - max([context.checkpoints["mark"].time, *submit_times])


@expression
class UpdateCount(Metric):
    """The updates of hosts in the record of round_number."""

    round_number: RoundNumber
    hosts: Hosts = ALL

    def measure(self, context: Context) -> float:
        return len(_list_updates(context, self.hosts, self.round_number, self.round_number))


@expression
class AbsentPeerCount(Metric):
    """The hosts without any update in the rounds first to last, or without one for base_round if that is set."""

    hosts: Hosts
    first: RoundNumber
    last: RoundNumber | None = None
    base_round: int | None = None

    def measure(self, context: Context) -> float:
        updates = _list_updates(context, self.hosts, self.first, self.last)
        included = {update.peer for _, update in updates if self.base_round in (None, update.base_round)}
        return len(_select_names(context, self.hosts) - included)


@expression
class LateUpdateCount(Metric):
    """The pairs of one of hosts and one of the rounds first to last that lacks its update for the round before."""

    hosts: Hosts
    first: RoundNumber
    last: RoundNumber | None = None

    def measure(self, context: Context) -> float:
        updates = _list_updates(context, self.hosts, self.first, self.last)
        expected_count = len(self.hosts.select(context)) * len(context.list_views(self.first, self.last))
        return expected_count - sum(update.base_round == number - 1 for number, update in updates)


@expression
class BatchCount(Metric):
    """The distinct pairs of a round from first on and the base round of an update of hosts in it."""

    hosts: Hosts
    first: RoundNumber

    def measure(self, context: Context) -> float:
        updates = _list_updates(context, self.hosts, self.first, None)
        return len({(number, update.base_round) for number, update in updates})


@expression
class InclusionGap(Metric):
    """The longest time since the mark without a commit that includes an update of hosts."""

    hosts: Hosts

    def measure(self, context: Context) -> float:
        mark = context.checkpoints["mark"]
        updates = _list_updates(context, self.hosts, mark.round + 1, None)
        times = [mark.time, *(_get_commit_time(context, number) for number, _ in updates)]
        return max(later - earlier for earlier, later in itertools.pairwise([*times, context.simulation.now]))


@expression
class ThroughputShare(Metric):
    """The updates included per second since the mark, as a share of one per peer every round_seconds."""

    round_seconds: float

    def measure(self, context: Context) -> float:
        mark, simulation = context.checkpoints["mark"], context.simulation
        allowed_count = len(simulation.hosts) * (simulation.now - mark.time) / self.round_seconds
        return len(_list_updates(context, ALL, mark.round + 1, None)) / allowed_count


@expression
class AcknowledgedCount(Metric):
    """The acknowledged updates of hosts for base_round."""

    hosts: Hosts
    base_round: int

    def measure(self, context: Context) -> float:
        items = _get_acknowledgements(context, self.hosts).values()
        return sum(item.submission.base_round == self.base_round for item in items)


@expression
class SilentPeerCount(Metric):
    """The hosts that have had no update acknowledged since the mark."""

    hosts: Hosts

    def measure(self, context: Context) -> float:
        items, mark = _get_acknowledgements(context, self.hosts).values(), context.checkpoints["mark"]
        names = {item.submission.peer for item in items if item.time > mark.time}
        return len(_select_names(context, self.hosts) - names)


@expression
class PendingCount(Metric):
    """The updates of hosts that were acknowledged between the marks since and until, and are in no record."""

    hosts: Hosts
    since: str = "start"
    until: str = "mark"

    def measure(self, context: Context) -> float:
        start_time, end_time = (context.checkpoints[name].time for name in (self.since, self.until))
        included_ids = context.simulation.monitor.exactly_once.included_rounds
        return sum(
            start_time < item.time <= end_time and key not in included_ids
            for key, item in _get_acknowledgements(context, self.hosts).items()
        )


@expression
class SentModels(Metric):
    """The payload that sources have sent to destinations between the marks since and until, in models."""

    sources: Hosts
    destinations: Hosts = ALL
    since: str = "mark"
    until: str | None = None

    def measure(self, context: Context) -> float:
        sources, destinations = (
            set(select_some(context, self.sources)),
            set(self.destinations.select(context)),
        )
        transfers = context.list_transfers(self.since, self.until)
        return sum(
            item.size for item in transfers if item.source in sources and item.destination in destinations
        )


@expression
class WanModels(Metric):
    """The payload between sites since the mark, in models."""

    def measure(self, context: Context) -> float:
        return sum(transfer.size for transfer in context.list_transfers("mark") if transfer.is_wan)


@expression
class MaxSiteTraffic(Metric):
    """The most payload that one site of hosts has sent to other sites since the mark, or received, in models."""

    hosts: Hosts
    end: str = "source"
    """The site's end of the transfers: "source" or "destination"."""
    until: str | None = None

    def measure(self, context: Context) -> float:
        sizes = Counter[str]()
        for transfer in context.list_transfers("mark", self.until):
            sizes[getattr(transfer, self.end).site] += transfer.size * transfer.is_wan
        return max(sizes[host.site] for host in select_some(context, self.hosts))


@expression
class MaxPeerTraffic(Metric):
    """The most payload that one of hosts has sent since the mark, or received, in models."""

    hosts: Hosts
    end: str = "source"

    def measure(self, context: Context) -> float:
        sizes = Counter[Host]()
        for transfer in context.list_transfers("mark"):
            sizes[getattr(transfer, self.end)] += transfer.size
        return max(sizes[host] for host in select_some(context, self.hosts))


@expression
class MaxLanReceiverCount(Metric):
    """The most peers of its own site to which one of hosts has sent payload since the mark, other than shards."""

    hosts: Hosts

    def measure(self, context: Context) -> float:
        pairs = {
            (item.source, item.destination)
            for item in context.list_transfers("mark")
            if not (item.is_wan or item.is_shard)
        }
        counts = Counter(source for source, _ in pairs)
        return max(counts[host] for host in select_some(context, self.hosts))


@expression
class ControlByteRate(Metric):
    """The bytes per second without payload that other sites have sent to hosts since the mark."""

    hosts: Hosts

    def measure(self, context: Context) -> float:
        mark = context.checkpoints["mark"]
        byte_counts = context.observer.control_bytes - mark.control_bytes
        byte_count = sum(byte_counts[host] for host in select_some(context, self.hosts))
        return byte_count / (context.simulation.now - mark.time)


@expression
class ReplacedHubCount(Metric):
    """Over the rounds from first on: the hubs that a majority named, and that the round's record lacks.

    A coordinator that another one succeeded counts too, even if it stayed a hub.
    """

    first: RoundNumber = 1

    def measure(self, context: Context) -> float:
        replaced_count = 0
        for view in context.list_views(self.first, None):
            # Around a commit, a status can still name the previous round's hubs.
            previous_hubs = set(context.get_view(view.round - 1).hubs) if view.round > 1 else set()
            plans = [
                plan
                for plan in context.observer.plans[view.round]
                if plan.hubs != previous_hubs or plan.hubs == set(view.hubs)
            ]
            replaced = {name for plan in plans for name in plan.hubs} - set(view.hubs)
            replaced |= {plan.coordinator for plan in plans if plan.coordinator != plans[-1].coordinator}
            replaced_count += len(replaced)
        return replaced_count


def _list_model_files(host: Host) -> list[tuple[str, int]]:
    keys = {path: store.parse_model_path(path) for path in host.disk.files.get_files()}
    return [(path, key[0]) for path, key in keys.items() if key]


@expression
class RecentModelCount(Metric):
    """The most models outside the archive directory on one disk of hosts."""

    hosts: Hosts

    def measure(self, context: Context) -> float:
        return max(
            sum(not path.startswith("archive/") for path, _ in _list_model_files(host))
            for host in select_some(context, self.hosts)
        )


@expression
class UnarchivedRoundCount(Metric):
    """The rounds before end whose model is in the archive directory of none of hosts."""

    hosts: Hosts
    end: RoundNumber

    def measure(self, context: Context) -> float:
        files = [item for host in select_some(context, self.hosts) for item in _list_model_files(host)]
        archived_rounds = {number for path, number in files if path.startswith("archive/")}
        return len(set(range(context.resolve_round(self.end))) - archived_rounds)
