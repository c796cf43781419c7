"""A Flower client whose results depend on the order and the round numbers of its calls."""

import numpy as np
from flwr.client import NumPyClient

from hubfleet.training.flower import FlowerTrainer


class StatefulClient(NumPyClient):
    def __init__(self, index):
        generator = np.random.default_rng(index)
        self.inputs = generator.normal(size=(20 * 3**index, 4))
        self.targets = self.inputs @ [3.0, -2.0, 1.0, index]
        self.validation_count = [7, 0, 3][index]
        self.learning_rate = 0.3

    def get_parameters(self, config):
        return [np.zeros(4)]

    def fit(self, parameters, config):
        self.target_variance = float(self.targets.var())
        gradient = self.inputs.T @ (self.inputs @ parameters[0] - self.targets) / len(self.inputs)
        step = self.learning_rate / config["server_round"] * gradient
        return [parameters[0] - step], len(self.inputs), {}

    def evaluate(self, parameters, config):
        self.learning_rate *= 1 - 0.1 * config["server_round"] ** -0.5
        errors = (self.inputs @ parameters[0] - self.targets)[: self.validation_count]
        loss = float(errors @ errors) / self.validation_count  # Raises for an empty validation set.
        return loss / self.target_variance, self.validation_count, {}


def create_trainer(name, site, settings):
    return FlowerTrainer(StatefulClient(int(name[-1])))
