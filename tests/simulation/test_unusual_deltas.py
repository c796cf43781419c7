"""Every finite delta passes from a trainer's file to the hubs, and no peer is blamed for an input."""

import asyncio
import contextlib
import itertools
from operator import methodcaller

import numpy as np
import pytest

from hubfleet.aggregation.encoding import VectorCodec
from hubfleet.aggregation.reduction import ReduceShard, Shard, ShardReducer
from hubfleet.codec import quantization
from hubfleet.codec.checksum import ChecksumCalculator
from hubfleet.errors import InvalidUpdateError
from hubfleet.ledger.roster import Precision, Settings
from hubfleet.model.files import decode_file, encode_weights
from hubfleet.overlay.plan import Plan
from hubfleet.transport.channel import RefusedError
from simulator import Simulation, create_sites, fleet
from simulator.workload import Workload
from tests.simulation.fleets import create_config

MAGNITUDES = {
    np.float32: (1e-45, 1e-38, 2.0**-50, 1e-3, 1.0, 2.0**50, 1e30, 3e38),
    np.float64: (5e-324, 1e-300, 1e-38, 2.0**-50, 1.0, 2.0**50, 1e200, 1.7e308),
}


@contextlib.contextmanager
def run_fleet(monkeypatch, weights, precision=Precision.EXACT, site_sizes=(3, 2, 1), **options):
    """Yield a fleet without trainers. options are further Settings."""
    settings = Settings(0.0, 180.0, precision=precision, **{"update_limits": False} | options)
    monkeypatch.setattr(Workload, "_run_trainer", lambda workload, host: asyncio.sleep(0))
    monkeypatch.setattr(fleet, "create_weights", lambda config, value: weights)
    with Simulation(create_config(create_sites(*site_sizes), settings=settings)) as simulation:
        simulation.allow_several_histories()  # The checkers know only the model and the updates of Workload.
        simulation.start_all()
        simulation.run_for(3.0)
        yield simulation


def submit_delta(simulation, host, delta, base_round=0, sample_count=10):
    vector = host.peer.layout.decode_delta_file(encode_weights(delta))
    return simulation.call_peer(host, methodcaller("submit_update", base_round, sample_count, vector))


def list_faulty_peers(simulation):
    return [item for host in simulation.hosts for item in host.peer._context.faults.list_faulty_peers()]


def draw_weights(rng):
    sizes = [*rng.integers(1, 9, rng.integers(1, 5)), *rng.choice([60, 4097, 9000], rng.integers(3))]
    dtypes = rng.choice([np.float32, np.float32, np.float64], len(sizes))
    return {
        f"layer{index}.weight": np.zeros(*item) for index, item in enumerate(zip(sizes, dtypes, strict=True))
    }


def draw_values(rng, tensor):
    """Return signed zeros, a constant, one value among zeros, or dense values."""
    values, magnitude = rng.uniform(-1, 1, tensor.size), rng.choice(MAGNITUDES[tensor.dtype.type])
    factors = [0.0, np.abs(1 / values), np.arange(tensor.size) == rng.integers(tensor.size), 1.0, 1.0]
    return (values * factors[rng.integers(len(factors))] * magnitude).astype(tensor.dtype)


@pytest.mark.parametrize("precision", Precision)
@pytest.mark.parametrize("seed", range(20))
def test_mean_of_signed_zeros_and_extreme_values_commits(monkeypatch, precision, seed):
    rng = np.random.default_rng(seed)
    weights = draw_weights(rng)
    with run_fleet(monkeypatch, weights, precision) as simulation:
        deltas = [{name: draw_values(rng, item) for name, item in weights.items()} for _ in simulation.hosts]
        for host, delta in zip(simulation.hosts, deltas, strict=True):
            submit_delta(simulation, host, delta)
        simulation.wait_for_round(1, simulation.hosts)
        view = simulation.call_peer(host, methodcaller("get_round", 1))
        model = decode_file(simulation.call_peer(host, methodcaller("get_model", 1)))
        assert (len(view.updates), list_faulty_peers(simulation)) == (len(deltas), [])
    for name, values in model.items():
        terms = np.array([delta[name] for delta in deltas], np.longdouble)
        limits, errors = np.finfo(values.dtype), np.abs(values - terms.mean(axis=0))
        tolerances = 8 * (limits.eps * np.abs(terms).max(axis=0) + limits.smallest_subnormal)
        assert np.sqrt(np.mean(np.maximum(errors - tolerances, 0) ** 2)) <= 1.1 * view.error_bounds.get(
            name, 0
        )


@pytest.mark.parametrize("size", range(1, 9))
def test_update_with_negative_zeros_in_a_small_tensor_is_included(monkeypatch, size):
    delta = {"gate": np.full(size, -0.0, np.float32), "weight": np.ones(1000, np.float32)}
    with run_fleet(monkeypatch, {name: np.zeros_like(item) for name, item in delta.items()}) as simulation:
        for host in simulation.hosts:
            submit_delta(simulation, host, delta)
        simulation.wait_for_round(1, simulation.hosts)
        model = decode_file(simulation.call_peer(host, methodcaller("get_model", 1)))
        assert list_faulty_peers(simulation) == []
    assert {name: item.tolist() for name, item in model.items()} == {"gate": [0] * size, "weight": [1] * 1000}


def break_encoder(monkeypatch, stage, errors):
    """Add the next of errors to each result of the stage, in the encoding of an update with 10 samples."""
    scale_codes, encode_update = quantization.scale_codes, VectorCodec.encode_update
    measure_range = ChecksumCalculator.measure_range

    def encode_wrongly(*arguments):
        error = next(errors) if arguments[2] == 10 else 0
        with monkeypatch.context() as patches:
            if stage == "rounding":
                patches.setattr(
                    quantization, "scale_codes", lambda codes, *rest: scale_codes(codes + error, *rest)
                )
            else:
                patches.setattr(
                    ChecksumCalculator, "measure_range", lambda *rest: measure_range(*rest) + error
                )
            return encode_update(*arguments)

    monkeypatch.setattr(VectorCodec, "encode_update", encode_wrongly)


@pytest.mark.parametrize("stage", ["rounding", "checksum"])
def test_encoding_error_that_repeats_on_one_input_refuses_the_update_and_blames_no_peer(monkeypatch, stage):
    delta = {"weight": np.ones(5000, np.float32)}
    with run_fleet(monkeypatch, delta, Precision.COMPACT) as simulation:
        break_encoder(monkeypatch, stage, itertools.repeat(9))
        with pytest.raises(InvalidUpdateError, match="cannot be encoded"):
            submit_delta(simulation, simulation.hosts[0], delta)
        assert list_faulty_peers(simulation) == []
        assert simulation.hosts[0].peer.components.vector_store.can_read


@pytest.mark.parametrize("stage", ["rounding", "checksum"])
def test_encoding_error_that_does_not_repeat_is_a_fault_of_the_peer(monkeypatch, stage):
    delta = {"weight": np.ones(5000, np.float32)}
    with run_fleet(monkeypatch, delta, Precision.COMPACT) as simulation:
        break_encoder(monkeypatch, stage, iter([9, 0]))
        assert submit_delta(simulation, simulation.hosts[0], delta)
        assert set(list_faulty_peers(simulation)) == {0}


def test_hub_computes_a_failed_shard_again_for_an_equal_request(monkeypatch):
    results = [Shard(failed_shard_owner=1), Shard(), Shard((bytes(16),), (4,))]
    remaining = iter(results)

    async def reduce_shard(reducer, request, shard):
        return next(remaining)

    monkeypatch.setattr(ShardReducer, "_reduce_shard", reduce_shard)
    with run_fleet(monkeypatch, {"weight": np.ones(1, np.float32)}) as simulation:
        answers = [simulation.call_peer(simulation.hosts[0], request_shard) for _ in range(4)]
    assert answers == [*results, results[-1]]


def test_excluded_hub_ends_its_computation(monkeypatch):
    monkeypatch.setattr(ShardReducer, "_reduce_shard", lambda *arguments: asyncio.sleep(1000))

    async def exclude_hub(peer):
        request = asyncio.create_task(request_shard(peer))
        await asyncio.sleep(0.01)
        peer.components.current_plan.publish(Plan(1, 1, (1,), 1, excluded_peers=1))
        with pytest.raises(RefusedError, match="a later plan"):
            await asyncio.wait_for(request, 0.01)

    with run_fleet(monkeypatch, {"weight": np.ones(1, np.float32)}) as simulation:
        simulation.call_peer(simulation.hosts[0], exclude_hub)


async def request_shard(peer):
    checksum = peer.components.vector_store.calculator.compute_checksum(bytes(4))
    request = ReduceShard(1, 0, 1, ((((1, 1),), (((1.0, 1.0), b""),)),), checksum)
    return (await peer._context.messenger.call(0, request, Shard))[0]
