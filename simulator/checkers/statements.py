"""What `status`, `rounds`, `sites`, the metrics and the dashboard say agrees with the injected faults.

The checker only reads: it sends nothing, schedules nothing and draws no random number.
"""

import math
import re
from collections import Counter

from hubfleet.api.monitoring.views import Health, RoundSummary, RoundTimes, SiteView
from hubfleet.peer.peer import Peer
from simulator.checkers.base import Checker
from simulator.fault_log import DISCONNECTIONS, FaultLog
from simulator.fleet import Fleet
from simulator.host import Host
from simulator.viewer import Statements

LIVENESS_TIMEOUTS = 5
"""Failure timeouts after which a peer must know whom it reaches. It also bounds the error of a stated time."""
SETTLE_ROUND_COUNT = 3
MAX_TRAINING_FACTOR = 2.3
"""Of FleetConfig.training_time. No phase of a round without a fault takes half a heartbeat longer."""


class StatementChecker(Checker):
    name = "statements"

    def __init__(self, fleet: Fleet, log: FaultLog) -> None:
        super().__init__(fleet)
        self.check_counts: Counter[str] = Counter()
        """How often each kind of statement was judged."""
        settings = fleet.settings
        self._liveness_seconds = LIVENESS_TIMEOUTS * settings.failure_timeout
        self._round_seconds = settings.round_period + settings.collect_timeout
        self.settle_seconds = self._liveness_seconds + SETTLE_ROUND_COUNT * self._round_seconds
        """After this time without a new fault, the rounds show no earlier one."""
        self._slow_phase_seconds = (
            MAX_TRAINING_FACTOR * fleet.config.training_time + settings.heartbeat_interval / 2
        )
        self._log = log
        self._checked_times: dict[int, RoundTimes] = {}
        self._wan_totals: dict[tuple[Peer, tuple[str, ...]], float] = {}
        self._subject = ""

    def _expect(self, is_true: object, kind: str, statement: object) -> None:
        self.check_counts[kind] += 1
        if not is_true:
            self.report_violation(f"{self._subject} is wrong about {kind}: {statement}")

    def check_statements(self, statements: Statements) -> None:
        host, overview = statements.host, statements.overview
        if self._log.select_hosts(statements.start_time, self.fleet.now, "stop") & {host}:
            return  # The answer may be older than the pause.
        self._subject = host.name
        for health, sites in ((statements.health, statements.sites), (overview.health, overview.sites)):
            self._check_outage_times(statements, health)
            if not host.is_enrolled:
                self._check_removed_peer(statements, health, sites)
            elif health.round and self._is_stable(statements, self._liveness_seconds):
                self._check_liveness(statements, health, sites)
        for summary in overview.rounds:
            self._check_round(summary)
        self._check_metrics(statements)

    def _is_stable(self, statements: Statements, seconds: float) -> bool:
        transitions = self._log.list_transitions(*DISCONNECTIONS, "slow link", "no trainer")
        return max(transitions, default=-math.inf) < statements.start_time - seconds

    def _has_split_round(self) -> bool:
        """Return whether a recent change has closed its round between two updates, which makes the others late."""
        first_round = self.history.get_latest_round_at(self.fleet.now - 2 * self.settle_seconds)
        views = (
            self.history.views.get(version.first_round - 1) for version in self.fleet.membership.versions[1:]
        )
        return any(view and view.round >= first_round and view.updates for view in views)

    def _list_reachable(self, host: Host, time: float) -> set[Host]:
        return {other for other in self.fleet.all_hosts if self._log.is_connected(host, other, time)}

    def _check_removed_peer(self, statements: Statements, health: Health, sites: list[SiteView]) -> None:
        now, host = self.fleet.now, statements.host
        if self._is_stable(statements, self._liveness_seconds) and len(self._log.select(now, now)) == 1:
            self._expect(health.phase == "locked_out", "its removal", health.summary)
        if health.phase == "locked_out" and not host.is_enrolled:
            claims = health.unreachable_sites, health.down_since, {site.state for site in sites} - {"unknown"}
            self._expect(not any(claims), "the members after its removal", claims)

    def _check_liveness(self, statements: Statements, health: Health, sites: list[SiteView]) -> None:
        fleet, now = self.fleet, self.fleet.now
        reachable = self._list_reachable(statements.host, now)
        absent = set(fleet.hosts) - reachable
        if health.roster_version != len(fleet.membership.versions) - 1 and health.peer_count != len(
            fleet.hosts
        ):
            return  # It is cut off, and cannot know the roster.
        has_quorum = len(reachable) >= fleet.quorum_size
        slow_sites = {host.site for host in self._log.select_hosts(now, now, "slow link")}
        absent_sites = {host.site for host in absent} - {host.site for host in reachable}
        if not has_quorum:
            self._expect(health.level == "stalled", "a lost quorum", health.summary)
            self._expect(all(site.state != "healthy" for site in sites), "a site without a quorum", sites)
            self._expect(not health.down_since, "the peers beyond its side", health.down_since)
        may_lack_coordinator = slow_sites or not has_quorum
        if statements.host.site in slow_sites or (health.phase == "no_coordinator" and may_lack_coordinator):
            return
        self._expect(
            absent_sites <= set(health.unreachable_sites) <= absent_sites | slow_sites,
            "the unreachable sites",
            health.summary,
        )
        for site in sites:
            count = sum(host.site == site.name for host in reachable)
            if site.state != "unknown" and site.name not in slow_sites:
                is_right = (site.heard_peer_count, site.state == "unreachable") == (count, not count)
                self._expect(is_right, "a site's reachable peers", site)
        if has_quorum and not slow_sites:
            self._expect(health.heard_peer_count == len(reachable), "the heard peers", health.summary)
            self._expect(health.level != "stalled", "a working quorum", health.summary)
            self._expect(health.level != "healthy" or not absent, "absent peers", health.summary)
            self._check_trainers(statements, health, sites, reachable)

    def _check_trainers(
        self, statements: Statements, health: Health, sites: list[SiteView], reachable: set[Host]
    ) -> None:
        now = self.fleet.now
        untrained = self._log.select_hosts(now, now, "no trainer") & reachable
        if untrained and not self._log.select(statements.start_time - self._liveness_seconds, now, "pause"):
            names = {host.name for host in untrained}
            training_names = re.findall(r"p\d+", health.progress.partition("still training")[2])
            self._expect(health.level != "healthy", "a missing trainer", health.summary)
            self._expect(names.isdisjoint(training_names), "who is training", health.summary)
            for site in sites:
                if names.intersection(site.peers):
                    self._expect(site.state in ("degraded", "unknown"), "a site without a trainer", site)
        if self._is_stable(statements, self.settle_seconds):
            faulty = untrained | set(self.fleet.hosts) - reachable
            self._expect(faulty or health.level == "healthy", "a fleet without a fault", health.summary)
            for site in sites:
                if not any(host.site == site.name for host in faulty):
                    is_right = site.state == "healthy" or (
                        site.state == "lagging" and self._has_split_round()
                    )
                    self._expect(is_right, "a site without a fault", site)
                if not self._log and not self._has_split_round():
                    self._expect(site.included_share == 1, "the share of a site without a fault", site)

    def _check_outage_times(self, statements: Statements, health: Health) -> None:
        """A stated time is that of a fault that took the peer from the quorum, by the clock of the stating peer."""
        fleet, log, tolerance = self.fleet, self._log, self._liveness_seconds
        clock_offset = fleet.unix_time + statements.host.wall_clock_offset - fleet.now
        if log.select(statements.start_time - self._round_seconds - tolerance, fleet.now, "clock"):
            return  # A ballot keeps the clock offset of its start.
        for name, unix_time in () if log.select(0.0, fleet.now, "clock") else health.last_heard.items():
            time = unix_time - clock_offset
            faults = log.select(time, time, "stop")
            is_stopped = any(
                fleet.hosts_by_name[name] in item.hosts
                and item.start_time < time - tolerance
                and time + tolerance < item.end_time
                for item in faults
            )
            self._expect(not is_stopped, "when a peer was heard", f"{name} was heard at {time:.1f} s")
        for name, unix_time in health.down_since.items():
            host, time = fleet.hosts_by_name[name], unix_time - clock_offset
            if host in log.select_hosts(time - tolerance, fleet.now, "slow link"):
                continue
            has_left = any(
                abs(item - time) <= tolerance
                and len(self._list_reachable(host, item + 1e-9)) < fleet.quorum_size
                for item in log.list_transitions(*DISCONNECTIONS)
            ) or any(abs(item.end_time - time) <= tolerance and host in item.hosts for item in log)
            self._expect(has_left, "the start of an outage", f"{name} is down since {time:.1f} s")

    def _check_round(self, summary: RoundSummary) -> None:
        fleet, log, reports, times = self.fleet, self._log, self.history.reports, summary.times
        if not (times and times.slowest_phase and {summary.round - 1, summary.round} <= reports.keys()):
            return
        if self._checked_times.get(summary.round) == times:
            return
        if summary.round + 1 in reports:
            self._checked_times[summary.round] = times
        start_time, end_time = reports[summary.round - 1].time, reports[summary.round].time
        statement = f"round {summary.round} from {start_time:.1f} s to {end_time:.1f} s has {times}"
        has_change = any(
            version.first_round == summary.round + 1 for version in fleet.membership.versions[1:]
        )
        self._expect(bool(summary.change) == bool(times.change) == has_change, "a round's change", statement)
        if summary.round + 1 not in reports:
            return  # The next record has its last phase.
        # A returning peer may delay the rounds while it catches up.
        faults = log.select(
            start_time - self._liveness_seconds, end_time, *DISCONNECTIONS, "slow link", "no trainer"
        )
        faulty_sites = {host.site for fault in faults for host in fault.hosts}
        for fault in faults:
            if fault.kind == "partition":  # The side without a quorum may be the other one, or both.
                others = set(fleet.all_hosts) - fault.hosts
                cut_hosts = (
                    host
                    for host in others
                    if len(self._list_reachable(host, fault.start_time + 1e-9)) < fleet.quorum_size
                )
                faulty_sites.update(host.site for host in cut_hosts)
        self._expect(set(times.failed_sites) <= faulty_sites, "the failed sites", statement)
        if times.phase_seconds[times.slowest_phase] > self._slow_phase_seconds:
            is_right = not times.waited_for or not faulty_sites.isdisjoint(times.waited_for)
            # Known issue: a hub on a slow link delays every site, and the report names the last of them.
            view, slow_hosts = (
                self.history.views.get(summary.round),
                log.select_hosts(start_time, end_time, "slow link"),
            )
            has_slow_hub = any(not view or host.name in view.hubs for host in slow_hosts)
            # So does a removed hub, to which the uploads of the previous round go on.
            has_removal = any(
                item.kind == "removal" and item.start_time > start_time - self._round_seconds
                for item in faults
            )
            self._expect(
                is_right or has_slow_hub or has_removal or not faults, "the cause of a slow round", statement
            )
        for fault in log.select(start_time, end_time, "stop"):
            stopped_seconds = min(fault.end_time, end_time) - max(fault.start_time, start_time)
            opened_seconds = end_time - start_time - times.phase_seconds.get("period", 0.0)
            is_cause = min(stopped_seconds, opened_seconds) > self._liveness_seconds
            if is_cause and len(set(fleet.hosts) - fault.hosts) < fleet.quorum_size and len(faults) == 1:
                self._expect(
                    {host.site for host in fault.hosts} & {*times.waited_for, *times.failed_sites},
                    "a stopped quorum",
                    statement,
                )
        if summary.change and not summary.update_count:
            self._expect(
                times.slowest_phase != "collect" or not times.waited_for, "a change's round", statement
            )
        may_be_unknown = times.duration_seconds is None or log.select(start_time, end_time, "stop")
        if not (log.select(0.0, end_time, "clock") and may_be_unknown):
            error_seconds = abs((times.duration_seconds or math.inf) - (end_time - start_time))
            self._expect(error_seconds <= self._liveness_seconds, "a round's duration", statement)

    def _check_metrics(self, statements: Statements) -> None:
        metrics, now = statements.metrics, self.fleet.now
        for labels, total in metrics.get("hubfleet_site_wan_sent_bytes_total", {}).items():
            key = statements.host.peer, labels
            self._expect(total >= self._wan_totals.get(key, 0), "a WAN counter", (labels, total))
            self._wan_totals[key] = total
        self._check_idle_sites(statements)
        faults = self._log.select(statements.start_time - self.settle_seconds, now)
        is_quiet = statements.host.is_enrolled and all(fault.kind in ("clock", "removal") for fault in faults)
        if is_quiet and "hubfleet_round_updates" in metrics and statements.health.round:
            self._expect(metrics["hubfleet_round_updates"][()], "the updates of a round", "it has none")
            ratios = metrics.get("hubfleet_site_included_ratio", {})
            self._expect(
                set(ratios.values()) == {1} or self._has_split_round(), "the included ratios", ratios
            )

    def _check_idle_sites(self, statements: Statements) -> None:
        """A site without trainers has an included ratio of 0, however frequent the changes are."""
        now = self.fleet.now
        faults = self._log.select(statements.start_time - 2 * self.settle_seconds, now)
        if statements.host.is_enrolled and self._is_stable(statements, self.settle_seconds):
            if any(
                fault.kind not in ("no trainer", "clock") and fault.end_time > fault.start_time
                for fault in faults
            ):
                return
            trained_hosts = set(self.fleet.hosts) - self._log.select_hosts(now, now, "no trainer")
            ratios = statements.metrics.get("hubfleet_site_included_ratio", {})
            idle_sites = {host.site for host in self.fleet.hosts} - {host.site for host in trained_hosts}
            for site in sorted(idle_sites) if ratios else ():
                self._expect(ratios.get((site,)) == 0, "an idle site", (site, ratios))
