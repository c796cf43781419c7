"""The rounding errors of a compact round stay within half of its change, and within max_update_norm."""

from operator import methodcaller

import msgspec
import numpy as np
import pytest

from hubfleet.ledger.ranking import shuffle_peers
from hubfleet.ledger.roster import Precision
from hubfleet.model.files import decode_file
from tests.simulation.test_controls import commit_change
from tests.simulation.test_unusual_deltas import list_faulty_peers, run_fleet, submit_delta

VALUE_COUNT = 50_000
WEIGHTS = {"weight": np.zeros(VALUE_COUNT, np.float32)}


def run_round(simulation, base_round, deltas, sample_counts):
    """Return the change of the round that includes one of deltas from each host."""
    for host, delta, count in zip(simulation.hosts, deltas, sample_counts, strict=True):
        submit_delta(simulation, host, {"weight": delta.astype(np.float32)}, base_round, count)
    return read_change(simulation, base_round)


def read_change(simulation, base_round):
    """Return the change of the round after base_round, which must have an update from each host."""
    simulation.wait_for_round(base_round + 1, hosts := simulation.hosts)
    host = hosts[-1]
    assert len(simulation.call_peer(host, methodcaller("get_round", base_round + 1)).updates) == len(hosts)
    parent, model = (
        decode_file(simulation.call_peer(host, methodcaller("get_model", base_round + index)))
        for index in (0, 1)
    )
    return model["weight"].astype(np.float64) - parent["weight"]


@pytest.mark.parametrize(
    ("earlier_sites", "sites"),
    [
        (
            [[1299, 1466], [483, 1439], [1078, 250], [1120], [1195], [788]],
            [[380, 541], [654, 75], [324, 369], [1038], [706], [300]],
        ),
        ([[100] * 14, [1500], *[[300]] * 9],) * 2,
        ([[900] * 14, *[[100]] * 6], [[10] * 14, *[[100]] * 6]),
    ],
    ids=["shift", "heavy box", "idle large site"],
)
def test_error_is_below_half_of_the_change_when_small_sites_have_most_samples(
    monkeypatch, earlier_sites, sites
):
    rng = np.random.default_rng(0)
    with run_fleet(
        monkeypatch, WEIGHTS, Precision.COMPACT, map(len, sites), update_limits=True
    ) as simulation:
        for base_round, site_counts in enumerate([earlier_sites, sites]):
            counts = [count for site in site_counts for count in site]
            deltas = rng.normal(0, 1e-3, (len(counts), VALUE_COUNT))
            mean = np.average(deltas, axis=0, weights=counts)
            error = run_round(simulation, base_round, deltas, counts) - mean
            assert np.linalg.norm(error) < 0.5 * np.linalg.norm(mean)


@pytest.mark.parametrize("site_sizes", [(3, 3), (3, 3, 3), (2, 2), (5, 1), (7, 7)], ids=str)
def test_error_is_below_half_of_the_change_for_updates_of_one_magnitude(monkeypatch, site_sizes):
    deltas = 1e-3 * np.random.default_rng(0).choice([-1, 1], (sum(site_sizes), VALUE_COUNT))
    with run_fleet(monkeypatch, WEIGHTS, Precision.COMPACT, site_sizes) as simulation:
        error = run_round(simulation, 0, deltas, [10] * len(deltas)) - deltas.mean(axis=0)
    assert np.linalg.norm(error) < 0.5 * np.linalg.norm(deltas.mean(axis=0))


def test_batch_that_returns_to_a_paused_relay_gets_the_step_of_a_site_once(monkeypatch):
    deltas = np.random.default_rng(0).normal(0, 1e-3, (7, VALUE_COUNT)).astype(np.float32)
    deltas[3:] = 0
    with run_fleet(monkeypatch, WEIGHTS, Precision.COMPACT, (3, 2, 2)) as simulation:
        hosts = simulation.hosts
        root, *senders = (hosts[index] for index in shuffle_peers([0, 1, 2], 0))
        simulation.partition(hosts[:3], hosts[3:])  # The upload that bypasses root makes no progress.
        root.pause()
        for host in senders:
            submit_delta(simulation, host, {"weight": deltas[host.id]})
        simulation.run_for(3.0)
        root.resume()
        simulation.run_for(6.0)
        submit_delta(simulation, root, {"weight": deltas[root.id]})
        simulation.run_for(3.0)
        simulation.heal_all()
        simulation.run_for(30.0)
        for host in hosts[3:]:
            submit_delta(simulation, host, {"weight": deltas[host.id]})
        error = read_change(simulation, 0) - deltas.mean(axis=0)
    assert np.linalg.norm(error) < 0.5 * np.linalg.norm(deltas.mean(axis=0))


@pytest.mark.parametrize("norm", [0.999, 100.0])
@pytest.mark.parametrize("faulty_index", [0, 5], ids=["in a site", "alone"])
def test_faulty_box_moves_the_parameters_by_at_most_its_share_of_the_bound(monkeypatch, faulty_index, norm):
    deltas, values = np.zeros((6, VALUE_COUNT)), np.random.default_rng(0).standard_normal(VALUE_COUNT)
    deltas[faulty_index] = norm * values / np.linalg.norm(values)
    with run_fleet(monkeypatch, WEIGHTS, Precision.COMPACT, max_update_norm=1.0) as simulation:
        assert 0.8 / 6 < np.linalg.norm(run_round(simulation, 0, deltas, [10] * 6)) <= 1 / 6


@pytest.mark.parametrize("update_limits", [False, True])
@pytest.mark.parametrize("is_rounded", [True, False], ids=["rounded", "exact"])
@pytest.mark.parametrize("large_index", [0, 1, 2, 5])
def test_update_after_a_switch_to_exact_has_the_margin_only_if_it_was_rounded(
    monkeypatch, large_index, is_rounded, update_limits
):
    """Boxes 0 to 2 share a batch, and box 5 is alone in its site. The others submit before the switch."""
    deltas = np.random.default_rng(0).standard_normal((6, VALUE_COUNT), np.float32)
    deltas *= 0.5 / np.linalg.norm(deltas, axis=1, keepdims=True)
    deltas[large_index] *= 1.998
    options = {"max_update_norm": 1.0, "update_limits": update_limits}
    with run_fleet(monkeypatch, WEIGHTS, Precision.COMPACT, **options) as simulation:
        hosts = simulation.hosts
        for host in hosts:
            simulation.operator.watch_roster(host)
        simulation.wait_for_round(base_round := commit_change(simulation, is_paused=True), hosts)
        for host in hosts:
            if is_rounded or host.id != large_index:
                submit_delta(simulation, host, {"weight": deltas[host.id]}, base_round)
        settings = msgspec.structs.replace(simulation.settings, precision=msgspec.UNSET)
        simulation.wait_for_round(commit_change(simulation, settings=settings), hosts)
        if not is_rounded:
            submit_delta(simulation, hosts[large_index], {"weight": deltas[large_index]}, base_round)
        round_number = commit_change(simulation, is_paused=False) + 1
        simulation.wait_for_round(round_number, hosts)
        updates = simulation.call_peer(hosts[0], methodcaller("get_round", round_number)).updates
        assert not list_faulty_peers(simulation)

    expected = {host.name: 0.8 / 0.999 if is_rounded and host.id == large_index else 1 for host in hosts}
    assert {item.peer: item.clip_factor for item in updates} == pytest.approx(expected, 1e-4)


def test_update_that_was_rounded_before_a_switch_to_exact_stays_within_max_update_norm(monkeypatch):
    values = np.random.default_rng(0).standard_normal(50_000)
    delta, zeros = (0.999 * values / np.linalg.norm(values)).astype(np.float32), np.zeros(50_000, np.float32)
    options = {"precision": Precision.COMPACT, "site_sizes": (3, 1, 1), "max_update_norm": 1.0}
    with run_fleet(monkeypatch, {"weight": zeros}, **options) as simulation:
        host = simulation.hosts[-1]
        for item in simulation.hosts:
            simulation.operator.watch_roster(item)
        simulation.wait_for_round(base_round := commit_change(simulation, is_paused=True), simulation.hosts)
        submit_delta(simulation, host, {"weight": delta}, base_round)
        settings = msgspec.structs.replace(simulation.settings, precision=msgspec.UNSET)
        commit_change(simulation, settings=settings)
        round_number = commit_change(simulation, is_paused=False) + 1
        simulation.wait_for_round(round_number, simulation.hosts)
        (_,) = simulation.call_peer(host, methodcaller("get_round", round_number)).updates
        model = decode_file(simulation.call_peer(host, methodcaller("get_model", round_number)))

    assert np.linalg.norm(model["weight"]) <= 1.0


@pytest.mark.parametrize("is_moved", [False, True], ids=["joined", "moved"])
def test_pending_update_of_a_lone_box_stays_within_half_of_the_change_once_its_site_has_another_box(
    monkeypatch, is_moved
):
    delta = np.random.default_rng(0).standard_normal(VALUE_COUNT, np.float32)
    with run_fleet(monkeypatch, WEIGHTS, Precision.COMPACT) as simulation:
        hosts = simulation.hosts
        lone, other = hosts[-1], hosts[0]
        for host in hosts:
            simulation.operator.watch_roster(host)
        simulation.wait_for_round(base_round := commit_change(simulation, is_paused=True), hosts)
        submit_delta(simulation, lone, {"weight": delta}, base_round)
        moved, site = (lone, other.site) if is_moved else (other, lone.site)
        commit_change(simulation, updated=[msgspec.structs.replace(moved.member, site=site)])
        round_number = commit_change(simulation, is_paused=False) + 1
        simulation.wait_for_round(round_number, hosts)
        (_,) = simulation.call_peer(lone, methodcaller("get_round", round_number)).updates
        model = decode_file(simulation.call_peer(lone, methodcaller("get_model", round_number)))

    assert np.linalg.norm(model["weight"] - delta) <= 0.5 * np.linalg.norm(delta)
