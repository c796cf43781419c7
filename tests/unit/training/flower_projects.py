"""Writes small Flower apps, and trains them with Flower's own ServerApp or with hubfleet's adapter."""

import copy
import importlib
import sys
import threading
from unittest import mock

import numpy as np
import pytest

pytest.importorskip("flwr", reason="the flower extra is not installed")

from flwr.app import Context, Error, Message, RecordDict
from flwr.supercore.task_identity import TaskIdentity

from hubfleet.model.files import encode_weights
from hubfleet.training.loader import load_trainer
from tests.unit.training.federation import run_federated_averaging

SPEC = "numpy_project:app"
NODE_COUNT, ROUND_COUNT = 3, 4
PROJECT = """
[tool.flwr.app.components]
serverapp = "numpy_project:server_app"
clientapp = "numpy_project:app"

[tool.flwr.app.config]
lr = 0.5
"""
COMMON_SOURCE = f"""
import random, time
import numpy as np
from flwr.app import *
from flwr.client import NumPyClient
from flwr.clientapp import ClientApp
from flwr.common import ndarrays_to_parameters, parameters_to_ndarrays
from flwr.serverapp import ServerApp

ROUND_COUNT, INITIAL_ARRAYS = {ROUND_COUNT}, [np.array([1.0, 2.0]), np.array([-3.0, 5.0])]
received = []
\"\"\"Of each message: the node, the type, the group_id, the config and the model.\"\"\"

def record_message(message, context, call_next):
    content, metadata = message.content, message.metadata
    if content.array_records:
        config = {{key: dict(record) for key, record in content.config_records.items()}}
        model = {{key: array.numpy() for record in content.array_records.values() for key, array in record.items()}}
        received.append((context.node_config["partition-id"], metadata.message_type, metadata.group_id, config, model))
    return call_next(message, context)

def train_arrays(arrays, config, context):
    index = context.node_config["partition-id"]
    np.random.seed(index)  # For the noise of a mod.
    rate = config.get("lr", 0.1) / (1 + config.get("proximal-mu", 0) + config.get("proximal_mu", 0))
    return [array + rate * (3 * index + position - array) for position, array in enumerate(arrays)], 10 * 3**index
"""
MESSAGE_SOURCE = """
from flwr.clientapp.mod import *
from flwr.serverapp.strategy import *

def select_arrays(arrays):
    return arrays

{definitions}

app, server_app = ClientApp(mods=[record_message]), ServerApp()

@app.train(mods=[{mods}])
def train(message, context):
    arrays = message.content["arrays"]
    trained, count = train_arrays(arrays.to_numpy_ndarrays(), message.content["config"], context)
    reply = ArrayRecord(select_arrays(dict(zip(arrays, map(Array, trained)))))
    metrics = MetricRecord({{"num-examples": count, "train_loss": 1.0}})
    return Message(RecordDict({{"arrays": reply, "metrics": metrics}}), reply_to=message)

@app.evaluate()
def evaluate(message, context):
    return Message(RecordDict({{"metrics": MetricRecord({{"num-examples": 5, "accuracy": 0.5}})}}), reply_to=message)

@server_app.main()
def main(grid, context):
    arrays = ArrayRecord(dict(zip(["encoder.weight", "head"], map(Array, INITIAL_ARRAYS))))
    config = ConfigRecord({{"lr": context.run_config["lr"]}})
    strategy = {strategy}
    {start}
"""
LEGACY_SOURCE = """
from flwr.client.mod import *
from flwr.server import Server, ServerAppComponents, ServerConfig, SimpleClientManager
from flwr.server.strategy import *

class Client(NumPyClient):
    def __init__(self, context):
        self.app_context = context

    def get_parameters(self, config):
        return [-array for array in INITIAL_ARRAYS]

    def fit(self, parameters, config):
        return *train_arrays(parameters, config, self.app_context), {{}}

    def evaluate(self, parameters, config):
        return 1.0, 5, {{"accuracy": 0.5}}

{definitions}

def create_components(context):
    options = dict(
        initial_parameters=ndarrays_to_parameters(INITIAL_ARRAYS),
        on_fit_config_fn=lambda number: {{"lr": context.run_config["lr"] / number}},
        min_available_clients=3,
    )
    strategy = {strategy}
    return ServerAppComponents({start}, config=ServerConfig(ROUND_COUNT))

app = ClientApp(lambda context: Client(context).to_client(), mods=[record_message, {mods}])
server_app = ServerApp(server_fn=create_components)
"""
START = (
    "strategy.start(grid, arrays, ROUND_COUNT, train_config=config, evaluate_config=ConfigRecord({'k': 1}))"
)


def create_message_source(strategy="FedAvg()", definitions="", mods="", start=START):
    return MESSAGE_SOURCE.format(strategy=strategy, definitions=definitions, mods=mods, start=start)


def create_legacy_source(strategy="FedAvg(**options)", definitions="", mods="", start="strategy=strategy"):
    return LEGACY_SOURCE.format(strategy=strategy, definitions=definitions, mods=mods, start=start)


def write_project(directory, source):
    (directory / "numpy_project.py").write_text(COMMON_SOURCE + source)
    (directory / "pyproject.toml").write_text(PROJECT)
    sys.modules.pop("numpy_project", None)
    importlib.invalidate_caches()


def load_node(index=0):
    return load_trainer(SPEC, "peer", "site", {"partition-id": index})


def run_flower(module):
    """Run the ServerApp in this process, on a grid that copies each message to the ClientApp."""
    contexts = {
        10 + index: Context(1, 10 + index, {"partition-id": index}, RecordDict(), {"lr": 0.5})
        for index in range(NODE_COUNT)
    }

    def create_reply(message):
        try:
            return module.app(copy.deepcopy(message), contexts[message.metadata.dst_node_id])
        except Exception as error:
            return Message(Error(0, repr(error)), reply_to=message)

    def send_and_receive(messages, timeout=None):
        with lock:  # The clients share NumPy's generator.
            return list(map(create_reply, messages))

    lock = threading.Lock()
    grid = mock.Mock(
        get_node_ids=lambda: list(contexts), run=mock.Mock(run_id=1), send_and_receive=send_and_receive
    )
    with mock.patch.multiple(TaskIdentity, _task_id=1, _run_id=1, _node_id=1):
        module.server_app(grid, Context(1, 1, {}, RecordDict(), {"lr": 0.5}))


def assert_same_messages(round_count=ROUND_COUNT):
    """Each node gets the messages that it gets under Flower, with the same models, and in the same order."""
    trainers = [load_node(index) for index in range(NODE_COUNT)]
    module = sys.modules["numpy_project"]
    run_federated_averaging(encode_weights(trainers[0].get_initial_weights()), trainers, round_count)
    actual = sorted(module.received, key=lambda item: item[0])
    module.received.clear()
    run_flower(module)
    expected = []
    for index in range(NODE_COUNT):
        items = [item for item in module.received if item[0] == index]
        assert [item[1] for item in items].count("train") == round_count
        expected += (
            items[:-1] if items[-1][1] == "evaluate" else items
        )  # A box evaluates before its next fit.

    assert [(*item[:4], list(item[4])) for item in actual] == [
        (*item[:4], list(item[4])) for item in expected
    ]
    for actual_item, expected_item in zip(actual, expected, strict=True):
        np.testing.assert_allclose(
            list(actual_item[4].values()), list(expected_item[4].values()), 1e-9, 1e-12
        )
