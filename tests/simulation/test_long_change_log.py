"""What a long log of pins costs the commands and the peers."""

from collections import Counter
from operator import methodcaller

import pytest

from hubfleet.consensus import state
from hubfleet.ledger import ancestry
from hubfleet.ledger.head import encode_head
from hubfleet.ledger.roster import ALL_SITES
from simulator import Simulation, create_sites
from tests.simulation.fleets import create_config, run_to_round
from tests.simulation.test_controls import commit_change


def test_ledger_that_a_command_downloads_does_not_grow_with_each_replaced_pin():
    with Simulation(create_config(create_sites(2, 1), training_time=1.0)) as simulation:
        run_to_round(simulation, 2)
        sizes = []
        for _ in range(2):
            for index in range(50):
                round_number = commit_change(simulation, pins={ALL_SITES: 1 + index % 2})
            simulation.wait_for_round(round_number, simulation.hosts)
            ledger = simulation.call_peer(simulation.hosts[0], methodcaller("get_ledger"))
            sizes.append(len(encode_head(ledger, ledger.round)))

    assert sizes[1] < 1.1 * sizes[0]


def measure_catch_up_bytes(pin_count):
    """Return the bytes that a wiped peer receives until it reports the latest round."""
    with Simulation(create_config(create_sites(2, 2, 1), training_time=1.0)) as simulation:
        run_to_round(simulation, 2)
        commit_pins(simulation, pin_count)
        simulation.workload.is_submitting = False
        host, round_number, sizes = simulation.hosts[-1], simulation.history.latest_round, []
        host.wipe_disk()
        simulation.network.taps.append(
            lambda _, peer_id, header, payload: (
                peer_id == host.id and sizes.append(len(header) + len(payload))
            )
        )
        host.start()
        simulation.run_until(lambda: host.ledger.round >= round_number, 60, "the ledger")
        return sum(sizes)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the whole log proves the roster")
def test_wiped_peer_on_128_kbit_fetches_a_log_of_10000_pins_within_60_seconds():
    """The size is extrapolated from 100 pins."""
    bytes_per_pin = (measure_catch_up_bytes(110) - measure_catch_up_bytes(10)) / 100

    assert 10_000 * bytes_per_pin / 16_000 <= 60


@pytest.fixture
def simulation(monkeypatch):
    """Each log starts a new file after 4 changes or rounds."""
    monkeypatch.setattr(state, "SEGMENT_CHANGE_COUNT", 4)
    monkeypatch.setattr(state, "SEGMENT_HASH_COUNT", 4)
    monkeypatch.setattr(ancestry, "BLOCK_ROUND_COUNT", 2)
    with Simulation(create_config(create_sites(3, 2), training_time=1.0)) as simulation:
        run_to_round(simulation, 2)
        yield simulation


def commit_pins(simulation, count):
    for index in range(count):
        round_number = commit_change(simulation, pins={ALL_SITES: 1 + index % 2})
    simulation.wait_for_round(round_number, [host for host in simulation.hosts if host.is_responsive])


def test_bytes_that_a_change_or_a_start_writes_do_not_grow_with_the_logs(simulation):
    host, max_sizes = simulation.hosts[0], []
    for _ in range(2):
        sizes = Counter()
        host.disk.on_write = lambda path, size, sizes=sizes: sizes.__ior__(Counter({path[:7]: size}))
        commit_pins(simulation, 12)
        host.kill()
        host.start()
        commit_pins(simulation, 2)
        assert host.peer.components.state.fence is None
        max_sizes.append(sizes["changes"] + sizes["ancestr"])

    assert 0 < max_sizes[1] < 1.25 * max_sizes[0]
    simulation.finish()


@pytest.mark.parametrize("path", ["changes-4", "ancestry-64"])
def test_damaged_later_file_fences_the_peer_which_then_writes_the_log_anew(simulation, path):
    host = simulation.hosts[0]
    commit_pins(simulation, 14)
    host.kill()
    host.flip_bit(path)
    host.start()
    simulation.run_until(lambda: host.peer.components.state.fence, 10, "the fence")
    commit_pins(simulation, 6)
    simulation.run_until(lambda: host.peer.components.state.fence is None, 120, "the end of the fence")

    host.kill()
    host.start()
    simulation.run_for(1.0)

    assert host.peer.components.state.fence is None
    simulation.finish()
