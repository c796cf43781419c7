"""Trainers that start in time for the round's opening, and rounds that do not wait for their last few peers."""

import contextlib
import math

import pytest

from hubfleet.ledger.roster import Settings
from hubfleet.overlay.election import Status
from hubfleet.peer.training_schedule import HISTORY_LENGTH
from hubfleet.runtime.tasks import get_time
from simulator import Simulation, Site
from simulator.large_fleet import scale_flow_control
from simulator.runner import FIRST_TIMED_TRAINING_SEED, run_seed
from simulator.traffic import record_transfers
from tests.simulation.fleets import create_config, run_to_round, wait_for_updates
from tests.simulation.test_bootstrap import run_until_durable
from tests.simulation.test_membership import submit_change

SETTINGS = Settings(round_period=100.0, collect_timeout=60.0)
TOLERANCE_SECONDS = SETTINGS.tolerance_seconds
SMALL_SITES = (Site(3, 100.0, 100.0), Site(2, 100.0, 100.0), Site(1, 100.0, 100.0))
LARGE_SITES = (Site(12, 100.0, 100.0), Site(4, 100.0, 100.0), Site(4, 10.0, 100.0), Site(2, 100.0, 100.0))
"""22 peers, so a round need not wait for one. The first site has two levels of relays."""
HUNG_SECONDS = 1e9


@contextlib.contextmanager
def run_fleet(sites, settings=SETTINGS, model_bytes=1e6):
    """Yield a fleet at the commit of round 1. The trainers take 5 to 26 s."""
    config = create_config(
        sites, settings=settings, has_timed_training=True, scaled_model_bytes=model_bytes, lan_mbit=1000.0
    )
    with scale_flow_control(config.byte_scale), Simulation(config) as simulation:
        simulation.workload.sample_counts = [100] * len(simulation.hosts)
        simulation.workload.fixed_training_times = {host: 26.0 - host.id for host in simulation.hosts}
        run_to_round(simulation, 1)
        yield simulation


def measure_latencies(simulation, round_number):
    """Return the seconds from each submission to the commit of round_number, by peer name and base round."""
    history = simulation.history
    simulation.run_until(lambda: round_number in history.views, 600, f"round {round_number}")
    keys = [(update.peer, update.base_round) for update in history.views[round_number].updates]
    return {
        key: history.reports[round_number].time - history.submissions[key][-1].submit_time for key in keys
    }


def assert_prompt_round(simulation, round_number, hosts, max_seconds):
    latencies = measure_latencies(simulation, round_number)
    assert max(latencies[host.name, round_number - 1] for host in hosts) < max_seconds


def test_updates_arrive_as_the_round_opens_and_the_period_stays():
    with run_fleet(SMALL_SITES) as simulation:
        for number in (2, 3, 4):
            assert_prompt_round(simulation, number, simulation.hosts, 3.0)
        reports = simulation.history.reports
        assert reports[4].time - reports[2].time == pytest.approx(2 * SETTINGS.round_period, abs=2.0)


def test_wait_for_the_start_of_the_fleet_is_not_measured_as_training_time():
    with Simulation(create_config(SMALL_SITES, settings=SETTINGS, has_timed_training=True)) as simulation:
        simulation.workload.fixed_training_times = dict.fromkeys(simulation.hosts, 5.0)
        simulation.start_all()
        run_until_durable(simulation, lambda state: not state.is_unused, len(simulation.hosts))
        for host in simulation.hosts[2:]:
            host.lose_power()
        simulation.run_until(lambda: simulation.history.submissions, 60, "the first submission")
        simulation.run_for(6.0)
        assert not all(host.peer.components.catch_up.has_joined for host in simulation.hosts[:2])
        for host in simulation.hosts[2:]:
            host.start()
        for number in (3, 4):
            assert_prompt_round(simulation, number, simulation.hosts, 3.0)


def test_slow_site_starts_one_upload_earlier():
    """Its upload takes 24 s."""
    with run_fleet((*SMALL_SITES, Site(2, 10.0, 1000.0)), model_bytes=30e6) as simulation:
        assert_prompt_round(simulation, 3, simulation.hosts[:6], 15.0)
        assert_prompt_round(simulation, 3, simulation.hosts[6:], 24.0 + 15.0)


@pytest.mark.parametrize("seconds_to_opening", [50.0, 15.0], ids=["before-training", "during-training"])
def test_round_of_an_operators_change_does_not_move_the_schedule(seconds_to_opening):
    with run_fleet(SMALL_SITES) as simulation:
        open_time = simulation.now + simulation.call_peer(simulation.hosts[0], measure_seconds_to_opening)
        simulation.run_for(open_time - seconds_to_opening - simulation.now)
        submit_change(simulation, simulation.hosts[0], settings=SETTINGS)

        latencies = measure_latencies(simulation, 3)

        assert not simulation.history.views[2].updates
        assert sorted(name for name, _ in latencies) == [host.name for host in simulation.hosts]
        assert max(latencies.values()) < 4.0
        assert simulation.history.reports[3].time == pytest.approx(open_time, abs=4.0)
        assert_prompt_round(simulation, 4, simulation.hosts, 3.0)


async def measure_seconds_to_opening(peer):
    return peer.components.follower.open_time - get_time()


def test_failover_and_restart_do_not_move_the_schedule():
    with run_fleet(SMALL_SITES) as simulation:
        simulation.run_for(10.0)
        (coordinator,) = simulation.find_hosts_with_role("coordinator")
        coordinator.kill()
        simulation.run_for(20.0)
        coordinator.start()
        others = [host for host in simulation.hosts if host is not coordinator]
        assert_prompt_round(simulation, 2, others, 3.0)
        assert_prompt_round(simulation, 3, simulation.hosts, 3.0)


def test_pause_is_not_measured_as_training_time():
    with run_fleet(SMALL_SITES) as simulation:
        for is_paused in (True, False):
            request = submit_change(simulation, simulation.hosts[0], is_paused=is_paused)
            simulation.run_until(lambda request=request: request.round, 60, "the change")
            simulation.run_for(250.0 * is_paused)
        for number in (request.round + 2, request.round + 3):
            assert_prompt_round(simulation, number, simulation.hosts, 3.0)


@pytest.mark.parametrize("straggler_id", [0, 5, 16])
def test_hung_trainer_delays_the_others_by_the_tolerance(straggler_id):
    with run_fleet(LARGE_SITES) as simulation:
        straggler = simulation.hosts[straggler_id]
        simulation.workload.fixed_training_times[straggler] = HUNG_SECONDS
        others = [host for host in simulation.hosts if host is not straggler]
        for number in (2, 3):
            assert_prompt_round(simulation, number, others, TOLERANCE_SECONDS + 6.0)


def test_slow_site_with_a_hung_trainer_uploads_before_the_fleets_flush():
    """Its upload takes 24 s."""
    sites = (*LARGE_SITES[:2], Site(2, 100.0, 100.0), Site(4, 10.0, 1000.0))
    with run_fleet(sites, model_bytes=30e6) as simulation:
        *others, straggler = simulation.hosts
        simulation.wait_for_round(2)
        simulation.workload.fixed_training_times[straggler] = HUNG_SECONDS
        assert_prompt_round(simulation, 3, others[:18], TOLERANCE_SECONDS + 18.0)
        assert_prompt_round(simulation, 3, others[18:], TOLERANCE_SECONDS + 18.0 + 24.0)


def test_slow_site_uploads_once_if_a_trainer_exceeds_the_tolerance_by_its_ordinary_variation():
    """Its upload takes 8 s."""
    with run_fleet((*SMALL_SITES, Site(3, 10.0, 1000.0)), model_bytes=10e6) as simulation:
        site, training_times = simulation.hosts[6:], simulation.workload.fixed_training_times
        simulation.wait_for_round(2)
        site[0].peer.schedule.durations.extend([60.0] * HISTORY_LENGTH)
        training_times[site[0]] = 60.0 + TOLERANCE_SECONDS + 4.0
        transfers = record_transfers(simulation)

        assert len(measure_latencies(simulation, 3)) == len(simulation.hosts)
        assert sum(item.size for item in transfers if item.source in site and item.is_shard) < 1.1


def test_box_that_lost_power_between_rounds_does_not_delay_its_site():
    with run_fleet(LARGE_SITES) as simulation:
        simulation.run_for(10.0)
        tree = simulation.hosts[12].peer.components.routes.get_tree(1)
        hubs = simulation.find_hosts_with_role("hub")
        frozen = next(host for item in tree.order[2:] if (host := simulation.hosts[item]) not in hubs)
        frozen.pause()
        assert_prompt_round(simulation, 2, [host for host in simulation.hosts if host is not frozen], 4.5)


def test_slow_site_starts_in_time_for_a_short_collect_timeout():
    """Its upload takes 24 s, and its trainers end 2 s early and 2 s late."""
    settings = Settings(round_period=100.0, collect_timeout=8.0)
    with run_fleet((*SMALL_SITES, Site(2, 10.0, 1000.0)), settings, model_bytes=30e6) as simulation:
        simulation.wait_for_round(3)
        simulation.workload.fixed_training_times[simulation.hosts[-2]] -= 2.0
        simulation.workload.fixed_training_times[simulation.hosts[-1]] += 2.0
        assert_prompt_round(simulation, 4, simulation.hosts, 24.0 + 20.0)


def test_hung_trainer_does_not_delay_rounds_without_a_period():
    with run_fleet(LARGE_SITES, Settings(round_period=0.0)) as simulation:
        simulation.workload.fixed_training_times[simulation.hosts[10]] = HUNG_SECONDS
        others = [*simulation.hosts[:10], *simulation.hosts[11:]]
        for number in (3, 4):
            assert_prompt_round(simulation, number, others, 21.0 + 12.0)


@pytest.mark.parametrize(("sites", "late_count"), [(SMALL_SITES, 1), (LARGE_SITES, 2)])
def test_round_waits_while_over_5_percent_of_the_peers_train(sites, late_count):
    with run_fleet(sites) as simulation:
        simulation.workload.submit_delays = dict.fromkeys(simulation.hosts[:late_count], 30.0)
        assert len(measure_latencies(simulation, 2)) == len(simulation.hosts)


def test_late_update_is_included_and_its_trainer_makes_the_next_round():
    with run_fleet(LARGE_SITES) as simulation:
        straggler = simulation.hosts[3]
        simulation.workload.submit_delays[straggler] = 20.0
        assert (straggler.name, 1) not in measure_latencies(simulation, 2)
        assert {(straggler.name, 1), (straggler.name, 2)} <= measure_latencies(simulation, 3).keys()


def test_trainer_that_outlasts_the_period_is_included_every_time():
    with run_fleet(LARGE_SITES) as simulation:
        straggler, *others = simulation.hosts
        simulation.workload.fixed_training_times[straggler] = 110.0
        for number in (2, 3, 4):
            assert_prompt_round(simulation, number, others, TOLERANCE_SECONDS + 6.0)
        for base_round in (1, 2):
            wait_for_updates(simulation, base_round, 1.0, [straggler])


def test_site_below_its_stated_rate_is_included_without_delaying_the_others():
    """Its upload takes 64 s instead of 3 s. Once the site has measured that, it starts early enough."""
    with run_fleet((*LARGE_SITES[:3], Site(2, 10.0, 100.0)), model_bytes=4e6) as simulation:
        simulation.network.site_ports[3].uplink.set_rate(0.5)
        for number in (2, 3, 4):
            assert_prompt_round(simulation, number, simulation.hosts[:20], 12.0)
        wait_for_updates(simulation, 1, 1.0)
        assert_prompt_round(simulation, 4, simulation.hosts[20:], 64.0 + 12.0)


def test_failover_does_not_renew_the_wait_for_a_site_below_its_stated_rate():
    def measure_round(is_hub_lost):
        with run_fleet((*LARGE_SITES[:3], Site(1, 10.0, 100.0))) as simulation:
            simulation.network.site_ports[3].uplink.set_rate(0.1)
            simulation.run_for(10.0)
            coordinator, *_ = simulation.find_hosts_with_role("coordinator")
            hub = next(host for host in simulation.find_hosts_with_role("hub") if host is not coordinator)
            plan = coordinator.peer.components.current_plan
            simulation.run_until(lambda: plan.flush_time < math.inf, 100, "the flush time")
            simulation.run_for(max(plan.flush_time, plan.open_time) + 2.5 - coordinator.loop.time())
            if is_hub_lost:
                hub.lose_power()
            latencies = measure_latencies(simulation, 2)
            return max(latencies[host.name, 1] for host in simulation.hosts[:20] if host is not hub)

    assert measure_round(True) - measure_round(False) <= 3.0


def test_stalls_before_the_opening_do_not_lower_the_rank_of_a_coordinator():
    with run_fleet(SMALL_SITES) as simulation:
        simulation.run_for(10.0)
        (coordinator,) = simulation.find_hosts_with_role("coordinator")
        for _ in range(10):
            coordinator.pause()
            simulation.run_for(0.5)
            coordinator.resume()
            simulation.run_for(2.0)
        simulation.wait_for_round(2, simulation.hosts)
        assert coordinator.peer.components.elevator.current.build_cache().sender.status != Status.OVERLOADED


@pytest.mark.parametrize("seed", range(FIRST_TIMED_TRAINING_SEED, FIRST_TIMED_TRAINING_SEED + 9, 3))
def test_random_faults_with_timed_training(seed):
    assert run_seed(seed).violation is None, f"replay with: python -m simulator replay {seed} --log"
