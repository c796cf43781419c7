"""Rule S10 under crashes: no interruption strands a fleet, and no re-image or order forks one."""

import msgspec
import pytest

from hubfleet.consensus.state import STATE_PATH, State
from hubfleet.errors import ConflictError
from hubfleet.ledger.errors import InvalidSignatureError
from hubfleet.ledger.roster import Settings
from hubfleet.peer.founding import sign_start_order
from hubfleet.storage.durable import decode_with_checksum, encode_with_checksum
from simulator import Simulation, store
from simulator.keyring import sign_as_admin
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
            simulation.found_fleet(hosts[0])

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
        start_status = simulation.call_peer(via, lambda peer: peer.founding.collect_start_status())
        order = sign_start_order(start_status, sign_as_admin)
        via.loop.create_task(via.peer.founding.found_fleet(order))
        run_until_durable(simulation, lambda state: not state.is_unused, claim_count)
        for host in founders:
            host.lose_power()
        start_hosts(simulation, founders)

        with pytest.raises(InvalidSignatureError):
            simulation.call_peer(via, lambda peer: peer.founding.found_fleet(order))
        assert not any(host.get_status().is_voter for host in founders)

        simulation.found_fleet(founders[1])
        simulation.wait_for_round(1, founders)
        simulation.finish()


def test_start_is_refused_while_a_founder_without_any_round_is_reachable():
    with Simulation(create_config(2, 2, 1)) as simulation:
        start_hosts(simulation, simulation.hosts[:4])
        simulation.found_fleet(simulation.hosts[0])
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
                simulation.found_fleet(via)

        assert reimaged.get_status().fence_reason and late.get_status().round is None
        simulation.finish()


def test_late_peer_is_recognized_after_a_reimage_although_no_record_lists_it():
    with Simulation(create_config(2, 2, 1, settings=Settings(), training_time=100.0)) as simulation:
        *founders, late = simulation.hosts
        start_hosts(simulation, founders)
        simulation.found_fleet(founders[0])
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
            simulation.found_fleet(reimaged[0])


def test_box_without_a_data_directory_joins_a_fleet_that_start_has_founded():
    with Simulation(create_config(2, 2, 1)) as simulation:
        simulation.hosts[0].wipe_disk()
        start_hosts(simulation, simulation.hosts)

        simulation.found_fleet(simulation.hosts[1])

        simulation.finish()
