import subprocess
import sys

import pytest

from hubfleet.errors import ConfigurationError
from hubfleet.model.files import decode_file
from hubfleet.training.loader import create_initial_model, validate_trainer_spec

MODULE_SOURCE = """
import os
import numpy as np
print("imported")

class Plain:
    def __init__(self, name, site, settings): ...
    def fit(self, weights, context): ...

class Custom(Plain):
    def get_initial_weights(self):
        return {"a": np.arange(3)}

def create_nothing(name, site, settings): ...
def raise_error(name, site, settings): raise OSError("no camera")
def crash(name, site, settings): os._exit(3)
"""


@pytest.fixture(autouse=True)
def write_module(tmp_path, monkeypatch):
    (tmp_path / "user_trainer.py").write_text(MODULE_SOURCE)
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("OPENBLAS_NUM_THREADS", "1")


@pytest.mark.parametrize("spec", ["", "synthetc", "a:", ":b", "dir/file.py:create", "a:b:c", ".a:b"])
def test_malformed_spec_is_refused(spec):
    with pytest.raises(ConfigurationError, match="expected synthetic, noop or MODULE:FACTORY"):
        validate_trainer_spec(spec)


@pytest.mark.parametrize(
    ("spec", "message"),
    [
        ("absent_module:create", "'absent_module' is neither installed nor in the working directory"),
        ("user_trainer:absent", "no callable named 'absent'"),
        ("user_trainer:create_nothing", "NoneType, which has no fit method"),
        ("user_trainer:raise_error", r"OSError: no camera \(.*user_trainer.py:\d+\)"),
        ("user_trainer:crash", "exit code 3"),
    ],
)
def test_broken_factory_gives_a_clear_error(spec, message):
    with pytest.raises(ConfigurationError, match=message):
        create_initial_model(spec, 2000)


def test_custom_trainer_supplies_round_0_from_a_child_process(capfd):
    assert decode_file(create_initial_model("user_trainer:Custom", 2000))["a"].tolist() == [0, 1, 2]
    assert "user_trainer" not in sys.modules
    assert capfd.readouterr() == ("", "imported\n")


def test_synthetic_model_is_the_default():
    assert create_initial_model("user_trainer:Plain", 2000, 1) == create_initial_model("noop", 2000, 1)
    assert create_initial_model("noop", 2000, 1) != create_initial_model("noop", 2000, 2)


def test_runner_imports_no_optional_package():
    script = "import sys, hubfleet.training.runner; print({'torch', 'flwr'} & set(sys.modules))"
    assert subprocess.check_output([sys.executable, "-c", script], text=True) == "set()\n"
