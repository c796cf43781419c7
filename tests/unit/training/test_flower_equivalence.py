"""Real peers compute the models and losses of Flower's own server with FedAvg."""

from pathlib import Path

import numpy as np
import pytest

pytest.importorskip("flwr", reason="the flower extra is not installed")

from flwr.common import parameters_to_ndarrays
from flwr.server import Server, SimpleClientManager
from flwr.server.client_proxy import ClientProxy
from flwr.server.strategy import FedAvg

from hubfleet.model.files import decode_file
from tests.launcher.support import parse_json_lines, run_command
from tests.unit.training import stateful_flower_client

ROUND_COUNT = 6


class InProcessProxy(ClientProxy):
    get_properties = reconnect = None

    def __init__(self, index):
        super().__init__(str(index))
        self.client = stateful_flower_client.StatefulClient(index).to_client()

    def get_parameters(self, ins, timeout, group_id):
        return self.client.get_parameters(ins)

    def fit(self, ins, timeout, group_id):
        return self.client.fit(ins)

    def evaluate(self, ins, timeout, group_id):
        return self.client.evaluate(ins)


def create_config(server_round):
    return {"server_round": server_round}


def test_fleet_has_the_model_and_losses_of_a_flower_server(tmp_path):
    manager = SimpleClientManager()
    for index in range(3):
        manager.register(InProcessProxy(index))
    strategy = FedAvg(on_fit_config_fn=create_config, on_evaluate_config_fn=create_config)
    server = Server(client_manager=manager, strategy=strategy)
    history, _ = server.fit(ROUND_COUNT, None)

    trainer_spec = f"{stateful_flower_client.__name__}:create_trainer"
    options = ["--peers", 3, "--sites", 2, "--rounds", ROUND_COUNT, "--directory", tmp_path, "--json"]
    result = run_command("cluster", "up", "--trainer", trainer_spec, *options, cwd=Path(__file__).parents[3])

    rounds = parse_json_lines(result)
    assert [line["update_count"] for line in rounds] == [3] * ROUND_COUNT
    model_path = next(tmp_path.glob(f"peers/*/data/*/*-{rounds[-1]['model_hash']}.safetensors"))
    (expected_weights,) = parameters_to_ndarrays(server.parameters)
    np.testing.assert_allclose(decode_file(model_path.read_bytes())["parameter_0"], expected_weights, 1e-12)
    # A round's record has the metrics of the model that its updates started from.
    losses = {line["round"] - 1: line["metrics"]["loss"] for line in rounds if line["metrics"]}
    assert losses == pytest.approx(dict(history.losses_distributed[:-1]), rel=1e-6)
