"""The adapters lose no tensor and no metric, and name an unsupported client."""

import re
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import pytest

from hubfleet.errors import ConfigurationError
from hubfleet.model.files import validate_model
from hubfleet.training.flower import FlowerTrainer
from hubfleet.training.trainer import FitContext

CONTEXT = FitContext(1, "peer0", "yard000")


@pytest.fixture
def torch():
    return pytest.importorskip("torch")


@pytest.fixture
def adapter(torch):
    return pytest.importorskip("hubfleet.training.pytorch")


def test_versioned_module_keeps_its_tensors(torch, adapter):
    observer = torch.ao.quantization.MinMaxObserver(eps=2**-12)
    observer(torch.arange(4.0))
    weights = {name: array.copy() for name, array in adapter.export_weights(observer).items()}
    adapter.load_weights(observer, weights)
    assert observer.eps.item() == 2**-12


def test_torch_metrics_with_colliding_names_are_all_kept(torch, adapter):
    trainer = adapter.TorchTrainer(
        torch.nn.Linear(1, 1), lambda *_: (1, {"loss": 1, "train_loss": 2}), lambda *_: {"loss": 3}
    )
    metrics = trainer.fit(trainer.get_initial_weights(), CONTEXT).metrics
    assert metrics == {"train_train_loss": 1, "train_loss": 2, "loss": 3}


def test_flower_metrics_with_colliding_names_are_all_kept():
    client = SimpleNamespace(
        fit=lambda parameters, _: (parameters, 100, {"loss": 1, "train_loss": 2, "accuracy": 3}),
        evaluate=lambda *_: (5, 10, {"train_accuracy": 4, "loss": 6}),
    )
    result = FlowerTrainer(client).fit({"parameter_0": np.zeros(1)}, CONTEXT)
    assert {name: (value, result.metric_sample_counts[name]) for name, value in result.metrics.items()} == {
        "train_train_loss": (1, 100),
        "train_loss": (2, 100),
        "train_train_accuracy": (3, 100),
        "train_accuracy": (4, 10),
        "loss": (5, 10),
        "evaluate_loss": (6, 10),
    }


@pytest.mark.parametrize("class_name", ["Client", "ClientApp"])
def test_unsupported_flower_client_is_named(class_name):
    client = getattr(pytest.importorskip("flwr.client"), class_name)()
    with pytest.raises(ConfigurationError, match=f"is a {class_name}, expected a NumPyClient"):
        FlowerTrainer(client)


@pytest.mark.parametrize("stored_name", ["0.weight", "1.weight"])
def test_model_may_store_a_tied_tensor_under_one_name(torch, adapter, stored_name):
    module = torch.nn.Sequential(*(torch.nn.Linear(1, 1, bias=False) for _ in range(2)))
    module[1].weight = module[0].weight
    result = adapter.TorchTrainer(module, lambda *_: (1, {})).fit({stored_name: np.float32([[7]])}, CONTEXT)
    assert {name: array.item() for name, array in result.weights.items()} == {stored_name: 7}


def test_documented_file_of_a_module_with_tied_tensors_loads_strictly(torch, adapter, tmp_path):
    safetensors_torch = pytest.importorskip("safetensors.torch")
    module = torch.nn.Sequential(*(torch.nn.Linear(1, 1, bias=False) for _ in range(2)))
    module[1].weight = module[0].weight
    manual = (Path(__file__).parents[3] / "docs" / "training.md").read_text()
    (statement,) = re.findall(r"`(save_initial_model\(.*?)`", manual)
    path = tmp_path / "initial.safetensors"

    exec(statement, {"save_initial_model": adapter.save_initial_model, "module": module, "path": path})

    assert not module.load_state_dict(safetensors_torch.load_file(path), strict=True).missing_keys


@pytest.mark.parametrize("stored_name", ["0.weight", "1.weight"])
def test_tensors_may_be_tied_through_their_storage(torch, adapter, stored_name):
    module = torch.nn.Sequential(torch.nn.Linear(2, 1, bias=False), torch.nn.Linear(1, 2, bias=False))
    module[1].weight = torch.nn.Parameter(module[0].weight.t())
    values = np.float32([3, 7]).reshape(module.state_dict()[stored_name].shape)

    result = adapter.TorchTrainer(module, lambda *_: (1, {})).fit({stored_name: values}, CONTEXT)

    assert list(result.weights) == [stored_name]
    assert [layer.weight.flatten().tolist() for layer in module] == [[3, 7], [3, 7]]


def test_missing_tensor_that_only_shares_a_buffer_is_refused(torch, adapter):
    module, buffer = (
        torch.nn.Sequential(*(torch.nn.Linear(1, 1, bias=False) for _ in range(2))),
        torch.zeros(2, 1),
    )
    module[0].weight.data, module[1].weight.data = buffer[:1], buffer[1:]
    with pytest.raises(RuntimeError, match="Missing key"):
        adapter.load_weights(module, {"0.weight": np.float32([[7]])})


def test_flower_client_with_a_nan_loss_still_trains():
    client = SimpleNamespace(
        fit=lambda parameters, _: (parameters, 100, {}), evaluate=lambda *_: (np.nan, 10, {"accuracy": 1})
    )
    result = FlowerTrainer(client).fit({"parameter_0": np.zeros(1)}, CONTEXT)
    assert (result.sample_count, result.metrics["accuracy"]) == (100, 1)


@pytest.mark.parametrize("is_zip_archive", [False, True])
def test_file_from_torch_save_is_named(torch, tmp_path, is_zip_archive):
    path = tmp_path / "model.pt"
    torch.save(torch.nn.Linear(1, 1).state_dict(), path, _use_new_zipfile_serialization=is_zip_archive)
    with pytest.raises(ConfigurationError, match=r"as from torch\.save; use save_initial_model"):
        validate_model(path.read_bytes())


def test_flower_client_evaluates_each_committed_round_under_its_number():
    calls = []

    def record_call(method_name, parameters, config):
        calls.append((method_name, config["server_round"], parameters[0].item()))

    client = SimpleNamespace(
        fit=lambda *arguments: record_call("fit", *arguments) or (arguments[0], 1, {}),
        evaluate=lambda *arguments: record_call("evaluate", *arguments) or (0.0, 1, {}),
    )
    trainer = FlowerTrainer(client)
    for base_round in (0, 1, 5):
        trainer.fit({"parameter_0": np.float32([base_round])}, FitContext(base_round, "peer0", "yard000"))
    assert calls == [("fit", 1, 0), ("evaluate", 1, 1), ("fit", 2, 1), ("evaluate", 5, 5), ("fit", 6, 5)]


@pytest.mark.parametrize(
    "evaluate",
    [
        lambda *_: 1 / 0,
        lambda *_: None,
        lambda *_: (1.0, None, {}),
        lambda *_: (1.0, np.array(5), {}),
        lambda *_: (1.0, 5, None),
    ],
    ids=["exception", "no result", "no count", "array as count", "no metrics"],
)
def test_failed_flower_evaluation_omits_only_its_metrics(evaluate, caplog):
    client = SimpleNamespace(fit=lambda parameters, _: (parameters, 100, {"loss": 2}), evaluate=evaluate)
    result = FlowerTrainer(client).fit({"parameter_0": np.zeros(1)}, CONTEXT)
    assert (result.sample_count, result.metrics) == (100, {"train_loss": 2})
    assert "evaluate failed on round 1" in caplog.text
