"""The messages between a peer and its trainer process: a 4-byte length, then MessagePack.

The peer sends Start and receives Ready. Then it sends Fit and receives Fitted, any number of times. Failed
replaces any reply, and is the last. The model and the vector are passed in two memfd files.
"""

from typing import TypeAlias

import msgspec

from hubfleet.aggregation.manifest import Metric
from hubfleet.model.kinds import TensorKinds
from hubfleet.training.trainer import FitContext

LENGTH_SIZE = 4
MAX_REPLY_BYTES = 2**20


class Start(msgspec.Struct, tag=True):
    trainer_spec: str
    name: str
    site: str
    settings_toml: str
    model_header: bytes
    kinds: TensorKinds
    context: FitContext | None = None
    """Of the next fit, if it is known. An adapter may refuse its config."""


class Fit(msgspec.Struct, tag=True):
    context: FitContext


class Ready(msgspec.Struct, tag=True):
    version: str
    warning: str | None = None
    """How the trainer contradicts Start.kinds."""


class Fitted(msgspec.Struct, tag=True):
    sample_count: int = 0
    """0 if the trainer has no new data."""
    metrics: dict[str, Metric] = {}
    error: str | None = None
    """The message of a RoundFailedError."""


class Failed(msgspec.Struct, tag=True):
    error: str


Reply: TypeAlias = Ready | Fitted | Failed


def encode_message(message: Start | Fit | Reply) -> bytes:
    body = msgspec.msgpack.encode(message)
    return len(body).to_bytes(LENGTH_SIZE, "little") + body
