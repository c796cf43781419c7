"""Neither evaluate nor a module's own loading code can change what TorchTrainer trains on."""

import copy
import tracemalloc

import numpy as np
import pytest

torch = pytest.importorskip("torch", reason="the torch extra is not installed")

from torch import nn  # noqa: E402
from torch.nn.utils import parametrize, prune  # noqa: E402

from hubfleet.training.pytorch import TorchTrainer, export_weights  # noqa: E402
from hubfleet.training.trainer import FitContext  # noqa: E402

INPUTS = torch.linspace(-1, 2, 24).view(8, 3)


class Network(nn.Module):
    def __init__(self):
        super().__init__()
        torch.manual_seed(1)
        self.encoder, self.normalization, self.decoder = nn.Linear(3, 4), nn.BatchNorm1d(4), nn.Linear(4, 3)
        self.decoder.weight = nn.Parameter(self.encoder.weight.t())
        self.encoder.bias.requires_grad = False
        self.register_buffer("scale", torch.tensor(0.1234567), persistent=False)
        self.register_buffer("offset", torch.tensor(0.7654321).expand(8, 3), persistent=False)
        self.register_buffer("adjacency", torch.eye(8).to_sparse(), persistent=False)
        self.register_buffer("placeholder", torch.empty(1, device="meta"), persistent=False)

    def forward(self, inputs):
        return self.decoder(self.normalization(self.encoder(inputs * self.scale + self.offset)))


def create_train_function(module):
    """The optimizer keeps its parameters, its momentum and the gradients of the last step between rounds."""
    optimizer = torch.optim.SGD(module.parameters(), lr=1e-3, momentum=0.9)

    def train(module, context):
        (module(INPUTS) - INPUTS).square().mean().backward()
        optimizer.step()
        return 8, {"steps": 1}

    return train


def run_rounds(module, evaluate, weights=None):
    trainer = TorchTrainer(module, create_train_function(module), evaluate)
    weights = weights or export_weights(module)
    for base_round in range(3):
        result = trainer.fit(copy.deepcopy(weights), FitContext(base_round, "peer", "site"))
        weights = result.weights
    return result


def assert_weights_equal(actual, expected):
    assert actual.keys() == expected.keys()
    for name, values in expected.items():
        np.testing.assert_array_equal(actual[name], values, name, strict=True)


def backpropagate(module):
    with torch.enable_grad():
        module(INPUTS).sum().backward()


def fuse_normalization(module):
    module.encoder = nn.utils.fuse_linear_bn_eval(module.encoder, module.normalization)
    del module.normalization
    module.forward = lambda inputs: module.decoder(module.encoder(inputs))


SIDE_EFFECTS = {
    "float16_and_back": lambda module: module.half().float(),
    "float16": lambda module: module.half(),
    "float16_in_inference_mode": torch.inference_mode()(lambda module: module.half().float()),
    "weights_in_place": lambda module: module.decoder.bias.mul_(2),
    "batch_statistics": lambda module: module.train()(INPUTS + 5),
    "non_persistent_buffer": lambda module: module.scale.add_(1),
    "freezing": lambda module: module.requires_grad_(False),
    "unfreezing": lambda module: module.requires_grad_(True),
    "gradients": backpropagate,
    "assigned_parameters": lambda module: module.load_state_dict(Network().state_dict(), assign=True),
    "hook": lambda module: module.encoder.register_forward_hook(lambda _, __, output: output.relu()),
    "attribute": lambda module: setattr(module.normalization, "momentum", 0.9),
    "parametrization": lambda module: parametrize.register_parametrization(module.decoder, "bias", nn.Tanh()),
    "fusion": fuse_normalization,
}


@pytest.mark.parametrize("side_effect", SIDE_EFFECTS)
def test_side_effect_of_evaluate_does_not_reach_the_update(side_effect):
    def evaluate(module, context):
        SIDE_EFFECTS[side_effect](module)
        return {"loss": 2}

    result = run_rounds(Network(), evaluate)

    assert result.metrics == {"loss": 2, "steps": 1}
    assert_weights_equal(result.weights, run_rounds(Network(), None).weights)


def create_pruned_module():
    return prune.l1_unstructured(nn.Linear(3, 3), "weight", 0.5)


class RecurrentNetwork(nn.GRU):
    def forward(self, inputs):
        return super().forward(inputs)[0]


class WeightDropout(nn.Linear):
    """Registers a computed tensor as its weight, as AWD-LSTM does."""

    def __init__(self):
        super().__init__(3, 3)
        self.raw_weight = nn.Parameter(self.weight.detach().clone())

    def forward(self, inputs):
        self._parameters["weight"] = self.raw_weight * 0.5
        return super().forward(inputs)


def create_module_with_lazy_cache():
    module = nn.Linear(3, 3)
    module.register_buffer("cache", nn.UninitializedBuffer(), persistent=False)
    return module


MODULE_FACTORIES = {
    "weight_dropout": WeightDropout,
    "lazy_cache": create_module_with_lazy_cache,
    "pruned": create_pruned_module,
    "lazy": lambda: nn.LazyLinear(3),
    "recurrent": lambda: RecurrentNetwork(3, 3),
    "scripted": lambda: torch.jit.script(nn.Sequential(nn.Linear(3, 3), nn.BatchNorm1d(3))),
    "compiled": lambda: torch.compile(nn.Linear(3, 3), backend="eager"),
    "spectral_norm": lambda: nn.utils.parametrizations.spectral_norm(nn.Linear(3, 3)),
}


@pytest.mark.filterwarnings("ignore::DeprecationWarning", "ignore:The .grad attribute")
@pytest.mark.parametrize("kind", MODULE_FACTORIES)
def test_module_with_special_attributes_is_restored_after_evaluate(kind):
    def evaluate(module, context):
        loss = module(INPUTS).sum()
        module.half()
        return {"loss": loss}

    initial_module = MODULE_FACTORIES[kind]()
    initial_module(INPUTS)
    weights = export_weights(initial_module)

    result = run_rounds(MODULE_FACTORIES[kind](), evaluate, weights)

    assert "loss" in result.metrics
    assert_weights_equal(result.weights, run_rounds(MODULE_FACTORIES[kind](), None, weights).weights)


class LoraLinear(nn.Module):
    """Merges its adapter into its frozen weight in evaluation mode, as loralib does."""

    def __init__(self, shares_frozen_weight):
        super().__init__()
        torch.manual_seed(1)
        self.down, self.up = nn.Parameter(torch.randn(2, 3)), nn.Parameter(torch.randn(3, 2))
        self.register_buffer("weight", torch.randn(3, 3), persistent=shares_frozen_weight)
        self.frozen = [nn.Linear(3, 3).requires_grad_(False)]  # Outside the state_dict and the submodules.
        self.is_merged = False

    def train(self, mode=True):
        if self.is_merged == mode:
            for weight in (self.weight, self.frozen[0].weight):
                weight.data += (-0.5 if mode else 0.5) * (self.up @ self.down).detach()
            self.is_merged = not mode
        return super().train(mode)

    def forward(self, inputs):
        weight = self.weight + self.frozen[0].weight
        return inputs @ (weight if self.is_merged else weight + self.up @ self.down).T


@pytest.mark.parametrize("shares_frozen_weight", [False, True])
@pytest.mark.parametrize("is_converted", [False, True])
def test_weights_that_evaluation_mode_merges_are_separated_again(shares_frozen_weight, is_converted):
    def evaluate(module, context):
        loss = module(INPUTS).sum()
        if is_converted:
            module.half()
        return {"loss": loss}

    result = run_rounds(LoraLinear(shares_frozen_weight), evaluate)

    assert "loss" in result.metrics
    for name, expected in run_rounds(LoraLinear(shares_frozen_weight), None).weights.items():
        np.testing.assert_allclose(result.weights[name], expected, atol=1e-6, err_msg=name)


@pytest.mark.parametrize("failure", [lambda: 1 / 0, lambda: None, lambda: {"accuracy": None}])
def test_failed_evaluate_omits_only_its_metrics(failure, caplog):
    def evaluate(module, context):
        module.half()
        return failure()

    result = run_rounds(Network(), evaluate)

    assert result.metrics == {"steps": 1}
    assert_weights_equal(result.weights, run_rounds(Network(), None).weights)
    assert "evaluate failed on round 2" in caplog.text


def test_metric_that_is_a_parameter_has_its_value_before_the_training():
    def train(module, context):
        module.bias.data += 1
        return 1, {}

    trainer = TorchTrainer(nn.Linear(1, 1), train, lambda module, context: {"bias": module.bias})
    weights = {"weight": np.float32([[0]]), "bias": np.float32([5])}
    assert trainer.fit(weights, FitContext(0, "peer", "site")).metrics == {"bias": 5}


class ExtraStateCounter(nn.Module):
    count = torch.zeros(1)

    def get_extra_state(self):
        return self.count

    def set_extra_state(self, state):
        self.count = state


class AssigningCounter(nn.Module):
    def __init__(self):
        super().__init__()
        self.register_buffer("count", torch.zeros(1))

    def _load_from_state_dict(self, state_dict, prefix, *_):
        self.count = state_dict[f"{prefix}count"]


class HookedCounter(nn.Module):
    def __init__(self):
        super().__init__()
        self.register_buffer("count", torch.zeros(1))
        self._register_load_state_dict_pre_hook(self.keep_count)

    def keep_count(self, state_dict, prefix, *_):
        self.count = state_dict[f"{prefix}count"].view(1).data


class OverridingCounter(nn.Module):
    def __init__(self):
        super().__init__()
        self.register_buffer("count", torch.zeros(1))

    def load_state_dict(self, state_dict, strict=True):
        return super().load_state_dict(state_dict, strict, assign=True)


@pytest.mark.parametrize(
    "module_class", [ExtraStateCounter, AssigningCounter, HookedCounter, OverridingCounter]
)
@pytest.mark.parametrize("is_nested", [False, True])
def test_module_may_keep_and_modify_the_tensors_that_it_loads(module_class, is_nested):
    def train(module, context):
        counter.count.add_(1)
        return 1, {}

    counter = module_class()
    module = nn.Sequential(counter) if is_nested else counter
    (name,) = module.state_dict()
    shared_values = np.float32([4])
    shared_values.flags.writeable = False

    result = TorchTrainer(module, train).fit({name: shared_values}, FitContext(0, "peer", "site"))

    assert (shared_values.item(), result.weights[name].item()) == (4, 5)


def test_module_of_standard_layers_is_loaded_without_a_copy_of_the_model():
    module = nn.Sequential(nn.Linear(1000, 1000), nn.BatchNorm1d(1000))
    weights = copy.deepcopy(export_weights(module))
    trainer = TorchTrainer(module, lambda module, context: (1, {}), lambda module, context: {})

    tracemalloc.start()  # It traces NumPy's allocations.
    try:
        trainer.fit(weights, FitContext(0, "peer", "site"))
        peak_bytes = tracemalloc.get_traced_memory()[1]
    finally:
        tracemalloc.stop()

    assert peak_bytes < weights["0.weight"].nbytes / 4


def test_evaluate_cannot_change_a_plain_tensor_attribute_in_place():
    module = Network()
    module.temperature = temperature = torch.ones(2)
    module.masks = [temperature, torch.ones(1).expand(3), torch.eye(2).to_sparse()]
    aliased = []

    def evaluate(module, context):
        module.temperature.mul_(0.5)
        aliased.append(module.masks[0] is module.temperature)
        return {}

    run_rounds(module, evaluate)

    assert aliased == [True] * 3
    assert module.temperature is module.masks[0] is temperature
    assert temperature.tolist() == [1.0, 1.0]
