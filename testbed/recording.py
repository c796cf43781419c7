"""Records events inside each peer process, and derives update latencies from them afterwards.

A peer appends one line per update and one per round, so the measurement adds no request and no message.
Times are CLOCK_MONOTONIC, which all processes and network namespaces of one machine share.
"""

import time
from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field
from pathlib import Path

import msgspec
import numpy as np
import psutil

from hubfleet.peer.peer import Peer
from hubfleet.provisioning.peer_directory import PeerDirectory
from hubfleet.service.process import run_peer
from testbed.views import RoundView
from testbed.workload import TRAINER_SPEC, register_trainer


class SubmitEvent(msgspec.Struct, tag="submit"):
    time: float
    base_round: int
    training_seconds: float | None = None


class RoundEvent(msgspec.Struct, tag="round"):
    """The peer holds this committed round. The counters run from the start of its process."""

    time: float
    round: int
    model_hash: str
    cpu_seconds: float
    sent_bytes: int
    received_bytes: int
    sent_message_count: int


class EventRecorder:
    """A PeerObserver that appends to path. The file continues across restarts of the peer."""

    def __init__(self, path: Path) -> None:
        self._file = path.open("ab", buffering=0)

    def on_submit(self, base_round: int, training_seconds: float | None = None) -> None:
        self._write_event(SubmitEvent(time.monotonic(), base_round, training_seconds))

    async def run(self, peer: Peer) -> None:
        round_number, traffic = -1, peer.components.context.messenger.counters
        while True:
            await peer.wait_for_round(round_number + 1)
            now, status = time.monotonic(), peer.get_status()
            assert status.round is not None and status.model_hash is not None
            round_number = status.round
            self._write_event(
                RoundEvent(
                    now,
                    round_number,
                    status.model_hash,
                    time.process_time(),
                    traffic.sent_bytes,
                    traffic.received_bytes,
                    traffic.sent_message_count,
                )
            )

    def _write_event(self, event: SubmitEvent | RoundEvent) -> None:
        self._file.write(msgspec.json.encode(event) + b"\n")


def run_recorded_peer(peer_directory: Path, seed: int, event_directory: Path) -> None:
    """Run a peer with the seeded workload, and record its events in event_directory/NAME.jsonl."""
    register_trainer()
    recorder = EventRecorder(event_directory / f"{PeerDirectory(peer_directory).config.name}.jsonl")
    run_peer(peer_directory, TRAINER_SPEC, trainer_settings={"seed": seed}, observer=recorder)


@dataclass(frozen=True)
class PeerTimeline:
    submit_times: dict[int, float]
    """When the update for each base round was first handed in."""
    round_events: list[RoundEvent]
    training_seconds: dict[int, float | None] = field(default_factory=dict)
    """By base round, if the trainer recorded it."""

    def get_arrival(self, round_number: int) -> RoundEvent:
        """Return the first event at round_number or later, since a peer that catches up skips rounds."""
        for event in self.round_events:
            if event.round >= round_number:
                return event
        raise LookupError(f"the peer never held round {round_number}")


def read_timelines(event_directory: Path) -> dict[str, PeerTimeline]:
    """Return the timeline of each peer by name."""
    decoder = msgspec.json.Decoder(SubmitEvent | RoundEvent)
    timelines = {}
    for path in sorted(event_directory.glob("*.jsonl")):
        timeline = timelines[path.stem] = PeerTimeline({}, [])
        for event in decoder.decode_lines(path.read_bytes()):
            if isinstance(event, SubmitEvent):
                timeline.submit_times.setdefault(event.base_round, event.time)
                timeline.training_seconds.setdefault(event.base_round, event.training_seconds)
            else:
                timeline.round_events.append(event)
    return timelines


def compute_latencies(
    timelines: Mapping[str, PeerTimeline], views: Iterable[RoundView]
) -> dict[str, list[float]]:
    """Return, by peer, the seconds from handing in each update of views until holding the round with it."""
    latencies: dict[str, list[float]] = {}
    for view in views:
        for update in view.updates:
            timeline = timelines[update.peer]
            seconds = timeline.get_arrival(view.round).time - timeline.submit_times[update.base_round]
            latencies.setdefault(update.peer, []).append(seconds)
    return latencies


def summarize_latencies(
    latencies: Mapping[str, list[float]], sites: Mapping[str, str]
) -> dict[str, float | str]:
    """sites maps each peer to its site. The worst site is the one with the highest median."""
    by_site: dict[str, list[float]] = {}
    for peer, values in latencies.items():
        by_site.setdefault(sites[peer], []).extend(values)
    if not by_site:
        raise ValueError("no update was included, so there is no latency")
    worst_site = max(by_site, key=lambda site: float(np.median(by_site[site])))
    p50, p99, maximum = np.percentile(np.concatenate(list(by_site.values())), [50, 99, 100])
    return {
        "p50": round(float(p50), 4),
        "p99": round(float(p99), 4),
        "max": round(float(maximum), 4),
        "worst_site": worst_site,
        "worst_site_p50": round(float(np.median(by_site[worst_site])), 4),
    }


def measure_pss_bytes(pid: int) -> int:
    """Return the proportional set size, which divides each shared page between its processes."""
    return int(psutil.Process(pid).memory_full_info().pss)
