"""The times of rounds, the statistics of sites and the outages of peers, on simulated fleets with real faults."""

import asyncio
import math
from collections import Counter
from functools import partial

import msgspec
import pytest

from hubfleet.aggregation.admission import compute_site_metrics
from hubfleet.aggregation.manifest import Manifest
from hubfleet.api.metrics import RoundMetrics
from hubfleet.api.monitoring.statistics import RoundEntry
from hubfleet.api.monitoring.views import RoundTimes
from hubfleet.ledger.record import Batch, EncodedRecord, Update
from hubfleet.ledger.roster import Member, Roster, Settings
from hubfleet.transport.channel import Channel
from simulator import FleetConfig, Simulation, create_sites
from tests.monitoring.test_diagnosis import MonitoredFleet, run_fleet
from tests.simulation.test_membership import commit_change


def fetch_times(fleet, host, round_number):
    return fleet.simulation.call_peer(host, lambda _: fleet.monitors[host].fetch_times(round_number))


def fetch_sites(fleet, host, round_count):
    sites = fleet.simulation.call_peer(host, lambda _: fleet.monitors[host].fetch_sites(round_count))
    return {site.name: site for site in sites}


def get_unix_time(host):
    return host.loop.call_now(host.peer.components.context.get_unix_time)


@pytest.mark.parametrize("training_seconds", [6.0, 100.0], ids=["in time", "after the collect timeout"])
def test_round_names_the_site_of_a_slow_trainer_on_every_peer_and_after_a_restart(training_seconds):
    with run_fleet(3, 2, 2, training_time=0.5, round_period=0.0) as fleet:
        simulation, restarted = fleet.simulation, fleet.hosts[0]
        simulation.workload.fixed_training_times[fleet.hosts[3]] = training_seconds
        simulation.wait_for_round(6, fleet.hosts)
        restarted.wipe_disk()
        restarted.start()
        simulation.wait_for_round(9, fleet.hosts)

        times, *others = (fetch_times(fleet, host, 5) for host in fleet.hosts)

        assert others == [times] * 6
        assert (times.slowest_phase, times.waited_for) == ("collect", ["s1"])
        assert times.phase_seconds["collect"] > 4
        assert times.duration_seconds == pytest.approx(
            times.time - fetch_times(fleet, restarted, 4).time, abs=0.3
        )
        assert [site.last_count for site in fetch_sites(fleet, restarted, 1).values()][1] == 1


@pytest.mark.parametrize(
    ("delay_seconds", "phases"), [(0.0, ["prepare", "collect"]), (0.5, ["collect"]), (2.0, ["collect"])]
)
def test_round_names_the_site_of_a_box_that_loses_power_while_it_is_awaited(delay_seconds, phases):
    """The wait begins in prepare if the box has not promised yet."""
    with run_fleet(3, 3, 1, training_time=0.5, round_period=0.0) as fleet:
        simulation, (*others, lost) = fleet.simulation, fleet.hosts
        simulation.workload.fixed_training_times[lost] = 4.0
        simulation.wait_for_round(4, fleet.hosts)
        simulation.run_until(lambda: not lost.get_status().roles, 100, "a round in which it has no role")
        round_number = others[0].ledger.round + 1
        simulation.run_for(delay_seconds)
        lost.lose_power()
        simulation.wait_for_round(round_number, others)

        times = fetch_times(fleet, others[0], round_number)

        assert times.slowest_phase in phases and times.waited_for == [lost.site]
        assert sum(times.phase_seconds[phase] for phase in phases) > 2


def test_round_names_the_site_of_a_lost_coordinator():
    with run_fleet(3, 3, 3, training_time=5.0, round_period=0.0) as fleet:
        simulation = fleet.simulation
        simulation.run_for(1.0)
        lost = next(host for host in fleet.hosts if host.peer.driver.coordinator)
        round_number, others = lost.ledger.round + 1, simulation.list_other_hosts([lost])
        lost.kill()
        simulation.wait_for_round(round_number, others)

        times = fetch_times(fleet, others[0], round_number)

        assert times.failed_sites == [lost.site] and times.phase_seconds["failover"] > 1


def test_round_includes_an_outage_of_the_whole_fleet_in_its_duration():
    with run_fleet(3, 2, 2, training_time=5.0, round_period=0.0) as fleet:
        simulation, observer = fleet.simulation, fleet.hosts[0]
        simulation.run_for(1.0)
        round_number = observer.ledger.round + 1
        restart_fleet(simulation, 900.0)
        simulation.wait_for_round(round_number + 1, fleet.hosts)

        parent, times, child = (fetch_times(fleet, observer, round_number + item) for item in (-1, 0, 1))

        assert times.duration_seconds == pytest.approx(times.time - parent.time, abs=1)
        assert times.slowest_phase == "failover" and times.phase_seconds["failover"] > 900
        assert "failover" not in child.phase_seconds


def restart_fleet(simulation, outage_seconds):
    for host in simulation.hosts:
        host.kill()
    simulation.run_for(outage_seconds)
    for host in simulation.hosts:
        host.start()


def test_round_includes_an_outage_that_begins_after_its_votes():
    with run_fleet(3, 2, 2, training_time=5.0, round_period=0.0) as fleet:
        simulation, observer = fleet.simulation, fleet.hosts[0]
        simulation.run_for(1.0)
        round_number = observer.ledger.round + 1
        for host in fleet.hosts:
            host.peer.components.follower._add_votes = lambda vote, voters: None
        (coordinator,) = simulation.find_hosts_with_role("coordinator")
        state = coordinator.peer.driver.coordinator.round
        simulation.run_until(lambda: state.voters.bit_count() >= 4, 60, "the votes of a quorum")
        assert all(host.ledger.round < round_number for host in fleet.hosts)
        stop_time = get_unix_time(observer)
        restart_fleet(simulation, 900.0)

        for latest_round in (round_number, round_number + 1):  # The second one records the measurement.
            simulation.wait_for_round(latest_round, fleet.hosts)
            times = fetch_times(fleet, observer, round_number)
            assert times.slowest_phase == "accept" and times.time > stop_time + 900

        parent, child = (fetch_times(fleet, observer, round_number + item) for item in (-1, 1))
        assert times.duration_seconds == pytest.approx(times.time - parent.time, abs=1)
        assert child.duration_seconds == pytest.approx(child.time - times.time, abs=1)


def test_round_includes_an_outage_although_the_first_coordinator_after_it_is_replaced():
    with run_fleet(3, 2, 2, training_time=5.0, round_period=0.0) as fleet:
        simulation = fleet.simulation
        simulation.run_for(1.0)
        round_number = fleet.hosts[0].ledger.round + 1
        restart_fleet(simulation, 900.0)
        simulation.run_until(
            lambda: all(host.peer.components.follower.open_time is not None for host in fleet.hosts),
            60,
            "the opening",
        )
        (lost,) = simulation.find_hosts_with_role("coordinator")
        others = simulation.list_other_hosts([lost])
        lost.kill()
        simulation.wait_for_round(round_number, others)

        parent, times = (fetch_times(fleet, others[0], round_number + item) for item in (-1, 0))

        assert times.failed_sites == [lost.site]
        assert times.duration_seconds == pytest.approx(times.time - parent.time, abs=1)


def test_round_includes_an_outage_although_its_coordinator_has_downloaded_the_parent():
    with run_fleet(3, 2, 2, training_time=5.0, round_period=0.0) as fleet:
        simulation = fleet.simulation
        simulation.run_for(1.0)
        round_number = fleet.hosts[0].ledger.round + 1
        restart_fleet(simulation, 900.0)
        simulation.run_until(
            lambda: all(host.peer.components.follower.open_time is not None for host in fleet.hosts),
            60,
            "the opening",
        )
        (lost,) = simulation.find_hosts_with_role("coordinator")
        others = simulation.list_other_hosts([lost])
        for host in others:
            host.peer.components.follower.load_time = math.inf  # As after a download of the parent.
        lost.kill()
        simulation.wait_for_round(round_number, others)

        parent, times = (fetch_times(fleet, others[0], round_number + item) for item in (-1, 0))

        assert times.duration_seconds == pytest.approx(times.time - parent.time, abs=1)


def test_round_includes_an_outage_after_a_proposal_that_no_later_coordinator_has_seen():
    with run_fleet(3, 2, 2, training_time=5.0, round_period=0.0) as fleet:
        simulation, observer = fleet.simulation, fleet.hosts[0]
        simulation.run_for(1.0)
        round_number = observer.ledger.round + 1
        followers = [host.peer.components.follower for host in fleet.hosts]
        for follower in followers:
            follower._add_votes = lambda vote, voters: None
        (coordinator,) = simulation.find_hosts_with_role("coordinator")
        state = coordinator.peer.driver.coordinator.round
        simulation.run_until(lambda: state.voters.bit_count() >= 4, 60, "the votes of a quorum")
        cut_id = simulation.partition(*(fleet.list_site_hosts(f"s{index}") for index in range(3)))
        simulation.run_for(100.0)
        for follower in followers:
            del follower._add_votes
            follower._proposal_time = math.inf  # As on a peer that was cut off before the proposal.
        simulation.heal_partition(cut_id)
        simulation.wait_for_round(round_number + 1, fleet.hosts)

        times = fetch_times(fleet, observer, round_number)

        assert times.slowest_phase == "accept" and times.phase_seconds["accept"] > 100


def test_round_names_the_site_of_a_hub_whose_uplink_delays_the_dissemination():
    with run_fleet(2, 2, 2, 2, round_period=30.0) as fleet:
        simulation = fleet.simulation
        simulation.run_for(15.0)
        coordinator = next(host for host in fleet.hosts if host.peer.driver.coordinator)
        state, round_number = coordinator.peer.driver.coordinator.round, coordinator.ledger.round + 1
        hub = next(fleet.hosts[item] for item in state.assignment.hubs if item != coordinator.id)
        serve_chunks = hub.peer.components.context.messenger._services["ReadModel"]
        handler = serve_chunks.handler

        async def serve_slowly(*arguments):
            await asyncio.sleep(5.0)
            return await handler(*arguments)

        serve_chunks.handler = serve_slowly
        simulation.wait_for_round(round_number, fleet.hosts)

        times = fetch_times(fleet, coordinator, round_number)

        assert (times.slowest_phase, times.waited_for) == ("disseminate", [hub.site])


def test_paused_fleet_is_healthy_and_waits_for_no_site():
    with run_fleet(3, 2, 2) as fleet:
        simulation, observer = fleet.simulation, fleet.hosts[0]
        commit_change(simulation, observer, is_paused=True)
        simulation.run_for(700.0)
        assert fleet.fetch_health(observer).level == "healthy"
        sites = fetch_sites(fleet, observer, 5).values()
        assert [(site.state, site.last_count) for site in sites] == [("healthy", 0)] * 3


def test_period_is_not_the_slowest_phase_and_the_latest_round_has_every_phase():
    with run_fleet(2, 2, round_period=60.0) as fleet:
        times = fetch_times(fleet, fleet.hosts[0], 2)
        assert times.phase_seconds["period"] > 45 and times.slowest_phase != "period"
        assert times.phase_seconds.keys() == {
            "period",
            "prepare",
            "collect",
            "reduce",
            "disseminate",
            "accept",
        }
        assert fetch_times(fleet, fleet.hosts[0], 0) == RoundTimes()


def test_outage_keeps_its_start_across_restarts_of_the_fleet_and_ends_with_the_return():
    with run_fleet(3, 3, 3) as fleet:
        simulation, (first, second, observer) = fleet.simulation, fleet.hosts[::3]
        stop_times = {}
        for host in (first, second):
            stop_times[host.name] = get_unix_time(observer)
            host.kill()
            simulation.run_for(60.0)
        for host in simulation.list_other_hosts([first, second]):
            host.kill()
            host.start()
        simulation.run_for(60.0)

        down_since = fleet.fetch_health(observer).down_since

        assert down_since == pytest.approx(stop_times, abs=15, rel=0)
        assert fetch_sites(fleet, observer, 3)["s0"].down_since == {first.name: down_since[first.name]}
        assert fetch_sites(fleet, observer, 3)["s0"].included_share == pytest.approx(2 / 3)
        for has_all_sites, expected in ((True, down_since), (False, {})):
            collect_metrics = partial(list, RoundMetrics(observer.peer, has_all_sites).collect())
            families = {item.name: item for item in observer.loop.call_now(collect_metrics)}
            samples = families["hubfleet_peer_down_since_timestamp_seconds"].samples
            assert {sample.labels["peer"]: sample.value for sample in samples} == expected
        first.start()
        simulation.run_for(60.0)
        assert fleet.fetch_health(observer).down_since == {second.name: down_since[second.name]}


def test_restarted_minority_lists_the_sites_from_the_records_that_it_has():
    with run_fleet(5, 5, 1) as fleet:
        fleet.simulation.wait_for_round(30, fleet.hosts)
        stop_time = get_unix_time(fleet.hosts[-1])
        (host,) = fleet.boot_site_alone("s2")
        host.peer.components.store.has_record = lambda round_number: round_number > 25

        sites = fetch_sites(fleet, host, 30)

        assert sites["s0"].round_count == host.ledger.round - 25 and sites["s0"].included_share == 1
        assert sites["s0"].down_since == {}, "a peer without a quorum cannot know that they are down"
        assert list(sites["s0"].last_heard.values()) == pytest.approx([stop_time] * 5, abs=15, rel=0)


def test_fleet_without_any_update_is_not_healthy():
    settings = Settings(round_period=10.0, collect_timeout=30.0)
    with Simulation(FleetConfig(create_sites(2, 1), settings, training_time=1e6), 0) as simulation:
        fleet = MonitoredFleet(simulation)
        simulation.start_all()
        simulation.run_for(20.0)
        health = fleet.fetch_health(fleet.hosts[0])
        assert (health.level, health.problems) == ("degraded", ["no update yet from sites: s0, s1"])


def test_site_without_a_trainer_is_never_healthy_from_the_first_update_on():
    settings = Settings(round_period=10.0, collect_timeout=30.0, update_limits=False)
    with Simulation(
        FleetConfig(create_sites(3, 2, 2), settings, irregular_update_probability=0.0), 0
    ) as simulation:
        fleet = MonitoredFleet(simulation)
        simulation.workload.fixed_training_times.update(dict.fromkeys(fleet.list_site_hosts("s2"), 1e6))
        simulation.start_all()
        simulation.run_for(20.0)
        assert fleet.fetch_health(fleet.hosts[0]).problems == ["no update yet from sites: s2"]
        simulation.wait_for_round(2, fleet.hosts)
        for _ in range(6):  # Each change closes a round before any update has arrived.
            settings = msgspec.structs.replace(settings, round_period=settings.round_period + 2)
            commit_change(simulation, fleet.hosts[0], settings=settings)
            assert "no recent update: p5, p6" in fleet.fetch_health(fleet.hosts[0]).problems


def test_wan_bytes_of_a_site_are_those_that_its_peers_sent_to_other_sites(monkeypatch):
    monkeypatch.setattr("hubfleet.api.monitoring.site_traffic.CHILD_COUNT", 2)
    send_frame, sent_bytes = Channel.send_frame, Counter()
    with run_fleet(6, 3, 1) as fleet:
        simulation, observer = fleet.simulation, fleet.hosts[-1]
        sites = {host.peer.components.context.messenger.counters: host.site for host in fleet.hosts}

        def count_frame(channel, header, payload=b""):
            if (site := sites[channel._counters]) != fleet.hosts[channel.peer_id].site:
                sent_bytes[site] += len(header) + len(payload)
            send_frame(channel, header, payload)

        simulation.wait_for_round(6, fleet.hosts)
        monkeypatch.setattr(Channel, "send_frame", count_frame)
        simulation.wait_for_round(26, fleet.hosts)
        expected = dict(sent_bytes)
        simulation.wait_for_round(27, fleet.hosts)

        views = fetch_sites(fleet, observer, 20)

        assert {name: site.wan_sent_bytes for name, site in views.items()} == pytest.approx(
            expected, rel=0.05
        )
        received_bytes = sum(site.wan_received_bytes for site in views.values())
        assert received_bytes == pytest.approx(sum(expected.values()), rel=0.05)


@pytest.mark.parametrize(
    "restart_rounds",
    [
        pytest.param((), id="running"),
        pytest.param(
            (10, 14, 18, 22),
            id="restarted",
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="the counts are only in memory"
            ),
        ),
    ],
)
def test_wan_bytes_of_a_box_are_complete(restart_rounds):
    with run_fleet(3, 3, 1) as fleet:
        simulation, observer, box, sizes = fleet.simulation, fleet.hosts[0], fleet.hosts[-1], []
        simulation.wait_for_round(6, fleet.hosts)
        simulation.network.taps.append(
            lambda source_id, _, header, payload: (
                source_id == box.id and sizes.append(len(header) + len(payload))
            )
        )
        for round_number in restart_rounds:
            simulation.wait_for_round(round_number, fleet.hosts)
            box.kill()
            box.start()
        simulation.wait_for_round(26, fleet.hosts)
        expected = sum(sizes)
        simulation.wait_for_round(27, fleet.hosts)

        sent_bytes = fetch_sites(fleet, observer, 20)[box.site].wan_sent_bytes

    assert sent_bytes == pytest.approx(expected, rel=0.05)


def test_batch_of_several_sites_attributes_only_the_metrics_that_every_update_has():
    roster = Roster(
        tuple(Member(index, f"p{index}", site, "") for index, site in enumerate("aba")), Settings()
    )
    batch = Batch(tuple(Update(index, 0, 1, bytes(16)) for index in range(3)))
    metrics = {"loss": ((1.0, 1), (9.0, 1), (4.0, 2)), "partial": ((1.0, 1), (2.0, 1))}
    assert compute_site_metrics(Manifest(batch, {}, batch_metrics=metrics), roster) == {
        "a": {"loss": (pytest.approx(3.0), 3)},
        "b": {"loss": (9.0, 1)},
    }


@pytest.mark.parametrize("report", [b"", b"\xc1", b"\x81\xa4time\xa1x"])
def test_record_without_a_valid_report_has_no_times(report):
    with run_fleet(2, 1) as fleet:
        body = msgspec.structs.replace(fleet.hosts[0].ledger.record.body, report=report)
    assert RoundEntry.from_record(EncodedRecord.encode(body)).compute_times(math.pi) == RoundTimes()
