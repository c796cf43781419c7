"""Peer-to-peer federated training through rotating hubs."""

from importlib import import_module
from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from hubfleet.api.client.client import Client, Model
    from hubfleet.errors import HubfleetError
    from hubfleet.training.trainer import FitContext, FitResult, Trainer

__all__ = ["Client", "FitContext", "FitResult", "HubfleetError", "Model", "Trainer"]

_MODULE_BY_NAME = {
    "Client": "hubfleet.api.client.client",
    "Model": "hubfleet.api.client.client",
    "HubfleetError": "hubfleet.errors",
    "FitContext": "hubfleet.training.trainer",
    "FitResult": "hubfleet.training.trainer",
    "Trainer": "hubfleet.training.trainer",
}


def __getattr__(name: str) -> object:
    """Import public names on first use, so that importing the package loads no dependency."""
    if name not in _MODULE_BY_NAME:
        raise AttributeError(f"module {__name__!r} has no attribute {name!r}")
    return getattr(import_module(_MODULE_BY_NAME[name]), name)
