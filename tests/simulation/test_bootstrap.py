"""Rule S10 under crashes: no interruption strands a fleet, and no re-image or order forks one."""

import msgspec
import pytest

from hubfleet.consensus.state import STATE_PATH, State
from hubfleet.errors import ConflictError
from hubfleet.ledger.errors import InvalidSignatureError
from hubfleet.ledger.roster import Settings
from hubfleet.membership.bootstrap import sign_start_order
from hubfleet.storage.durable import decode_with_checksum, encode_with_checksum
from simulator import Simulation, store
from simulator.faults.bootstrap import HOUR_SECONDS
from simulator.keyring import sign_as_admin
from simulator.operator import send_start_order
from tests.simulation.test_scenarios import create_config, start_fleet


def read_state(host):
    data = host.disk.files.read_durable(STATE_PATH)
    return decode_with_checksum(data, State) if data else None


def start_hosts(simulation, hosts):
    for host in hosts:
        host.start()
    simulation.run_for(10.0)


def run_until_durable(simulation, predicate, host_count):
    """Stop in the instant in which predicate holds for the durable state of host_count hosts."""
    while (
        sum(bool((state := read_state(host)) and predicate(state)) for host in simulation.hosts) < host_count
    ):
        assert simulation.now < 60
        simulation.run_for(0.001)


def assert_nobody_is_fenced(hosts):
    assert [host.get_status().fence_reason for host in hosts] == [None] * len(hosts)


@pytest.mark.parametrize("host_count", [1, 3, 4])
@pytest.mark.parametrize("is_one_lost", [False, True])
def test_power_loss_between_the_claims_of_the_founders_strands_nobody(host_count, is_one_lost):
    with Simulation(create_config(2, 2, 1), seed=host_count) as simulation:
        simulation.start_all()
        run_until_durable(simulation, lambda state: not state.is_unused, host_count)
        for host in simulation.hosts:
            host.lose_power()
        hosts = simulation.hosts[is_one_lost:]

        start_hosts(simulation, hosts)
        if is_one_lost:
            assert all(host.get_status().is_fleet_unfounded for host in hosts)
            simulation.bootstrap_fleet(hosts[0])

        simulation.wait_for_round(1, hosts)
        assert_nobody_is_fenced(hosts)


@pytest.mark.parametrize("seed", range(4))
def test_any_quorum_continues_once_one_peer_has_voting_rights(seed):
    with Simulation(create_config(2, 2, 1), seed) as simulation:
        simulation.start_all()
        while not any(host.get_status().is_voter for host in simulation.hosts):
            simulation.run_for(0.001)
        hosts = sorted(simulation.hosts, key=lambda host: host.get_status().is_voter)[:3]
        for host in simulation.hosts:
            host.lose_power()

        start_hosts(simulation, hosts)

        simulation.wait_for_round(1, hosts)


@pytest.mark.parametrize("claim_count", [1, 2, 3])
def test_interrupted_start_can_be_repeated_but_not_replayed(claim_count):
    with Simulation(create_config(2, 2, 1)) as simulation:
        founders, via = simulation.hosts[:3], simulation.hosts[0]
        start_hosts(simulation, founders)
        start_status = simulation.call_peer(via, lambda peer: peer.bootstrap.collect_start_status())
        order = sign_start_order(start_status, sign_as_admin)
        via.loop.create_task(via.peer.bootstrap.bootstrap_fleet(order))
        run_until_durable(simulation, lambda state: not state.is_unused, claim_count)
        for host in founders:
            host.lose_power()
        start_hosts(simulation, founders)

        with pytest.raises(InvalidSignatureError):
            simulation.call_peer(via, lambda peer: peer.bootstrap.bootstrap_fleet(order))
        assert not any(host.get_status().is_voter for host in founders)

        simulation.bootstrap_fleet(founders[1])
        simulation.wait_for_round(1, founders)
        simulation.finish()


def test_start_is_refused_while_a_founder_without_any_round_is_reachable():
    with Simulation(create_config(2, 2, 1)) as simulation:
        start_hosts(simulation, simulation.hosts[:4])
        simulation.bootstrap_fleet(simulation.hosts[0])
        lagging, reimaged, absent, late = (
            simulation.hosts[0],
            simulation.hosts[1],
            simulation.hosts[2:4],
            simulation.hosts[4],
        )
        simulation.run_until(lambda: read_state(lagging).registry.started, 10, "the registration")
        lagging.kill()
        simulation.wait_for_round(2, [reimaged, *absent])
        for host in absent:
            host.kill()
        reimaged.restore_unused_bundle()
        start_hosts(simulation, [lagging, reimaged, late])
        assert lagging.ledger.round == 0

        for via in (lagging, reimaged, late):
            with pytest.raises(ConflictError, match="already started"):
                simulation.bootstrap_fleet(via)

        assert reimaged.get_status().fence_reason and late.get_status().round is None
        simulation.finish()


def test_late_peer_is_recognized_after_a_reimage_although_no_record_lists_it():
    with Simulation(create_config(2, 2, 1, settings=Settings(), training_time=100.0)) as simulation:
        *founders, late = simulation.hosts
        start_hosts(simulation, founders)
        simulation.bootstrap_fleet(founders[0])
        start_hosts(simulation, [late])
        assert late.get_status().is_voter and simulation.history.latest_round == 0

        late.restore_unused_bundle()
        start_hosts(simulation, [late])

        assert late.get_status().fence_reason and simulation.history.latest_round == 0
        simulation.finish()


@pytest.mark.parametrize("claim_count", [1, 3])
def test_stores_that_an_older_release_left_half_founded_continue(claim_count):
    """Store version 2 claimed a store once any quorum had answered, and had no registry."""
    with Simulation(create_config(2, 2, 1)) as simulation:
        for index, host in enumerate(simulation.hosts):
            start_hosts(simulation, [host])
            host.kill()
            fields = msgspec.structs.asdict(read_state(host)) | {"is_unused": index >= claim_count}
            for name in ("incarnation", "registry"):
                del fields[name]
            host.disk.files.overwrite_file(STATE_PATH, encode_with_checksum(fields))

        start_fleet(simulation)

        assert_nobody_is_fenced(simulation.hosts)


def test_state_file_that_was_moved_away_from_a_running_peer_is_fenced_when_it_returns():
    with Simulation(create_config(2, 2, 1)) as simulation:
        start_fleet(simulation)
        host = simulation.hosts[0]
        backup = host.create_backup(uses_hard_links=True)
        host.disk.files.remove(STATE_PATH)
        simulation.wait_for_round(5, simulation.hosts)
        assert host.get_status().is_voter

        host.restore_backup(backup, "merge", [STATE_PATH])
        host.start()

        simulation.run_until(lambda: "old copy" in (host.get_status().fence_reason or ""), 10, "the fence")
        simulation.finish()


def test_start_is_refused_while_only_the_rounds_of_a_damaged_store_show_the_history():
    with Simulation(create_config(3, 2, 2)) as simulation:
        start_fleet(simulation, 8)
        for host in simulation.hosts:
            host.kill()
        damaged, *reimaged = simulation.hosts[:5]
        damaged.corrupt_file(STATE_PATH, b"damaged")
        for path in store.get_record_paths(1):  # The ledger cannot be replayed from round 0.
            damaged.disk.files.remove(path)
        for host in reimaged:
            host.restore_unused_bundle()
        start_hosts(simulation, [damaged, *reimaged])
        assert damaged.ledger.round == 0

        with pytest.raises(ConflictError, match="already started"):
            simulation.bootstrap_fleet(reimaged[0])


def test_box_without_a_data_directory_joins_a_fleet_that_start_has_founded():
    with Simulation(create_config(2, 2, 1)) as simulation:
        simulation.hosts[0].wipe_disk()
        start_hosts(simulation, simulation.hosts)

        simulation.bootstrap_fleet(simulation.hosts[1])

        simulation.finish()


def assert_fleet_waits(simulation, hosts):
    simulation.run_for(60.0)
    for host in hosts:
        status = host.get_status()
        assert (status.round, status.is_voter, status.is_fleet_unfounded) == (None, False, True)


@pytest.mark.parametrize("offset_hours", [-23.9, 23.9])
def test_fleet_founds_itself_within_a_day_of_its_creation(offset_hours):
    with Simulation(create_config(2, 2, 1)) as simulation:
        for host in simulation.hosts:
            host.set_wall_clock_offset(offset_hours * HOUR_SECONDS)

        start_fleet(simulation)


@pytest.mark.parametrize("offset_hours", [-24.1, 24.1])
@pytest.mark.parametrize("late_count", [1, 5])
def test_fleet_waits_for_start_if_any_clock_is_outside_the_window(offset_hours, late_count):
    with Simulation(create_config(2, 2, 1)) as simulation:
        for host in simulation.hosts[:late_count]:
            host.set_wall_clock_offset(offset_hours * HOUR_SECONDS)
        simulation.start_all()

        assert_fleet_waits(simulation, simulation.hosts)
        assert all(read_state(host).is_unused for host in simulation.hosts)

        simulation.bootstrap_fleet(simulation.hosts[-1])
        simulation.finish()


def test_fleet_founds_itself_once_a_wrong_clock_is_set():
    with Simulation(create_config(2, 2, 1)) as simulation:
        simulation.hosts[0].set_wall_clock_offset(-simulation.unix_time)
        simulation.start_all()
        assert_fleet_waits(simulation, simulation.hosts)

        simulation.hosts[0].set_wall_clock_offset(0.0)

        simulation.wait_for_round(1, simulation.hosts)


def test_late_peer_joins_a_running_fleet_with_any_clock():
    with Simulation(create_config(2, 2, 1)) as simulation:
        *founders, late = simulation.hosts
        start_hosts(simulation, founders)
        simulation.bootstrap_fleet(founders[0])
        late.set_wall_clock_offset(8760 * HOUR_SECONDS)

        start_hosts(simulation, [late])

        assert late.get_status().is_voter


@pytest.mark.parametrize("claim_count", [0, 1, 4])
def test_start_founds_a_fleet_whose_data_directories_are_all_empty(claim_count):
    """A first command is interrupted by a power loss once claim_count stores are claimed."""
    with Simulation(create_config(2, 2, 1)) as simulation:
        hosts = simulation.hosts
        for host in hosts:
            host.wipe_disk()
        start_hosts(simulation, hosts)
        if claim_count:
            hosts[0].loop.create_task(send_start_order(hosts[0].peer))
            run_until_durable(simulation, lambda state: state.fence is None, claim_count)
            for host in hosts:
                host.lose_power()
            start_hosts(simulation, hosts)

        simulation.bootstrap_fleet(hosts[1])

        simulation.wait_for_round(1, hosts)
        simulation.finish()


def test_start_does_not_count_empty_stores_while_a_member_is_absent():
    with Simulation(create_config(2, 2, 1)) as simulation:
        start_fleet(simulation)
        *wiped, witness = simulation.hosts
        witness.kill()
        for host in wiped:
            host.wipe_disk()
        start_hosts(simulation, wiped)

        with pytest.raises(ConflictError, match="counts only while every member runs"):
            simulation.bootstrap_fleet(wiped[0])
        start_hosts(simulation, [witness])
        with pytest.raises(ConflictError, match="already started"):
            simulation.bootstrap_fleet(wiped[0])

        assert all(host.get_status().fence_reason for host in wiped)
