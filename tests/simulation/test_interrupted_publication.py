"""The description of the stable path names the model there, also after a crash between the two files."""

import pytest

from hubfleet.ledger.roster import ALL_SITES
from simulator import Simulation, store
from simulator.host import Host
from tests.simulation.fleets import run_to_round
from tests.simulation.test_controls import FAST_CONFIG, commit_change


@pytest.mark.parametrize("stop", [Host.kill, Host.lose_power])
@pytest.mark.parametrize("operation_count", range(4))
def test_cut_off_box_describes_its_pinned_model_after_a_crash(stop, operation_count):
    with Simulation(FAST_CONFIG) as simulation:
        run_to_round(simulation, 6)
        host = next(host for host in simulation.hosts if not host.peer.components.store.has_record(1))

        def arm_crash(source, path):
            if (source, path) == (host, store.STABLE_PATH) and host.ledger.roster.pins:
                host.crash_inside_disk_function(operation_count, stop)

        simulation.rename_callbacks.append(arm_crash)
        commit_change(simulation, pins={ALL_SITES: 1})
        simulation.run_until(lambda: not host.is_running, 60, "the crash")
        simulation.rename_callbacks.remove(arm_crash)
        host.start()
        simulation.partition([host], simulation.list_other_hosts([host]))
        simulation.run_for(30)

        model_hash = store.hash_model(host.disk.files.get_file(store.STABLE_PATH).data)
        round_number, described_hash = store.read_description(host.disk.files)
        assert described_hash == model_hash
        assert host.get_status().served_round == round_number
