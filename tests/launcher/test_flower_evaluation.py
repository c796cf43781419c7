"""A Flower client's evaluation has the effect on real peers that it has in Flower."""

import numpy as np
import safetensors.numpy

from tests.launcher.support import parse_json_lines, run_command

TRAINER_SOURCE = """
import numpy as np

from hubfleet.training.flower import FlowerTrainer


class Client:
    def __init__(self, index):
        self.index = index

    def get_parameters(self, config):
        return [np.zeros(4, np.float32)]

    def evaluate(self, parameters, config):
        parameters[0] += 100
        return float(self.index), [1, 1, 8][self.index], {}

    def fit(self, parameters, config):
        return [parameters[0] + 1], [8, 1, 1][self.index], {"loss": float(self.index)}


def create_trainer(name, site, settings):
    return FlowerTrainer(Client(int(name[-1]) if name[-1].isdigit() else 0))
"""


def test_evaluation_changes_no_weight_and_is_weighted_by_its_own_count(tmp_path):
    (tmp_path / "flower_app.py").write_text(TRAINER_SOURCE)
    options = ["--peers", 3, "--sites", 2, "--rounds", 2, "--directory", "fleet", "--json"]

    result = run_command("cluster", "up", "--trainer", "flower_app:create_trainer", *options, cwd=tmp_path)

    summary = parse_json_lines(result)[-1]
    assert summary["update_count"] == 3
    np.testing.assert_allclose([summary["metrics"][name] for name in ("loss", "train_loss")], [1.7, 0.3])
    model_path = next(tmp_path.glob(f"fleet/peers/*/data/*/*-{summary['model_hash']}.safetensors"))
    np.testing.assert_allclose(safetensors.numpy.load_file(model_path)["parameter_0"], 2, rtol=1e-6)
