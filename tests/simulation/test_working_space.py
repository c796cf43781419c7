"""The space that the archive leaves free is enough for a hub, and updates leave a part of it to voting (rule S9)."""

import pytest

from hubfleet.archive import space as archive_space
from hubfleet.ledger.roster import Settings
from simulator import FleetConfig, Simulation, create_sites
from simulator.runner import run_seed
from tests.simulation.internals import list_site_tree
from tests.simulation.test_membership import PERIODIC, commit_change, retire_hosts, run_fleet, run_rounds


def test_hub_of_many_one_peer_sites_stays_within_the_working_space():
    settings = Settings(round_period=0.0, collect_timeout=15.0, hub_count=1)
    with Simulation(FleetConfig(create_sites(*[1] * 24), settings, training_time=0.3)) as simulation:
        simulation.start_all()
        peak_bytes = 0
        while simulation.history.latest_round < 2:
            simulation.run_for(0.02)
            peak_bytes = max(peak_bytes, *(host.disk.files.count_used_bytes() for host in simulation.hosts))

        working_count = archive_space.count_working_rounds(simulation.hosts[0].ledger.roster)
        assert archive_space.WORKING_ROUND_COUNT < peak_bytes / len(simulation.initial_model) <= working_count


def test_bare_quorum_commits_although_its_updates_exceed_the_space_of_their_replica():
    config = FleetConfig(
        create_sites(20), PERIODIC, irregular_update_probability=0.0, coordinates_per_peer=1024
    )
    with Simulation(config) as simulation:
        tree = list_site_tree(simulation, "s0", base_round=2)
        quorum = tree[-simulation.roster.quorum_size :]
        replica = quorum[0]  # Without the peers before it, all others fall back to this one.
        replica.set_disk_capacity(4 * 2**30)
        simulation.start_all()
        simulation.wait_for_round(2, simulation.hosts)

        replica.set_disk_capacity(12 * len(simulation.initial_model))
        for host in simulation.list_other_hosts(quorum):
            host.kill()
        vector_store = replica.peer.components.vector_store
        simulation.run_until(lambda: vector_store._space_error_time > 0, 30, "a refused vector")
        simulation.run_until(lambda: replica.ledger.round == 3, 90, "round 3")

        view = simulation.call_peer(replica, lambda peer: peer.get_round(3))
        assert {update.peer for update in view.updates} == {host.name for host in quorum}
        simulation.finish()


@pytest.mark.parametrize("seed", [23008323, 24001112])
def test_prune_commits_on_full_disks(seed):
    assert run_seed(seed).violation is None


def set_free_rounds(hosts, round_count):
    for host in hosts:
        host.disk.free_bytes = round_count * archive_space.compute_round_bytes(host.ledger.record)


@pytest.mark.parametrize(
    "fields", [{"pruned_round_count": 1}, {"settings": PERIODIC}], ids=["prune", "members"]
)
def test_change_commits_while_every_disk_refuses_the_vectors_of_held_updates(fields):
    with run_fleet(3, 3, 3) as simulation:
        hosts, errors = simulation.hosts, set()
        for host in hosts:
            state = host.peer.components.state
            state.changed.subscribe(lambda state=state: errors.add(state.storage_error))
        simulation.run_until(
            lambda: any(host.peer.components.replicator.replicas for host in hosts), 30, "an update"
        )
        set_free_rounds(hosts, archive_space.VOTING_ROUND_COUNT)
        simulation.run_for(60.0)

        commit_change(simulation, hosts[0], **fields)

        assert errors == {None}
        set_free_rounds(hosts, 10**6)


def test_hub_without_space_for_its_shard_is_replaced_and_keeps_voting():
    with run_fleet(*[1] * 7) as simulation:
        full = simulation.hosts[:2]
        set_free_rounds(full, archive_space.VOTING_ROUND_COUNT)
        run_rounds(simulation, 2)
        first_round = simulation.history.latest_round + 1
        run_rounds(simulation, 8)

        for number in range(first_round, first_round + 8):
            view = simulation.call_peer(full[0], lambda peer, number=number: peer.get_round(number))
            assert len(view.updates) >= 5
        assert all(host.get_status().is_voter for host in full)
        set_free_rounds(full, 10**6)


def test_prune_frees_space_under_a_quota_that_statvfs_does_not_show(monkeypatch):
    monkeypatch.setattr(archive_space, "compute_usable_bytes", lambda *arguments: 2**40)
    with run_fleet(2, 2, 1) as simulation:
        run_rounds(simulation, 30)
        for host in simulation.hosts:
            host.set_disk_capacity(4 * 2**30)
        run_rounds(simulation, 3)
        for host in simulation.hosts:
            host.set_space_limit(host.disk.files.count_used_bytes() - 8 * len(simulation.initial_model))
        simulation.run_until(
            lambda: all(host.get_status().storage_error for host in simulation.hosts), 60, "failed writes"
        )

        commit_change(simulation, simulation.hosts[0], pruned_round_count=30)

        for host in simulation.hosts:
            host.set_space_limit(None)


def fill_archive_with_three_copies(simulation):
    """Return a round that only the first three hosts have, since the other two were full before them."""
    hosts, full_count = simulation.hosts, archive_space.WORKING_ROUND_COUNT - 2
    set_free_rounds(hosts[3:], full_count)
    run_rounds(simulation, 3)
    round_number = simulation.history.latest_round
    run_rounds(simulation, 5)
    set_free_rounds(hosts, full_count)
    simulation.run_for(60.0)
    assert simulation.list_round_replicas(round_number) == hosts[:3]
    return round_number


def test_dead_replica_of_one_of_three_copies_is_removed_from_a_full_archive():
    with run_fleet(2, 2, 1) as simulation:
        round_number = fill_archive_with_three_copies(simulation)
        dead, *staying = simulation.hosts
        retire_hosts([dead])

        commit_change(simulation, staying[0], removed=[dead], abandoned_update_owners=(dead.id,))

        assert len(set(simulation.list_round_replicas(round_number)) - {dead}) >= 3
        set_free_rounds(staying, 10**6)


def test_full_archive_repairs_a_round_to_three_copies():
    with run_fleet(2, 2, 1) as simulation:
        round_number = fill_archive_with_three_copies(simulation)
        simulation.hosts[0].lose_power()

        simulation.run_for(120.0)

        assert len(set(simulation.list_round_replicas(round_number)) - {simulation.hosts[0]}) == 3
        set_free_rounds(simulation.hosts, 10**6)


def test_change_that_needs_fenced_members_commits_on_a_full_archive():
    with run_fleet(2, 2, 1) as simulation:
        fill_archive_with_three_copies(simulation)
        via, _, leaving, *wiped = simulation.hosts
        full_round = via.ledger.round
        for host in wiped:
            host.wipe_disk()
            host.start()
        simulation.run_for(60.0)
        assert via.ledger.round == full_round and all(host.get_status().fence_reason for host in wiped)

        assert commit_change(simulation, via, removed=[leaving]) == full_round + 2

        set_free_rounds(simulation.hosts, 10**6)
