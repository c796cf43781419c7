"""Voters that reject right models must not depose the coordinators that computed them."""

from tests.simulation.test_membership import run_fleet


def test_two_peers_with_a_wrong_hash_depose_no_healthy_coordinator():
    """The blame checker fails if a coordinator resigns for their objections, since it then names itself."""
    with run_fleet(3, 3, 3) as simulation:
        faulty, healthy = simulation.hosts[:2], simulation.hosts[2:]
        for host in faulty:
            host.corrupt_arithmetic("sha256")
            simulation.wait_for_round(simulation.history.latest_round + 2, healthy)
        for host in healthy:
            host.set_extra_disk_latency(0.2)  # The objections arrive before the first vote.
        simulation.wait_for_round(simulation.history.latest_round + 6, healthy)
