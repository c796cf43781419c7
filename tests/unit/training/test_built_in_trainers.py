import numpy as np
import pytest
from threadpoolctl import threadpool_limits

from hubfleet.model.bfloat16 import BFLOAT16
from hubfleet.model.files import decode_file
from hubfleet.training import synthetic, wheel_images
from hubfleet.training.loader import create_initial_model
from hubfleet.training.noop import NOISE_SCALE, NoopTrainer
from hubfleet.training.synthetic import SyntheticTrainer, create_initial_weights, evaluate_weights
from hubfleet.training.trainer import FitContext
from tests.unit.training.federation import run_federated_averaging

CONTEXT = FitContext(0, "peer", "site")


@pytest.fixture(autouse=True)
def limit_blas_threads():
    with threadpool_limits(1):
        yield


@pytest.mark.parametrize("parameter_count", [2_000, 50_000, 1_000_000])
def test_model_has_about_the_requested_size(parameter_count):
    weights = create_initial_weights(parameter_count)
    assert sum(tensor.size for tensor in weights.values()) == pytest.approx(parameter_count, rel=0.07)


@pytest.mark.parametrize("parameter_count", [2_000, 100_000])
def test_fleet_learns_and_beats_every_site_alone(parameter_count):
    model = create_initial_model("synthetic", parameter_count)
    trainers = [SyntheticTrainer(f"peer{index:02}", f"yard{index % 4:03}", {}) for index in range(20)]
    fleet_model, history = run_federated_averaging(model, trainers, 10)
    fleet_accuracy = evaluate_weights(decode_file(fleet_model))["accuracy"]
    assert history[0].keys() == {"loss", "accuracy", "defect_recall", "train_loss"}
    assert history[0]["loss"] == evaluate_weights(decode_file(model))["loss"]
    assert fleet_accuracy > history[0]["accuracy"] + 0.3
    for site_index in range(4):
        site_model, _ = run_federated_averaging(model, trainers[site_index::4], 10)
        assert evaluate_weights(decode_file(site_model))["accuracy"] < fleet_accuracy - 0.1


def test_sgd_step_follows_the_numerical_gradient(monkeypatch):
    monkeypatch.setattr(synthetic, "MAX_GRADIENT_NORM", 0.01)
    generator = np.random.default_rng(0)
    weights = {
        name: generator.normal(0, 0.2, tensor.shape) for name, tensor in create_initial_weights(2000).items()
    }
    images, labels = generator.normal(size=(8, 256)), generator.integers(5, size=8)
    stepped = {name: tensor.copy() for name, tensor in weights.items()}
    loss = synthetic._train_batch(stepped, images, labels)
    steps = {name: weights[name] - stepped[name] for name in weights}
    assert np.sqrt(sum((step**2).sum() for step in steps.values())) == pytest.approx(
        0.01 * synthetic.LEARNING_RATE
    )
    ratios = []
    for name, step in steps.items():
        moved = {key: tensor.copy() for key, tensor in weights.items()}
        moved[name] -= 1e-3 * step
        ratios.append((loss - synthetic._train_batch(moved, images, labels)) / (step**2).sum())
    assert ratios == pytest.approx([ratios[0]] * len(ratios), rel=1e-3)


def test_defects_are_rare_and_differ_by_site():
    common_defects = set()
    for index in range(4):
        labels = wheel_images.SiteProfile.from_name(f"yard{index}").draw_labels(
            5000, np.random.default_rng(0)
        )
        counts = np.bincount(labels, minlength=5)
        assert counts[wheel_images.INTACT] > 0.85 * len(labels)
        common_defects.add(int(counts[1:].argmax()))
    assert len(common_defects) == 4


@pytest.mark.parametrize("factory", [SyntheticTrainer, NoopTrainer])
def test_update_is_a_function_of_peer_and_round(factory):
    def fit(name, base_round):
        result = factory(name, "site", {}).fit(
            create_initial_weights(2000), FitContext(base_round, name, "site")
        )
        return result.sample_count, result.weights["input.weight"].tobytes()

    assert fit("a", 1) == fit("a", 1)
    assert len({fit("a", 1), fit("a", 2), fit("b", 1)}) == 3
    assert fit("a", 1)[0] != fit("b", 1)[0]


def test_synthetic_trainer_refuses_another_model():
    with pytest.raises(ValueError, match="needs the synthetic model"):
        SyntheticTrainer("peer", "site", {}).fit({"a": np.zeros(3)}, CONTEXT)


def test_noop_adds_small_noise_to_floats_only():
    weights = {"a": np.zeros((300, 400), np.float32), "b": np.zeros((), BFLOAT16), "c": np.zeros(3, np.int64)}
    trained = NoopTrainer("peer", "site", {}).fit(weights, CONTEXT).weights
    assert trained["a"].std() == pytest.approx(NOISE_SCALE, rel=0.05)
    assert trained["b"].shape == () and trained["b"] != 0
    assert not trained["c"].any()
