"""Observers of a running simulation: load, elections and the arrival of rounds."""

import asyncio
import bisect
import math
import statistics
from collections import Counter, defaultdict
from collections.abc import Iterator, Mapping
from contextlib import contextmanager
from functools import partial
from operator import attrgetter
from typing import Any
from unittest import mock

import msgspec
import numpy as np

from benchmarks.scale.results import ElectionResult, Usage
from hubfleet.overlay.election import Election
from hubfleet.runtime.buffers import Buffer
from hubfleet.transport.channel import Envelope
from simulator import Host, Simulation, store
from simulator.connection import FRAME_OVERHEAD_BYTES

ELECTION_WINDOW_HEARTBEATS = 5
"""Shorter than the first refresh, after which cycles follow link changes and not the election."""


class LoadMeter:
    """Reads the network's counters, and counts the bytes that each peer writes."""

    def __init__(self, simulation: Simulation) -> None:
        self.message_types: dict[str, list[Any]] = defaultdict(lambda: [0, 0.0, 0, 0.0])
        self._simulation = simulation
        self._vector_bytes = [0] * len(simulation.hosts)
        self._metadata_bytes = [0] * len(simulation.hosts)
        self._peak_rate = 0.0
        self._decoder = msgspec.msgpack.Decoder(Envelope)
        for host in simulation.hosts:
            host.disk.on_write = partial(self._count_write, host.id)
        self._sample_rate(self.count_handled_messages())

    def count_message_types(self) -> None:
        self._simulation.network.taps.append(self._count_frame)

    def count_handled_messages(self) -> np.ndarray:
        return self._read_ports("sent.message_count") + self._read_ports("received.message_count")

    def pop_peak_rate(self) -> float:
        """Return the most messages that any peer sent and received in one second since the last call."""
        peak_rate, self._peak_rate = self._peak_rate, 0.0
        return peak_rate

    def read_usage(self) -> np.ndarray:
        """Return one row per field of Usage, and one column per peer."""
        columns = {
            "wan_sent_bytes": self._read_ports("wan_sent.byte_count"),
            "wan_received_bytes": self._read_ports("wan_received.byte_count"),
            "wan_message_count": self._read_ports("wan_sent.message_count")
            + self._read_ports("wan_received.message_count"),
            "sent_message_count": self._read_ports("sent.message_count"),
            "vector_written_bytes": np.array(self._vector_bytes) * self._simulation.config.byte_scale,
            "metadata_written_bytes": np.array(self._metadata_bytes),
        }
        return np.array([columns[name] for name in Usage.__struct_fields__])

    def _read_ports(self, attribute: str) -> np.ndarray:
        return np.fromiter(map(attrgetter(attribute), self._simulation.network.peer_ports), float)

    def _sample_rate(self, previous_counts: np.ndarray) -> None:
        counts = self.count_handled_messages()
        self._peak_rate = max(self._peak_rate, float((counts - previous_counts).max()))
        self._simulation.scheduler.call_later(1.0, self._sample_rate, counts)

    def _count_write(self, peer_id: int, path: str, size: int) -> None:
        is_metadata = store.STATE_PATH in path or ".record" in path
        (self._metadata_bytes if is_metadata else self._vector_bytes)[peer_id] += size

    def _count_frame(self, source_id: int, destination_id: int, header: bytes, payload: Buffer) -> None:
        config, envelope = self._simulation.config, self._decoder.decode(header)
        name = envelope.type_name or envelope.kind.name.lower()
        totals = self.message_types[f"{name} with payload" if len(payload) else name]
        size = FRAME_OVERHEAD_BYTES + len(header) + len(payload) * config.byte_scale
        totals[0] += 1
        totals[1] += size
        if config.site_indexes[source_id] != config.site_indexes[destination_id]:
            totals[2] += 1
            totals[3] += size


class ElectionMeter:
    def __init__(self, simulation: Simulation) -> None:
        self.results: list[ElectionResult] = []
        self._simulation = simulation
        self._elections: dict[tuple[int, int], dict[object, list[Any]]] = defaultdict(dict)
        """For each round, attempt and process: start time, seconds and cycles to the last change, top hub."""

    @contextmanager
    def observe_cycles(self) -> Iterator[None]:
        run_cycle = Election.run_cycle
        window = ELECTION_WINDOW_HEARTBEATS * self._simulation.settings.heartbeat_interval

        def run_observed_cycle(election: Election, *arguments: Any) -> bool:
            has_changed, now = run_cycle(election, *arguments), self._simulation.now
            peers = self._elections[election.round, election.attempt]
            entry = peers.setdefault(asyncio.get_running_loop(), [now, 0.0, 0, None])
            if has_changed and now - entry[0] < window:
                entry[1:] = now - entry[0], election.cycle_count, next(iter(election.hubs), None)
            return has_changed

        with mock.patch.object(Election, "run_cycle", run_observed_cycle):
            yield

    def close_round(self, round_number: int) -> None:
        """Summarize the elections of round_number in which a quorum took part, and forget earlier ones."""
        for key in sorted(key for key in self._elections if key[0] <= round_number):
            entries = list(self._elections.pop(key).values())
            if key[0] == round_number and len(entries) >= self._simulation.quorum_size:
                _, seconds, cycle_counts, top_hubs = zip(*entries, strict=True)
                self.results.append(
                    ElectionResult(
                        *key,
                        len(entries),
                        statistics.median(cycle_counts),
                        max(cycle_counts),
                        max(seconds),
                        max(Counter(top_hubs).values()) / len(entries),
                    )
                )


class ArrivalMeter:
    """Records when each peer first reports each round."""

    def __init__(self, simulation: Simulation, outage_kinds: Mapping[Host, str]) -> None:
        """outage_kinds has the latest outage of each host."""
        self.catch_up_seconds: dict[str, list[float]] = defaultdict(list)
        self._simulation = simulation
        self._outage_kinds = outage_kinds
        self._arrivals: dict[str, list[tuple[int, float]]] = defaultdict(list)
        simulation.start_callbacks.append(
            lambda host: host.loop.spawn_task(self._watch_rounds(host), "meter")
        )

    def find_arrival_time(self, peer: str, round_number: int) -> float | None:
        """Return when peer first held round_number or a later round."""
        arrivals = self._arrivals[peer]
        index = bisect.bisect_left(arrivals, (round_number, 0.0))
        return arrivals[index][1] if index < len(arrivals) else None

    async def _watch_rounds(self, host: Host) -> None:
        simulation, held_round = self._simulation, -1
        while True:
            previous_round, held_round = held_round, await host.peer.wait_for_round(held_round + 1)
            self._arrivals[host.name].append((held_round, simulation.now))
            since = simulation.connectivity.connected_since[host.id]
            if (
                host in self._outage_kinds
                and since < math.inf
                and previous_round < simulation.history.get_latest_round_at(since) <= held_round
            ):
                self.catch_up_seconds[self._outage_kinds[host]].append(round(simulation.now - since, 2))
