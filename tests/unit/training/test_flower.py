import numpy as np
import pytest

from hubfleet.errors import ConfigurationError
from hubfleet.model.files import decode_file, encode_weights
from hubfleet.training.flower import FlowerTrainer
from hubfleet.training.trainer import FitContext
from tests.unit.training.federation import run_federated_averaging

flwr_client = pytest.importorskip("flwr.client", reason="the flower extra is not installed")

CONTEXT = FitContext(6, "peer", "site")


class FitOnlyClient(flwr_client.NumPyClient):
    def fit(self, parameters, config):
        self.config = config
        assert [len(array) for array in parameters] == list(range(12))
        return [array + 1 for array in parameters], 3, {"loss": 0.5, "train_steps": 2, "device": "cpu"}


@pytest.mark.parametrize("is_wrapped", [False, True])
def test_parameter_order_config_and_metrics(is_wrapped):
    client = FitOnlyClient()
    parameters = [np.zeros(length, np.float32) for length in range(12)]
    trainer = FlowerTrainer(
        client.to_client() if is_wrapped else client, {"epochs": 2}, initial_parameters=parameters
    )
    model, history = run_federated_averaging(encode_weights(trainer.get_initial_weights()), [trainer], 2)
    assert decode_file(model)["parameter_11"].tolist() == [2] * 11
    assert client.config == {"epochs": 2, "server_round": 2}
    assert history[0] == {"train_loss": 0.5, "train_steps": 2}


def test_client_without_samples_skips_the_round():
    assert FlowerTrainer(flwr_client.NumPyClient()).fit({"parameter_0": np.zeros(1)}, CONTEXT) is None


def test_mismatches_give_clear_errors():
    with pytest.raises(ConfigurationError, match="pass initial_parameters"):
        FlowerTrainer(FitOnlyClient()).get_initial_weights()
    with pytest.raises(ConfigurationError, match="'bias' is in only one"):
        FlowerTrainer(FitOnlyClient()).fit({"bias": np.zeros(1)}, CONTEXT)
    with pytest.raises(ConfigurationError, match="1 arrays, expected 2"):
        FlowerTrainer(
            FitOnlyClient(), names=["a", "b"], initial_parameters=[np.zeros(1)]
        ).get_initial_weights()


def test_example_learns():
    from examples.flower_client import create_trainer

    trainers = [create_trainer(f"peer{index}", f"yard{index}", {}) for index in range(4)]
    _, history = run_federated_averaging(encode_weights(trainers[0].get_initial_weights()), trainers, 8)
    assert history[-1]["accuracy"] > history[1]["accuracy"] + 0.3
    assert history[-1]["loss"] < history[1]["loss"]
