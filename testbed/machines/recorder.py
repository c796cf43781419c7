"""Runs inside each peer process, and records what its trainer sends, what it gets back, and its rounds."""

import asyncio
import resource
import time
from contextlib import suppress
from pathlib import Path
from typing import Any

from benchmarks.workload import TRAINER_SPEC
from hubfleet.errors import ConflictError, InvalidUpdateError
from hubfleet.peer.peer import Peer
from hubfleet.runtime.buffers import Buffer
from hubfleet.service.process import run_peer
from testbed.machines.probes import probe_vector
from testbed.machines.record import Acknowledged, EventWriter, Refused, Reported, Submitted
from testbed.monitor import LONG_POLL_SECONDS


class PeerRecorder:
    """A PeerObserver."""

    def __init__(self, name: str, writer: EventWriter, records_probes: bool) -> None:
        self._name, self._writer, self._records_probes = name, writer, records_probes

    def on_submit(self, base_round: int) -> None:
        """Unused: _wrap_submit also sees the arguments and the answer."""

    async def run(self, peer: Peer) -> None:
        self._wrap_submit(peer)
        round_number, model_hash = None, None
        while True:
            # The timeout reveals a peer that goes back to a lower round, or to none.
            with suppress(TimeoutError):
                async with asyncio.timeout(LONG_POLL_SECONDS):
                    await peer.wait_for_round(0 if round_number is None else round_number + 1)
            status = peer.get_status()
            if (status.round, status.model_hash) != (round_number, model_hash):
                round_number, model_hash = status.round, status.model_hash
                counters = (
                    round(time.process_time(), 3),
                    1024 * resource.getrusage(resource.RUSAGE_SELF).ru_maxrss,
                    peer.get_traffic().catch_up_served_bytes,
                )
                self._writer.write(Reported(self._name, round_number, model_hash, *counters))

    def _wrap_submit(self, peer: Peer) -> None:
        submit_update, name, write = peer.submit_update, self._name, self._writer.write

        async def submit_recorded_update(
            base_round: int, sample_count: int, vector: Buffer, *arguments: Any, **options: Any
        ) -> str:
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
            return update_id

        peer.submit_update = submit_recorded_update


def run_peer_with_recorder(
    peer_directory: Path, trainer_spec: str | None, *, seed: int, record_directory: Path
) -> None:
    recorder = PeerRecorder(peer_directory.name, EventWriter(record_directory), trainer_spec != TRAINER_SPEC)
    run_peer(peer_directory, trainer_spec, trainer_settings={"seed": seed}, observer=recorder)
