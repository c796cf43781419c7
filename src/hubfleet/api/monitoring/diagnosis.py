"""Explains in one line what the open round is waiting for, and what is wrong. No I/O."""

import math
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from functools import cached_property

import msgspec

from hubfleet.api.monitoring.fleet_status import FleetStatus
from hubfleet.api.monitoring.statistics import Outages, RoundEntry, compute_outages
from hubfleet.api.monitoring.views import Health, Level, Phase
from hubfleet.api.schema import Status
from hubfleet.archive.space import is_archive_full
from hubfleet.consensus.messages import Condition, Heartbeat
from hubfleet.coordinator.round_timing import COMMIT_RESERVE_SECONDS, EXPORT_SECONDS
from hubfleet.ledger.bitmap import decode_bitmap, list_bits, make_bitmap
from hubfleet.ledger.genesis import BOOTSTRAP_WINDOW_HOURS
from hubfleet.ledger.ledger import Ledger
from hubfleet.ledger.record import EncodedRecord
from hubfleet.ledger.roster import COMMIT_INTERVAL_SECONDS, Roster, Settings
from hubfleet.ledger.round_report import RoundReport
from hubfleet.provisioning.validation import CATCH_UP_SECONDS
from hubfleet.runtime.text import format_list
from hubfleet.transport.network import WIRE_VERSION
from hubfleet.views import StatusView

CONDITION_LABELS = {
    Condition.FENCED: "fenced",
    Condition.STORAGE_ERROR: "disk error",
    Condition.LOW_DISK: "low disk space",
    Condition.FULL_DISK: "full disk",
    Condition.TRAINER_ERROR: "trainer error",
    Condition.NO_TRAINER: "no trainer since the peer's start",
    Condition.WRONG_RESULT: "wrong results or failed reads",
    Condition.OTHER_KINDS: "other statistics or tied tensors than the fleet (run `hubfleet members replace`)",
    Condition.EXPIRED_UPDATE: "updates expired on",
    Condition.BEHIND: f"over {CATCH_UP_SECONDS:g} s behind",
    Condition.PIN_NOT_SERVED: f"pinned round not served after {CATCH_UP_SECONDS:g} s",
}
RECENT_UPDATE_ROUND_COUNT = 3  # A peer without an update in this many ordinary rounds is reported.
DISK_SPACE_CONDITIONS = (Condition.LOW_DISK, Condition.FULL_DISK)
_STALLED_PHASES = (
    "locked_out",
    "joining",
    "forked",
    "suspended",
    "waiting_for_start",
    "no_quorum",
    "too_few_voters",
    "archive_full",
)


def format_count(count: int, noun: str) -> str:
    return f"{count:,} {noun}{'' if count == 1 else 's'}"


def format_duration(seconds: float) -> str:
    minutes, remainder = divmod(max(0, math.ceil(seconds)), 60)
    if minutes >= 60:
        return f"{minutes // 60} h {minutes % 60} min"
    return f"{minutes} min {remainder} s" if minutes else f"{remainder} s"


def is_locked_out(status: StatusView) -> bool:
    return status.membership == "removed" or status.denial_reason is not None


def get_heard_peers(ledger: Ledger) -> int:
    """Return the bitmap of the peers that answered the latest record's liveness check.

    Its live_peers omit those with a disk error, which its report does not list as outages.
    """
    report = RoundReport.decode(ledger.record.body.report)
    absent_peers = make_bitmap(peer_id for _, peer_ids in report.outages for peer_id in peer_ids)
    heard_peers = ledger.roster.get_electorate(ledger.round) & ~absent_peers if report.time else 0
    return ledger.record.live_peers | heard_peers


def list_absent_sites(ledger: Ledger) -> list[str]:
    """Return the sites of which no peer answered the liveness check of the latest record."""
    live_peers = set(list_bits(get_heard_peers(ledger)))
    return _list_sites_without(live_peers, ledger.roster) if live_peers else []


def _list_sites_without(peer_ids: set[int], roster: Roster) -> list[str]:
    return sorted(site for site, members in roster.by_site.items() if peer_ids.isdisjoint(members))


@dataclass(frozen=True)
class Observation:
    """Everything that one peer knows of the fleet at one moment."""

    status: Status
    ledger: Ledger
    fleet_status: FleetStatus | None
    heartbeat: Heartbeat | None
    """Of a live coordinator."""
    heartbeat_age: float
    idle_seconds: float
    """Since the peer last learnt of a commit."""
    is_connecting: bool = False
    """The peer has just started or resumed, so silence says nothing about the fleet yet."""
    are_promises_overdue: bool = False
    """The peer hears a quorum of voters, but none has promised for 2 failure timeouts."""
    is_cleanup_pending: bool = False
    """The disks' reported space may still exclude files that the latest commit has made obsolete."""
    recent_rounds: Sequence[RoundEntry] = ()
    """Ascending."""
    other_versions: dict[int, int] = field(default_factory=dict)
    """TlsNetwork.get_other_versions."""
    training_records: Sequence[EncodedRecord] = ()
    """TrainingHistory.records."""
    span_owners: Mapping[int, int] = field(default_factory=dict)
    """TrainingHistory.span_owners."""
    outage_report: RoundReport = field(default_factory=RoundReport)
    """That of fleet_status, or else the latest record's."""
    clock_shift: float = 0.0
    """The seconds by which this peer's clock is ahead of that of outage_report."""

    @property
    def is_liveness_known(self) -> bool:
        """The members refuse a peer that is none of them, so their silence says nothing."""
        status = self.status
        is_excluded = is_locked_out(status) or status.suspension_reason or status.membership == "joining"
        return self.fleet_status is not None and not is_excluded

    @property
    def trained_round(self) -> int:
        """The latest round, without the empty rounds of changes as far as they are known."""
        return self.training_records[-1].round if self.training_records else self.ledger.round

    @cached_property
    def follows_pause(self) -> bool:
        """Whether the fleet is paused, or no round has waited for updates since it was."""
        if self.training_records:
            return self.ledger.roster.is_paused or self.ledger.is_resumed_after(self.trained_round)
        return self.ledger.roster.is_paused or self.ledger.is_resumed_after(max(0, self.ledger.round - 1))

    @property
    def is_isolated(self) -> bool:
        return self.status.state == "isolated" and not self.is_connecting

    def decode_peers(self, bitmap: bytes) -> set[int]:
        """A fleet status can be one roster older or newer than the ledger, so unknown peers are left out."""
        return set(list_bits(decode_bitmap(bitmap) & self.ledger.roster.bitmap))

    def list_names(self, peer_ids: Iterable[int]) -> list[str]:
        return sorted(map(self.ledger.roster.get_name, peer_ids))

    def describe_groups(self, groups: dict[str, set[int]]) -> list[str]:
        return [f"{label}: {format_list(self.list_names(group))}" for label, group in groups.items() if group]

    @cached_property
    def live_peers(self) -> set[int]:
        return self.decode_peers(self.fleet_status.live_peers) if self.fleet_status else set()

    @cached_property
    def peers_by_condition(self) -> dict[Condition, set[int]]:
        peers: dict[Condition, set[int]] = {condition: set() for condition in Condition}
        for peer_id, condition, _ in self.fleet_status.notices if self.fleet_status else ():
            if peer_id in self.live_peers:
                peers[condition].add(peer_id)
        return peers

    @cached_property
    def peers_by_other_release(self) -> dict[str, set[int]]:
        """The members that lack a committed upgrade, and the others that this peer has refused, by their label."""
        notices = self.fleet_status.notices if self.fleet_status else ()
        absent = self.ledger.roster.by_id.keys() - self.live_peers
        outdated = absent & {peer_id for peer_id, item, _ in notices if item is Condition.SEEN_NOT_UPGRADED}
        peers = {"not upgraded": outdated | self.peers_by_condition[Condition.NOT_UPGRADED]}
        for peer_id in sorted(self.other_versions.keys() & absent - outdated):
            label = f"another release (wire protocol {self.other_versions[peer_id]}, not {WIRE_VERSION})"
            peers.setdefault(label, set()).add(peer_id)
        return peers

    @cached_property
    def contributors(self) -> set[int]:
        """The peers of which the open round has an update."""
        return self.decode_peers(self.fleet_status.contributors) if self.fleet_status else set()

    @cached_property
    def peers_by_update_problem(self) -> dict[str, set[int]]:
        """The live peers that contribute nothing to the model, and the limited ones, by the label of the cause."""
        ledger, rejected = self.ledger, self.live_peers & self.rejected_peers
        active = ordinary_count = 0
        for entry in reversed(self.recent_rounds):
            active |= entry.included_peers if ordinary_count < RECENT_UPDATE_ROUND_COUNT else 0
            ordinary_count += entry.is_ordinary or bool(self.span_owners.get(entry.summary.round))
        for base_round in range(
            ledger.round - RECENT_UPDATE_ROUND_COUNT, ledger.round
        ):  # For a restarted peer.
            active |= decode_bitmap(ledger.settled.bitmaps.get(base_round, b""))
        # Rounds without updates are reported by themselves, and say nothing about single peers.
        idle = self.live_peers.difference(list_bits(active)) - rejected - self.contributors
        idle -= self.peers_by_condition[Condition.NO_TRAINER]
        history = ledger.record.size_history
        return {
            "update rejected": rejected,
            "no recent update": idle if active and not ledger.roster.is_paused else set(),
            "sample count capped": self.decode_peers(history.capped_peers),
            "oversized update clipped": self.decode_peers(history.clipped_peers) - self.rejected_peers,
        }

    @cached_property
    def rejected_peers(self) -> set[int]:
        """The peers whose latest update was rejected."""
        peers = 0
        for entry in self.recent_rounds:
            peers = (peers | entry.rejected_peers) & ~entry.included_peers
        return set(list_bits(peers & self.ledger.roster.bitmap))

    @cached_property
    def outages(self) -> Outages:
        """A peer without a quorum cannot tell whether the others are down, or it is cut off."""
        roster, fleet_status = self.ledger.roster, self.fleet_status
        if fleet_status is None or not self.is_liveness_known:
            return Outages({}, {})
        absent_peers = ~decode_bitmap(fleet_status.live_peers)
        is_current = len(self.live_peers) >= roster.quorum_size and not fleet_status.is_quorum_read
        return compute_outages(self.outage_report, roster, self.clock_shift, absent_peers, is_current)

    @cached_property
    def capped_peers(self) -> list[str]:
        return self.list_names(self.decode_peers(self.ledger.record.size_history.capped_peers))

    @cached_property
    def clipped_peers(self) -> list[str]:
        return self.list_names(self.decode_peers(self.ledger.record.size_history.clipped_peers))

    @cached_property
    def awaited_peers(self) -> list[str]:
        if not self.status.is_fleet_unfounded or self.fleet_status is None:
            return []
        return self.list_names(set(self.ledger.roster.by_id) - self.decode_peers(self.fleet_status.eligible))

    @cached_property
    def blocking_peers(self) -> list[str]:
        """The running peers because of which a new fleet cannot found itself."""
        return sorted(set(self.awaited_peers).intersection(self.list_names(self.live_peers)))

    @cached_property
    def unreachable_sites(self) -> list[str]:
        return _list_sites_without(self.live_peers, self.ledger.roster) if self.is_liveness_known else []


def diagnose_fleet(observation: Observation) -> Health:
    status, roster = observation.status, observation.ledger.roster
    live_count = len(observation.live_peers) if observation.fleet_status else status.heard_peer_count
    counts = f"hears {live_count:,} of {len(roster.members):,} peers, needs {roster.quorum_size:,}"
    phase, progress = _describe_progress(observation)
    problems = ([status.fork.summary] if status.fork else []) + _list_own_problems(observation)
    problems += observation.describe_groups(observation.peers_by_other_release)
    problems += _list_fleet_problems(observation)
    if observation.is_connecting:
        problems.append("this peer has just started or resumed, and is connecting")
    elif (status.state == "isolated" or observation.are_promises_overdue) and phase not in (
        *_STALLED_PHASES,
        "no_coordinator",
        "polling",
    ):
        problems.append("no quorum has promised, so the disks may be slow")
    if phase == "too_few_voters":
        problems += _explain_missing_voters(observation)
    is_overdue = (
        observation.idle_seconds > _get_max_commit_gap(roster.settings) and not observation.is_connecting
    )
    if is_overdue:
        problems.append(f"no commit for {format_duration(observation.idle_seconds)}")
    # A lost coordinator is replaced within seconds, so its silence is a stall only once no quorum is heard.
    is_leaderless = phase == "no_coordinator"
    level: Level = "degraded" if problems or is_leaderless else "healthy"
    is_cut_off = is_leaderless and status.state != "active" and not observation.is_connecting
    if is_overdue or phase in _STALLED_PHASES or is_cut_off:
        level = "stalled"
    clauses = [counts] if phase == "no_quorum" else [progress, counts]
    return Health(
        **msgspec.structs.asdict(msgspec.structs.replace(status, heard_peer_count=live_count)),
        level=level,
        phase=phase,
        progress=counts if phase == "no_quorum" else progress,
        problems=problems,
        summary=f"{level}: {'; '.join(clauses + problems)}",
        unreachable_sites=observation.unreachable_sites,
        capped_peers=observation.capped_peers,
        clipped_peers=observation.clipped_peers,
        awaited_peers=observation.awaited_peers,
        down_since=observation.outages.down_since,
        last_heard=observation.outages.last_heard,
    )


def _get_max_commit_gap(settings: Settings) -> float:
    """A round shortens its collect timeout for promise P5, unless the settings rule that promise out."""
    if (
        max(settings.round_period, settings.collect_timeout) + COMMIT_RESERVE_SECONDS
        < COMMIT_INTERVAL_SECONDS
    ):
        return COMMIT_INTERVAL_SECONDS
    return settings.round_period + settings.collect_timeout + COMMIT_RESERVE_SECONDS


def _describe_progress(observation: Observation) -> tuple[Phase, str]:
    fleet_status, heartbeat, roster = (
        observation.fleet_status,
        observation.heartbeat,
        observation.ledger.roster,
    )
    if observation.status.suspension_reason:
        return "suspended", f"this peer is suspended: {observation.status.suspension_reason}"
    if is_locked_out(observation.status):
        reason = observation.status.denial_reason or "this peer was removed from the roster"
        return "locked_out", f"locked out: {reason}"
    if observation.status.membership == "joining":
        return "joining", "this peer waits for the roster change that adds it"
    if observation.status.fork and observation.status.fork.is_stopped:
        return "forked", "this peer is stopped by a fork"
    if observation.status.is_fleet_unfounded:
        return "waiting_for_start", _describe_bootstrap(observation)
    if fleet_status is None:
        return "no_coordinator", "no coordinator answers"
    if len(observation.live_peers) < roster.quorum_size:
        return "no_quorum", ""
    if (eligible_count := len(observation.decode_peers(fleet_status.eligible))) < roster.quorum_size:
        return "too_few_voters", f"only {format_count(eligible_count, 'peer')} can vote"
    if fleet_status.is_quorum_read:
        return "polling", "the start-up poll is waiting for answers"
    name = f"round {observation.ledger.round + 1:,}"
    if heartbeat and heartbeat.proposal and heartbeat.round == fleet_status.round:
        vote_count = len(observation.decode_peers(fleet_status.voters))
        return "voting", f"{name} is voting on its model, and has {format_count(vote_count, 'vote')}"
    if heartbeat is None or not heartbeat.plan_id or heartbeat.round != fleet_status.round:
        writers = observation.live_peers - observation.peers_by_condition[Condition.STORAGE_ERROR]
        full_peers = writers & observation.peers_by_condition[Condition.FULL_DISK]
        if is_archive_full(roster, len(writers), len(full_peers)):
            if observation.is_cleanup_pending:
                return "roll_call", f"{name} waits for full disks to delete obsolete files"
            return (
                "archive_full",
                f"the archive is full, so {name} waits for `hubfleet prune` or more disk space",
            )
        return "roll_call", f"{name} is checking which peers are live"
    if roster.is_paused:
        return "paused", f"the fleet is paused, so {name} includes no update"
    updates = f"updates from {format_count(len(observation.contributors), 'peer')}"
    if fleet_status.is_closed:
        return "combining", f"{name} is combining {updates}"
    if (open_seconds := heartbeat.open_milliseconds / 1000 + observation.heartbeat_age) < 0:
        return "waiting_for_period", f"{name} opens in {format_duration(-open_seconds)}, and has {updates}"
    time_left = format_duration(heartbeat.left_milliseconds / 1000 - observation.heartbeat_age)
    export_wait = ""
    if open_seconds < EXPORT_SECONDS and (site := roster.find_exporting_site(heartbeat.coordinator)):
        export_wait = (
            f" (or up to {format_duration(EXPORT_SECONDS)} after its opening, "
            f"until round {observation.ledger.round:,} has left slow site {site})"
        )
    if awaited := observation.decode_peers(fleet_status.awaited):
        # A site's relay holds its batch for the slowest peer, so its awaited neighbours are not late themselves.
        sites = sorted({roster.by_id[peer_id].site for peer_id in awaited})
        subject = f"updates from {format_count(len(sites), 'site')} ({format_list(sites)})"
        untrained_peers = observation.peers_by_condition[Condition.NO_TRAINER]
        if training := observation.decode_peers(fleet_status.training) - untrained_peers:
            subject += f", still training: {format_list(observation.list_names(training))}"
        return "waiting_for_updates", f"{name} waits at most {time_left} more for {subject}{export_wait}"
    return "waiting_for_updates", f"{name} has {updates}, and closes within {time_left}{export_wait}"


def _describe_bootstrap(observation: Observation) -> str:
    if observation.ledger.round:
        return "the new peers of the recovery wait for `hubfleet start`"
    if names := format_list(observation.blocking_peers):
        return (
            "the fleet waits for `hubfleet start` if no peer has ever trained, since these peers lack an unused "
            f"data/ from a `hubfleet init` within {BOOTSTRAP_WINDOW_HOURS} hours of their clocks: {names}"
        )
    names = format_list(observation.awaited_peers) or "every peer"
    return f"the fleet waits for {names}, or for `hubfleet start` if no peer has ever trained"


def _explain_missing_voters(observation: Observation) -> list[str]:
    """Name the peers that answer without a vote and report no cause, and then the next step."""
    assert observation.fleet_status is not None
    by_condition = observation.peers_by_condition
    fenced, failing = by_condition[Condition.FENCED], by_condition[Condition.STORAGE_ERROR]
    eligible = observation.decode_peers(observation.fleet_status.eligible)
    waiting = observation.list_names(observation.live_peers - eligible - fenced - failing)
    clauses = [f"waiting for a quorum of started peers: {format_list(waiting)}"] if waiting else []
    steps = ["repair the disks"] if failing else []
    if len(observation.live_peers) < len(observation.ledger.roster.members):
        steps.append("start the unreachable peers")
    if steps:
        clauses.append(f"{' or '.join(steps)}, and run `hubfleet recover` only if their stores are lost")
    elif len(observation.live_peers - fenced) < observation.ledger.roster.quorum_size:
        clauses.append("run `hubfleet recover`")
    elif waiting:
        clauses.append("if this lasts, run `hubfleet recover`, which keeps every peer that runs")
    return clauses


def _list_own_problems(observation: Observation) -> list[str]:
    status = observation.status
    problems = [
        f"{label}: {' '.join(cause.split())}"
        for label, cause in (
            ("this peer is fenced", status.fence_reason),
            ("this peer's disk fails", status.storage_error),
            ("this peer's trainer fails", status.trainer_error),
            ("this peer is not upgraded", status.upgrade_error),
        )
        if cause
    ]
    if status.expired_update_count:
        problems.append(f"{format_count(status.expired_update_count, 'update')} expired on this peer")
    if status.storage_error and status.is_disk_full:
        problems.append("`hubfleet prune` frees space even on a full disk")
    may_found = status.is_fleet_unfounded and not (observation.ledger.round or observation.blocking_peers)
    if status.is_store_unclaimed and may_found:
        problems.append(
            "this is normal for a new fleet; only if the fleet has trained before and this box was re-imaged, "
            "stop this peer and see docs/runbooks.md, or the fleet can be founded a second time"
        )
    elif status.is_store_unclaimed and not status.is_fleet_unfounded:
        problems.append("this peer's directory is unused, and needs a quorum of started peers")
    if status.is_ancestry_unproven:
        problems.append(
            "no reachable record shows that this peer's round is in the fleet's history; start its holders, or "
            "if they are lost, stop this peer, move state, rounds/ and archive/ into data/abandoned/, and start it"
        )
    is_recovering = status.state == "recovering" and not status.suspension_reason
    return problems or (["this peer is recovering"] if is_recovering else [])


def _list_fleet_problems(observation: Observation) -> list[str]:
    if not observation.is_liveness_known:
        return []
    roster, sites = observation.ledger.roster, observation.unreachable_sites
    problems = [f"unreachable sites: {format_list(sites)}"] if sites else []
    in_unreachable_sites = (roster.by_site[site] for site in sites)
    if missing := set(roster.by_id).difference(observation.live_peers, *in_unreachable_sites):
        problems.append(f"unreachable peers: {format_list(observation.list_names(missing))}")
    for condition, label in CONDITION_LABELS.items():
        names = observation.list_names(observation.peers_by_condition[condition])
        is_explained = names == [observation.status.peer] and condition not in (
            *DISK_SPACE_CONDITIONS,
            Condition.WRONG_RESULT,
            Condition.OTHER_KINDS,
            Condition.BEHIND,
            Condition.NO_TRAINER,
            Condition.PIN_NOT_SERVED,
        )
        if names and not is_explained:
            problems.append(f"{label}: {format_list(names)}")
    problems += observation.describe_groups(observation.peers_by_update_problem)
    body = observation.ledger.record.body
    idle_sites = [site for site in _list_sites_without(observation.contributors, roster) if site not in sites]
    if not body.round and idle_sites:
        problems.append(f"no update yet from sites: {format_list(idle_sites)}")
    for record in observation.training_records[-1:]:
        is_due = not record.body.change or observation.span_owners.get(record.round) == 0
        if record.round and is_due and not (record.body.batches or observation.follows_pause):
            problems.append(f"round {record.round:,} included no update")
    return problems
