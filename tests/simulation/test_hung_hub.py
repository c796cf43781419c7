"""A hub whose disk hangs keeps answering, and must not keep the updates of other hosts out (promise P3)."""

from hubfleet.ledger.roster import Settings
from simulator import FleetConfig, Simulation, create_sites


def run_with_hung_hub(site_sizes, seed, max_staleness):
    """Return the updates of the other hosts that are not included with a staleness of at most 2."""
    config = FleetConfig(
        create_sites(*site_sizes),
        Settings(
            round_period=2.0,
            collect_timeout=2.0,
            hub_count=2,
            max_staleness=max_staleness,
            heartbeat_interval=0.5,
        ),
        irregular_update_probability=0.0,
        training_time=1.0,
    )
    with Simulation(config, seed) as simulation:
        simulation.start_all()
        simulation.wait_for_round(4, simulation.hosts)
        simulation.run_for(0.3 + 0.25 * seed)
        coordinator = simulation.find_hosts_with_role("coordinator")[0]
        hubs = [simulation.hosts_by_name[name] for name in coordinator.get_status().hubs]
        hung = next(hub for hub in hubs if hub is not coordinator)
        hung.set_extra_disk_latency(1e9)
        simulation.wait_for_round(simulation.history.latest_round + 5)
        checker, last_round = simulation.monitor.exactly_once, max(simulation.history.views)
        return [
            update_id
            for update_id, item in checker.acknowledgements.items()
            if item.submission.peer != hung.name
            and checker.included_rounds.get(update_id, last_round + 1) > item.submission.base_round + 3
        ]


def test_upload_leaves_a_hung_hub_for_the_only_other_hub_in_its_own_site():
    assert not run_with_hung_hub((3, 2), 5, max_staleness=1)


def test_peer_without_neighbours_leaves_a_hung_replica_whose_other_batch_makes_progress():
    assert not run_with_hung_hub((3, 3, 2, 1), 5, max_staleness=0)
