"""The order in which wiped survivors of a recovery regain their archive copies."""

import pytest

from tests.simulation.test_recovery import open_simulation, recover_fleet
from tests.simulation.test_recovery_survivors import commit_without, restart_survivors

MIN_COPY_COUNT = 3


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="each holder fetches its own rounds in turn")
def test_rounds_below_three_copies_are_repaired_before_the_others():
    with open_simulation(3, 2, 1) as simulation:
        old_rounds = range(1, commit_without(simulation, [], 60) - 3)
        for host in simulation.hosts[2:]:
            host.kill()
            host.wipe_disk()
        restart_survivors(simulation, simulation.hosts)
        recover_fleet(simulation, simulation.hosts[0])

        def count_copies():
            return [len(simulation.list_round_holders(number)) for number in old_rounds]

        for _ in range(6000):
            if sum(count >= 5 for count in count_copies()) >= len(old_rounds) // 4:
                break
            simulation.run_for(0.1)

        assert min(count_copies()) >= MIN_COPY_COUNT
