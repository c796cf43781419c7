"""Sites behind NAT that the roster declares: nobody dials them, and every request still reaches them."""

import hashlib
from contextlib import contextmanager

import msgspec
import pytest

from hubfleet.dissemination.adverts import Advert, GetAdvert
from hubfleet.ledger.roster import Settings
from hubfleet.recovery.scatter_gather import poll_members
from hubfleet.transport.channel import Envelope
from simulator import FleetConfig, Simulation, Site
from tests.simulation.fleets import assert_round_includes_every_peer
from tests.simulation.test_membership import commit_change
from tests.simulation.test_recovery import collect_status, recover_fleet, wait_until_suspended
from tests.simulation.test_removal_checks import get_refusal
from tests.simulation.test_rival_recoveries import allow_several_histories


@contextmanager
def run_fleet(dialable_sizes, nat_sizes, round_period=20.0, rate_mbit=None, is_started=True, **options):
    sites = [Site(size, 1000.0, 1000.0) for size in dialable_sizes]
    sites += [Site(size, rate_mbit, rate_mbit, is_outbound_only=True) for size in nat_sizes]
    config = FleetConfig(
        tuple(sites),
        Settings(round_period=round_period, collect_timeout=15.0, hub_count=3),
        irregular_update_probability=0.0,
        coordinates_per_peer=8,
        nat_idle_timeout=8.0,
        **options,
    )
    with Simulation(config) as simulation:
        if is_started:
            simulation.start_all()
            simulation.wait_for_round(2, simulation.hosts)
        yield simulation
        assert simulation.network.nat_dial_count == 0


def list_site_hosts(simulation, site):
    return [host for host in simulation.hosts if host.site == site]


def measure_request(simulation, source, target):
    start_time = simulation.now
    simulation.call_peer(
        source, lambda peer: peer.components.context.messenger.call(target.id, GetAdvert(), Advert)
    )
    return simulation.now - start_time


def record_forwards(simulation):
    """Return a list that receives the source and the destination of each later Forward."""
    hops = []

    def record_frame(source_id, destination_id, header, payload):
        if msgspec.msgpack.decode(header, type=Envelope).type_name == "Forward":
            hops.append((simulation.all_hosts[source_id], simulation.all_hosts[destination_id]))

    simulation.network.taps.append(record_frame)
    return hops


@pytest.mark.parametrize("dialable_sizes", [(1,), (2, 1)])
def test_rounds_include_every_peer_and_have_only_dialable_hubs(dialable_sizes):
    with run_fleet(dialable_sizes, (3, 1, 1, 2)) as simulation:
        assert_round_includes_every_peer(simulation, 6)
        hubs = {hub for view in simulation.history.views.values() for hub in view.hubs}
        assert hubs <= {host.name for host in simulation.hosts[: sum(dialable_sizes)]}
        simulation.finish()


def test_request_after_an_idle_period_needs_no_timeout_and_at_most_three_hops():
    with run_fleet((1, 1, 1, 1), (8, 1, 2), round_period=300.0) as simulation:
        hops = record_forwards(simulation)
        for idle_seconds in (60.0, 12.0):  # After the second, pooled connections are older than a NAT entry.
            simulation.run_for(idle_seconds)
            for source in (simulation.hosts[0], simulation.hosts[-1]):
                for target in simulation.hosts[4:13]:
                    hops.clear()
                    assert measure_request(simulation, source, target) < 1.0
                    assert len(hops) <= 3


@pytest.mark.parametrize("stop_name", ["kill", "lose_power", "pause"])
def test_download_continues_when_the_forwarding_peer_fails(stop_name):
    options = {"rate_mbit": 8.0, "scaled_model_bytes": 4e6, "chunk_count": 8, "round_period": 60.0}
    with run_fleet((1, 1), [1] * 10, **options) as simulation:

        def find_round():
            """Return an archived round that only sites behind NAT hold."""
            for number in range(1, simulation.history.latest_round - 1):
                replicas = simulation.list_round_replicas(number)
                if len(replicas) == 5 and set(replicas).isdisjoint(simulation.hosts[:2]):
                    return number
            return None

        simulation.run_until(find_round, 1800, "a round without a dialable replica")
        number = find_round()
        simulation.wait_for_round(simulation.history.latest_round + 1)
        simulation.run_for(30.0)
        reader = simulation.list_other_hosts(simulation.list_round_replicas(number))[-1]
        hops, start_time = record_forwards(simulation), simulation.now
        download = reader.loop.create_task(reader.peer.get_model(number))
        simulation.run_for(3.0)
        forwarder = [destination for source, destination in hops if source is reader][-1]
        assert not download.done()

        getattr(forwarder, stop_name)()

        simulation.run_until(download.done, 30, "the download")
        assert hashlib.sha256(download.result()).hexdigest() == simulation.history.views[number].model_hash
        assert simulation.now - start_time < 30


def test_site_is_reached_after_its_connected_gateways_have_failed():
    with run_fleet((1, 1, 1), (5, 2), round_period=300.0) as simulation:
        *gateways, _, _, target = list_site_hosts(simulation, "s3")
        simulation.run_for(60.0)
        for host in gateways:
            host.lose_power()
        simulation.run_for(15.0)
        assert measure_request(simulation, simulation.hosts[-1], target) < 30.0


def test_request_to_a_stopped_peer_is_not_reported_as_its_refusal():
    with run_fleet((1, 1, 1), (3, 2), round_period=300.0) as simulation:
        (target := list_site_hosts(simulation, "s3")[-1]).kill()
        with pytest.raises(ConnectionError, match="no route"):
            measure_request(simulation, simulation.hosts[-1], target)


def test_request_to_a_site_without_power_does_not_wait_for_each_route():
    with run_fleet((1, 1, 1), (1, 2), round_period=300.0) as simulation:
        simulation.run_for(60.0)
        (target := simulation.hosts[3]).lose_power()
        simulation.run_for(12.0)
        start_time = simulation.now
        with pytest.raises(ConnectionError, match="no route"):
            measure_request(simulation, simulation.hosts[-1], target)
        assert simulation.now - start_time < 1.5 * simulation.settings.request_timeout


def test_outbound_only_majority_commits_without_any_dialable_peer():
    with run_fleet((1, 1), (5,)) as simulation:
        for host in simulation.hosts[:2]:
            host.lose_power()
        simulation.wait_for_round(simulation.history.latest_round + 2)
        simulation.finish()


def test_recovery_reaches_survivors_whose_rendezvous_peers_are_all_lost():
    with run_fleet([2] * 8, (2, 1, 2)) as simulation:
        via, nat_hosts = simulation.hosts[-1], simulation.hosts[16:]
        rendezvous_peers = via.peer.components.context.messenger.list_rendezvous_peers("s8")
        dialable = next(host for host in simulation.hosts if host.id not in rendezvous_peers)
        simulation.monitor.checkers.clear()
        for host in simulation.list_other_hosts([dialable, *nat_hosts]):
            host.lose_power()
        simulation.run_for(60.0)

        recover_fleet(simulation, via)

        simulation.run_until(lambda: len(simulation.hosts) == 6, 60, "the new roster")
        assert simulation.hosts == [dialable, *nat_hosts]
        simulation.wait_for_round(simulation.history.latest_round + 2, simulation.hosts)


def test_lost_majority_is_suspended_although_it_can_dial_no_survivor():
    with run_fleet([2] * 3, (3, 1)) as simulation:
        survivors = list_site_hosts(simulation, "s3")
        lost = simulation.list_other_hosts(survivors)
        simulation.monitor.checkers.clear()
        simulation.allow_several_histories()
        for host in lost:
            host.lose_power()
        simulation.run_for(60.0)
        recover_fleet(simulation, survivors[0])
        simulation.run_for(700.0)

        for host in lost:
            host.start()

        wait_until_suspended(simulation, lost, timeout=60)


@pytest.mark.parametrize("stopped_count", [0, 1])
def test_lost_majority_is_suspended_by_survivors_behind_a_nat_that_the_roster_does_not_declare(stopped_count):
    with run_fleet([2] * 3, (4,)) as simulation:
        survivors = list_site_hosts(simulation, "s3")
        lost = simulation.list_other_hosts(survivors)
        simulation.wait_for_round(
            commit_change(simulation, lost[0], outbound_only_sites=()), simulation.hosts
        )
        simulation.monitor.checkers.clear()
        simulation.allow_several_histories()
        for host in lost:
            host.lose_power()
        simulation.run_for(60.0)
        recover_fleet(simulation, survivors[0])
        simulation.run_for(100.0)

        for host in survivors[:stopped_count]:
            host.lose_power()
        for host in lost:
            host.start()

        wait_until_suspended(simulation, lost, timeout=120)
        simulation.network.nat_dial_count = 0


def test_outbound_only_site_stops_its_history_soon_after_its_recovery_is_undone():
    with run_fleet((2, 2), (3,)) as simulation:
        intact, site = simulation.hosts[:4], simulation.hosts[4:]
        simulation.monitor.checkers.clear()
        allow_several_histories(simulation)
        cut_id = simulation.partition(site, intact)
        simulation.run_for(60.0)
        recover_fleet(simulation, site[0])
        simulation.heal_partition(cut_id)
        wait_until_suspended(simulation, intact)
        simulation.run_for(60.0)  # Each survivor has reached each lost peer.

        recover_fleet(simulation, intact[0])

        epoch = intact[0].peer.components.context.required_epoch
        simulation.run_until(
            lambda: all(host.peer.components.context.required_epoch == epoch for host in site),
            10,
            "the end of the site's history",
        )
        simulation.run_until(
            lambda: all(host.is_running and host.ledger.epoch == epoch for host in site), 60, "the rejoin"
        )


def test_lost_majority_is_suspended_after_the_only_dialable_survivor_has_failed():
    with run_fleet((3, 3, 1), (4,)) as simulation:
        lost, dialable = simulation.hosts[:6], simulation.hosts[6]
        simulation.monitor.checkers.clear()
        simulation.allow_several_histories()
        for host in lost:
            host.lose_power()
        simulation.run_for(60.0)
        recover_fleet(simulation, dialable)
        simulation.run_for(60.0)
        dialable.lose_power()
        simulation.run_for(60.0)

        for host in lost:
            host.start()

        wait_until_suspended(simulation, lost, timeout=60)


def test_recovery_waits_for_survivors_that_are_still_searching_for_a_dialable_peer():
    config = FleetConfig(
        (*[Site(1)] * 40, *[Site(1, is_outbound_only=True)] * 3),
        Settings(round_period=60.0, collect_timeout=5.0),
        training_time=0.3,
        coordinates_per_peer=4,
        nat_idle_timeout=10.0,
    )
    with Simulation(config, 0) as simulation:
        simulation.start_all()
        simulation.wait_for_round(1, simulation.hosts)
        simulation.run_for(10.0)
        simulation.monitor.checkers.clear()
        survivors = simulation.hosts[39:]
        for host in simulation.list_other_hosts(survivors):
            host.lose_power()
        simulation.run_for(14.0)

        assert list(collect_status(simulation, survivors[0]).plan.survivors) == [
            host.id for host in survivors
        ]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the wait for routes ignores the fleet's size")
def test_survey_of_a_small_fleet_soon_after_a_partition_ends_within_40_seconds():
    with run_fleet([2] * 3, (2, 1)) as simulation:
        minority = [*list_site_hosts(simulation, "s0"), *list_site_hosts(simulation, "s4")]
        simulation.partition(minority, simulation.list_other_hosts(minority))
        start_time = simulation.now

        collect_status(simulation, minority[0])

        assert simulation.now - start_time <= 40


def test_start_command_counts_peers_whose_rendezvous_peers_are_absent():
    with run_fleet([1] * 4, (2, 2, 1), is_started=False) as simulation:
        (via := simulation.hosts[-1]).start()
        simulation.run_for(1.0)
        absent = via.peer.components.context.messenger.list_rendezvous_peers("s4")
        for host in simulation.hosts:
            if host.id not in absent:
                host.start()
        simulation.run_for(30.0)
        simulation.bootstrap_fleet(via)
        simulation.wait_for_round(2)


def test_running_peer_without_a_report_does_not_count_as_absent():
    with run_fleet((1, 1, 1), (2, 1, 1)) as simulation:
        *_, stopped, running, via = simulation.hosts
        stopped.kill()

        async def refuse_report(peer_id):
            raise OSError("the disk hangs")

        result = simulation.call_peer(
            via,
            lambda peer: poll_members(peer.components, [stopped.id, running.id], refuse_report, 1),
        )
        assert result == ({}, {running.id})


def test_site_stops_and_resumes_being_a_hub_with_a_roster_change():
    with run_fleet((1, 1, 1), (2,)) as simulation:
        for sites, is_hub in ((("s0", "s3"), False), (("s3",), True)):
            number = commit_change(simulation, simulation.hosts[-1], outbound_only_sites=sites)
            assert_round_includes_every_peer(simulation, number + 3)
            assert ("p0" in simulation.history.views[number + 3].hubs) == is_hub
        simulation.finish()


@pytest.mark.parametrize("via_index", [0, 1, 3], ids=["dialable", "declared dialable", "outbound-only"])
def test_last_reachable_site_stays_dialable_until_another_accepts_connections(via_index):
    with run_fleet((1,), (2, 2)) as simulation:
        hosts, via = simulation.hosts, simulation.hosts[via_index]
        simulation.wait_for_round(commit_change(simulation, via, outbound_only_sites=("s2",)), hosts)

        for fields in ({"outbound_only_sites": ("s0", "s2")}, {"removed": hosts[:1]}):
            assert "no member that stays dialable" in get_refusal(simulation, via, **fields)

        simulation.network.nat_peers -= {1, 2}
        simulation.network.nat_dial_count = 0
        simulation.run_for(70.0)  # The next DialBackRequest.
        number = commit_change(simulation, via, outbound_only_sites=("s0", "s2"))
        assert_round_includes_every_peer(simulation, number + 2)


def test_new_address_of_the_only_dialable_member_must_accept_a_connection():
    with run_fleet((1,), (2, 2)) as simulation:
        dialable, *others = simulation.hosts
        moved = [msgspec.structs.replace(dialable.member, address="new.invalid:1")]
        simulation.network.addresses[dialable.id] = dialable.member.address

        for via in (dialable, others[0]):
            assert "no member that stays dialable" in get_refusal(simulation, via, updated=moved)

        simulation.network.addresses[dialable.id] = "new.invalid:1"
        number = commit_change(simulation, others[0], updated=moved)
        simulation.wait_for_round(number, simulation.hosts)
        for host in others:
            host.kill()
            host.start()
        assert_round_includes_every_peer(simulation, number + 3)


@pytest.mark.parametrize("group_size", [1, 3])
def test_sites_follow_new_addresses_of_every_dialable_member(group_size):
    with run_fleet((1, 1, 1), (2, 1)) as simulation:
        hosts = simulation.hosts
        for start in range(0, 3, group_size):
            group = hosts[start : start + group_size]
            moved = [msgspec.structs.replace(host.member, address=f"{host}.invalid:1") for host in group]
            simulation.wait_for_round(commit_change(simulation, hosts[-1], updated=moved), hosts)
        for host in hosts[3:]:
            host.kill()
            host.start()

        assert_round_includes_every_peer(simulation, simulation.history.latest_round + 3)
        simulation.finish()


def test_site_that_missed_the_replacement_of_every_dialable_member_rejoins():
    with run_fleet((1, 1), (4, 2), spare_site_indexes=(0, 1)) as simulation:
        dialable, via, site = simulation.hosts[:2], simulation.hosts[2], simulation.hosts[6:]
        for host in site:
            host.gets_seeds = False
        cut_id = simulation.partition(site, [host for host in simulation.all_hosts if host not in site])
        for old, new in zip(dialable, simulation.operator.list_spares(), strict=True):
            new.member = msgspec.structs.replace(new.member, address=old.member.address)
            commit_change(simulation, via, removed=[old], added_count=1, abandoned_update_owners=(old.id,))
            old.kill()
            simulation.network.addresses[old.id] = "absent.invalid:1"
            new.start()
            simulation.wait_for_round(simulation.history.latest_round + 3, [new])
        latest_round = simulation.history.latest_round

        simulation.heal_partition(cut_id)

        simulation.run_until(
            lambda: all(host.get_status().round >= latest_round for host in site), 60, "the catch-up"
        )


@pytest.mark.parametrize("is_declared", [True, False])
@pytest.mark.parametrize("via_index", [0, 2])
def test_last_address_that_works_is_not_given_up(is_declared, via_index):
    with run_fleet((1, 1), (2, 2)) as simulation:
        (dialable, stopped, *_), via = simulation.hosts, simulation.hosts[via_index]
        if not is_declared:
            simulation.wait_for_round(
                commit_change(simulation, via, outbound_only_sites=()), simulation.hosts
            )
        stopped.kill()
        simulation.network.addresses[dialable.id] = dialable.member.address
        moved = [msgspec.structs.replace(dialable.member, address="wrong.invalid:1")]

        for fields in ({"updated": moved}, {"removed": [dialable]}):
            assert "no member that stays dialable" in get_refusal(simulation, via, **fields)

        simulation.network.nat_dial_count = 0


@pytest.mark.parametrize("nat_sizes", [(2, 2), (4, 1)], ids=["no site is a quorum", "one site is a quorum"])
def test_fleet_restarts_with_a_wrong_address_for_its_last_dialable_member(nat_sizes):
    with run_fleet((1, 1), nat_sizes) as simulation:
        dialable, lost, *others = simulation.hosts
        member, running = dialable.member, [dialable, *others]
        moved = [msgspec.structs.replace(member, address="wrong.invalid:1")]
        simulation.wait_for_round(commit_change(simulation, others[0], updated=moved), simulation.hosts)
        simulation.network.addresses[dialable.id] = member.address
        for host in simulation.hosts:
            host.gets_seeds = False
            host.kill()
        for host in running:
            host.start()

        simulation.run_until(
            lambda: all(host.get_status().state == "active" for host in running), 60, "the reconnection"
        )

        number = commit_change(simulation, others[-1], updated=[member])
        lost.start()
        assert_round_includes_every_peer(simulation, number + 3)


def test_wiped_box_that_knows_no_current_address_rejoins_through_a_seed():
    with run_fleet((1, 1), (3, 1)) as simulation:
        via, wiped = simulation.hosts[2], simulation.hosts[-1]
        for host in simulation.hosts[:2]:
            moved = [msgspec.structs.replace(host.member, address=f"new-{host}.invalid:1")]
            simulation.wait_for_round(commit_change(simulation, via, updated=moved), simulation.hosts)
        wiped.gets_seeds = False
        wiped.wipe_disk()
        wiped.start()
        simulation.run_for(60.0)
        assert wiped.get_status().round is None

        wiped.gets_seeds, latest_round = True, simulation.history.latest_round

        simulation.run_until(lambda: (wiped.get_status().round or 0) >= latest_round, 60, "the catch-up")
        assert_round_includes_every_peer(simulation, simulation.history.latest_round + 3)
        simulation.finish()
