"""A peer that cannot save its migrated state has a disk error, and needs no recovery."""

from contextlib import contextmanager

import pytest

from hubfleet.api.monitoring.fleet_status import FleetStatusExchange
from hubfleet.api.monitoring.round_log import RoundLog
from hubfleet.api.monitoring.stop_detector import StopDetector
from hubfleet.consensus.messages import Condition
from hubfleet.errors import ConflictError
from tests.simulation.test_recovery import freeze_survivors, open_simulation, wait_for_rounds
from tests.simulation.test_stale_sources import remove_registry


@contextmanager
def upgrade_with_full_disks():
    """Yield the simulation while 3 of 5 disks are full, and require that it commits once they have space."""
    with open_simulation(2, 2, 1) as simulation:
        for host in simulation.hosts:
            host.lose_power()
            remove_registry(host)
        for host in simulation.hosts[:3]:
            cut_id = simulation.partition([host], simulation.list_other_hosts([host]))
            host.start()
            simulation.run_for(5.0)
            host.set_disk_full(True)
            simulation.heal_partition(cut_id)
        for host in simulation.hosts[3:]:
            host.start()
        simulation.run_for(30.0)
        yield simulation
        for host in simulation.hosts[:3]:
            host.set_disk_full(False)
        wait_for_rounds(simulation, simulation.hosts, simulation.history.latest_round + 2)


def test_full_disks_are_not_reported_as_fences():
    with upgrade_with_full_disks() as simulation:
        origin = next(
            host for host in simulation.hosts if host.peer.components.catch_up.quorum_read.parent is None
        )

        async def read_notices(peer):
            exchange = FleetStatusExchange(peer, RoundLog(peer.components), StopDetector(peer.components))
            return exchange._read_quorum_read_state().notices

        notices = simulation.call_peer(origin, read_notices)

        assert sorted(notices) == [(peer_id, Condition.STORAGE_ERROR, 0) for peer_id in range(3)]


def test_recovery_freezes_nobody_while_a_survivor_cannot_write():
    with (
        upgrade_with_full_disks() as simulation,
        pytest.raises(ConflictError, match="p0, p1, p2 cannot write"),
    ):
        freeze_survivors(simulation, simulation.hosts[4])
