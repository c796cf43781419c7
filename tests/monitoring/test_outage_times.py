"""The stated times and sites under skewed clocks, restarts, failovers, partitions and slow links."""

from itertools import pairwise

import pytest

from hubfleet.ledger.roster import ALL_SITES
from hubfleet.ledger.round_report import RoundReport
from tests.monitoring.test_diagnosis import SETTLE_SECONDS, run_fleet
from tests.monitoring.test_round_reports import fetch_sites, fetch_times, get_unix_time
from tests.simulation.test_controls import commit_change


def test_outage_start_does_not_drift_between_clocks_that_are_20_seconds_apart():
    with run_fleet(3, 2, 2) as fleet:
        simulation, (observer, lost_host, *_) = fleet.simulation, fleet.hosts
        for host in fleet.hosts:
            host.set_wall_clock_offset(20.0 * int(host.site[1:]))
        simulation.wait_for_round(4, fleet.hosts)
        kill_time = get_unix_time(observer)
        lost_host.kill()
        simulation.run_for(SETTLE_SECONDS)

        for _ in range(40):
            simulation.wait_for_round(observer.ledger.round + 1, [observer])
            health = fleet.fetch_health(observer)
            assert health.down_since == pytest.approx({lost_host.name: kill_time}, abs=30, rel=0), health


def restart_after_round_of_skewed_site(fleet, clock_offset, outage_seconds):
    """Return the lost host, its kill time and the round of the restart, which a true clock coordinates."""
    simulation, (observer, lost_host, *_) = fleet.simulation, fleet.hosts
    skewed_hosts = fleet.list_site_hosts("s1")
    for host in skewed_hosts:
        host.set_wall_clock_offset(clock_offset)
    simulation.wait_for_round(4, fleet.hosts)
    kill_time = get_unix_time(observer)
    lost_host.kill()
    simulation.run_for(SETTLE_SECONDS)
    simulation.run_until(
        lambda: (
            abs(RoundReport.decode(observer.ledger.record.body.report).time - get_unix_time(observer)) > 3600
        ),
        1000,
        "a record of site s1",
    )
    simulation.run_for(1.0)
    round_number = observer.ledger.round + 1
    for host in simulation.list_other_hosts([lost_host]):
        host.kill()
    simulation.run_for(outage_seconds)
    true_hosts = simulation.list_other_hosts([lost_host, *skewed_hosts])
    for host in true_hosts:
        host.start()
    simulation.wait_for_round(round_number + 2, true_hosts)
    return lost_host, kill_time, round_number


@pytest.mark.parametrize("clock_offset", [-7200.0, 7200.0])
def test_restart_after_a_record_of_a_wrong_clock_states_no_wrong_outage_start(clock_offset):
    with run_fleet(3, 2, 2) as fleet:
        lost_host, kill_time, _ = restart_after_round_of_skewed_site(fleet, clock_offset, 120.0)

        health = fleet.fetch_health(fleet.hosts[0])

        assert health.down_since == {}
        assert health.last_heard[lost_host.name] < kill_time + 10


@pytest.mark.parametrize("clock_offset", [-7200.0, 7200.0])
def test_restart_after_a_record_of_a_wrong_clock_has_an_unknown_duration(clock_offset):
    with run_fleet(3, 2, 2) as fleet:
        *_, round_number = restart_after_round_of_skewed_site(fleet, clock_offset, 120.0)

        times, child = (fetch_times(fleet, fleet.hosts[0], round_number + item) for item in (0, 1))

        assert times.duration_seconds is None and "failover" not in times.phase_seconds
        assert child.duration_seconds < 60


def test_failover_does_not_restart_an_outage_although_another_box_has_returned():
    with run_fleet(3, 3, 3, round_period=300.0, collect_timeout=180.0) as fleet:
        simulation, returning_host = fleet.simulation, fleet.hosts[-1]
        returning_host.kill()
        simulation.run_for(SETTLE_SECONDS)
        commit_change(simulation, pins={ALL_SITES: 1})
        simulation.run_for(10.0)
        returning_host.start()
        simulation.run_for(10.0)
        hubs = simulation.find_hosts_with_role("hub")
        observer, lost_host = simulation.list_other_hosts([*hubs, returning_host])[:2]
        kill_time = get_unix_time(observer)
        lost_host.kill()
        simulation.run_for(70.0)
        (coordinator,) = simulation.find_hosts_with_role("coordinator")
        coordinator.kill()
        simulation.run_for(SETTLE_SECONDS)

        health = fleet.fetch_health(observer)

        assert health.last_heard.keys() == {lost_host.name} and health.last_heard[lost_host.name] < kill_time
        assert health.down_since.keys() == {coordinator.name}


@pytest.mark.xfail(reason="two clocks measure an outage in the accept phase", raises=AssertionError)
def test_outage_after_the_votes_excludes_the_difference_of_the_clocks():
    with run_fleet(3, 2, 2, training_time=5.0, round_period=0.0) as fleet:
        simulation = fleet.simulation
        simulation.run_for(1.0)
        round_number = fleet.hosts[0].ledger.round + 1
        for host in fleet.hosts:
            host.peer.components.follower._add_votes = lambda vote, voters: None
        (coordinator,) = simulation.find_hosts_with_role("coordinator")
        observer, *_ = others = simulation.list_other_hosts([coordinator])
        for host in others:
            host.set_wall_clock_offset(7200.0)
        state = coordinator.peer.driver.coordinator.round
        simulation.run_until(lambda: state.voters.bit_count() >= 5, 60, "the votes of a quorum")
        for host in fleet.hosts:
            host.kill()
        for host in others:
            host.start()
        simulation.wait_for_round(round_number + 1, others)

        assert (fetch_times(fleet, observer, round_number).duration_seconds or 0.0) < 300


def partition_sites(site_sizes, parent_round):
    """Return the times of the round of a partition between all sites, and of the next round."""
    with run_fleet(*site_sizes) as fleet:
        simulation, sites = fleet.simulation, sorted({host.site for host in fleet.hosts})
        simulation.wait_for_round(parent_round, fleet.hosts)
        simulation.run_for(1.0)
        cut_id = simulation.partition(*map(fleet.list_site_hosts, sites))
        simulation.run_for(40.0)
        simulation.heal_partition(cut_id)
        simulation.wait_for_round(parent_round + 2, fleet.hosts)

        return [fetch_times(fleet, fleet.hosts[0], parent_round + item) for item in (1, 2)]


@pytest.mark.parametrize(("site_sizes", "parent_round"), [((3, 2, 2), 3), ((3, 3), 4), ((4, 4, 4, 4, 4), 3)])
def test_round_names_the_sites_beyond_a_partition_without_a_majority(site_sizes, parent_round):
    times, child = partition_sites(site_sizes, parent_round)

    assert times.phase_seconds[times.slowest_phase] > 20
    assert len(times.waited_for) >= len(site_sizes) - 1, times
    assert len(child.waited_for) <= 1, child


@pytest.mark.xfail(reason="only a ballot shows which peers are heard", raises=AssertionError)
def test_round_names_every_site_beyond_a_side_that_held_no_ballot():
    assert len(partition_sites((3, 2, 2), 5)[0].waited_for) >= 2


def drop_responses(host, is_late):
    """Lose the responses to the heartbeats for which is_late holds, as the queue of a slow link outdates them."""
    follower = host.peer.components.follower
    send_response = follower.send_response
    follower.send_response = lambda response, is_urgent: (
        is_late(follower.heartbeat) or send_response(response, is_urgent)
    )


def test_wan_bytes_grow_at_a_site_that_misses_the_first_and_the_last_heartbeats():
    with run_fleet(2, 2, 2, 1, round_period=12.0) as fleet:
        simulation, observer, slow_host = fleet.simulation, fleet.hosts[0], fleet.hosts[-1]
        slow_host.peer.components.can_lead = lambda: False
        drop_responses(slow_host, lambda heartbeat: heartbeat.sequence <= 2 or heartbeat.is_closed)
        totals = []
        for round_number in (4, 7, 10, 13):
            simulation.wait_for_round(round_number, fleet.hosts)
            totals.append(fetch_sites(fleet, observer, 1000)["s3"].wan_received_bytes)

        assert all(earlier < later for earlier, later in pairwise(totals)), totals


def list_unreachable_sites(fleet, seconds):
    """Observe that many seconds in which the last host answers no heartbeat, while its links stay up."""
    simulation, observer, slow_host = fleet.simulation, fleet.hosts[0], fleet.hosts[-1]
    drop_responses(slow_host, lambda heartbeat: heartbeat.round > 8)
    simulation.wait_for_round(8, [observer])
    end_time, sites = simulation.now + seconds, set()
    while simulation.now < end_time:
        sites.update(fleet.fetch_health(observer).unreachable_sites)
        simulation.run_for(0.25)
    return sites


def test_site_that_misses_a_short_round_is_not_unreachable():
    with run_fleet(3, 3, 3, 3, 3, 1, round_period=1.0, collect_timeout=1.0, training_time=0.1) as fleet:
        assert not list_unreachable_sites(fleet, 5.0)


@pytest.mark.xfail(reason="only answers to heartbeats count, not a working link", raises=AssertionError)
def test_site_whose_link_delays_the_heartbeats_beyond_a_failure_timeout_is_not_unreachable():
    with run_fleet(3, 3, 3, 3, 3, 1, round_period=1.0, collect_timeout=1.0, training_time=0.1) as fleet:
        assert not list_unreachable_sites(fleet, 15.0)
