"""The seeded model and deltas have the statistics of training, and the trainer takes its time."""

import lzma
import math

import numpy as np
import pytest
import safetensors.numpy

from hubfleet.training.trainer import FitContext
from testbed.workload import (
    SeededTrainer,
    Stragglers,
    build_shapes,
    compute_training_seconds,
    create_seeded_model,
)

PARAMETER_COUNT = 1_000_000


def compute_deltas(peer, base_round):
    before = safetensors.numpy.load(create_seeded_model(1, PARAMETER_COUNT))
    copy = {name: tensor.copy() for name, tensor in before.items()}
    after = SeededTrainer(peer, "site", {"seed": 1}).fit(copy, FitContext(base_round, peer, "site")).weights
    return before, {name: after[name] - before[name] for name in before}


def compute_rms(values):
    return np.sqrt(np.mean(values.astype(float) ** 2))


@pytest.mark.parametrize("parameter_count", [1, 999, 10_000, 1_000_000, 20_000_000])
def test_model_has_exactly_the_parameter_count(parameter_count):
    assert sum(map(math.prod, build_shapes(parameter_count).values())) == parameter_count


def test_deltas_are_small_heavy_tailed_and_incompressible():
    weights, deltas = compute_deltas("a", 0)

    ratios = [compute_rms(deltas[n]) / compute_rms(weights[n]) for n in weights if weights[n].ndim > 1]
    assert 0.01 < np.median(ratios) < 0.04
    assert max(ratios) > 4 * min(ratios)
    largest = max(deltas.values(), key=np.size)
    assert compute_rms(largest**2) ** 2 / compute_rms(largest) ** 4 > 5, "the kurtosis of a Gaussian is 3"
    assert len(lzma.compress(largest.tobytes())) > 0.7 * largest.nbytes


def test_deltas_of_one_round_share_a_component():
    def flatten_deltas(peer, base_round):
        return np.concatenate(
            [delta.ravel() for _, delta in sorted(compute_deltas(peer, base_round)[1].items())]
        )

    first, repeated, same_round, next_round = (
        flatten_deltas(*key) for key in (("a", 0), ("a", 0), ("b", 0), ("a", 1))
    )

    assert np.array_equal(first, repeated)
    assert 0.03 < np.corrcoef(first, same_round)[0, 1] < 0.1
    assert abs(np.corrcoef(first, next_round)[0, 1]) < 0.02


def test_training_time_is_fixed_by_peer_and_varies_by_a_tenth():
    seconds = np.array(
        [[compute_training_seconds(0, f"p{i}", r, (6, 66)) for r in range(50)] for i in range(200)]
    )

    means = seconds.mean(axis=1)
    assert 5.4 < means.min() < 8 and 64 < means.max() < 72.6
    variations = seconds.max(axis=1) / seconds.min(axis=1)
    assert variations.min() > 1.1 and variations.max() <= 1.1 / 0.9


def test_hung_trainers_stay_hung_and_slow_fits_are_drawn_in_each_round():
    stragglers = Stragglers(hung_share=0.1, slow_share=0.1, first_round=3)
    factors = np.array([[stragglers.compute_slowdown(0, f"p{i}", r) for r in range(22)] for i in range(200)])

    assert (factors[:, :2] == 1).all()
    is_hung, is_slow = factors[:, 2:] > 5, factors[:, 2:] == 5
    assert 10 < is_hung.all(axis=1).sum() == is_hung.any(axis=1).sum() < 30
    assert 0.07 < is_slow.mean() < 0.11 and is_slow.sum(axis=1).max() < 10


def test_trainer_takes_and_reports_its_training_time():
    fits = []
    settings = {"seed": 0, "training_range_seconds": (0.05, 0.05)}
    trainer = SeededTrainer("a", "site", settings, lambda *fit: fits.append(fit))

    trainer.fit({"w": np.ones(4, np.float32)}, FitContext(7, "a", "site"))

    ((base_round, seconds),) = fits
    assert base_round == 7 and seconds >= 0.045
