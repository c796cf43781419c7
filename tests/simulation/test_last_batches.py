"""When a site sends its batch without its last few updates, and when it waits for them."""

import asyncio
import contextlib

import pytest

from hubfleet.ledger.roster import Settings
from simulator import Simulation, Site
from simulator.large_fleet import scale_flow_control
from simulator.traffic import record_transfers
from tests.simulation.fleets import create_config, list_included_keys, run_to_round

TRAINING_SECONDS = 5.0


@contextlib.contextmanager
def run_fleet(sites):
    """Yield a fleet without a period, while it trains on round 1. An upload on 10 Mbit/s takes 3.2 s."""
    config = create_config(
        sites,
        settings=Settings(round_period=0.0),
        scaled_model_bytes=4e6,
        lan_mbit=1000.0,
        coordinates_per_peer=4,
        round_view_stride=10,
    )
    with scale_flow_control(config.byte_scale), Simulation(config) as simulation:
        simulation.workload.sample_counts = [100] * len(simulation.hosts)
        simulation.workload.fixed_training_times = dict.fromkeys(simulation.hosts, TRAINING_SECONDS)
        run_to_round(simulation, 1)
        yield simulation


def list_tree_hosts(simulation, base_round):
    """Return the hosts of the first site, the root first and the leaves last."""
    return [
        simulation.hosts[item]
        for item in simulation.hosts[0].peer.components.routes.get_tree(base_round).order
    ]


def delay_calls(owner, name, seconds):
    function = getattr(owner, name)

    async def call_later(*arguments):
        await asyncio.sleep(seconds)
        return await function(*arguments)

    setattr(owner, name, call_later)


@pytest.mark.parametrize("slow_step", ["sum of a relay", "encoding of an update"])
def test_site_on_a_slow_link_uploads_once_despite_a_slow_box(slow_step):
    with run_fleet((Site(12, 10.0, 100.0), *[Site(3, 100.0, 100.0)] * 4)) as simulation:
        _, relay, *_, leaf = site = list_tree_hosts(simulation, 1)
        if slow_step == "sum of a relay":
            delay_calls(relay.peer.components.cross_checker, "check_batch", 7.0)
        else:
            delay_calls(leaf.peer.components.updates, "submit", 7.0)
        transfers = record_transfers(simulation)

        view = run_to_round(simulation, 2)

        assert list_included_keys(simulation, view) == [(host.id, 1) for host in simulation.hosts]
        assert sum(item.size for item in transfers if item.source in site and item.is_shard) < 1.1


def test_late_box_delays_neither_its_fast_site_nor_the_round_and_is_awaited_next_time():
    with run_fleet((Site(30, 500.0, 500.0), *[Site(10, 500.0, 500.0)] * 7)) as simulation:
        late_host = list_tree_hosts(simulation, 1)[-1]
        delay_calls(late_host.peer.components.updates, "submit", 4.5)

        views = [run_to_round(simulation, number) for number in (2, 3, 4)]

        other_keys = [(host.id, 1) for host in simulation.hosts if host is not late_host]
        assert list_included_keys(simulation, views[0]) == other_keys
        assert (late_host.id, 1) in list_included_keys(simulation, views[1])
        assert list_included_keys(simulation, views[2]) == [(host.id, 3) for host in simulation.hosts]
