"""A copy in rounds/ may be the last one, if the replicas were destroyed after they confirmed the round (promise P2)."""

import pytest

from hubfleet.archive.placement import MIN_COPY_COUNT
from hubfleet.archive.replicas import ArchiveReplicas
from tests.simulation.test_archive_repair import run_fleet


def list_archive_replicas(hosts, round_number):
    return [host for host in hosts if round_number in host.peer.components.store.archived_rounds]


@pytest.mark.parametrize("is_restarted", [False, True])
@pytest.mark.parametrize("round_age", [0, 1])
def test_recent_round_survives_the_destruction_of_its_replicas(round_age, is_restarted):
    with run_fleet(4, 4, 3, round_count=1) as simulation:
        simulation.run_for(5.0)
        round_number = simulation.history.latest_round - round_age
        replicas = list_archive_replicas(simulation.hosts, round_number)
        survivors = [host for host in simulation.hosts if host not in replicas]
        assert len(replicas) == 5
        for host in replicas:
            host.wipe_disk()
            if is_restarted:
                host.start()

        simulation.wait_for_round(round_number + 5, survivors)

        running = simulation.hosts if is_restarted else survivors
        assert len(simulation.list_round_replicas(round_number)) >= MIN_COPY_COUNT
        assert set(simulation.list_round_replicas(round_number)) == set(
            list_archive_replicas(running, round_number)
        )


def test_only_some_peers_ask_the_replicas_before_they_delete_a_round(monkeypatch):
    checking_peers, has_min_copies = set(), ArchiveReplicas.has_min_copies

    def record_check(replicas, round_number, peer_ids):
        if round_number == 1:
            checking_peers.add(replicas)
        return has_min_copies(replicas, round_number, peer_ids)

    monkeypatch.setattr(ArchiveReplicas, "has_min_copies", record_check)
    with run_fleet(*[8] * 5, round_count=1):
        assert MIN_COPY_COUNT <= len(checking_peers) <= 25
