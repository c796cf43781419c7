"""The whole first roster is re-imaged, and starts out of reach of the members that were added later."""

import pytest

from tests.simulation.test_forks import list_hashes, recover_fleet, run_rounds, wait_until_reported
from tests.simulation.test_membership import commit_change, run_fleet


@pytest.fixture
def simulation():
    """Yield a fleet of 8 peers, whose first 3 have been re-imaged, and have then run cut off for 60 s."""
    with run_fleet(3, 0, spares=(1,) * 5, is_audited=False) as simulation:
        for added_count in (2, 3):
            commit_change(simulation, simulation.hosts[0], added_count=added_count)
            run_rounds(simulation, simulation.hosts, 2)
        # The checkers and the operator assume one history.
        simulation.monitor.checkers.clear()
        simulation.operator._on_roster_changed = lambda host: None
        report_violation = simulation.scheduler.report_violation
        simulation.scheduler.report_violation = lambda checker, message: (
            "a recovery has abandoned the model" in message or report_violation(checker, message)
        )
        founders = simulation.hosts[:3]
        cut_id = simulation.partition(founders, simulation.hosts[3:])
        for host in founders:
            host.restore_unused_bundle()
        for host in founders:
            host.start()
        simulation.run_for(60.0)
        simulation.heal_partition(cut_id)
        yield simulation


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="they have the files of a new fleet")
def test_reimaged_first_roster_does_not_found_the_fleet_again(simulation):
    assert not any(host.get_status().is_voter for host in simulation.hosts[:3])


def test_second_founding_is_reported_and_stops_at_the_first_contact(simulation):
    founders, added = simulation.hosts[:3], simulation.hosts[3:]

    wait_until_reported(simulation, simulation.hosts)
    run_rounds(simulation, added, 2)

    assert all(host.get_status().fork.is_stopped for host in founders)
    expected_hashes = list_hashes(added[0])
    recover_fleet(simulation, added[0])
    simulation.run_until(
        lambda: all(host.is_running and host.get_status().is_voter for host in founders), 120, "the rejoin"
    )
    for host in simulation.hosts:
        assert list_hashes(host)[: len(expected_hashes)] == expected_hashes
        assert not host.get_status().fork
