"""Modules with LoRA adapters, parametrizations or a narrower dtype train on the committed model, and change no more."""

import numpy as np
import pytest
import safetensors.numpy

torch = pytest.importorskip("torch", reason="the torch extra is not installed")

from torch import nn  # noqa: E402
from torch.nn.utils import parametrizations, parametrize  # noqa: E402

from hubfleet.training.pytorch import TorchTrainer, export_weights, save_initial_model  # noqa: E402
from hubfleet.training.pytorch_isolation import preserve_module  # noqa: E402
from hubfleet.training.trainer import FitContext  # noqa: E402


class MergingLayer(nn.Module):
    """Adds its adapter to the backbone in evaluation mode."""

    def __init__(self):
        super().__init__()
        self.backbone = nn.Parameter(torch.ones(4), requires_grad=False)
        self.adapter = nn.Parameter(torch.full((4,), 0.5))
        self.merged_names = []

    def train(self, mode=True):
        if mode != self.training:
            self.backbone.data += -self.adapter.data if mode else self.adapter.data
        return super().train(mode)


def run_fits(module, train, evaluate=None, weights=None):
    """Return the weights of the second fit."""
    weights = weights or {name: values.copy() for name, values in export_weights(module).items()}
    trainer = TorchTrainer(module, lambda module, context: train(module) or (1, {}), evaluate)
    return [
        {name: values.copy() for name, values in trainer.fit(weights, CONTEXT).weights.items()} for _ in "12"
    ]


CONTEXT = FitContext(0, "a", "a")


@pytest.mark.parametrize("evaluate", [None, lambda module, context: {}])
@pytest.mark.parametrize("ends_in_evaluation_mode", [False, True])
def test_mode_of_the_module_does_not_change_a_frozen_backbone(evaluate, ends_in_evaluation_mode):
    weights = export_weights(MergingLayer())

    def train(module):
        module.train(not ends_in_evaluation_mode)

    for result in run_fits(MergingLayer().eval(), train, evaluate, weights):
        assert result["backbone"].tolist() == [1.0] * 4


def test_initial_weights_have_no_merged_adapter():
    trainer = TorchTrainer(MergingLayer().eval(), lambda module, context: None)

    assert trainer.get_initial_weights()["backbone"].tolist() == [1.0] * 4


def test_initial_model_has_no_merged_adapter(tmp_path):
    module = nn.Sequential(MergingLayer().eval(), nn.Dropout())

    save_initial_model(module, tmp_path / "model")

    assert safetensors.numpy.load_file(tmp_path / "model")["0.backbone"].tolist() == [1.0] * 4
    assert [item.training for item in module.modules()] == [True, False, True]
    assert module[0].backbone.tolist() == [1.5] * 4


@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16, torch.float8_e4m3fn])
def test_unchanged_parameter_outside_the_state_dict_is_not_written(monkeypatch, dtype):
    """It may be mapped read-only, where a write ends the process."""
    module = nn.Module()
    module.backbone = nn.Parameter(torch.ones(4).to(dtype), requires_grad=False)
    module.register_state_dict_post_hook(lambda module, state, *_: state.clear())
    monkeypatch.setattr(torch.Tensor, "copy_", lambda *arguments: pytest.fail("copy_ was called"))

    with preserve_module(module):
        pass


def test_list_attribute_is_restored_after_evaluate():
    observed = []

    run_fits(
        MergingLayer(),
        lambda module: observed.append(list(module.merged_names)),
        lambda module, context: module.merged_names.append("default") or {},
    )

    assert observed == [[], []]


def test_parameter_outside_the_state_dict_is_restored_after_evaluate():
    module, observed = nn.Linear(2, 1), []
    module.register_state_dict_post_hook(lambda module, state, *_: state.__delitem__("weight"))
    module.register_load_state_dict_post_hook(lambda module, keys: keys.missing_keys.remove("weight"))
    expected = module.weight.tolist()

    run_fits(
        module,
        lambda module: observed.append(module.weight.tolist()),
        lambda module, context: {"sum": module.weight.add_(1).sum()},
    )

    assert observed == [expected, expected]


@pytest.mark.parametrize(
    "change",
    [
        lambda module: parametrize.remove_parametrizations(module, "weight"),
        lambda module: parametrize.register_parametrization(module, "bias", nn.Softplus()),
    ],
    ids=["removed", "added"],
)
def test_parametrizations_are_restored_after_evaluate(change):
    module, inputs, observed = parametrizations.weight_norm(nn.Linear(2, 2)), torch.ones(1, 2), []
    expected = module(inputs).tolist()

    run_fits(
        module,
        lambda module: observed.append(module(inputs).tolist()),
        lambda module, context: change(module) and {},
    )

    assert observed == [expected, expected]


@pytest.mark.parametrize("dtype", [torch.bfloat16, torch.float16])
def test_rounding_to_a_narrower_module_is_no_part_of_the_update(dtype):
    weights = {"weight": np.full((1, 8), 0.123456789, np.float32), "bias": np.array([1.0001], np.float32)}

    def train(module):
        module.bias.data += 0.5

    for result in run_fits(nn.Linear(8, 1).to(dtype), train, weights=weights):
        assert result["weight"].tobytes() == weights["weight"].tobytes()
        assert result["bias"].tolist() == (weights["bias"] + np.float32(0.5)).tolist()


def test_parameter_with_a_buffer_as_its_view_is_no_statistic():
    module = nn.Linear(2, 3)
    module.register_buffer("transposed", module.weight.detach().t(), persistent=False)

    assert not TorchTrainer(module, lambda module, context: None).get_tensor_kinds().statistics
