"""What a PyTorch module declares in round 0."""

import numpy as np
import pytest

torch = pytest.importorskip("torch")

import safetensors.torch  # noqa: E402
from torch.nn.utils import prune  # noqa: E402

from hubfleet.model.files import decode_file  # noqa: E402
from hubfleet.model.kinds import resolve_kinds  # noqa: E402
from hubfleet.model.ties import View  # noqa: E402
from hubfleet.training.loader import create_initial_model  # noqa: E402
from hubfleet.training.pytorch import TorchTrainer, save_initial_model  # noqa: E402


def create_module():
    torch.manual_seed(0)
    module = torch.nn.ModuleDict(
        {
            "encoder": torch.nn.Linear(8, 4, bias=False),
            "decoder": torch.nn.Linear(4, 8, bias=False),
            "norm": torch.nn.BatchNorm1d(4),
            "head": torch.nn.Linear(4, 2),
        }
    )
    module.decoder.weight = torch.nn.Parameter(module.encoder.weight.data.T)
    prune.identity(module.head, "weight")
    module.register_buffer("ema", torch.zeros(4))
    module.register_buffer("scratch", torch.zeros(4), persistent=False)
    module.register_parameter("mean", torch.nn.Parameter(torch.zeros(4)))
    return module


def create_trainer(name, site, settings):
    return TorchTrainer(create_module(), lambda module, context: None)


def save_and_resolve(module, directory):
    save_initial_model(module, directory / "model")
    return resolve_kinds((directory / "model").read_bytes())


def test_round_0_declares_every_buffer_and_the_transposed_view(tmp_path):
    kinds = save_and_resolve(create_module(), tmp_path)

    assert kinds.statistics == ("ema", "head.weight_mask", "norm.running_mean", "norm.running_var")
    assert kinds.ties == ((View("decoder.weight", strides=(1, 8)), View("encoder.weight")),)
    assert create_initial_model(f"{__name__}:create_trainer", 1) == (tmp_path / "model").read_bytes()
    create_module().load_state_dict(safetensors.torch.load_file(tmp_path / "model"), strict=True)


def test_only_overlapping_views_of_a_storage_are_tied(tmp_path):
    storage, module = torch.arange(40.0), torch.nn.Module()
    views = {"a": storage[:8], "b": storage[8:16].view(2, 4), "c": storage[10:20:3], "d": storage[19]}
    for name, view in (views | {"e": storage[20:30], "empty": storage[9:9]}).items():
        module.register_parameter(name, torch.nn.Parameter(view))
    module.register_buffer("f", storage[25:35])

    kinds = save_and_resolve(module, tmp_path)

    assert kinds.ties == ((View("b"), View("c", 2, (3,)), View("d", 11)), (View("e"), View("f", 5)))
    assert kinds.statistics == ("e", "f")


@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16])
def test_shared_submodule_is_tied_in_any_memory_format(tmp_path, dtype):
    block = torch.nn.Sequential(torch.nn.Conv2d(3, 3, 2, bias=False), torch.nn.BatchNorm2d(3))
    module = torch.nn.Sequential(block, block).to(dtype, memory_format=torch.channels_last)

    kinds = save_and_resolve(module, tmp_path)

    expected = {(f"0.{name}", f"1.{name}") for name in block.state_dict()}
    assert {tuple(view.name for view in tie) for tie in kinds.ties} == expected
    assert len(kinds.statistics) == 4
    weights = decode_file((tmp_path / "model").read_bytes())
    np.testing.assert_array_equal(weights["1.0.weight"].astype("f4"), block[0].weight.detach().float())


def test_frozen_parameter_is_a_statistic_only_by_its_name(tmp_path):
    module = torch.nn.Linear(2, 2).requires_grad_(False)
    module.running_var = torch.nn.Parameter(torch.ones(2), requires_grad=False)
    assert save_and_resolve(module, tmp_path).statistics == ("running_var",)


def test_lazy_module_with_a_sparse_buffer_has_kinds_before_its_first_load():
    module = torch.nn.Sequential(torch.nn.LazyLinear(2), torch.nn.LazyBatchNorm1d())
    module.register_buffer("adjacency", torch.eye(2).to_sparse(), persistent=False)
    kinds = TorchTrainer(module, lambda module, context: None).get_tensor_kinds()
    assert (kinds.statistics, kinds.ties) == (("1.running_mean", "1.running_var"), ())


@pytest.mark.parametrize(
    ("prefix", "convert"), [("net.", torch.Tensor.detach), ("", torch.Tensor.half)], ids=["rename", "copy"]
)
def test_state_dict_hook_does_not_change_the_kinds(tmp_path, prefix, convert):
    def rewrite_state(module, state, *_):
        for name in list(state):
            state[prefix + name] = convert(state.pop(name))

    module = torch.nn.Linear(2, 2)
    module.register_buffer("ema", torch.zeros(2))
    module.register_state_dict_post_hook(rewrite_state)
    assert save_and_resolve(module, tmp_path).statistics == (f"{prefix}ema",)


def test_extra_state_is_a_statistic(tmp_path):
    class Module(torch.nn.Linear):
        def get_extra_state(self):
            return torch.ones(2)

    assert save_and_resolve(torch.nn.Sequential(Module(2, 2)), tmp_path).statistics == ("0._extra_state",)
