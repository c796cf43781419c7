"""The copies of an acknowledged update at the real model size: their repair, their hand-over and their cost."""

import contextlib
import errno

import pytest

from hubfleet.aggregation import routes
from hubfleet.ledger.record import parse_update_key
from hubfleet.ledger.roster import Settings
from simulator import FleetConfig, Simulation, Site, store
from simulator.large_fleet import scale_flow_control
from tests.simulation.fleets import wait_for_updates
from tests.simulation.test_absent_replicas import acknowledge_update
from tests.simulation.test_membership import commit_change

FAST_SITE = Site(3, uplink_mbit=1000.0, downlink_mbit=1000.0)


@contextlib.contextmanager
def run_fleet(slow_site_size=3):
    """Yield a fleet whose updates of base round 1 are acknowledged, minutes before round 2 opens."""
    config = FleetConfig(
        (Site(slow_site_size, uplink_mbit=10.0, downlink_mbit=100.0), FAST_SITE, FAST_SITE),
        Settings(),
        irregular_update_probability=0.0,
        chunk_count=20,
        scaled_model_bytes=80e6,
    )
    with scale_flow_control(config.byte_scale), Simulation(config) as simulation:
        simulation.start_all()
        simulation.wait_for_round(1, simulation.hosts)
        simulation.run_for(15.0)
        yield simulation


def find_update(simulation, owner):
    return next(
        key for key in simulation.monitor.exactly_once.acknowledgements if key.startswith(f"{owner.id}-1-")
    )


def list_replicas(hosts, update_id):
    return [host for host in hosts if host.disk.files.read_durable(store.get_update_path(update_id))]


def test_no_copy_of_an_update_leaves_its_site_without_a_fault():
    with run_fleet() as simulation:
        simulation.wait_for_round(2, simulation.hosts)
        simulation.run_for(30.0)
        acknowledgements = simulation.monitor.exactly_once.acknowledgements
        assert len(acknowledgements) == 3 * len(simulation.hosts)
        for update_id, item in acknowledgements.items():
            replicas = [
                host for host in simulation.hosts if store.get_update_path(update_id) in host.synced_paths
            ]
            assert {host.site for host in replicas} == {simulation.hosts_by_name[item.submission.peer].site}


@pytest.mark.parametrize("is_silent", [False, True])
def test_lone_replica_makes_one_copy_in_its_site(is_silent):
    with run_fleet() as simulation:
        owner, *others = simulation.hosts
        update_id = find_update(simulation, owner)
        owner.lose_power() if is_silent else owner.kill()

        simulation.run_until(lambda: len(list_replicas(others, update_id)) == 2, 30, "the second copy")
        simulation.run_for(60.0)

        assert list_replicas(others, update_id) == others[:2]


def test_drain_survives_a_restart_and_ends_with_the_next_round():
    with run_fleet() as simulation:
        via, leaving = simulation.hosts[-1], simulation.hosts[0]
        simulation.operator.submit(via, simulation.operator.sign_change(via, removed=simulation.hosts[:3]))
        simulation.run_until(lambda: leaving.disk.files.read_durable("draining") is not None, 60, "the drain")
        via.kill()
        leaving.lose_power()
        leaving.start()
        simulation.run_for(60.0)
        assert leaving.peer.components.drain.is_active

        simulation.wait_for_round(2, [leaving])
        simulation.run_for(1.0)
        assert not leaving.peer.components.drain.is_active
        assert leaving.get_status().roster_version == 0


@pytest.mark.parametrize("site_size", [2, 5], ids=["copied", "left to the round"])
def test_slow_site_is_removed_with_all_its_updates_within_a_round_period(site_size):
    with run_fleet(site_size) as simulation:
        leaving, staying = simulation.hosts[:site_size], simulation.hosts[site_size:]
        update_ids = [find_update(simulation, owner) for owner in leaving]
        signed = simulation.operator.sign_change(staying[0], removed=leaving)

        async def remove_site(peer):
            while (await peer.changes.submit(signed, 1.0)).round is None:
                pass

        staying[0].loop.spawn_task(remove_site(staying[0].peer), "operator")
        simulation.run_until(lambda: staying[0].get_status().roster_version, 300, "the removal")
        for host in leaving:
            host.kill()
        simulation.wait_for_round(simulation.history.latest_round + 1, staying)
        assert set(update_ids) <= simulation.monitor.exactly_once.included_rounds.keys()


def test_leaving_peer_makes_the_second_copy_if_its_replica_reaches_only_it():
    with run_fleet() as simulation:
        *staying, leaving = simulation.hosts
        update_id = find_update(simulation, leaving)
        (replica,) = list_replicas(staying, update_id)
        others = simulation.list_other_hosts([leaving, replica])
        simulation.partition([replica], others)
        simulation.run_for(30.0)

        signed = simulation.operator.sign_change(others[0], removed=[leaving])
        request = simulation.operator.submit(others[0], signed)
        simulation.run_until(lambda: list_replicas(others, update_id), 200, "the second staying copy")

        assert request.error is None and simulation.history.latest_round == 1


@pytest.mark.parametrize("is_removed", [False, True], ids=["re-imaged", "removed"])
def test_update_of_a_destroyed_site_is_reported_as_lost(is_removed, monkeypatch):
    monkeypatch.setattr(routes, "STANDBY_COUNT", 1)  # The usual candidates then omit some members.
    with run_fleet() as simulation:
        site, via = simulation.hosts[:3], simulation.hosts[-1]
        update_id = find_update(simulation, site[0])
        simulation.workload.is_submitting = False

        def get_state():
            view = simulation.call_peer(via, lambda peer: peer.get_update(update_id))
            return view.state, view.holders, view.is_lost

        for host in site:
            host.wipe_disk()
        assert get_state() == ("deferred", [], False)  # A power loss looks the same.

        if is_removed:
            commit_change(simulation, via, removed=site, abandoned_update_owners=(0, 1, 2))
        else:
            simulation.start_all()
        simulation.run_for(30.0)
        key = parse_update_key(update_id)
        entries = [host.peer.components.vector_store.entries for host in simulation.hosts[3:]]
        assert is_removed or any(key in entry.manifest.keys for item in entries for entry in item.values())
        assert get_state() == ("deferred", [], True)

        for host in simulation.list_other_hosts([via]):
            host.pause()
            assert not get_state()[2]
            host.resume()


def test_update_of_a_destroyed_site_is_not_reported_as_lost_while_the_hubs_have_its_whole_batch():
    with run_fleet() as simulation:
        site, via = simulation.hosts[:3], simulation.hosts[-1]
        update_id = find_update(simulation, site[0])
        simulation.run_for(120.0)
        for host in site:
            host.wipe_disk()
        simulation.workload.is_submitting = False
        simulation.start_all()
        simulation.run_for(30.0)

        view = simulation.call_peer(via, lambda peer: peer.get_update(update_id))

        assert (view.state, view.holders, view.is_lost) == ("deferred", [], False)
        assert site[0].name in wait_for_updates(simulation, 1, 300, site[:1])


def test_update_with_an_unreadable_copy_is_not_reported_as_lost():
    with run_fleet() as simulation:
        owner, *others = simulation.hosts
        update_id = find_update(simulation, owner)
        (replica,) = list_replicas(others, update_id)
        replica.wipe_disk()
        replica.start()
        simulation.partition([owner], others)
        owner.corrupt_reads(errno.EIO, store.VECTOR_PREFIXES)
        simulation.run_for(10.0)
        for cut_id in simulation.network.get_cut_ids():
            simulation.heal_partition(cut_id)
        simulation.run_for(30.0)

        view = simulation.call_peer(others[-1], lambda peer: peer.get_update(update_id))

        assert (view.state, view.holders, view.is_lost) == ("deferred", [], False)


@pytest.mark.parametrize(
    ("site_size", "damaged_index", "part"),
    [(2, 0, "vector"), (2, 1, "trailer"), (3, 0, "trailer")],
    ids=["owner of a pair", "trailer of a holder", "trailer of an owner"],
)
def test_cut_off_site_replaces_a_damaged_copy(site_size, damaged_index, part):
    with run_fleet(site_size) as simulation:
        site = simulation.hosts[:site_size]
        update_id = find_update(simulation, site[0])
        path = store.get_update_path(update_id)
        simulation.partition(site, simulation.list_other_hosts(site))
        damaged = list_replicas(site, update_id)[damaged_index]
        size = damaged.peer.components.vector_store.chunk_layout.vector_size
        data = damaged.disk.files.read_durable(path)
        wrong = b"\xff" * size + data[size:] if part == "vector" else data[:size] + bytes(len(data) - size)
        damaged.corrupt_file(path, wrong)

        simulation.run_for(60.0)

        assert sum(host.disk.files.read_durable(path) not in (None, wrong) for host in site) == 2
        simulation.heal_all()
        simulation.wait_for_round(3, simulation.hosts)
        assert update_id in simulation.monitor.exactly_once.included_rounds


def test_slow_site_is_removed_while_a_full_archive_opens_no_round(monkeypatch):
    with run_fleet(5) as simulation:
        monkeypatch.setattr("hubfleet.coordinator.round.is_archive_full", lambda *arguments: True)
        simulation.wait_for_round(2, simulation.hosts)
        simulation.run_for(15.0)
        leaving, staying = simulation.hosts[:5], simulation.hosts[5:]
        update_ids = [key for key in simulation.monitor.exactly_once.acknowledgements if "-2-" in key]
        assert len(update_ids) == len(simulation.hosts)
        signed = simulation.operator.sign_change(staying[0], removed=leaving)

        async def remove_site(peer):
            while (await peer.changes.submit(signed, 1.0)).round is None:
                pass

        staying[0].loop.spawn_task(remove_site(staying[0].peer), "operator")
        simulation.run_until(lambda: staying[0].get_status().roster_version, 550, "the removal")
        monkeypatch.undo()
        for host in leaving:
            host.kill()
        simulation.wait_for_round(simulation.history.latest_round + 1, staying)
        assert set(update_ids) <= simulation.monitor.exactly_once.included_rounds.keys()


@pytest.mark.parametrize("is_restarted", [False, True])
def test_update_that_is_acknowledged_while_a_lower_max_staleness_commits_is_included(is_restarted):
    with run_fleet() as simulation:
        owner, via = simulation.hosts[0], simulation.hosts[-1]
        simulation.workload.is_submitting = False
        simulation.wait_for_round(2, simulation.hosts)
        for host in simulation.hosts[1:]:  # The round that has the change stays in its vote.
            host.peer.components.voter._may_vote = lambda heartbeat, proposal: False
        signed = simulation.operator.sign_change(via, settings=Settings(max_staleness=0))
        simulation.operator.submit(via, signed)
        simulation.run_until(
            lambda: getattr(via.peer.components.follower.heartbeat, "proposal", None), 60, "the vote"
        )
        if is_restarted:
            owner.lose_power()
            owner.start()
            simulation.wait_for_round(2, [owner])

        update_id = acknowledge_update(simulation, owner)

        for host in simulation.hosts[1:]:
            del host.peer.components.voter._may_vote
        simulation.wait_for_round(3, simulation.hosts)
        assert owner.ledger.roster.settings.max_staleness == 0
        assert wait_for_updates(simulation, 2, 1200, [owner])[owner.name].update_id == update_id


def test_box_that_returns_while_a_lower_max_staleness_commits_has_its_update_included():
    with run_fleet() as simulation:
        owner, via = simulation.hosts[3], simulation.hosts[-1]
        simulation.workload.is_submitting = False
        simulation.wait_for_round(2, simulation.hosts)
        owner.kill()
        for host in simulation.list_other_hosts([owner]):
            host.peer.components.voter._may_vote = lambda heartbeat, proposal: False
        simulation.operator.submit(
            via, simulation.operator.sign_change(via, settings=Settings(max_staleness=0))
        )
        simulation.run_until(
            lambda: getattr(via.peer.components.follower.heartbeat, "proposal", None), 60, "the vote"
        )
        owner.start()
        simulation.wait_for_round(2, [owner])

        update_id = acknowledge_update(simulation, owner)

        for host in simulation.list_other_hosts([owner]):
            del host.peer.components.voter._may_vote
        assert wait_for_updates(simulation, 2, 1200, [owner])[owner.name].update_id == update_id


def test_last_copy_of_an_update_survives_damage_to_its_trailer_and_a_restart():
    with run_fleet(2) as simulation:
        owner, replica = site = simulation.hosts[:2]
        path = store.get_update_path(update_id := find_update(simulation, owner))
        simulation.partition(site, simulation.list_other_hosts(site))
        replica.wipe_disk()
        size = owner.peer.components.vector_store.chunk_layout.vector_size
        data = owner.disk.files.read_durable(path)
        owner.corrupt_file(path, data[:size] + bytes(len(data) - size))
        simulation.run_for(30.0)

        owner.lose_power()
        simulation.start_all()
        simulation.heal_all()
        simulation.wait_for_round(3, simulation.hosts)
        assert update_id in simulation.monitor.exactly_once.included_rounds
