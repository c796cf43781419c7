"""When a peer reports the state `isolated`, and when it must not."""

import pytest

from hubfleet.consensus.broadcast_tree import LAZY_BROADCAST_HEARTBEATS
from hubfleet.ledger.roster import Settings
from simulator import FleetConfig, Simulation, create_sites

SETTINGS = Settings(round_period=0.0, collect_timeout=180.0, hub_count=4)
CONFIG = FleetConfig(create_sites(*[2] * 8), SETTINGS, training_time=60.0, irregular_update_probability=0.0)
ISOLATION_TIMEOUT = 2 * SETTINGS.failure_timeout
HEARTBEAT_PHASES = [0.0, 0.25, 0.5, 0.75]


def start_collect_phase(simulation, heartbeat_phase):
    """Return the coordinator. heartbeat_phase shifts the current time relative to its heartbeats."""
    simulation.start_all()
    simulation.wait_for_round(2, simulation.hosts)
    simulation.run_for(5 + heartbeat_phase * SETTINGS.heartbeat_interval)
    (coordinator,) = simulation.find_hosts_with_role("coordinator")
    return coordinator


def collect_states(simulation, hosts, seconds):
    states = set()
    for _ in range(round(10 * seconds)):
        simulation.run_for(0.1)
        states.update(host.get_status().state for host in hosts)
    return states


@pytest.mark.parametrize("has_coordinator", [True, False])
@pytest.mark.parametrize(("seed", "heartbeat_phase"), list(enumerate(HEARTBEAT_PHASES)))
def test_minority_is_isolated_within_two_failure_timeouts(seed, heartbeat_phase, has_coordinator):
    with Simulation(CONFIG, seed) as simulation:
        coordinator = start_collect_phase(simulation, heartbeat_phase)
        minority = simulation.list_other_hosts([coordinator])[:6] + [coordinator] * has_coordinator
        simulation.partition(minority, simulation.list_other_hosts(minority))
        # Without the coordinator, the timeout runs from the last heartbeat, which a lazy link can deliver late.
        lazy_delay = 0.0 if has_coordinator else LAZY_BROADCAST_HEARTBEATS * SETTINGS.heartbeat_interval
        simulation.run_for(ISOLATION_TIMEOUT + lazy_delay)
        assert {host.get_status().state for host in minority} == {"isolated"}
        simulation.finish()


@pytest.mark.parametrize(("seed", "heartbeat_phase"), list(enumerate(HEARTBEAT_PHASES)))
def test_survivors_with_slow_disks_stay_active_when_all_hubs_lose_power(seed, heartbeat_phase):
    with Simulation(CONFIG, seed) as simulation:
        start_collect_phase(simulation, heartbeat_phase)
        hubs = simulation.find_hosts_with_role("hub")
        survivors = simulation.list_other_hosts(hubs)
        for host in hubs:
            host.lose_power()
        for host in survivors:
            host.set_extra_disk_latency(1.0)
        assert collect_states(simulation, survivors, 2 * ISOLATION_TIMEOUT) == {"active"}
        simulation.finish()


@pytest.mark.parametrize(("seed", "heartbeat_phase"), list(enumerate(HEARTBEAT_PHASES)))
def test_peers_stay_active_through_a_partition_shorter_than_the_failure_timeout(seed, heartbeat_phase):
    with Simulation(CONFIG, seed) as simulation:
        coordinator = start_collect_phase(simulation, heartbeat_phase)
        minority = [coordinator, *simulation.list_other_hosts([coordinator])[:6]]
        cut_id = simulation.partition(minority, simulation.list_other_hosts(minority))
        simulation.run_for(0.9 * SETTINGS.failure_timeout)
        simulation.heal_partition(cut_id)
        assert collect_states(simulation, simulation.hosts, 2 * ISOLATION_TIMEOUT) == {"active"}
        simulation.finish()


def test_survivors_stay_active_while_their_promises_wait_for_the_disks():
    with Simulation(CONFIG, 0) as simulation:
        start_collect_phase(simulation, 0.5)
        hubs = simulation.find_hosts_with_role("hub")
        survivors = simulation.list_other_hosts(hubs)
        for host in hubs:
            host.lose_power()
        for host in survivors:
            host.set_extra_disk_latency(8.0)
        assert collect_states(simulation, survivors, 2 * ISOLATION_TIMEOUT) == {"active"}
        simulation.finish()
