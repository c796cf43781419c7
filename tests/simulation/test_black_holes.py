"""A path with a wrong MTU passes liveness checks and offers, but no update or model."""

import pytest

from hubfleet.ledger.roster import Settings
from simulator import FleetConfig, Simulation, Site, create_sites
from simulator.runner import run_seed
from tests.simulation.round_closes import record_round_closes

FAULTY_ROUND_COUNT = 12
REPORT_SECONDS = 0.1
"""The time in which the report of an acknowledged update reaches the coordinator."""


def create_config(**settings):
    return FleetConfig(
        create_sites(3, 3, 3, 3),
        settings=Settings(round_period=0.0, **settings),
        training_time=0.5,
        irregular_update_probability=0.0,
        scaled_model_bytes=1e6,
    )


def select_sides(simulation, target):
    """Return the sides of the black hole, and the hosts that stay connected to a quorum."""
    (coordinator,) = simulation.find_hosts_with_role("coordinator")
    hub = next(host for host in simulation.find_hosts_with_role("hub") if host is not coordinator)
    hub_site, coordinator_site = (
        [host for host in simulation.hosts if host.site == item.site] for item in (hub, coordinator)
    )
    if target == "tunnel":
        return [hub_site, coordinator_site], simulation.hosts
    faulty = {
        "coordinator": [coordinator],
        "hub": [hub],
        "site-mates": hub_site[:2],
        "site": hub_site,
    }[target]
    others = simulation.list_other_hosts(faulty)
    return [faulty, others], others


@pytest.mark.parametrize("direction", ["both", "inbound", "outbound"])
@pytest.mark.parametrize("target", ["coordinator", "hub", "site-mates", "site", "tunnel"])
@pytest.mark.parametrize(("max_staleness", "has_large_handshakes"), [(1, False), (1, True), (288, False)])
def test_updates_of_connected_peers_are_included(
    max_staleness, has_large_handshakes, target, direction, monkeypatch, seed=0
):
    """Promise P3 exempts only an update that is acknowledged while its last round closes."""
    with Simulation(create_config(collect_timeout=2.0, max_staleness=max_staleness), seed) as simulation:
        simulation.network.has_large_handshakes = has_large_handshakes
        simulation.start_all()
        simulation.wait_for_round(3, simulation.hosts)
        simulation.run_until(lambda: len(simulation.find_hosts_with_role("coordinator")) == 1, 10, "a plan")
        sides, connected = select_sides(simulation, target)
        names, checker = {host.name for host in connected}, simulation.monitor.exactly_once
        fault_time, closes = simulation.now, record_round_closes(simulation, monkeypatch)

        sides = sides[::-1] if direction == "inbound" else sides
        simulation.partition(*sides, is_one_way=direction != "both", is_black_hole=True)
        simulation.run_for(60)
        acknowledged = {
            update_id: item
            for update_id, item in checker.acknowledgements.items()
            if item.submission.peer in names and item.time > fault_time
        }
        first_round = simulation.history.latest_round + 1
        seconds = simulation.wait_for_round(first_round + FAULTY_ROUND_COUNT, connected)

        assert {item.submission.peer for item in acknowledged.values()} == names
        close_times = {close.round: close.time for close in closes}
        for update_id in acknowledged.keys() - checker.included_rounds.keys():
            item = acknowledged[update_id]
            last_round = simulation.roster.get_last_round(item.submission.base_round)
            assert item.time + REPORT_SECONDS > close_times[last_round], f"{update_id} is not included"
        assert seconds < 10 * FAULTY_ROUND_COUNT
        for round_number in range(first_round, first_round + FAULTY_ROUND_COUNT):
            assert set(simulation.history.views[round_number].hubs) <= names
        simulation.finish()


@pytest.mark.parametrize(("heartbeat", "uplink_mbit"), [(2.0, 0.128), (0.25, 1.0)])
def test_probes_do_not_keep_a_slow_site_isolated_after_the_repair(heartbeat, uplink_mbit):
    config = FleetConfig(
        (Site(6, uplink_mbit, 10.0), *[Site(4, 100.0, 100.0)] * 3),
        Settings(round_period=20.0, collect_timeout=15.0, heartbeat_interval=heartbeat),
        irregular_update_probability=0.0,
        wan_latency=0.01,
    )
    with Simulation(config) as simulation:
        simulation.start_all()
        simulation.wait_for_round(3, simulation.hosts)
        cut_id = simulation.partition(simulation.hosts[:6], simulation.hosts[6:], is_black_hole=True)
        simulation.run_for(20)
        simulation.heal_partition(cut_id)
        simulation.run_for(120)
        assert {host.get_status().state for host in simulation.hosts} == {"active"}


@pytest.mark.parametrize("seed", range(3_000_000, 3_000_008))
def test_random_faults_with_black_holes_violate_no_promise(seed):
    result = run_seed(seed, (5, 20), has_black_holes=True)
    assert result.violation is None
    assert "drop_large_frames" in result.faults
