"""Resolves a trainer spec: `synthetic`, `noop` or MODULE:FACTORY, where FACTORY may also be a Flower ClientApp.

A user's module is imported only in child processes, never in a peer or in the launcher that forks peers.
"""

import hashlib
import importlib
import importlib.machinery
import importlib.metadata
import importlib.util
import os
import subprocess
import sys
import tempfile
from collections.abc import Mapping
from contextlib import suppress
from pathlib import Path
from typing import Any, cast

from hubfleet.errors import ConfigurationError
from hubfleet.model.files import encode_weights, validate_model
from hubfleet.model.layout import Layout
from hubfleet.runtime.process_tree import kill_session
from hubfleet.training.noop import NoopTrainer
from hubfleet.training.synthetic import SyntheticTrainer, create_initial_weights
from hubfleet.training.trainer import FitContext, Trainer, TrainerFactory

BUILT_IN_FACTORIES: dict[str, TrainerFactory] = {"synthetic": SyntheticTrainer, "noop": NoopTrainer}
START_TIMEOUT_SECONDS = 300
INITIAL_MODEL_FILE = "model"
INITIAL_ERROR_FILE = "error"


def validate_trainer_spec(spec: str) -> None:
    """Raise ConfigurationError if spec is malformed or its top-level module is missing. Runs no user code."""
    if spec in BUILT_IN_FACTORIES:
        return
    module_name, _, factory_name = spec.partition(":")
    if not all(part.isidentifier() for part in (*module_name.split("."), factory_name)):
        raise ConfigurationError(
            f"trainer {spec!r} is invalid: expected synthetic, noop or MODULE:FACTORY, "
            "such as my_trainer:create_trainer for the file my_trainer.py"
        )
    package = module_name.partition(".")[0]
    if not (importlib.machinery.PathFinder.find_spec(package, [os.getcwd()]) or _is_installed(package)):
        raise ConfigurationError(
            f"trainer {spec!r}: module {package!r} is neither installed "
            f"nor in the working directory {os.getcwd()}"
        )


def _is_installed(package: str) -> bool:
    return package in sys.modules or importlib.util.find_spec(package) is not None


def load_trainer(
    spec: str,
    name: str,
    site: str,
    settings: Mapping[str, Any],
    layout: Layout | None = None,
    context: FitContext | None = None,
) -> Trainer:
    """Import the factory of spec into this process, and call it. Errors of the user's code propagate.

    A Flower app is checked for the fleet's layout and the config of context, where they are given.
    """
    validate_trainer_spec(spec)
    if spec in BUILT_IN_FACTORIES:
        return BUILT_IN_FACTORIES[spec](name, site, settings)
    module_name, _, factory_name = spec.partition(":")
    if os.getcwd() not in sys.path:
        sys.path.insert(0, os.getcwd())
    factory = getattr(importlib.import_module(module_name), factory_name, None)
    if any(
        base.__name__ == "ClientApp" and base.__module__.startswith("flwr.") for base in type(factory).__mro__
    ):
        from hubfleet.training.flower_app import FlowerAppTrainer

        return FlowerAppTrainer(factory, settings, layout, context)
    if not callable(factory):
        raise ConfigurationError(f"module {module_name!r} has no callable named {factory_name!r}")
    trainer = factory(name, site, settings)
    if not callable(getattr(trainer, "fit", None)):
        raise ConfigurationError(f"{spec} returned a {type(trainer).__name__}, which has no fit method")
    return cast(Trainer, trainer)


def get_trainer_version(spec: str) -> str:
    """Return the __version__ of the loaded package of spec, that of its distribution, or its module's SHA-256."""
    module_name = spec.partition(":")[0]
    package = module_name.partition(".")[0]
    with suppress(AttributeError, KeyError):
        return str(sys.modules[package].__version__)
    with suppress(KeyError):
        return importlib.metadata.version(importlib.metadata.packages_distributions()[package][0])
    with suppress(AttributeError, KeyError, OSError):
        return hashlib.sha256(Path(str(sys.modules[module_name].__file__)).read_bytes()).hexdigest()[:8]
    return ""


def build_child_command(module_name: str, *arguments: str | int) -> list[str]:
    """-P keeps files in the working directory from shadowing the modules that hubfleet imports."""
    return [sys.executable, "-P", "-u", "-m", module_name, *map(str, arguments)]


def create_initial_model(
    trainer_spec: str, parameter_count: int, seed: int = 0, name: str = "peer0", site: str = "yard000"
) -> bytes:
    """Return round 0: the trainer's get_initial_weights() if it has that method, else the synthetic model.

    A custom trainer is created for the peer name in site, with empty settings. Raises ConfigurationError.
    """
    validate_trainer_spec(trainer_spec)
    if trainer_spec not in BUILT_IN_FACTORIES and (model := _read_custom_model(trainer_spec, name, site)):
        validate_model(model)
        return model
    if parameter_count < 1:
        raise ConfigurationError(f"parameter_count is {parameter_count}, expected at least 1")
    return encode_weights(create_initial_weights(parameter_count, seed))


def _read_custom_model(spec: str, name: str, site: str) -> bytes:
    with tempfile.TemporaryDirectory(prefix="hubfleet-") as directory:
        command = build_child_command(
            "hubfleet.training.initial_weights", os.getpid(), spec, name, site, directory
        )
        # The user's prints go to stderr, since stdout may carry JSON.
        with subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=2, start_new_session=True) as process:
            try:
                exit_code = process.wait(START_TIMEOUT_SECONDS)
            except subprocess.TimeoutExpired:
                raise ConfigurationError(
                    f"trainer {spec!r} cannot be created within {START_TIMEOUT_SECONDS} s"
                ) from None
            finally:
                kill_session(process.pid)
        model_path, error_path = Path(directory, INITIAL_MODEL_FILE), Path(directory, INITIAL_ERROR_FILE)
        if exit_code or not model_path.exists():
            cause = error_path.read_text("utf-8") if error_path.exists() else f"exit code {exit_code}"
            raise ConfigurationError(f"trainer {spec!r} cannot be created: {cause}")
        return model_path.read_bytes()
