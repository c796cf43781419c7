"""A neighbour that has missed the last round takes second copies as soon as it is linked again."""

import pytest

from hubfleet.ledger.bitmap import has_bit
from hubfleet.ledger.roster import Settings
from simulator import Simulation, Site
from tests.simulation.fleets import create_config, run_to_round, wait_for_updates
from tests.simulation.test_absent_replicas import acknowledge_update


@pytest.mark.parametrize("seed", range(3))
def test_cut_off_site_acknowledges_at_once_although_the_neighbour_has_missed_the_last_round(seed):
    config = create_config((Site(2, 100.0, 100.0),) * 6, settings=Settings(hub_count=4), training_time=1.0)
    with Simulation(config, seed) as simulation:
        owner, neighbour = pair = simulation.hosts[:2]
        run_to_round(simulation, 1)
        simulation.run_for(60.0)
        neighbour.kill()
        simulation.workload.is_submitting = False
        simulation.wait_for_round(2, simulation.list_other_hosts([neighbour]))
        assert not has_bit(owner.ledger.record.live_peers, neighbour.id)
        neighbour.start()
        simulation.wait_for_round(2, pair)
        simulation.run_for(10.0)
        cut_id = simulation.partition(pair, simulation.list_other_hosts(pair))
        start_time = simulation.now

        acknowledge_update(simulation, owner)

        assert simulation.now - start_time < simulation.settings.request_timeout
        simulation.heal_partition(cut_id)
        wait_for_updates(simulation, 2, 600, [owner])
