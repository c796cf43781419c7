"""A site is off while `model set` gives the current bytes other ties, so its deltas span two formats."""

import asyncio

import numpy as np
import pytest

from hubfleet.ledger.roster import Precision, Settings
from hubfleet.model.ties import View
from hubfleet.store.deltas import load_model
from hubfleet.store.round_store import RoundStore
from simulator import Simulation, create_sites, fleet
from simulator.workload import Workload
from tests.simulation.fleets import create_config
from tests.simulation.test_unusual_deltas import list_faulty_peers, submit_delta

SETTINGS = Settings(0.0, 180.0, precision=Precision.COMPACT, update_limits=False)
CONFIG = create_config(create_sites(*[1] * 9, 8), settings=SETTINGS)
WEIGHTS = dict.fromkeys(("encoder.weight", "decoder.weight"), np.zeros(20_000, np.float32))
TIES = ((View("encoder.weight"), View("decoder.weight")),)


def get_round(hosts):
    return min(host.get_status().round or 0 for host in hosts)


def list_chain(host):
    record = host.ledger.record
    return host.peer.components.store.deltas.list_chain((record.round, record.body.model.sha256))


def read_model(simulation, host):
    """Return the latest model as a restart would: from the files, without the cache."""

    async def read_files(peer):
        store, manifest = peer.components.store, host.ledger.record.body.model
        key = host.ledger.round, manifest.sha256
        return bytes(
            await store.run_on_disk(lambda: load_model(store.files, key, manifest, list_chain(host)))
        )

    return simulation.call_peer(host, read_files)


def train_round(simulation, hosts, is_tied):
    base_round = get_round(hosts)
    for host in hosts:
        values = np.random.default_rng([base_round, host.id]).standard_normal((2, 20_000), np.float32)
        submit_delta(
            simulation,
            host,
            {"encoder.weight": values[0], "decoder.weight": values[0 if is_tied else 1]},
            base_round,
        )
    simulation.run_until(lambda: get_round(hosts) > base_round, 300, "a trained round")


def set_ties(simulation, hosts, ties):
    base_round = get_round(hosts)
    simulation.operator.set_model(hosts[0], read_model(simulation, hosts[0]), ties=ties)
    simulation.run_until(lambda: get_round(hosts) > base_round, 300, "the replacement")
    simulation.run_for(10)


def restart_hosts(simulation, hosts):
    round_number = simulation.hosts[0].ledger.round
    for host in hosts:
        host.start()
    simulation.run_until(lambda: get_round(hosts) == round_number, 60, "the catch-up")


@pytest.fixture
def simulation(monkeypatch):
    """Yield a fleet that has trained two rounds with TIES."""
    monkeypatch.setattr(Workload, "_run_trainer", lambda workload, host: asyncio.sleep(0))
    monkeypatch.setattr(fleet, "create_weights", lambda config, value: WEIGHTS)
    with Simulation(CONFIG) as simulation:
        simulation.allow_several_histories()  # The checkers know only the model and the updates of Workload.
        simulation.start_all()
        simulation.run_for(3.0)
        set_ties(simulation, simulation.hosts, TIES)
        for _ in range(2):
            train_round(simulation, simulation.hosts, is_tied=True)
        yield simulation


def test_chain_with_deltas_of_two_formats_rebuilds_its_model(simulation):
    others, site = simulation.hosts[:9], simulation.hosts[9:]
    for host in site:
        host.kill()
    set_ties(simulation, others, ())
    restart_hosts(simulation, site)
    train_round(simulation, simulation.hosts, is_tied=False)

    assert max(len(list_chain(host)) for host in site) > 2
    assert {read_model(simulation, host) for host in site} == {read_model(simulation, others[0])}


def test_catch_up_adds_no_delta_of_the_earlier_format(simulation, monkeypatch):
    *hosts, late_host = simulation.hosts
    others, site = hosts[:9], hosts[9:]
    late_host.kill()
    train_round(simulation, hosts, is_tied=True)
    for host in site:
        host.kill()
    set_ties(simulation, others, ())
    restart_hosts(simulation, site)
    saved_rounds, save_delta = [], RoundStore.save_delta

    def record_delta(store, step, *arguments):
        saved_rounds.append(step.round)
        return save_delta(store, step, *arguments)

    monkeypatch.setattr(RoundStore, "save_delta", record_delta)
    restart_hosts(simulation, [late_host])

    assert all(number >= late_host.ledger.roster.last_replacement_round for number in saved_rounds)
    assert not list_faulty_peers(simulation)
    assert read_model(simulation, late_host) == read_model(simulation, others[0])
