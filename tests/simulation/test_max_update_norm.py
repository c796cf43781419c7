"""max_update_norm in a running fleet. finish() audits each clip factor and each model against the setting."""

import msgspec
import pytest

from hubfleet.aggregation.limits import Limits
from simulator import Violation
from tests.simulation.test_membership import commit_change, run_fleet, run_rounds


def set_max_update_norm(simulation, via, norm):
    return commit_change(
        simulation, via, settings=msgspec.structs.replace(simulation.settings, max_update_norm=norm)
    )


def list_updates(simulation, first_round, last_round):
    views = simulation.history.views
    return [item for number in range(first_round, last_round + 1) for item in views[number].updates]


@pytest.mark.parametrize("seed", range(3))
def test_setting_applies_to_the_updates_that_are_pending_when_it_changes(seed):
    """The norms are from 1 to 2. The first site sums its updates while it is cut off, before the change."""
    with run_fleet(4, 4, 4, seed=seed) as simulation:
        site, via = simulation.hosts[:4], simulation.hosts[4]
        cut_id = simulation.partition(site, simulation.hosts[4:])
        simulation.run_for(40.0)
        first_round = set_max_update_norm(simulation, via, 0.5) + 1
        simulation.heal_partition(cut_id)
        simulation.run_for(40.0)
        set_max_update_norm(simulation, via, 1.5)
        run_rounds(simulation, 3)
        last_round = set_max_update_norm(simulation, via, msgspec.UNSET)
        run_rounds(simulation, 3)

    updates = list_updates(simulation, first_round, last_round)
    late = [item for item in updates if item.base_round < first_round - 2]
    assert {item.peer for item in late} == {host.name for host in site}
    assert all(0.25 <= item.clip_factor <= 0.5 for item in late)
    assert any(item.clip_factor == 1 for item in updates)
    assert {item.clip_factor for item in list_updates(simulation, last_round + 1, last_round + 3)} == {1}


def test_checker_finds_an_update_over_the_bound(monkeypatch):
    monkeypatch.setattr(Limits, "exceeds_max_norm", lambda limits, item: False)
    with pytest.raises(Violation, match=r"max_update_norm is 0\.5"), run_fleet(2, 2) as simulation:
        set_max_update_norm(simulation, simulation.hosts[0], 0.5)
        run_rounds(simulation, 2)
