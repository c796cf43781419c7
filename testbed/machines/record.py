"""One machine's record directory. Times are Unix times, so the clocks of the machines must be synchronized.

The runner and all its peers append to one file, with one unbuffered write per event. A killed process
therefore loses no event, and a restarted runner continues the file.
"""

import enum
import time
from pathlib import Path
from typing import NamedTuple, TypeAlias

import msgspec

from hubfleet.audit.checks import RoundClaim, Violation
from hubfleet.errors import ConfigurationError
from testbed.history import Usage
from testbed.network.provider import ByteCount
from testbed.views import RoundView, UpdateView

EVENT_FILE_NAME = "events.jsonl"
COLLECTION_FILE_NAME = "collection.json"
HEARTBEAT_SECONDS = 0.5


class _Event(msgspec.Struct, frozen=True, array_like=True, tag=True, kw_only=True):
    time: float = msgspec.field(default_factory=time.time)


class RunnerStarted(_Event, frozen=True):
    host: str
    core_count: int
    package_directory: str = ""


class Heartbeat(_Event, frozen=True):
    """The last event before a RunnerStarted dates the outage of the machine."""


class PeerExited(_Event, frozen=True):
    description: str


class FaultStarted(_Event, frozen=True):
    fault_index: int
    peers: list[str]
    held_update_count: int | None


class FaultEnded(_Event, frozen=True):
    fault_index: int


class CopiesFound(_Event, frozen=True):
    """The earliest verified model files of a round, when the first peer of this machine reported it."""

    round: int
    write_times: list[float]


class BytesCounted(_Event, frozen=True):
    """The counters of a site's link, when a peer on the machine with its modem first reported the round."""

    site: str
    round: int
    byte_count: ByteCount


class UplinkBusy(_Event, frozen=True):
    """One of the fleet's slowest uplinks was busy for the seconds before time."""

    seconds: float


class HubPlanned(_Event, frozen=True):
    round: int
    hub: str


class Trained(_Event, frozen=True):
    """The seeded trainer returns."""

    peer: str
    base_round: int
    seconds: float


class Submitted(_Event, frozen=True):
    peer: str
    base_round: int
    sample_count: int
    probe: bytes
    """The delta at the probed coordinates. Empty for the seeded trainer, whose deltas can be recomputed."""


class Acknowledged(_Event, frozen=True):
    peer: str
    base_round: int
    sample_count: int
    update_id: str


class Refused(_Event, frozen=True):
    peer: str
    base_round: int
    message: str


class Reported(_Event, frozen=True):
    """A change of the round in a peer's status. The counters run from the start of its process."""

    peer: str
    round: int | None
    model_hash: str | None
    usage: Usage | None
    catch_up_served_bytes: int
    coordinator: str | None = None


class Observation(enum.StrEnum):
    """The milestones that the recorder sees itself, besides those of hubfleet.runtime.milestones."""

    PLAN_RECEIVED = enum.auto()
    HANDED_IN = enum.auto()
    ACKNOWLEDGED = enum.auto()
    DELTA_ANNOUNCED = enum.auto()
    HELD = enum.auto()


class PeerCounters(NamedTuple):
    """From the start of the process."""

    pid: int
    cpu_seconds: float
    run_queue_seconds: float
    sync_seconds: float
    sent_message_count: int


class Reached(_Event, frozen=True):
    """The round of an update or a batch is the one after its base round."""

    peer: str
    milestone: str
    round: int
    counters: PeerCounters
    size: int = 0


class CoreSeconds(NamedTuple):
    busy: float
    idle: float
    stolen: float


class MachineSampled(_Event, frozen=True):
    core_seconds: CoreSeconds
    byte_counts: dict[str, ByteCount]
    """Of the sites whose modem is on this machine."""


class SpeedMeasured(_Event, frozen=True):
    core_bytes_per_second: float
    disk_bytes_per_second: float


Event: TypeAlias = (
    RunnerStarted
    | Heartbeat
    | PeerExited
    | FaultStarted
    | FaultEnded
    | CopiesFound
    | BytesCounted
    | UplinkBusy
    | HubPlanned
    | Trained
    | Submitted
    | Acknowledged
    | Refused
    | Reported
    | Reached
    | MachineSampled
    | SpeedMeasured
)
_DECODER = msgspec.json.Decoder(Event)


class Collection(msgspec.Struct):
    """What the peers of one machine answered at the end of the run."""

    last_round: int
    model_size: int
    time: float = 0.0
    final_states: dict[str, UpdateView | None] = {}
    """Of each update that was acknowledged by then, with a base round below last_round. None: unreadable."""
    rounds: list[RoundView] = []
    model_probes: dict[int, bytes] = {}
    claims: list[RoundClaim] = []
    violations: list[Violation] = []


class EventWriter:
    def __init__(self, record_directory: Path) -> None:
        self._file = (record_directory / EVENT_FILE_NAME).open("ab", buffering=0)

    def write(self, event: Event) -> None:
        # The empty line before RunnerStarted ends a line that an outage left incomplete.
        prefix = b"\n" if isinstance(event, RunnerStarted) else b""
        self._file.write(prefix + msgspec.json.encode(event) + b"\n")

    def close(self) -> None:
        self._file.close()


class EventReader:
    def __init__(self, record_directory: Path) -> None:
        self._path = record_directory / EVENT_FILE_NAME
        self._offset = 0

    def read_new_events(self) -> list[Event]:
        """Return the complete lines since the last call. Only a line that an outage truncated may be invalid."""
        try:
            with self._path.open("rb") as file:
                file.seek(self._offset)
                *lines, _ = file.read().split(b"\n")
        except OSError as error:
            raise ConfigurationError(f"cannot read the record {self._path}: {error.strerror}") from error
        events = []
        for line, next_line in zip(lines, [*lines[1:], b""], strict=False):
            try:
                events += [_DECODER.decode(line)] if line else []
            except msgspec.DecodeError as error:
                if not next_line.startswith(b'["RunnerStarted"'):
                    raise ConfigurationError(
                        f"{self._path} is invalid at byte {self._offset}: {error}"
                    ) from None
            self._offset += len(line) + 1
        return events


def read_collection(record_directory: Path) -> Collection:
    path = record_directory / COLLECTION_FILE_NAME
    try:
        return msgspec.json.decode(path.read_bytes(), type=Collection)
    except (OSError, msgspec.DecodeError) as error:
        raise ConfigurationError(f"cannot read {path}, which `machines collect` writes: {error}") from error
