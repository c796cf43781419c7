"""The messages that a Flower ServerApp sends in each round, without their model.

The ServerApp runs in a child process, so that its random seeds and other global state do not reach the ClientApp. It
runs twice. flower_probe.py checks it against synthetic replies, and flower_server.py then has its strategy build the
messages without any reply, which is all that a box can do. Both runs must send the same messages.
"""

import copy
import subprocess
import tempfile
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from multiprocessing import Pipe
from typing import Any

from flwr import app as flower
from flwr.supercore.differential_privacy import compute_clip_model_update

from hubfleet.errors import ConfigurationError
from hubfleet.model.header import Array
from hubfleet.training.loader import build_child_command

SCHEDULE_ROUND_COUNT = 256
"""The fewest rounds that one run of the ServerApp prepares. A later run has more to replay, and prepares more."""


@dataclass(frozen=True)
class MessageTemplate:
    message_type: str
    group_id: str
    records: dict[str, tuple[type, dict[str, Any]] | None]
    """The class and the items of each record. None stands for the model."""

    def create_content(self, model: flower.ArrayRecord) -> flower.RecordDict:
        records = copy.deepcopy(self.records)
        return flower.RecordDict({key: item[0](item[1]) if item else model for key, item in records.items()})

    def __str__(self) -> str:
        items = {key: item[1] for key, item in self.records.items() if item}
        return f"{self.message_type} with {items}" + (f" in group {self.group_id}" if self.group_id else "")


@dataclass
class RoundMessages:
    train: MessageTemplate | None = None
    evaluate: MessageTemplate | None = None
    error: str | None = None
    """Why the strategy has no valid messages for this round, and so for none after it."""


@dataclass(frozen=True)
class ServerRequest:
    server_spec: str
    run_config: dict[str, Any]
    probed_rounds: list[RoundMessages] | None = None
    """From round 1. None asks for the probe, which returns them. Otherwise the result is a Schedule."""
    first_round: int = 0
    has_optional_metrics: bool = True
    """Of the probe's replies. If the strategy fails on one, the child returns a request without them."""


@dataclass
class Schedule:
    rounds: dict[int, RoundMessages]
    initial_arrays: flower.ArrayRecord | None
    """None if the server asks a client for round 0."""
    weight_key: str
    clipping_norm: float | None
    """The bound that the strategy applies to each update."""


class ParametersRequest:
    """The child needs the content of the ClientApp's reply to get_parameters, or None."""


def create_template(messages: Iterable[tuple[str, str, flower.RecordDict]]) -> MessageTemplate | None:
    """Each message is its type, group_id and content. Raises ConfigurationError unless all are equal."""
    templates = {}
    for message_type, group_id, content in messages:
        if len(content.array_records) != 1:
            raise ConfigurationError(
                f"its {message_type} message has {len(content.array_records)} ArrayRecords, expected only the model"
            )
        records = {
            key: None if key in content.array_records else (type(record), copy.deepcopy(dict(record)))
            for key, record in content.items()
        }
        template = MessageTemplate(message_type, group_id, records)
        templates[str(template)] = template
    if len(templates) > 1:
        raise ConfigurationError("its messages differ between nodes: " + ", and ".join(sorted(templates)[:2]))
    return next(iter(templates.values()), None)


def clip_update(trained: list[Array], base: list[Array], clipping_norm: float | None) -> list[Array]:
    """Apply Flower's server-side fixed clipping, which depends on no other update."""
    if clipping_norm is not None:
        compute_clip_model_update(trained := list(trained), base, clipping_norm)
    return trained


def run_server_process(request: ServerRequest, get_parameters: Callable[[], flower.RecordDict | None]) -> Any:
    """Return the result of request. Raises ConfigurationError if the app is refused."""
    connection, child_connection = Pipe()
    directory = tempfile.TemporaryDirectory(prefix="hubfleet-")
    command = build_child_command(
        "hubfleet.training.flower_server", child_connection.fileno(), directory.name
    )
    with child_connection:
        process = subprocess.Popen(command, stdout=2, pass_fds=[child_connection.fileno()])
    with directory, process, connection:
        try:
            connection.send(request)
            while isinstance(result := connection.recv(), ParametersRequest):
                connection.send(get_parameters())
        except (EOFError, ConnectionError):
            result = ConfigurationError(f"its process has exited with code {process.wait()}")
        finally:
            process.kill()
    if isinstance(result, ServerRequest):
        return run_server_process(result, get_parameters)
    if isinstance(result, ConfigurationError):
        raise ConfigurationError(f"the serverapp {request.server_spec} is refused: {result}")
    return result
