"""A directory that was left behind by a move must not vote again, and a moved fleet must continue."""

import msgspec
import pytest

from hubfleet.consensus.state import STATE_PATH
from hubfleet.storage.durable import encode_with_checksum
from simulator import Simulation, Violation
from tests.simulation.test_founding import read_state, start_hosts
from tests.simulation.test_membership import run_rounds
from tests.simulation.test_scenarios import create_config, start_fleet


def remove_registry(host):
    """Leave the state file with the fields that release 0.2.4 wrote."""
    fields = msgspec.structs.asdict(read_state(host))
    for name in ("is_moved", "incarnation", "registry"):
        del fields[name]
    host.disk.files.overwrite_file(STATE_PATH, encode_with_checksum(fields))


def test_source_of_a_move_that_an_older_release_prepared_is_fenced():
    with Simulation(create_config(2, 2, 1)) as simulation:
        start_fleet(simulation)
        host = simulation.hosts[0]
        host.move_store()
        remove_registry(host)
        source = host.disk.files.copy_files()
        start_hosts(simulation, [host])
        run_rounds(simulation, 2)
        assert host.get_status().is_voter

        host.restore_disk(source)
        host.start()

        simulation.run_until(lambda: "old copy" in (host.get_status().fence_reason or ""), 10, "the fence")
        simulation.finish()


@pytest.mark.xfail(strict=True, raises=Violation, reason="both migrated stores have incarnation 0")
def test_original_that_a_copy_replaced_under_an_older_release_is_fenced():
    with Simulation(create_config(2, 2, 1)) as simulation:
        start_fleet(simulation)
        host = simulation.hosts[0]
        host.kill()
        original = host.create_backup(uses_hard_links=True)
        host.restore_backup(original, "copy")
        start_hosts(simulation, [host])
        run_rounds(simulation, 3)
        for item in simulation.hosts:
            item.lose_power()
            remove_registry(item)
        start_hosts(simulation, simulation.hosts)
        run_rounds(simulation, 2)

        host.restore_backup(original, "move")
        host.start()

        simulation.run_until(lambda: host.get_status().fence_reason, 10, "the fence")


@pytest.mark.xfail(strict=True, raises=(AssertionError, Violation), reason="no store knows of the first move")
def test_sources_of_all_moved_peers_do_not_vote_again():
    with Simulation(create_config(2, 2, 1)) as simulation:
        start_fleet(simulation)
        sources = {host: host.move_store() for host in simulation.hosts}
        start_fleet(simulation, 4)
        for host, source in sources.items():
            host.restore_backup(source, "copy")

        start_hosts(simulation, simulation.hosts)

        assert not any(host.get_status().is_voter for host in simulation.hosts)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an unused answer blocks the quorum read")
def test_moved_fleet_continues_with_a_member_that_has_never_started():
    with Simulation(create_config(2, 2, 1)) as simulation:
        founders = simulation.hosts[:4]
        start_hosts(simulation, founders)
        simulation.found_fleet(founders[0])
        simulation.wait_for_round(2, founders)
        for host in founders:
            host.move_store()

        start_hosts(simulation, simulation.hosts)
        simulation.run_for(60)

        assert all(host.get_status().is_voter for host in founders)
