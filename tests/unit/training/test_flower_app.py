"""Unchanged Flower apps on real peers compute the models and metrics of their own ServerApp with FedAvg."""

import importlib
import sys
from unittest import mock

import numpy as np
import pytest

pytest.importorskip("flwr", reason="the flower extra is not installed")

from flwr.app import Context, RecordDict
from flwr.supercore.task_identity import TaskIdentity

from hubfleet.errors import ConfigurationError
from hubfleet.model.files import decode_file
from hubfleet.training.loader import load_trainer
from hubfleet.training.trainer import FitContext
from tests.launcher.support import parse_json_lines, run_command

ROUND_COUNT = 4
NODE_COUNT = 3
RUN_CONFIG = {"learning-rate": 0.05, "local.epochs": 2}
PROJECT = """
[tool.flwr.app.components]
serverapp = "{0}:server_app"
clientapp = "{0}:app"

[tool.flwr.app.config]
learning-rate = 0.05
local.epochs = 2
"""
TASK = f"""
import numpy as np
import torch
from flwr.app import ArrayRecord, ConfigRecord, Message, MetricRecord, RecordDict
from flwr.clientapp import ClientApp
from flwr.serverapp import ServerApp

ROUND_COUNT, results = {ROUND_COUNT}, []
torch.set_num_threads(1)  # On a busy machine, its spinning threads take seconds for each step.

def create_net():
    torch.manual_seed(0)
    layers = [torch.nn.Linear(4, 4) for _ in range(5)]  # With over 10 tensors, their keys do not sort as text.
    return torch.nn.Sequential(layers[0], torch.nn.BatchNorm1d(4), *layers[1:])

def compute_loss(net, context):
    index, count = context.node_config["partition-id"], context.node_config["num-partitions"]
    inputs = torch.randn(20 + 30 * index, 4, generator=torch.Generator().manual_seed(index + count))
    return (net(inputs) - inputs.flip(1) - index).square().mean(), len(inputs)

def train_net(net, context, rate):
    # The state outlives the messages, and changes the result.
    calls = context.state.setdefault("calls", ConfigRecord({{"count": 0}}))
    calls["count"] += 1
    optimizer = torch.optim.SGD(net.parameters(), rate / calls["count"])
    for _ in range(context.run_config["local.epochs"]):
        optimizer.zero_grad()
        loss, count = compute_loss(net, context)
        loss.backward()
        optimizer.step()
    return loss.item(), count
"""
MESSAGE_APP = """
from flwr.serverapp.strategy import FedAvg

def add_metric(message, context, call_next):
    reply = call_next(message, context)
    reply.content["metrics"]["round"] = message.content["settings"]["server-round"]
    return reply

app, server_app = ClientApp(mods=[add_metric]), ServerApp()

def load_net(message):
    net = create_net()
    net.load_state_dict(message.content["arrays"].to_torch_state_dict())
    return net

@app.train()
def train(message, context):
    net = load_net(message)
    loss, count = train_net(net, context, message.content["settings"]["lr"])
    content = {"arrays": ArrayRecord(net.state_dict()), "metrics": MetricRecord({"train_loss": loss, "size": count})}
    return Message(RecordDict(content), reply_to=message)

@app.evaluate()
def evaluate(message, context):
    loss, count = compute_loss(load_net(message).eval(), context)
    metrics = {"eval_loss": loss.item() * message.content["settings"]["factor"], "size": count, "list": [1, 2]}
    return Message(RecordDict({"metrics": MetricRecord(metrics)}), reply_to=message)

class Scorer(torch.nn.Module):
    def forward(self, inputs):
        return inputs.mean()

@torch.no_grad()
def evaluate_centrally(server_round, arrays):
    net = create_net()
    net.load_state_dict(arrays.to_torch_state_dict())
    return MetricRecord({"mean": Scorer()(net.eval()(torch.ones(2, 4))).item()})

@server_app.main()
def main(grid, context):
    strategy = FedAvg(weighted_by_key="size", configrecord_key="settings")
    arrays, config = ArrayRecord(create_net().state_dict()), ConfigRecord({"lr": context.run_config["learning-rate"]})
    factor = ConfigRecord({"factor": 2})
    results.append(strategy.start(grid, arrays, ROUND_COUNT, train_config=config, evaluate_config=factor,
                                  evaluate_fn=evaluate_centrally))
    torch.save(results[-1].arrays.to_torch_state_dict(), "final_model.pt")
"""
CLIENT_FN_APP = """
from flwr.client import NumPyClient
from flwr.common import parameters_to_ndarrays
from flwr.server import ServerAppComponents, ServerConfig
from flwr.server.strategy import FedAvg

class Client(NumPyClient):
    def __init__(self, context):
        self.app_context, self.net = context, create_net()

    def get_parameters(self, config):
        return [tensor.numpy() for tensor in self.net.state_dict().values()]

    def load_net(self, parameters):
        self.net.load_state_dict(dict(zip(self.net.state_dict(), map(torch.tensor, parameters))))
        return self.net

    def fit(self, parameters, config):
        _, count = train_net(self.load_net(parameters), self.app_context, config["lr"])
        return self.get_parameters({}), count, {}

    def evaluate(self, parameters, config):
        loss, count = compute_loss(self.load_net(parameters).eval(), self.app_context)
        return loss.item(), count, {}

class RecordingFedAvg(FedAvg):
    def aggregate_fit(self, *arguments):
        parameters, metrics = super().aggregate_fit(*arguments)
        results.append({"arrays": parameters_to_ndarrays(parameters)})
        return parameters, metrics

    def aggregate_evaluate(self, *arguments):
        results[-1]["loss"] = super().aggregate_evaluate(*arguments)[0]
        return results[-1]["loss"], {}

def server_fn(context):
    rate = context.run_config["learning-rate"]
    strategy = RecordingFedAvg(min_available_clients=3, on_fit_config_fn=lambda number: {"lr": rate * number})
    return ServerAppComponents(strategy=strategy, config=ServerConfig(ROUND_COUNT))

app, server_app = ClientApp(lambda context: Client(context).to_client()), ServerApp(server_fn=server_fn)
"""


@pytest.fixture
def write_app(tmp_path, monkeypatch):
    pytest.importorskip("torch")
    monkeypatch.chdir(tmp_path)
    monkeypatch.syspath_prepend(tmp_path)

    def write(source):
        (tmp_path / "flower_project.py").write_text(TASK + source)
        (tmp_path / "pyproject.toml").write_text(PROJECT.format("flower_project"))
        importlib.invalidate_caches()
        return importlib.import_module("flower_project")

    yield write
    sys.modules.pop("flower_project", None)


def run_flower(module):
    """Run the ServerApp, on a grid that calls the ClientApp in this process."""
    node_configs = ({"partition-id": index, "num-partitions": NODE_COUNT} for index in range(NODE_COUNT))
    contexts = {
        10 + index: Context(1, 10 + index, item, RecordDict(), RUN_CONFIG)
        for index, item in enumerate(node_configs)
    }
    grid = mock.Mock(get_node_ids=lambda: list(contexts), run=mock.Mock(run_id=1))
    grid.send_and_receive = lambda messages, timeout=None: [
        module.app(message, contexts[message.metadata.dst_node_id]) for message in messages
    ]
    with mock.patch.multiple(TaskIdentity, _task_id=1, _run_id=1, _node_id=1):
        module.server_app(grid, Context(1, 1, {}, RecordDict(), RUN_CONFIG))
    return module.results


def run_fleet(tmp_path):
    """Return the last model, and the metrics by round."""
    options = [
        "--peers",
        NODE_COUNT,
        "--sites",
        2,
        "--rounds",
        ROUND_COUNT,
        "--directory",
        tmp_path / "fleet",
        "--json",
    ]
    rounds = parse_json_lines(
        run_command("cluster", "up", "--trainer", "flower_project:app", *options, cwd=tmp_path)
    )
    assert [line["update_count"] for line in rounds] == [NODE_COUNT] * ROUND_COUNT
    path = next(tmp_path.glob(f"fleet/peers/*/data/*/*-{rounds[-1]['model_hash']}.safetensors"))
    return decode_file(path.read_bytes()), {line["round"]: line["metrics"] for line in rounds}


def test_message_api_app_has_the_results_of_its_server_app(write_app, tmp_path):
    (result,) = run_flower(write_app(MESSAGE_APP))
    weights, metrics = run_fleet(tmp_path)

    assert weights.keys() == result.arrays.keys()
    for name, array in result.arrays.items():
        if "num_batches" not in name:  # Flower averages it as a float, which its clients then truncate.
            np.testing.assert_allclose(weights[name], array.numpy(), rtol=1e-4, atol=1e-6)
    for number in range(2, ROUND_COUNT + 1):
        expected = {
            "train_loss": result.train_metrics_clientapp[number]["train_loss"],
            "eval_loss": result.evaluate_metrics_clientapp[number - 1]["eval_loss"],
        }
        assert metrics[number] == pytest.approx(
            expected | {"train_round": number, "round": number - 1}, rel=1e-5
        )


def test_client_fn_app_has_the_results_of_its_server_app(write_app, tmp_path):
    results = run_flower(write_app(CLIENT_FN_APP))
    weights, metrics = run_fleet(tmp_path)

    for index, array in enumerate(results[-1]["arrays"]):
        if array.ndim:
            np.testing.assert_allclose(weights[f"parameter_{index}"], array, rtol=1e-4, atol=1e-6)
    losses = [metrics[number]["loss"] for number in range(2, ROUND_COUNT + 1)]
    assert losses == pytest.approx([item["loss"] for item in results[:-1]], rel=1e-5)


@pytest.mark.parametrize("source", [MESSAGE_APP, CLIENT_FN_APP], ids=["message API", "client_fn"])
def test_fleet_config_overrides_the_run_config_but_not_the_config_of_the_messages(write_app, source):
    write_app(source)
    trainer = load_trainer("flower_project:app", "peer", "site", {"partition-id": 2})
    weights = trainer.get_initial_weights()
    name = next(iter(weights))

    for config, is_changed in (({}, True), ({"learning-rate": 0.0}, False), ({"lr": 0.0}, True), ({}, True)):
        result = trainer.fit(dict(weights), FitContext(0, "peer", "site", config))
        assert (result.sample_count, bool((result.weights[name] != weights[name]).any())) == (80, is_changed)


def test_mismatches_give_clear_errors(write_app, tmp_path):
    write_app(MESSAGE_APP)
    weights = load_trainer("flower_project:app", "peer", "site", {}).get_initial_weights()
    trainer = load_trainer("flower_project:app", "peer", "site", {})
    with pytest.raises(ConfigurationError, match="'other' is in only one of the fleet's model and the app's"):
        trainer.fit({**weights, "other": np.zeros(1)}, FitContext(0, "peer", "site"))

    (tmp_path / "pyproject.toml").write_text(PROJECT.replace("serverapp", "# serverapp"))
    with pytest.raises(ConfigurationError, match="has no serverapp"):
        load_trainer("flower_project:app", "peer", "site", {})
