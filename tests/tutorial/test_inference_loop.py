"""Runs the inference loop of docs/training.md beside real peers."""

import time

import pytest
import safetensors.numpy

from tests.launcher.support import TIMEOUT_SECONDS
from tests.manual.examples import read_example, run_example_fleet

torch = pytest.importorskip("torch")


class LoopEndedError(Exception):
    pass


def test_loop_follows_the_training_and_then_a_pin(tmp_path, monkeypatch):
    module, biases = torch.nn.Module(), []
    module.register_buffer("bias", torch.full((2,), -1.0))
    code = read_example("docs/training.md", "run_inference").replace("north-1/", "fleet/peers/south-2/")

    with run_example_fleet(tmp_path, monkeypatch) as fleet:
        deadline = time.monotonic() + 2 * TIMEOUT_SECONDS

        def run_inference(module):
            assert time.monotonic() < deadline, biases
            time.sleep(0.01)
            if (bias := module.bias.tolist()) not in biases[-1:]:
                biases.append(bias)
                if len(biases) == 3:
                    fleet.run_script("hubfleet model pin 0")
                elif len(biases) > 3 and bias == [0, 0]:
                    raise LoopEndedError

        # A new box has no file at first.
        (fleet.get_peer_directory("south-2") / "data" / "model.safetensors").unlink(missing_ok=True)
        with pytest.raises(LoopEndedError):
            exec(code, {"module": module, "run_inference": run_inference})

        client = fleet.clients["north-1"]
        models = map(client.get_model_file, range(client.get_status().round + 1))
        committed_biases = [safetensors.numpy.load(model)["bias"].tolist() for model in models]

    assert all(bias in committed_biases for bias in biases)
    assert biases[:-1] == sorted(biases[:-1])
