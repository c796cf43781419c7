"""An ordinary Flower client: softmax regression on generated wheel images. From the repository root:

    hubfleet cluster up --peers 4 --trainer examples.flower_client:create_trainer

Only create_trainer is specific to hubfleet.
"""

import numpy as np
from flwr.client import NumPyClient

from hubfleet.training import wheel_images
from hubfleet.training.flower import FlowerTrainer
from hubfleet.training.seeds import create_generator

IMAGE_SIZE = 16
SAMPLE_COUNT = 1024
BATCH_SIZE = 64
CLASS_COUNT = len(wheel_images.CLASS_NAMES)


def extract_features(images):
    """Bright and dark pixels are separate features, so that a linear model can detect both."""
    pixels = images.reshape(len(images), -1)
    return np.maximum(np.hstack([pixels, -pixels]) - 1, 0)


def predict_probabilities(parameters, features):
    matrix, bias = parameters
    logits = features @ matrix + bias
    exponentials = np.exp(logits - logits.max(axis=1, keepdims=True))
    return exponentials / exponentials.sum(axis=1, keepdims=True)


class WheelClient(NumPyClient):
    def __init__(self, name, site):
        self.name = name
        self.profile = wheel_images.SiteProfile.from_name(site)

    def get_parameters(self, config):
        return [np.zeros((2 * IMAGE_SIZE**2, CLASS_COUNT), np.float32), np.zeros(CLASS_COUNT, np.float32)]

    def fit(self, parameters, config):
        generator = create_generator(self.name, config["server_round"])
        labels = self.profile.draw_labels(SAMPLE_COUNT, generator)
        features = extract_features(self.profile.render_images(labels, IMAGE_SIZE, generator))
        matrix, bias = parameters
        for batch in wheel_images.draw_balanced_indexes(labels, SAMPLE_COUNT, generator).reshape(
            -1, BATCH_SIZE
        ):
            errors = (
                predict_probabilities([matrix, bias], features[batch]) - np.eye(CLASS_COUNT)[labels[batch]]
            )
            matrix = matrix - config["learning_rate"] * features[batch].T @ errors / BATCH_SIZE
            bias = bias - config["learning_rate"] * errors.mean(axis=0)
        return [matrix, bias], SAMPLE_COUNT, {}

    def evaluate(self, parameters, config):
        images, labels = wheel_images.create_test_set(60, IMAGE_SIZE)
        probabilities = predict_probabilities(parameters, extract_features(images))
        loss = float(-np.log(probabilities[np.arange(len(labels)), labels]).mean())
        return loss, len(labels), wheel_images.score_predictions(probabilities.argmax(axis=1), labels)


def create_trainer(name, site, settings):
    config = {"learning_rate": settings.get("learning_rate", 0.5)}
    return FlowerTrainer(WheelClient(name, site), config, names=["matrix", "bias"])
