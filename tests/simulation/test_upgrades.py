"""`hubfleet upgrade` in a simulated fleet, whose releases all have different wire and store versions."""

import asyncio
import math
from unittest.mock import Mock

import pytest

from hubfleet.ledger.roster import Settings
from hubfleet.upgrade.proof import Proof, Release, encode_decision, encode_greeting, sign_order
from hubfleet.upgrade.switch import PROOF_PATH, UpgradeSwitch
from simulator import Simulation
from simulator.config import create_sites
from simulator.faults.upgrades import Upgrades
from simulator.keyring import sign_as_admin
from simulator.releases import FIRST_RELEASE, SimulatedInstallation
from simulator.runner import run_seed
from simulator.store import STATE_PATH
from simulator.violation import Violation
from tests.simulation.fleets import create_config, run_to_round
from tests.simulation.test_controls import commit_change
from tests.simulation.test_recovery import recover_fleet

RELEASE = Release(1, 1, 0)
NEXT_RELEASE = Release(1, 2, 0)
CONFIG = create_config(
    create_sites(3, 2, 2), settings=Settings(round_period=20.0, collect_timeout=10.0), training_time=2.0
)


def stage_release(simulation):
    upgrades = Upgrades(simulation, simulation.operator)
    upgrades.install_release(simulation.hosts, RELEASE)
    run_to_round(simulation, 1)
    return upgrades


def list_releases(hosts):
    return {host.installation.running for host in hosts}


def wait_for_switch(simulation, hosts, release=RELEASE):
    simulation.run_until(lambda: list_releases(hosts) == {release}, 30, f"the switch of {hosts}")


def assert_start_waits_for_next_release(simulation, upgrades, host):
    """host has a store of RELEASE, and has installed only NEXT_RELEASE."""
    state = bytes(host.disk.files.find_inode(STATE_PATH).data)
    host.start()
    simulation.run_for(60)
    assert host.installation.running == FIRST_RELEASE
    assert "release 1.1.0: not installed" in host.get_status().upgrade_error
    assert host.disk.files.find_inode(STATE_PATH).data == state
    upgrades.install_release(simulation.hosts, NEXT_RELEASE)
    upgrades.submit_order(simulation.hosts[-1], NEXT_RELEASE)
    wait_for_switch(simulation, simulation.hosts, NEXT_RELEASE)
    simulation.finish()


def commit_on_one_host(simulation):
    """Return the only host that has learnt of the commit, and the others, which have lost power."""
    upgrades, informed = stage_release(simulation), []

    def cut_power(host):
        informed.append(host)
        for other in simulation.list_other_hosts([host]):
            other.lose_power()

    upgrades.on_commit = cut_power
    upgrades.submit_order(simulation.hosts[0], RELEASE)
    simulation.run_until(lambda: informed, 30, "the commit")
    wait_for_switch(simulation, informed)
    return informed[0], simulation.list_other_hosts(informed)


@pytest.mark.parametrize("has_greetings", [True, False])
def test_proof_of_one_peer_restores_a_bare_quorum(has_greetings, monkeypatch):
    if not has_greetings:
        monkeypatch.setattr(UpgradeSwitch, "_on_greeting", lambda *arguments: None)
    with Simulation(CONFIG) as simulation:
        informed, others = commit_on_one_host(simulation)
        round_number = informed.ledger.round
        for host in others[: simulation.quorum_size - 1]:
            host.start()
        simulation.run_for(40)
        assert (informed.ledger.round > round_number) == has_greetings
        if has_greetings:
            simulation.finish()
            assert list_releases(simulation.hosts) == {RELEASE}


def test_votes_without_a_quorum_switch_nobody():
    with Simulation(CONFIG) as simulation:
        upgrades = stage_release(simulation)

        def list_voters():
            records = (
                (host, host.peer.components.state.acceptor.decode_voted_record()) for host in simulation.hosts
            )
            return [host for host, record in records if record and record.body.change]

        upgrades.submit_order(simulation.hosts[0], RELEASE)
        while not list_voters():
            simulation.run_for(0.001)
        minority = (list_voters() + simulation.list_other_hosts(list_voters()))[: simulation.quorum_size - 1]
        for host in simulation.list_other_hosts(minority):
            host.lose_power()
        simulation.run_for(5)
        for host in minority:
            host.lose_power()
            host.start()
        simulation.run_for(60)
        assert list_voters() and list_releases(simulation.hosts) == {FIRST_RELEASE}


def test_removed_box_is_no_witness_of_a_signed_order():
    with Simulation(CONFIG) as simulation:
        stage_release(simulation)
        *members, thief = simulation.hosts
        commit_change(simulation, removed=[thief])
        simulation.run_for(5)
        proof = Proof.sign(sign_order(RELEASE, 0, sign_as_admin), 2, thief.keyring)
        for host in members:  # A member that lacks the removal would pass it on in this way.
            host.loop.call_now(
                lambda host=host: simulation.network.interfaces[host.id].on_greeting(
                    0, encode_greeting(RELEASE, proof)
                )
            )
        simulation.run_for(30)
        assert list_releases(members) == {FIRST_RELEASE}


def send_proof(simulation, thief, host, order):
    greeting = encode_greeting(RELEASE, Proof.sign(order, 2, thief.keyring))
    host.loop.call_now(lambda: simulation.network.interfaces[host.id].on_greeting(thief.id, greeting))


def test_decision_switches_nobody_and_the_fleet_follows_a_box_that_a_removed_one_has_switched():
    with Simulation(CONFIG) as simulation:
        stage_release(simulation)
        *members, lagging, thief = simulation.hosts
        cut_id = simulation.partition([lagging], [*members, thief])
        commit_change(simulation, removed=[thief])
        commit_change(simulation, upgrade=encode_decision(RELEASE))
        send_proof(simulation, thief, lagging, encode_decision(RELEASE))
        simulation.run_for(30)
        assert list_releases([*members, lagging]) == {FIRST_RELEASE}

        send_proof(simulation, thief, lagging, sign_order(RELEASE, 0, sign_as_admin))
        wait_for_switch(simulation, [lagging])
        simulation.heal_partition(cut_id)
        wait_for_switch(simulation, members)
        simulation.wait_for_round(simulation.history.latest_round + 2, [*members, lagging])


@pytest.mark.xfail(
    strict=True, raises=Violation, reason="an earlier release has signed the order before any commit"
)
def test_order_without_a_decision_switches_no_box_that_lacks_the_removal():
    with Simulation(CONFIG) as simulation:
        stage_release(simulation)
        *members, lagging, thief = simulation.hosts
        simulation.partition([lagging], [*members, thief])
        commit_change(simulation, removed=[thief])
        send_proof(simulation, thief, lagging, sign_order(RELEASE, 0, sign_as_admin))
        simulation.run_for(30)
        assert lagging.installation.running == FIRST_RELEASE


def test_box_follows_after_every_peer_that_it_knows_of_has_renewed_its_key():
    with Simulation(CONFIG) as simulation:
        upgrades = stage_release(simulation)
        *others, absent = simulation.hosts
        absent.lose_power()
        for host in others:
            host.renew_key()
        commit_change(simulation, renewed=others)
        upgrades.submit_order(simulation.operator.list_current_hosts()[0], RELEASE)
        wait_for_switch(simulation, others)
        simulation.wait_for_round(simulation.history.latest_round + 3)
        absent.start()
        wait_for_switch(simulation, [absent])
        simulation.finish()


def test_recovery_without_the_upgrade_still_suspends_the_majority_that_has_switched():
    with Simulation(CONFIG) as simulation:
        simulation.allow_several_histories()
        upgrades = Upgrades(simulation, None)
        upgrades.install_release(simulation.hosts, RELEASE)
        simulation.start_all()
        simulation.wait_for_round(1, simulation.hosts)
        survivors, lost = simulation.hosts[:3], simulation.hosts[3:]
        cut_id = simulation.partition(survivors, lost)
        upgrades.submit_order(lost[0], RELEASE)
        simulation.run_until(lambda: list_releases(lost) == {RELEASE}, 60, "the switch")
        simulation.run_for(20)
        recover_fleet(simulation, survivors[0])
        assert list_releases(survivors) == {FIRST_RELEASE}
        simulation.heal_partition(cut_id)
        simulation.run_until(
            lambda: all(host.get_status().suspension_reason for host in lost), 60, "the suspension"
        )
        wait_for_switch(simulation, survivors)


def test_damaged_proof_does_not_keep_a_migrated_store_from_starting():
    with Simulation(CONFIG) as simulation:
        stage_release(simulation).submit_order(host := simulation.hosts[0], RELEASE)
        wait_for_switch(simulation, simulation.hosts)
        simulation.wait_for_round(simulation.history.latest_round + 1, simulation.hosts)
        host.kill()
        host.flip_bit(PROOF_PATH)
        simulation.partition([host], simulation.hosts[1:])
        host.start()
        simulation.run_for(10)
        assert host.installation.running == RELEASE


def test_restart_after_the_switch_repeats_no_check(monkeypatch):
    with Simulation(CONFIG) as simulation:
        stage_release(simulation).submit_order(host := simulation.hosts[0], RELEASE)
        wait_for_switch(simulation, [host])
        host.lose_power()
        monkeypatch.setattr(host.installation, "check_release", Mock(side_effect=AssertionError))
        host.start()
        assert host.installation.running == FIRST_RELEASE
        wait_for_switch(simulation, [host])


def test_restart_keeps_the_last_release_of_a_box_that_lacks_the_next(monkeypatch):
    monkeypatch.setattr(SimulatedInstallation, "record_state_write", lambda self: None)  # One store version.
    with Simulation(CONFIG) as simulation:
        upgrades, (*others, late) = stage_release(simulation), simulation.hosts
        upgrades.submit_order(late, RELEASE)
        wait_for_switch(simulation, simulation.hosts)
        upgrades.install_release(others, NEXT_RELEASE)
        simulation.run_for(10)
        upgrades.submit_order(others[0], NEXT_RELEASE)
        simulation.run_until(lambda: late.get_status().upgrade_error, 60, "the second proof")
        late.lose_power()
        late.start()
        wait_for_switch(simulation, [late])


def test_box_that_has_lost_its_release_starts_no_later_one():
    with Simulation(CONFIG) as simulation:
        upgrades, host = stage_release(simulation), simulation.hosts[0]
        upgrades.submit_order(host, RELEASE)
        wait_for_switch(simulation, simulation.hosts)
        simulation.run_for(10)
        host.kill()
        host.installation.installed = {FIRST_RELEASE, NEXT_RELEASE}
        assert_start_waits_for_next_release(simulation, upgrades, host)


def test_box_that_has_lost_its_release_and_its_proof_starts_no_later_one():
    with Simulation(CONFIG) as simulation:
        (upgrades := stage_release(simulation)).submit_order(host := simulation.hosts[0], RELEASE)
        wait_for_switch(simulation, simulation.hosts)
        simulation.wait_for_round(simulation.history.latest_round + 1, simulation.hosts)
        host.kill()
        host.flip_bit(PROOF_PATH)
        host.installation.installed = {FIRST_RELEASE, NEXT_RELEASE}
        assert_start_waits_for_next_release(simulation, upgrades, host)


@pytest.mark.parametrize("direction", ["inbound", "outbound"])
def test_absent_box_follows_after_the_release_of_its_store_is_deleted(direction):
    with Simulation(CONFIG) as simulation:
        upgrades, (*others, absent) = stage_release(simulation), simulation.hosts
        upgrades.submit_order(absent, RELEASE)
        wait_for_switch(simulation, simulation.hosts)
        simulation.wait_for_round(simulation.history.latest_round + 1, simulation.hosts)
        absent.lose_power()
        upgrades.install_release(simulation.hosts, NEXT_RELEASE)
        upgrades.submit_order(others[0], NEXT_RELEASE)
        wait_for_switch(simulation, others, NEXT_RELEASE)
        absent.installation.installed.remove(RELEASE)
        pairs = [(host.id, absent.id) for host in others]
        simulation.network.dropped_dials = {pair if direction == "outbound" else pair[::-1] for pair in pairs}
        absent.start()
        wait_for_switch(simulation, [absent], NEXT_RELEASE)
        simulation.network.dropped_dials = set()
        simulation.finish()


def test_box_with_a_newer_store_and_no_later_release_exits():
    with Simulation(CONFIG) as simulation:
        stage_release(simulation).submit_order(host := simulation.hosts[0], RELEASE)
        wait_for_switch(simulation, simulation.hosts)
        simulation.wait_for_round(simulation.history.latest_round + 1, simulation.hosts)
        host.kill()
        host.installation.installed = {FIRST_RELEASE}
        host.start()
        with pytest.raises(Violation, match="cannot open the store"):
            simulation.run_for(10)


@pytest.mark.parametrize("is_upgrade_lost", [False, True])
def test_lost_majority_is_suspended_although_only_one_side_has_the_release(is_upgrade_lost):
    with Simulation(CONFIG) as simulation:
        simulation.allow_several_histories()
        upgrades, survivors, lost = Upgrades(simulation, None), simulation.hosts[:3], simulation.hosts[3:]
        simulation.start_all()
        simulation.wait_for_round(1, simulation.hosts)
        cut_id = simulation.partition(survivors, lost)
        simulation.run_for(20)
        recover_fleet(simulation, survivors[0])
        upgrades.install_release(upgraded := lost if is_upgrade_lost else survivors, RELEASE)
        upgrades.submit_order(upgraded[0], RELEASE)
        wait_for_switch(simulation, upgraded)
        simulation.heal_partition(cut_id)
        simulation.run_for(60)
        assert all(host.get_status().suspension_reason for host in lost)


def test_survey_ends_at_its_timeout_although_a_check_hangs(monkeypatch):
    with Simulation(CONFIG) as simulation:
        stage_release(simulation)
        via, *_, hung = simulation.hosts
        monkeypatch.setattr(hung.installation, "check_release", lambda release: asyncio.sleep(120))
        start_time = simulation.now
        reports = simulation.call_peer(via, lambda peer: via.installation.survey.collect_reports(8))
        assert simulation.now - start_time < 11
        assert [peer_id for peer_id, report in reports.items() if report.staging_error] == [hung.id]


def test_survey_reaches_boxes_that_cannot_be_dialled_and_names_those_of_another_wire_version():
    with Simulation(CONFIG) as simulation:
        upgrades = Upgrades(simulation, simulation.operator)
        via, *_, hidden, late = simulation.hosts
        simulation.network.dropped_dials = {(host.id, hidden.id) for host in simulation.hosts}
        upgrades.install_release(simulation.hosts[:-1], RELEASE)
        run_to_round(simulation, 1)

        def collect_releases():
            reports = simulation.call_peer(via, lambda peer: via.installation.survey.collect_reports())
            return [(reports[host.id].release, reports[host.id].staged_releases) for host in (hidden, late)]

        assert collect_releases() == [("1.0.0", ("1.1.0",)), ("1.0.0", ())]
        upgrades.submit_order(via, RELEASE)
        wait_for_switch(simulation, simulation.hosts[:-1])
        simulation.run_for(20)
        assert collect_releases() == [("1.1.0", ()), ("1.0.0", ())]
        assert "release 1.1.0: not installed" in late.get_status().upgrade_error
        upgrades.install_release([late], RELEASE)
        wait_for_switch(simulation, [late])
        simulation.finish()


def test_survey_waits_for_the_slow_check_of_a_box_that_the_latest_record_lacks(monkeypatch):
    with Simulation(CONFIG) as simulation:
        stage_release(simulation)
        via, *_, returned = simulation.hosts
        returned.kill()
        simulation.wait_for_round(3, [via])
        returned.start()
        simulation.run_for(2)
        monkeypatch.setattr(returned.installation, "check_release", lambda release: asyncio.sleep(9))
        reports = simulation.call_peer(via, lambda peer: via.installation.survey.collect_reports())
        assert via.ledger.round == 3
        assert reports[returned.id].staged_releases == ("1.1.0",)


def test_box_without_the_release_dials_slowly(monkeypatch):
    with Simulation(
        create_config(create_sites(*[4] * 5), settings=CONFIG.settings, training_time=2.0)
    ) as simulation:
        upgrades, (*others, late) = stage_release(simulation), simulation.hosts
        late.installation.installed.remove(RELEASE)
        upgrades.submit_order(others[0], RELEASE)
        wait_for_switch(simulation, others)
        simulation.run_for(20)
        monkeypatch.setattr(
            interface := simulation.network.interfaces[late.id], "connect", Mock(wraps=interface.connect)
        )
        simulation.run_for(30)
        assert 0 < interface.connect.call_count <= 45


def test_box_without_the_running_release_counts_as_connected_once_its_component_knows_of_the_next():
    with Simulation(CONFIG) as simulation:
        upgrades, (*others, late_host) = stage_release(simulation), simulation.hosts
        late_host.installation.installed.remove(RELEASE)
        upgrades.submit_order(others[0], RELEASE)
        wait_for_switch(simulation, others)
        upgrades.install_release(simulation.hosts, NEXT_RELEASE)
        cut_ids = []

        def leave_bare_quorum(host):
            absent_hosts = [host, *(item for item in others if item is not host)][:3]
            cut_ids.append(simulation.partition(absent_hosts, simulation.list_other_hosts(absent_hosts)))

        upgrades.on_commit = leave_bare_quorum
        upgrades.submit_order(others[0], NEXT_RELEASE)
        simulation.run_until(lambda: cut_ids, 60, "the commit")
        simulation.run_for(120)
        assert late_host.installation.running == FIRST_RELEASE
        assert simulation.connectivity.majority_since == math.inf
        simulation.heal_partition(cut_ids[0])
        assert simulation.connectivity.connected_since[late_host.id] == simulation.now
        wait_for_switch(simulation, simulation.hosts, NEXT_RELEASE)
        simulation.finish()


@pytest.mark.parametrize("seed", [1, 2])
def test_upgrades_under_random_faults(seed):
    result = run_seed(seed, (5, 7), fault_names=("upgrade_fleet", "stop_targets", "wipe_disks"))
    assert result.violation is None
    assert result.change_count
