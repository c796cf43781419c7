"""With --acknowledgement remote, the two copies of an update are in different sites."""

import contextlib
from dataclasses import replace

import msgspec
import pytest

from hubfleet.aggregation.routes import Routes
from hubfleet.errors import UnavailableError
from hubfleet.ledger.roster import Acknowledgement, Settings
from simulator import Simulation, Site
from simulator.deltas import create_background
from simulator.faults.failed_disks import REPLACEMENT_HEARTBEATS
from simulator.large_fleet import scale_flow_control
from simulator.violation import Violation
from tests.simulation.fleets import create_config, run_to_round
from tests.simulation.test_membership import commit_change
from tests.simulation.test_recovery import recover_fleet
from tests.simulation.test_storage_limits import wait_for_inclusion
from tests.simulation.test_update_durability import find_update, list_replicas

REMOTE, SITE = Acknowledgement.REMOTE, Acknowledgement.SITE


@contextlib.contextmanager
def run_fleet(
    acknowledgement=REMOTE,
    site_sizes=(3, 3, 3),
    hub_count=None,
    model_bytes=8e6,
    wait_seconds=45.0,
    outbound_only_indexes=(),
):
    """Yield a fleet whose updates of base round 1 are acknowledged, minutes before round 2 opens."""
    sites = Site(site_sizes[0], 10.0, 100.0), *(Site(size, 1000.0, 1000.0) for size in site_sizes[1:])
    config = create_config(
        tuple(
            replace(site, is_outbound_only=index in outbound_only_indexes) for index, site in enumerate(sites)
        ),
        settings=Settings(acknowledgement=acknowledgement, hub_count=hub_count),
        training_time=3.0,
        chunk_count=20,
        scaled_model_bytes=model_bytes,
    )
    with scale_flow_control(config.byte_scale), Simulation(config) as simulation:
        run_to_round(simulation, 1)
        simulation.run_for(wait_seconds)
        yield simulation


def list_replica_sites(simulation, update_id):
    return sorted(host.site for host in list_replicas(simulation.hosts, update_id))


def submit_update(simulation, host):
    """Submit a delta of zeros in place of the trainer of host, which must not have submitted for its round."""
    vector = create_background(simulation.config).tobytes()
    return simulation.call_peer(host, lambda peer: peer.submit_update(host.ledger.round, 1, vector, {}))


def set_acknowledgement(simulation, value):
    settings = msgspec.structs.replace(simulation.settings, acknowledgement=value)
    return commit_change(simulation, simulation.hosts[-1], settings=settings)


@pytest.mark.parametrize("owner_index", range(3))
def test_acknowledged_update_survives_the_destruction_of_its_site(owner_index):
    """The site is destroyed at the acknowledgement. Each of its boxes uploads 80 MB at 10 Mbit/s."""
    with run_fleet(model_bytes=80e6, wait_seconds=0.0) as simulation:
        site, acknowledgements = simulation.hosts[:3], simulation.monitor.exactly_once.acknowledgements
        earlier_ids = set(acknowledgements)

        def list_new_ids():
            prefix = f"{site[owner_index].id}-"
            return [key for key in acknowledgements if key.startswith(prefix) and key not in earlier_ids]

        simulation.run_until(list_new_ids, 900, "an acknowledgement")
        (update_id,) = list_new_ids()
        assert len(set(list_replica_sites(simulation, update_id))) == 2
        for host in site:
            host.wipe_disk()

        wait_for_inclusion(simulation, update_id)


def test_checker_reports_a_second_copy_in_the_same_site(monkeypatch):
    monkeypatch.setattr(Routes, "may_hold_other_copy", lambda routes, peer_id: True)
    monkeypatch.setattr(Routes, "list_replicas", lambda routes, *_: [routes._context.peer_id ^ 1])
    with pytest.raises(Violation, match="stored only in sites"), run_fleet(site_sizes=(2, 2, 2)):
        pass


@pytest.mark.parametrize(("site_sizes", "hub_count"), [((3, 3, 3), None), ((1, 12), 1), ((2, 1), None)])
def test_each_update_has_two_copies_in_two_sites_and_joins_the_next_round(site_sizes, hub_count):
    with run_fleet(site_sizes=site_sizes, hub_count=hub_count) as simulation:
        for owner in simulation.hosts:
            sites = list_replica_sites(simulation, find_update(simulation, owner))
            assert len(sites) == len(set(sites)) == 2

        assert len(run_to_round(simulation, 2).updates) == len(simulation.hosts)


@pytest.mark.parametrize("site_sizes", [(3, 3, 3), (3, 4)])
@pytest.mark.parametrize("is_owner_lost", [False, True], ids=["replica", "owner"])
def test_replacement_is_outside_the_site_of_the_remaining_copy(site_sizes, is_owner_lost):
    with run_fleet(site_sizes=site_sizes) as simulation:
        update_id = find_update(simulation, simulation.hosts[0])
        owner, replica = list_replicas(simulation.hosts, update_id)
        (owner if is_owner_lost else replica).wipe_disk()

        simulation.run_until(
            lambda: len(list_replica_sites(simulation, update_id)) > 1, 120, "the replacement"
        )

        assert len(set(list_replica_sites(simulation, update_id))) == 2


def test_last_copy_in_a_cut_off_site_gets_a_second_disk_there_and_a_remote_one_later():
    with run_fleet() as simulation:
        update_id = find_update(simulation, simulation.hosts[0])
        owner, replica = list_replicas(simulation.hosts, update_id)
        site = [host for host in simulation.hosts if host.site == replica.site]
        cut_id = simulation.partition(site, simulation.list_other_hosts(site))
        owner.wipe_disk()

        simulation.run_for(60.0)
        assert list_replica_sites(simulation, update_id) == [replica.site] * 2

        simulation.heal_partition(cut_id)
        simulation.run_until(
            lambda: len(set(list_replica_sites(simulation, update_id))) == 2, 120, "the remote copy"
        )


@pytest.mark.parametrize("site_sizes", [(3, 3, 3), (3, 2, 2, 2, 2)])
def test_owner_in_a_cut_off_site_gets_a_second_disk_there_in_time(site_sizes):
    with run_fleet(site_sizes=site_sizes) as simulation:
        site, timeout = simulation.hosts[:3], REPLACEMENT_HEARTBEATS * simulation.settings.heartbeat_interval
        update_ids = [find_update(simulation, owner) for owner in site]

        simulation.partition(site, simulation.hosts[3:])

        simulation.run_until(
            lambda: all(len(list_replicas(site, item)) > 1 for item in update_ids),
            timeout,
            "the second disks",
        )


@pytest.mark.parametrize("site_sizes", [(3, 3, 3), (5, 3, 2, 1, 1), (4, 2, 2, 2, 2)])
@pytest.mark.parametrize("outbound_only_indexes", [(), (0,), (1, 2)])
@pytest.mark.parametrize("heartbeat_count", [0, 0.5])
def test_owner_gets_a_second_disk_within_the_promised_time_while_requests_time_out_in_turn(
    site_sizes, outbound_only_indexes, heartbeat_count
):
    """All but one peer of the site are cut off from every other member."""
    with run_fleet(site_sizes=site_sizes, outbound_only_indexes=outbound_only_indexes) as simulation:
        side, heartbeat_interval = simulation.hosts[1 : site_sizes[0]], simulation.settings.heartbeat_interval
        update_ids = [find_update(simulation, owner) for owner in side]
        simulation.run_for(heartbeat_count * heartbeat_interval)

        simulation.partition(side, simulation.list_other_hosts(side))
        simulation.run_for(7.5 * heartbeat_interval)

        assert all(len(list_replicas(side, update_id)) > 1 for update_id in update_ids)


def test_cut_off_site_acknowledges_only_after_its_link_returns():
    with run_fleet() as simulation:
        simulation.workload.is_submitting = False
        run_to_round(simulation, 2)
        simulation.monitor.checkers.remove(
            simulation.monitor.exactly_once
        )  # It knows only the trainers' updates.
        site = simulation.hosts[:3]
        cut_id = simulation.partition(site, simulation.hosts[3:])
        for _ in range(3):
            with pytest.raises(UnavailableError, match="another site"):
                submit_update(simulation, site[0])

        simulation.heal_partition(cut_id)

        assert len(set(list_replica_sites(simulation, submit_update(simulation, site[0])))) == 2


@pytest.mark.parametrize("failure", ["power loss", "partition", "full disk"])
def test_site_that_is_a_quorum_includes_its_updates_without_another_site(failure):
    with run_fleet(site_sizes=(3, 1, 1)) as simulation:
        site, others = simulation.hosts[:3], simulation.hosts[3:]
        if failure == "partition":
            simulation.partition(site, others)
        for host in others:
            if failure == "power loss":
                host.lose_power()
            host.set_disk_full(failure == "full disk")

        for round_number in (2, 3):
            simulation.wait_for_round(round_number, site)
            keys = {update.key for update in site[0].ledger.record.updates}
            assert keys >= {(host.id, round_number - 1) for host in site}


def test_pending_update_gets_a_remote_copy_when_the_setting_changes():
    """The site misses the round of the change, and no further round opens for minutes."""
    with run_fleet(SITE) as simulation:
        simulation.workload.is_submitting = False
        run_to_round(simulation, 2)
        simulation.monitor.checkers.remove(simulation.monitor.exactly_once)
        site = simulation.hosts[:3]
        cut_id = simulation.partition(site, simulation.hosts[3:])
        update_id = submit_update(simulation, site[0])
        assert set(list_replica_sites(simulation, update_id)) == {site[0].site}
        simulation.run_for(20.0)
        round_number = set_acknowledgement(simulation, REMOTE)
        simulation.heal_partition(cut_id)

        simulation.run_until(
            lambda: len(set(list_replica_sites(simulation, update_id))) == 2, 120, "the copy"
        )
        for host in site:
            host.wipe_disk()

        simulation.wait_for_round(round_number + 1, simulation.hosts[3:])
        outcome = simulation.call_peer(simulation.hosts[-1], lambda peer: peer.get_update(update_id))
        assert (outcome.state, outcome.round) == ("committed", round_number + 1)


def test_copies_stay_in_the_site_again_after_a_change_back():
    with run_fleet() as simulation:
        round_number = set_acknowledgement(simulation, SITE)
        simulation.run_for(45.0)
        acknowledgements = simulation.monitor.exactly_once.acknowledgements
        update_ids = [
            key for key, item in acknowledgements.items() if item.submission.base_round == round_number
        ]

        assert [len(set(list_replica_sites(simulation, item))) for item in update_ids] == [1] * len(
            simulation.hosts
        )
        simulation.finish()


def test_recovery_that_leaves_one_site_returns_to_copies_in_the_site():
    with run_fleet() as simulation:
        simulation.monitor.checkers.clear()
        for host in simulation.hosts[:6]:
            host.lose_power()
        simulation.run_for(30.0)

        recover_fleet(simulation, via := simulation.hosts[-1])

        assert via.ledger.roster.settings.acknowledgement is SITE
