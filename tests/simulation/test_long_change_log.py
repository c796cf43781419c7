"""What a long log of pins costs the commands and the peers."""

from operator import methodcaller

from hubfleet.ledger.head import encode_head
from hubfleet.ledger.roster import ALL_SITES
from simulator import Simulation, create_sites
from tests.simulation.fleets import create_config, run_to_round
from tests.simulation.test_controls import commit_change


def test_ledger_that_a_command_downloads_does_not_grow_with_each_replaced_pin():
    with Simulation(create_config(create_sites(2, 1), training_time=1.0)) as simulation:
        run_to_round(simulation, 2)
        sizes = []
        for _ in range(2):
            for index in range(50):
                round_number = commit_change(simulation, pins={ALL_SITES: 1 + index % 2})
            simulation.wait_for_round(round_number, simulation.hosts)
            ledger = simulation.call_peer(simulation.hosts[0], methodcaller("get_ledger"))
            sizes.append(len(encode_head(ledger, ledger.round)))

    assert sizes[1] < 1.1 * sizes[0]
