"""Statistics, 16-bit tensors and tied tensors on real peers."""

import json
import math
import subprocess
import sys
from collections.abc import Callable, Iterator, Mapping
from contextlib import ExitStack, closing
from pathlib import Path

import ml_dtypes
import msgspec
import numpy as np
import pytest

from hubfleet.errors import InvalidUpdateError
from hubfleet.ledger.roster import Precision, Settings
from hubfleet.model.files import decode_file, encode_weights
from hubfleet.model.kinds import TensorKinds
from hubfleet.model.ties import View
from testbed.fleet import Fleet
from testbed.network.loopback import LoopbackNetwork
from testbed.network.provider import Site
from tests.cluster.workload import NO_COLLECT_TIMEOUT, TIMEOUT_SECONDS, Tensors, Workload

SITES = (Site("a", 2), Site("b", 2), Site("c", 1))
SAMPLE_COUNT = 10


class RoundDriver:
    def __init__(self, fleet: Fleet) -> None:
        self.fleet = fleet
        self.round = 0

    def commit_round(self, deltas: Mapping[tuple[str, int], Tensors]) -> Tensors:
        """Submit deltas, by peer and base round, let the other peers skip, and return the next model."""
        clients = self.fleet.clients
        for (name, base_round), delta in deltas.items():
            clients[name].submit_update(delta, base_round=base_round, sample_count=SAMPLE_COUNT)
        for name in self.fleet.names:
            if (name, self.round) not in deltas:
                clients[name].skip_round(self.round)
        self.round += 1
        for client in clients.values():
            client.wait_for_round(self.round, TIMEOUT_SECONDS)
        return decode_file(client.get_model_file(self.round))

    def commit_fresh_round(self, delta: Tensors) -> Tensors:
        return self.commit_round({(name, self.round): delta for name in self.fleet.names})


def convert_to_earlier_release(fleet: Fleet) -> None:
    """Release 0.2.4 did not list the statistics in the genesis."""
    for name in fleet.names:
        path = fleet.get_peer_directory(name) / "genesis.msgpack"
        fields = msgspec.msgpack.decode(path.read_bytes())
        fields.pop("statistics", None)
        path.unlink()
        path.write_bytes(msgspec.msgpack.encode(fields))


@pytest.fixture
def start_fleet(tmp_path: Path) -> Iterator[Callable[..., RoundDriver]]:
    with ExitStack() as stack:

        def start(
            weights: Tensors,
            precision: Precision = Precision.EXACT,
            collect_timeout: float = NO_COLLECT_TIMEOUT,
            is_upgraded: bool = False,
            kinds: TensorKinds | None = None,
        ) -> RoundDriver:
            network = stack.enter_context(closing(LoopbackNetwork(SITES)))
            settings = Settings(
                round_period=0.0, collect_timeout=collect_timeout, heartbeat_interval=0.4, precision=precision
            )
            fleet = Fleet(
                tmp_path, SITES, network, encode_weights(weights, kinds and kinds.encode_metadata()), settings
            )
            stack.enter_context(closing(fleet))
            if is_upgraded:
                convert_to_earlier_release(fleet)
            fleet.start(*fleet.names)
            Workload(fleet).wait_until_voting(*fleet.names)
            return RoundDriver(fleet)

        yield start


def create_layer(names: list[str], kernel: float, mean: float, variance: float) -> Tensors:
    """names are those of a kernel, a scale, an offset, a mean, a variance and, optionally, a counter."""
    vectors = [np.full(4, value, np.float32) for value in (kernel + 1, kernel, mean, variance)]
    return dict(zip(names, [np.full((4, 3), kernel, np.float32), *vectors, np.array(1)], strict=False))


TORCH_NAMES = [
    "conv.weight",
    "bn.weight",
    "bn.bias",
    "bn.running_mean",
    "bn.running_var",
    "bn.num_batches_tracked",
]
LIST_NAMES = [f"parameter_{index}" for index in range(6, 12)]


@pytest.mark.parametrize(
    ("names", "is_upgraded"),
    [(TORCH_NAMES, False), (LIST_NAMES, False), (LIST_NAMES[:5], False), (LIST_NAMES[:5], True)],
    ids=["named", "nameless", "nameless without a counter", "nameless without a counter, upgraded"],
)
def test_late_update_keeps_statistics_in_the_range_of_their_inputs(start_fleet, names, is_upgraded):
    driver = start_fleet(create_layer(names, 0, 0, 1), is_upgraded=is_upgraded)
    late_peer, *other_peers = driver.fleet.names
    first_delta = create_layer(names, 0.5, 2, 0.05 - 1)
    driver.commit_round({(name, 0): first_delta for name in other_peers})
    deltas = {(name, 1): create_layer(names, 0.25, 1, 0) for name in other_peers}
    weights = driver.commit_round({(late_peer, 0): first_delta} | deltas)

    np.testing.assert_allclose(weights[names[4]], 0.05, rtol=1e-6)
    np.testing.assert_allclose(weights[names[3]], 3, rtol=1e-6)
    np.testing.assert_allclose(weights[names[0]], 0.5 + (4 * 0.25 + 0.5 / math.sqrt(2)) / 5, rtol=1e-6)
    directory = driver.fleet.get_peer_directory(late_peer)
    command = [sys.executable, "-m", "hubfleet", "tensors", "--json", "--peer-directory", directory]
    rows = map(json.loads, subprocess.run(command, capture_output=True, check=True).stdout.splitlines())
    statistics = {row["name"] for row in rows if row["kind"] == "statistic"}
    assert set(names[3:5]) <= statistics <= set(names[3 if len(names) == 6 else 1 : 5])


def test_fleet_whose_updates_are_all_late_still_measures_its_statistics(start_fleet):
    driver = start_fleet(create_layer(TORCH_NAMES, 0, 0, 1), collect_timeout=2.0)
    delta, variances = create_layer(TORCH_NAMES, 0.5, 2, 0.05 - 1), []
    driver.commit_round({})
    for name in driver.fleet.names[:3]:
        variances.append(driver.commit_round({(name, 0): delta})["bn.running_var"][0])
    assert 0.05 <= min(variances) <= variances[-1] < 0.7


def test_fresh_updates_that_leave_the_statistics_unchanged_do_not_exclude_a_late_one(start_fleet):
    driver = start_fleet(create_layer(TORCH_NAMES, 0, 0, 1))
    late_peer, *other_peers = driver.fleet.names
    frozen_delta = create_layer(TORCH_NAMES, 0.5, 0, 0)
    driver.commit_round({(name, 0): frozen_delta for name in other_peers})
    deltas = {(name, 1): frozen_delta for name in other_peers}
    weights = driver.commit_round({(late_peer, 0): create_layer(TORCH_NAMES, 0.5, 2, -0.95)} | deltas)

    np.testing.assert_allclose(weights["bn.running_var"], 1 - 0.95 / math.sqrt(2) / 5, rtol=1e-6)


def test_delta_that_is_rounded_to_sixteen_bits_leaves_no_negative_variance(start_fleet):
    variances = np.linspace(0.1, 9, 50, dtype=np.float32)
    weights = {"a.running_var": variances, "b.running_var": variances.astype(np.float64)}
    delta = (1e-9 - variances).astype(ml_dtypes.bfloat16)
    result = start_fleet(weights).commit_fresh_round(dict.fromkeys(weights, delta))

    residues = variances + delta.astype(np.float64)
    assert residues.min() < -1e-3
    for values in result.values():
        assert values.min() == 0
        np.testing.assert_allclose(values, residues.clip(0), rtol=0, atol=1e-12)


def test_sixteen_bit_tensors_accumulate_small_updates(start_fleet):
    dtypes_and_deltas = {"half": (np.float16, 0.4 * 2**-10), "brain": (ml_dtypes.bfloat16, 0.0025)}
    weights, delta = {}, {}
    for prefix, (dtype, value) in dtypes_and_deltas.items():
        for name in (f"{prefix}.weight", f"{prefix}.tied.weight"):
            weights[name] = np.array([1] * 101 + [-0.0, 0.1], dtype)
            delta[name] = np.float32([value] * 101 + [0, 0])
    driver = start_fleet(weights)
    for _ in range(100):
        result = driver.commit_fresh_round(delta)

    for prefix, (dtype, value) in dtypes_and_deltas.items():
        values, spacing = result[f"{prefix}.weight"], float(ml_dtypes.finfo(dtype).eps)
        np.testing.assert_allclose(values[:101].astype(np.float64), 1 + 100 * value, rtol=0, atol=3 * spacing)
        assert values[101:].tobytes() == weights[f"{prefix}.weight"][101:].tobytes()
        assert values.tobytes() == result[f"{prefix}.tied.weight"].tobytes()


def test_compact_precision_keeps_tied_tensors_equal_and_variances_positive(start_fleet):
    """The copies are in different hubs' slices, and every hub is in the site of some batch."""
    rng = np.random.default_rng(0)
    shapes = {"a.weight": (37, 301), "b.bias": (77,), "c.running_var": (50,), "d.weight": (37, 301)}
    weights = {name: np.ones(shape, np.float32) for name, shape in shapes.items()}
    driver = start_fleet(
        weights,
        Precision.COMPACT,
        kinds=TensorKinds(("c.running_var",), ((View("a.weight"), View("d.weight")),)),
    )
    for _ in range(4):
        delta = {name: rng.standard_normal(shape, np.float32) for name, shape in shapes.items()}
        delta["d.weight"], delta["c.running_var"] = delta["a.weight"], -0.9 * weights["c.running_var"]
        expected = {name: weights[name] + delta[name] for name in shapes}
        weights = driver.commit_fresh_round(delta)

        np.testing.assert_array_equal(weights["a.weight"], weights["d.weight"])
        assert 0.1 < np.std(weights["a.weight"] - expected["a.weight"]) < 0.5
        np.testing.assert_allclose(weights["b.bias"], expected["b.bias"], atol=1e-6)
        np.testing.assert_allclose(weights["c.running_var"], expected["c.running_var"], rtol=1e-5)


def test_late_update_leaves_a_pruning_mask_at_zero(start_fleet):
    driver = start_fleet({"fc.weight_mask": np.ones((2, 3), np.float32)})
    late_peer, *other_peers = driver.fleet.names
    delta = {"fc.weight_mask": -np.eye(2, 3, dtype=np.float32)}
    driver.commit_round({(name, 0): delta for name in other_peers})
    deltas = {(name, 1): {"fc.weight_mask": np.zeros((2, 3), np.float32)} for name in other_peers}
    weights = driver.commit_round({(late_peer, 0): delta} | deltas)

    np.testing.assert_array_equal(weights["fc.weight_mask"], 1 - np.eye(2, 3))


@pytest.mark.parametrize(
    ("dtype", "precision", "tolerance"),
    [(np.float16, Precision.EXACT, 2**-10), (np.float32, Precision.COMPACT, 0.02)],
)
def test_declared_transposed_view_stays_equal(start_fleet, dtype, precision, tolerance):
    rng, ones = np.random.default_rng(0), np.ones((37, 301), dtype)
    kinds = TensorKinds(ties=((View("encoder"), View("decoder", strides=(1, 301))),))
    driver = start_fleet(weights := {"encoder": ones, "decoder": ones.T}, precision, kinds=kinds)
    for _ in range(3):
        change = 0.01 * rng.standard_normal(ones.shape, np.float32)
        expected = weights["encoder"] + change
        weights = driver.commit_fresh_round({"encoder": change, "decoder": change.T})

        np.testing.assert_array_equal(weights["encoder"], weights["decoder"].T)
        np.testing.assert_allclose(weights["encoder"], expected, rtol=0, atol=tolerance)
    with pytest.raises(InvalidUpdateError, match="'decoder' is tied to 'encoder'"):
        driver.commit_fresh_round({"encoder": change, "decoder": -change.T})


def test_mean_of_equal_large_integer_deltas_is_exact(start_fleet):
    driver = start_fleet({"count": np.zeros(1000, np.int64)})
    delta = {"count": np.random.default_rng(0).integers(2**50, 2**53, 1000)}
    np.testing.assert_array_equal(driver.commit_fresh_round(delta)["count"], delta["count"])
