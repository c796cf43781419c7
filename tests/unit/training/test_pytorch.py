import pytest

torch = pytest.importorskip("torch", reason="the torch extra is not installed")

import safetensors.torch  # noqa: E402

from examples import wheel_cnn  # noqa: E402
from hubfleet.errors import ConfigurationError  # noqa: E402
from hubfleet.model.files import decode_file, encode_weights  # noqa: E402
from hubfleet.training.pytorch import TorchTrainer, export_weights, load_weights  # noqa: E402
from hubfleet.training.trainer import FitContext  # noqa: E402
from tests.unit.training.federation import run_federated_averaging  # noqa: E402


def create_mixed_module(value):
    module = torch.nn.ModuleDict({"encoder": torch.nn.Linear(3, 3), "decoder": torch.nn.Linear(3, 3)})
    module["decoder"].weight = module["encoder"].weight
    module["normalization"] = torch.nn.BatchNorm1d(3)
    for parameter in module.parameters():
        torch.nn.init.constant_(parameter, value)
    for dtype in (torch.float16, torch.bfloat16, torch.float64, torch.int8, torch.uint8, torch.int32):
        name = str(dtype).removeprefix("torch.")
        module.register_buffer(f"{name}_strided", (torch.arange(12) + value).to(dtype).view(3, 4).T[::2])
        module.register_buffer(f"{name}_scalar", torch.tensor(value, dtype=dtype))
        module.register_buffer(f"{name}_empty", torch.zeros(0, 2, dtype=dtype))
    module.register_buffer("counter", torch.tensor(2**60 + value))
    module.register_buffer("mask", torch.tensor([value > 1, value <= 1]))
    return module


def assert_modules_equal(actual, expected):
    torch.testing.assert_close(actual.state_dict(), expected.state_dict(), rtol=0, atol=0)


def test_state_dict_round_trips_and_the_file_loads_strictly(tmp_path):
    def create_trainer(value, sample_count):
        def train(module, context):
            assert_modules_equal(module, create_mixed_module(1))
            module.load_state_dict(create_mixed_module(value).state_dict())
            return sample_count, {}

        return TorchTrainer(create_mixed_module(0), train)

    initial_model = encode_weights(export_weights(create_mixed_module(1)))
    model, _ = run_federated_averaging(initial_model, [create_trainer(3, 30), create_trainer(7, 10)], 1)
    (tmp_path / "model.safetensors").write_bytes(model)
    restored = create_mixed_module(0)
    restored.load_state_dict(safetensors.torch.load_file(tmp_path / "model.safetensors"), strict=True)
    assert_modules_equal(restored, create_mixed_module(4))
    assert restored["decoder"].weight is restored["encoder"].weight
    assert (decode_file(model)["decoder.weight"] == decode_file(model)["encoder.weight"]).all()


@pytest.mark.filterwarnings("error")
def test_read_only_weights_load():
    module = create_mixed_module(0)
    load_weights(module, decode_file(encode_weights(export_weights(create_mixed_module(2)))))
    assert_modules_equal(module, create_mixed_module(2))


def test_unsupported_tensor_is_named():
    module = torch.nn.Module()
    module.register_buffer("quantized", torch.zeros(1, dtype=torch.float8_e4m3fn))
    with pytest.raises(ConfigurationError, match="'quantized'"):
        export_weights(module)


def test_train_function_can_skip_the_round():
    trainer = TorchTrainer(torch.nn.Linear(1, 1), lambda module, context: None)
    assert trainer.fit(trainer.get_initial_weights(), FitContext(0, "peer", "site")) is None


def test_training_metric_does_not_replace_an_evaluation_metric():
    trainer = TorchTrainer(torch.nn.Linear(1, 1), lambda *_: (5, {"loss": 1.0}), lambda *_: {"loss": 2.0})
    result = trainer.fit(trainer.get_initial_weights(), FitContext(0, "peer", "site"))
    assert result.metrics == {"loss": 2.0, "train_loss": 1.0}


def test_example_learns():
    trainers = [wheel_cnn.create_trainer(f"peer{index}", f"yard{index}", {}) for index in range(4)]
    model, history = run_federated_averaging(encode_weights(trainers[0].get_initial_weights()), trainers, 8)
    assert history[-1]["accuracy"] > history[0]["accuracy"] + 0.3
    assert decode_file(model)["1.num_batches_tracked"] == 8 * 16


def test_large_example_has_20_million_parameters():
    weights = wheel_cnn.create_large_trainer("peer", "site", {}).get_initial_weights()
    assert sum(tensor.size for tensor in weights.values()) == pytest.approx(20e6, rel=0.01)
