"""The messages that a Flower ServerApp sends in each round, without their model.

The ServerApp runs in a child process, so that its random seeds and other global state do not reach the ClientApp. Its
strategy builds the messages without any reply, which is all that a box can do. flower_strategies.py decides whether
Flower would send the same ones.
"""

import copy
import subprocess
from collections.abc import Callable
from dataclasses import dataclass
from multiprocessing import Pipe
from typing import Any

from flwr import app as flower
from flwr.supercore.differential_privacy import compute_clip_model_update

from hubfleet.errors import ConfigurationError
from hubfleet.model.header import Array
from hubfleet.training.loader import build_child_command

METRICS_KEY = "metrics"
"""The check of the ServerApp relies on a reply having no arrays under this key."""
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
    first_round: int = 0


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


def create_template(message_type: str, group_id: str, content: flower.RecordDict) -> MessageTemplate:
    records = {
        key: None if key in content.array_records else (type(record), copy.deepcopy(dict(record)))
        for key, record in content.items()
    }
    return MessageTemplate(message_type, group_id, records)


def clip_update(trained: list[Array], base: list[Array], clipping_norm: float | None) -> list[Array]:
    """Apply Flower's server-side fixed clipping, which depends on no other update."""
    if clipping_norm is not None:
        compute_clip_model_update(trained := list(trained), base, clipping_norm)
    return trained


def create_schedule(
    request: ServerRequest, get_parameters: Callable[[], flower.RecordDict | None], is_new_config: bool
) -> Schedule:
    """Raises ConfigurationError if the app is refused.

    The code before the first round may do anything, such as draw a seed. So it runs twice for each run_config.
    """
    try:
        earlier_rounds = _run_server_process(request, get_parameters).rounds if is_new_config else {}
        schedule = _run_server_process(request, get_parameters)
        for number, earlier in earlier_rounds.items():
            later = schedule.rounds[number]
            for expected, actual in ((earlier.train, later.train), (earlier.evaluate, later.evaluate)):
                if str(expected) != str(actual):
                    raise ConfigurationError(
                        "its messages depend on chance or the time, so the boxes would get different ones: "
                        f"round {number} has {expected} in one run, and {actual} in another"
                    )
    except ConfigurationError as error:
        raise ConfigurationError(f"the serverapp {request.server_spec} is refused: {error}") from None
    return schedule


def _run_server_process(
    request: ServerRequest, get_parameters: Callable[[], flower.RecordDict | None]
) -> Schedule:
    connection, child_connection = Pipe()
    command = build_child_command("hubfleet.training.flower_server", child_connection.fileno())
    with child_connection:
        process = subprocess.Popen(command, stdout=2, pass_fds=[child_connection.fileno()])
    with process, connection:
        try:
            connection.send(request)
            while isinstance(result := connection.recv(), ParametersRequest):
                connection.send(get_parameters())
        except (EOFError, ConnectionError):
            result = ConfigurationError(f"its process has exited with code {process.wait()}")
        finally:
            process.kill()
    if isinstance(result, ConfigurationError):
        raise result
    assert isinstance(result, Schedule)
    return result
