"""The diagnosis of each cause of a stall, on simulated fleets with real faults."""

from contextlib import contextmanager
from functools import partial
from unittest import mock

import pytest

from hubfleet.api.metrics import PeerMetrics
from hubfleet.api.monitoring.fleet_status import FleetStatusExchange
from hubfleet.api.monitoring.monitor import FleetMonitor
from hubfleet.archive.pinned_download import PinnedDownload
from hubfleet.archive.space import compute_round_bytes
from hubfleet.errors import UnavailableError
from hubfleet.ledger.roster import Settings
from simulator import FleetConfig, Simulation, create_sites
from tests.simulation.test_membership import commit_change

SETTLE_SECONDS = 30.0


class MonitoredFleet:
    def __init__(self, simulation):
        self.simulation = simulation
        self.hosts = simulation.hosts
        self.monitors = {}
        simulation.start_callbacks.append(self._attach_monitor)

    def fail_trainers(self, *failing_hosts):
        """The trainers of all other hosts succeed."""
        for host in self.hosts:
            if host.peer:
                host.peer.trainer_error = "camera offline" if host in failing_hosts else None

    def _attach_monitor(self, host):
        self.monitors[host] = host.loop.call_now(lambda: FleetMonitor(host.peer, dict))
        host.loop.create_task(self.monitors[host].run())

    def fetch_health(self, host):
        return self.simulation.call_peer(host, lambda _: self.monitors[host].fetch_health())

    def fetch_overview(self, host):
        return self.simulation.call_peer(host, lambda _: self.monitors[host].fetch_overview())

    def list_site_hosts(self, *sites):
        return [host for host in self.hosts if host.site in sites]

    def boot_site_alone(self, site):
        """Kill every host, and return those of site once they have restarted and settled."""
        for host in self.hosts:
            host.kill()
        booted = self.list_site_hosts(site)
        for host in booted:
            host.start()
        self.simulation.run_for(SETTLE_SECONDS)
        return booted

    def sample_summaries(self, hosts):
        """Return the distinct summaries of hosts over a minute, in which coordinators come and go."""
        summaries = set()
        for index in range(45):
            summaries.add(self.fetch_health(hosts[index % len(hosts)]).summary)
            self.simulation.run_for(1.3)
        return summaries


@contextmanager
def run_fleet(*site_sizes, seed=0, training_time=3.0, spares=(), **settings):
    config = FleetConfig(
        create_sites(*site_sizes),
        # The workload's sample counts have a long tail, and a capped one would be named in every summary.
        Settings(**{"round_period": 10.0, "collect_timeout": 8.0, "update_limits": False} | settings),
        training_time=training_time,
        irregular_update_probability=0.0,
        spare_site_indexes=spares,
    )
    with Simulation(config, seed) as simulation:
        fleet = MonitoredFleet(simulation)
        simulation.start_all()
        simulation.wait_for_round(2, simulation.hosts)
        yield fleet


@pytest.mark.parametrize("seed", range(3))
def test_each_side_of_a_partition_names_the_other(seed):
    with run_fleet(6, 5, 4, 3, 2, seed=seed) as fleet:
        majority, minority = fleet.list_site_hosts("s0", "s1"), fleet.list_site_hosts("s2", "s3", "s4")
        cut_id = fleet.simulation.partition(majority, minority)
        fleet.simulation.run_for(SETTLE_SECONDS)
        assert fleet.sample_summaries(minority) == {
            "stalled: hears 9 of 20 peers, needs 11; unreachable sites: s0, s1"
        }
        assert {host.get_status().heard_peer_count for host in minority} == {9}
        for summary in fleet.sample_summaries(majority):
            assert summary.startswith("degraded: round ")
            assert summary.endswith("; hears 11 of 20 peers, needs 11; unreachable sites: s2, s3, s4")

        fleet.simulation.heal_partition(cut_id)
        fleet.simulation.run_for(2 * SETTLE_SECONDS)
        assert {fleet.fetch_health(host).level for host in fleet.hosts} == {"healthy"}


def test_no_side_has_a_quorum():
    with run_fleet(5, 4, 2, 1) as fleet:
        sides = [fleet.list_site_hosts(f"s{index}") for index in range(4)]
        fleet.simulation.partition(*sides)
        fleet.simulation.run_for(SETTLE_SECONDS)
        for index, side in enumerate(sides):
            others = ", ".join(f"s{other}" for other in range(4) if other != index)
            assert fleet.sample_summaries(side) == {
                f"stalled: hears {len(side)} of 12 peers, needs 7; unreachable sites: {others}"
            }


def test_minority_that_boots_alone_counts_the_answers_to_its_quorum_read():
    with run_fleet(16, 15, 14) as fleet:
        booted = fleet.boot_site_alone("s1")
        assert fleet.sample_summaries(booted) == {
            "stalled: hears 15 of 45 peers, needs 23; unreachable sites: s0, s2"
        }
        assert {host.get_status().heard_peer_count for host in booted} == {15}


def test_answers_to_a_quorum_read_are_counted_after_the_heartbeat_interval_was_raised():
    with run_fleet(4, 4, 4, heartbeat_interval=0.25) as fleet:
        settings = Settings(round_period=10.0, collect_timeout=8.0, heartbeat_interval=2.0)
        commit_change(fleet.simulation, fleet.hosts[0], settings=settings)
        fleet.simulation.run_for(SETTLE_SECONDS)
        booted = fleet.boot_site_alone("s1")
        assert fleet.sample_summaries(booted) == {
            "stalled: hears 4 of 12 peers, needs 7; unreachable sites: s0, s2"
        }


@pytest.mark.parametrize("is_everyone_restarted", [False, True])
def test_fenced_majority_is_named(is_everyone_restarted):
    with run_fleet(4, 3) as fleet:
        for host in fleet.hosts if is_everyone_restarted else ():
            host.kill()
        for host in fleet.list_site_hosts("s0"):
            host.wipe_disk()
        fleet.simulation.start_all()
        fleet.simulation.run_for(SETTLE_SECONDS)
        prefix, suffix = (
            "stalled: only 3 peers can vote; hears 7 of 7 peers, needs 4",
            "fenced: p0, p1, p2, p3; run `hubfleet recover`",
        )
        assert fleet.sample_summaries(fleet.list_site_hosts("s1")) == {f"{prefix}; {suffix}"}
        own_problem = "this peer is fenced: the store is missing"
        assert fleet.fetch_health(fleet.hosts[0]).summary == f"{prefix}; {own_problem}; {suffix}"


def test_disk_and_trainer_errors_are_seen_from_every_peer_until_they_end():
    with run_fleet(3, 2, 2) as fleet:
        observer, full_host, failing_host = fleet.hosts[0], fleet.hosts[3], fleet.hosts[5]
        full_host.set_disk_full(True)
        fleet.fail_trainers(failing_host)
        fleet.simulation.run_for(SETTLE_SECONDS)
        health = fleet.fetch_health(observer)
        assert health.level == "degraded"
        assert {"disk error: p3", "trainer error: p5"} <= set(health.problems)
        assert "this peer's trainer fails: camera offline" in fleet.fetch_health(failing_host).problems
        assert "this peer's disk fails: " in fleet.fetch_health(full_host).summary
        assert [site.state for site in fleet.fetch_overview(observer).sites][1:] == ["degraded"] * 2

        full_host.set_disk_full(False)
        fleet.fail_trainers()
        fleet.simulation.run_for(SETTLE_SECONDS)
        assert fleet.fetch_health(observer).problems == []


def test_waiting_for_the_period_gives_the_time_left():
    with run_fleet(3, 2, round_period=300.0, collect_timeout=180.0) as fleet:
        fleet.simulation.run_for(100.0)
        health = fleet.fetch_health(fleet.hosts[0])
        assert (health.level, health.phase) == ("healthy", "waiting_for_period")
        assert health.progress.startswith("round 3 opens in 3 min ")
        assert health.progress.endswith(", and has updates from 5 peers")


def test_waiting_for_updates_names_the_sites_since_a_relay_holds_back_the_fast_peers():
    with run_fleet(3, 2, round_period=0.0, collect_timeout=500.0, training_time=100.0) as fleet:
        fleet.simulation.run_for(5.0)
        health = fleet.fetch_health(fleet.hosts[0])
        assert (health.level, health.phase) == ("healthy", "waiting_for_updates")
        assert health.progress.startswith("round 3 waits at most 8 min ")
        assert health.progress.endswith(
            " more for updates from 2 sites (s0, s1), still training: p0, p1, p2, p3, p4"
        )


def test_overview_shows_lag_and_deferred_updates_on_both_sides_and_their_late_inclusion():
    with run_fleet(4, 3, 2) as fleet:
        simulation, cut_off = fleet.simulation, fleet.list_site_hosts("s2")
        cut_id = simulation.partition(cut_off, simulation.list_other_hosts(cut_off))
        simulation.wait_for_round(8, fleet.hosts[:1])
        sites = fleet.fetch_overview(fleet.hosts[0]).sites
        assert [(site.state, site.heard_peer_count, site.lag) for site in sites] == [
            ("healthy", 4, 0),
            ("healthy", 3, 0),
            ("unreachable", 0, 6),
        ]
        issues = fleet.fetch_overview(cut_off[0]).update_issues
        assert ("deferred", "p7", 2, "no quorum can commit it") in [
            (issue.state, issue.peer, issue.base_round, issue.reason) for issue in issues
        ]

        simulation.heal_partition(cut_id)
        simulation.wait_for_round(14, fleet.hosts)
        overview = fleet.fetch_overview(fleet.hosts[0])
        assert [(site.state, site.lag) for site in overview.sites] == [("healthy", 0)] * 3
        assert overview.update_issues == []
        assert sum(summary.late_update_count for summary in overview.rounds) >= 2


def test_restarted_peer_fetches_the_earlier_rounds_once_somebody_watches():
    with run_fleet(4, 3, 3) as fleet:
        host = fleet.hosts[0]
        fleet.simulation.wait_for_round(8, fleet.hosts)
        host.wipe_disk()
        host.start()
        fleet.simulation.wait_for_round(11, fleet.hosts)
        fleet.fetch_overview(host)
        fleet.simulation.run_for(5.0)
        rounds = fleet.fetch_overview(host).rounds
        assert [summary.round for summary in rounds[:11]] == list(range(1, 12))
        assert [summary.update_count for summary in rounds[:8]] == [
            len(fleet.simulation.history.views[number].updates) for number in range(1, 9)
        ]
        assert [item.times.duration_seconds for item in rounds[2:11]] == [pytest.approx(10, abs=4)] * 9


def test_all_peers_asking_at_once_cost_one_request_each_at_most(monkeypatch):
    senders = []
    serve_fleet_status = FleetStatusExchange._serve_fleet_status

    async def record_request(self, sender, request, payload):
        senders.append(sender)
        return await serve_fleet_status(self, sender, request, payload)

    monkeypatch.setattr(FleetStatusExchange, "_serve_fleet_status", record_request)
    with run_fleet(*[5] * 8, round_period=60.0) as fleet:
        fleet.simulation.run_for(20.0)
        assert senders == []
        tasks = [host.loop.create_task(fleet.monitors[host].fetch_health()) for host in fleet.hosts]
        fleet.simulation.run_until(lambda: all(task.done() for task in tasks), 10.0, "the diagnoses")
        assert {task.result().heard_peer_count for task in tasks} == {40}
        assert len(senders) == len(set(senders)) == 39


def test_peer_that_is_slow_to_answer_a_new_liveness_check_is_not_unreachable_yet():
    with run_fleet(8, 7, round_period=30.0) as fleet:
        simulation = fleet.simulation
        simulation.run_for(28.5)
        observer, slow_host = [host for host in fleet.hosts if not host.get_status().roles][:2]
        slow_host.pause()
        simulation.wait_for_round(3, [observer])
        simulation.run_for(2.2 * simulation.settings.heartbeat_interval)
        assert fleet.fetch_health(observer).problems == []
        simulation.run_for(10.0)
        assert fleet.fetch_health(observer).problems == [f"unreachable peers: {slow_host.name}"]


def test_no_site_is_lagging_after_the_empty_round_of_a_change():
    with run_fleet(2, 2, 1, round_period=60.0, training_time=30.0, collect_timeout=50.0) as fleet:
        settings = Settings(round_period=61.0, collect_timeout=50.0, update_limits=False)
        commit_change(fleet.simulation, fleet.hosts[0], settings=settings)
        fleet.simulation.run_for(5.0)
        assert [site.state for site in fleet.fetch_overview(fleet.hosts[0]).sites] == ["healthy"] * 3


def test_overview_follows_the_roster():
    with run_fleet(4, 3, 0, spares=(2, 2)) as fleet:
        simulation, observer = fleet.simulation, fleet.hosts[0]
        removed = fleet.list_site_hosts("s1")
        commit_change(simulation, observer, added_count=2)
        simulation.run_for(SETTLE_SECONDS)
        commit_change(simulation, observer, removed=removed)
        assert [site.name for site in fleet.fetch_overview(observer).sites] == ["s0", "s2"]
        simulation.run_for(SETTLE_SECONDS)
        overview = fleet.fetch_overview(observer)
        assert overview.health.summary.endswith("; hears 6 of 6 peers, needs 4")
        assert [(site.state, site.peer_count) for site in overview.sites] == [("healthy", 4), ("healthy", 2)]
        health = fleet.fetch_overview(removed[0]).health
        assert health.summary.startswith("stalled: locked out: this peer was removed from the roster")


def test_ballot_that_has_just_begun_in_a_minority_is_not_read():
    with run_fleet(5, 4, 3) as fleet:
        simulation, minority = fleet.simulation, fleet.list_site_hosts("s2")
        simulation.partition(minority, simulation.list_other_hosts(minority))
        simulation.run_for(SETTLE_SECONDS)
        tasks = []

        def ask_coordinator(host):
            follower = host.peer.components.follower
            if follower.heartbeat.sequence == 1 and follower.heartbeat.coordinator == host.id:
                follower.heard_peer_count = 0  # No earlier ballot shows how many answers to expect.
                tasks.append(host.loop.create_task(fleet.monitors[host].fetch_health()))

        for host in minority:
            host.peer.components.follower.heartbeat_received.subscribe(partial(ask_coordinator, host))
        simulation.run_for(4 * SETTLE_SECONDS)

        assert {task.result().summary for task in tasks if task.done()} == {
            "stalled: hears 3 of 12 peers, needs 7; unreachable sites: s0, s1"
        }


def test_peers_with_full_disks_are_not_unreachable_just_after_a_commit():
    with run_fleet(3, 3, 3) as fleet:
        simulation, observer = fleet.simulation, fleet.hosts[0]
        for host in fleet.list_site_hosts("s2"):
            host.set_disk_full(True)
        simulation.run_for(SETTLE_SECONDS)
        tasks = []
        observer.peer.components.context.ledger_changed.subscribe(
            lambda: tasks.append(observer.loop.create_task(fleet.monitors[observer].fetch_health()))
        )
        simulation.run_for(4 * SETTLE_SECONDS)

        assert {task.result().problems[0] for task in tasks if task.done()} == {"disk error: p6, p7, p8"}


def test_peers_that_answer_but_do_not_promise_are_not_healthy():
    with run_fleet(3, 2, 2) as fleet:
        for host in fleet.hosts:
            host.peer.components.voter._has_promised = lambda heartbeat: False
        fleet.simulation.run_for(SETTLE_SECONDS)

        summaries = fleet.sample_summaries(fleet.hosts)

        assert any("no quorum has promised" in summary for summary in summaries)
        assert not any(summary.startswith("healthy") for summary in summaries)


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("outage_seconds", [8.0, 20.0, 700.0])
@pytest.mark.parametrize("is_restarted", [False, True])
def test_returning_peer_states_nothing_false_about_a_healthy_fleet(is_restarted, outage_seconds, seed):
    with run_fleet(3, 2, 2, seed=seed, round_period=60.0) as fleet:
        host = next(host for host in fleet.hosts if not host.get_status().roles)
        host.kill() if is_restarted else host.pause()
        if not is_restarted:  # A resumed process may run its timers before it reads its sockets.
            cut_id = fleet.simulation.partition([host], fleet.simulation.list_other_hosts([host]))
        fleet.simulation.run_for(outage_seconds)
        host.start() if is_restarted else host.resume()
        if not is_restarted:
            fleet.simulation.run_for(1.0)
            fleet.simulation.heal_partition(cut_id)

        for _ in range(100):
            health = fleet.fetch_health(host)
            assert health.level != "stalled" and "disks" not in health.summary, health.summary
            assert set(health.unreachable_sites) <= {host.site}, health.summary
            fleet.simulation.run_for(0.25)


def test_site_that_is_in_the_latest_round_has_no_lag_without_a_staleness_window():
    with run_fleet(2, 2, 1, max_staleness=0) as fleet:
        sites = fleet.fetch_overview(fleet.hosts[0]).sites
        assert [(site.state, site.lag) for site in sites] == [("healthy", 0)] * 3


@pytest.mark.parametrize("seed", range(3))
def test_full_archive_is_no_stall_while_a_cleanup_can_end_it(seed):
    with run_fleet(3, 3, 2, seed=seed, round_period=0.0) as fleet:
        simulation, via = fleet.simulation, fleet.hosts[0]
        for host in fleet.hosts:
            host.set_disk_capacity(32 * compute_round_bytes(host.ledger.record))
        deadline = simulation.now + 3600
        while (health := fleet.fetch_health(via)).level != "stalled" and simulation.now < deadline:
            simulation.run_for(0.2)

        simulation.run_for(300.0)

        assert (health.phase, health.round) == ("archive_full", via.ledger.round)


@pytest.mark.parametrize("is_parent", [False, True])
def test_problem_of_a_peer_that_falls_silent_is_named_until_it_is_unreachable(is_parent, monkeypatch):
    """is_parent says that the observer's link towards the coordinator leads to the peer."""
    # Until the others have withdrawn their errors, a list of 5 names may omit the peer.
    monkeypatch.setattr("hubfleet.api.monitoring.diagnosis.format_list", ", ".join)
    with run_fleet(3, 2, 2, round_period=60.0) as fleet:
        fleet.fail_trainers(*fleet.hosts)
        fleet.simulation.run_for(20)
        links = {host: host.peer.components.follower.parent for host in fleet.hosts}
        parents = {host: fleet.hosts[link.peer_id] for host, link in links.items() if link}
        if is_parent:
            observer, failing_host = next(pair for pair in parents.items() if pair[1] in parents)
        else:
            observer, failing_host = [host for host in parents if host not in parents.values()][:2]
        fleet.fail_trainers(failing_host)

        failing_host.pause()

        for _ in range(24):
            fleet.simulation.run_for(0.5)
            assert failing_host.name in fleet.fetch_health(observer).summary


@pytest.mark.parametrize("commit_age", [0.0, 15.0])
def test_expired_update_is_listed_while_the_coordinator_is_replaced(commit_age):
    with run_fleet(3, 2, 2, round_period=40.0) as fleet:
        simulation, first_peer = fleet.simulation, fleet.hosts[0].peer
        for host in fleet.hosts:
            host.loop.call_now(partial(host.peer.components.expiry_log.report_expiry, host.name))
        last_round = first_peer.components.context.ledger.round + 2
        while first_peer.components.context.ledger.round < last_round:
            simulation.run_for(0.01)
        simulation.run_for(commit_age)
        coordinator = fleet.hosts[0].get_status().coordinator
        next(host for host in fleet.hosts if host.name == coordinator).pause()
        others = [host for host in fleet.hosts if host.name != coordinator]

        for _ in range(10):
            simulation.run_for(1.0)
            expired = simulation.call_peer(
                others[0], lambda _: fleet.monitors[others[0]].fetch_expired_updates()
            )
            assert {expiry.update_id for expiry in expired.updates} >= {host.name for host in others}


@pytest.mark.parametrize(("site", "expected_value"), [("s0", 0), ("s1", 1)])
def test_quorum_metric_counts_only_peers_that_can_vote(site, expected_value):
    with run_fleet(4, 3) as fleet:
        for host in fleet.list_site_hosts(site):
            host.set_disk_full(True)
        fleet.simulation.run_for(2 * SETTLE_SECONDS)
        for host in fleet.hosts * 5:
            registry = host.loop.call_now(partial(PeerMetrics, host.peer)).registry
            assert (
                host.loop.call_now(partial(registry.get_sample_value, "hubfleet_has_quorum"))
                == expected_value
            )
            fleet.simulation.run_for(2.0)


def test_peer_is_named_once_it_has_lacked_a_round_for_the_catch_up_limit(monkeypatch):
    # The simulator's checker ends a run in which a peer lags by the real limit.
    monkeypatch.setattr("hubfleet.api.monitoring.fleet_status.CATCH_UP_SECONDS", 20.0, raising=False)
    with run_fleet(3, 3, 1) as fleet:
        simulation, host = fleet.simulation, fleet.hosts[-1]
        messenger = host.peer.components.context.messenger
        call_peer = messenger.call

        async def refuse_downloads(peer_id, request, *arguments, **options):
            if request.has_bulk_response:
                raise ConnectionError
            return await call_peer(peer_id, request, *arguments, **options)

        with mock.patch.object(messenger, "call", refuse_downloads):
            simulation.run_for(15)
            assert "behind" not in fleet.fetch_health(fleet.hosts[0]).summary
            simulation.run_for(35)
            for observer in (fleet.hosts[0], host):
                assert "over 60 s behind: p6" in fleet.fetch_health(observer).problems
        simulation.run_for(SETTLE_SECONDS)
        assert "behind" not in fleet.fetch_health(fleet.hosts[0]).summary


def test_peer_is_named_once_it_has_lacked_its_pinned_round_for_the_catch_up_limit():
    with run_fleet(3, 3, 1) as fleet:
        simulation, host = fleet.simulation, fleet.hosts[-1]
        simulation.monitor.checkers.clear()  # They end a run in which a pin is overdue.
        with mock.patch.object(PinnedDownload, "fetch_commit", side_effect=UnavailableError("no holder")):
            operator = simulation.operator
            operator.submit(host, operator.sign_change(host, pins={host.site: 1}))
            simulation.run_until(lambda: host.get_status().pinned_round, 60, "the pin")
            simulation.run_for(45)
            assert "pinned" not in fleet.fetch_health(host).summary
            simulation.run_for(30)
            for observer in (fleet.hosts[0], host):
                assert "pinned round not served after 60 s: p6" in fleet.fetch_health(observer).problems
        simulation.run_for(SETTLE_SECONDS)
        assert "pinned" not in fleet.fetch_health(fleet.hosts[0]).summary


def test_site_that_restarts_without_a_quorum_reports_the_problems_of_its_peers():
    with run_fleet(3, 2, 2) as fleet:
        observer, *others = fleet.boot_site_alone("s0")
        fleet.fail_trainers(others[0])
        others[1].loop.call_now(partial(others[1].peer.components.expiry_log.report_expiry, "update"))
        fleet.simulation.run_for(SETTLE_SECONDS)
        assert {"trainer error: p1", "updates expired on: p2"} <= set(fleet.fetch_health(observer).problems)
        expired = fleet.simulation.call_peer(
            observer, lambda _: fleet.monitors[observer].fetch_expired_updates()
        )
        assert [expiry.update_id for expiry in expired.updates] == ["update"]

        fleet.fail_trainers()
        fleet.simulation.run_for(SETTLE_SECONDS)
        assert "trainer error: p1" not in fleet.fetch_health(observer).problems
