"""Runs inside each peer process, and records what no route tells: its trainer's updates, and its milestones."""

import asyncio
import logging
import os
import time
from collections.abc import Mapping
from pathlib import Path
from typing import Any

from hubfleet.errors import ConflictError, InvalidUpdateError
from hubfleet.peer.peer import Peer
from hubfleet.runtime import milestones
from hubfleet.runtime.buffers import Buffer
from hubfleet.service.process import run_peer
from testbed.machines.meters import ProcessMeter
from testbed.machines.probes import probe_vector
from testbed.machines.record import (
    Acknowledged,
    EventWriter,
    Observation,
    PeerCounters,
    Reached,
    Refused,
    Submitted,
    Trained,
)
from testbed.workload import TRAINER_SPEC, register_trainer


class PeerRecorder(logging.Handler):
    """A PeerObserver, and the handler of the logged milestones."""

    def __init__(self, name: str, writer: EventWriter, records_probes: bool) -> None:
        super().__init__()
        self._peer_name, self._writer, self._records_probes = name, writer, records_probes
        self._meter = ProcessMeter()
        self._observed_rounds: dict[Observation, int] = {}
        self._peer: Peer | None = None

    def on_submit(self, base_round: int) -> None:
        """Unused: _wrap_submit also sees the arguments and the answer."""

    async def run(self, peer: Peer) -> None:
        self._peer, components = peer, peer.components
        follower, disseminator = components.follower, components.disseminator

        def observe_heartbeat() -> None:
            if follower.heartbeat.plan_id:
                self._record_once(Observation.PLAN_RECEIVED, follower.heartbeat.round)
            if follower.heartbeat.candidate:
                self._record_once(Observation.DELTA_ANNOUNCED, follower.heartbeat.round)

        follower.heartbeat_received.subscribe(observe_heartbeat)
        disseminator.held_changed.subscribe(
            lambda: self._record_once(Observation.HELD, disseminator.held_round)
        )
        self._wrap_submit(peer)
        await asyncio.Event().wait()

    def emit(self, record: logging.LogRecord) -> None:
        self._record_milestone(record.milestone, record.round, record.size)

    def _record_once(self, observation: Observation, round_number: int) -> None:
        if round_number > self._observed_rounds.get(observation, -1):
            self._observed_rounds[observation] = round_number
            self._record_milestone(observation, round_number)

    def _record_milestone(self, milestone: str, round_number: int, size: int = 0) -> None:
        seconds = time.process_time(), self._meter.read_run_queue_seconds(), self._meter.read_sync_seconds()
        message_count = self._peer.components.context.messenger.counters.sent_message_count
        counters = PeerCounters(os.getpid(), *(round(value, 4) for value in seconds), message_count)
        self._writer.write(Reached(self._peer_name, milestone, round_number, counters, size))

    def _wrap_submit(self, peer: Peer) -> None:
        submit_update, name, write = peer.submit_update, self._peer_name, self._writer.write

        async def submit_recorded_update(
            base_round: int, sample_count: int, vector: Buffer, *arguments: Any, **options: Any
        ) -> str:
            self._record_once(Observation.HANDED_IN, base_round + 1)
            write(
                Submitted(
                    name, base_round, sample_count, probe_vector(vector) if self._records_probes else b""
                )
            )
            try:
                update_id = await submit_update(base_round, sample_count, vector, *arguments, **options)
            except (ConflictError, InvalidUpdateError) as error:
                write(Refused(name, base_round, str(error)))
                raise
            write(Acknowledged(name, base_round, sample_count, update_id))
            self._record_once(Observation.ACKNOWLEDGED, base_round + 1)
            return update_id

        peer.submit_update = submit_recorded_update


def run_peer_with_recorder(peer_directory: Path, workload: Mapping[str, Any]) -> None:
    name, writer = peer_directory.name, EventWriter(Path(workload["record_directory"]))
    register_trainer(lambda base_round, seconds: writer.write(Trained(name, base_round, seconds)))
    is_seeded = workload["trainer"] == TRAINER_SPEC
    settings = workload if is_seeded else {"seed": workload["seed"]}
    recorder = PeerRecorder(name, writer, records_probes=not is_seeded)
    milestones.logger.setLevel(logging.DEBUG)
    milestones.logger.propagate = False
    milestones.logger.addHandler(recorder)
    run_peer(peer_directory, workload["trainer"], trainer_settings=settings, observer=recorder)
