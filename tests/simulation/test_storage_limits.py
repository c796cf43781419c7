"""Disk faults and losses that still break a promise."""

import errno

from simulator import store
from tests.simulation import test_update_durability
from tests.simulation.test_failed_disks import find_copies


def wait_for_inclusion(simulation, update_id):
    included_rounds = simulation.monitor.exactly_once.included_rounds
    simulation.run_until(lambda: update_id in included_rounds, 1200, "the inclusion")


def test_last_copy_of_an_update_survives_one_failed_read():
    with test_update_durability.run_fleet() as simulation:
        update_id, owner, replica = find_copies(simulation)
        replica.wipe_disk()
        fault = owner.corrupt_reads(errno.EIO, (store.get_update_path(update_id),))
        simulation.run_until(lambda: fault.error_count, 60, "the failed read")
        owner.repair_reads()

        wait_for_inclusion(simulation, update_id)
