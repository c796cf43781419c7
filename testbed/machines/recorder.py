"""Runs inside each peer process, and records what its trainer hands in and the answer to it.

This is the only observation from inside a peer: no route tells whether a trainer's update was acknowledged.
"""

import asyncio
from collections.abc import Mapping
from pathlib import Path
from typing import Any

from hubfleet.errors import ConflictError, InvalidUpdateError
from hubfleet.peer.peer import Peer
from hubfleet.runtime.buffers import Buffer
from hubfleet.service.process import run_peer
from testbed.machines.probes import probe_vector
from testbed.machines.record import Acknowledged, EventWriter, Refused, Submitted, Trained
from testbed.workload import TRAINER_SPEC, register_trainer


class PeerRecorder:
    """A PeerObserver."""

    def __init__(self, name: str, writer: EventWriter, records_probes: bool) -> None:
        self._name, self._writer, self._records_probes = name, writer, records_probes

    def on_submit(self, base_round: int) -> None:
        """Unused: _wrap_submit also sees the arguments and the answer."""

    async def run(self, peer: Peer) -> None:
        self._wrap_submit(peer)
        await asyncio.Event().wait()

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


def run_peer_with_recorder(peer_directory: Path, workload: Mapping[str, Any]) -> None:
    name, writer = peer_directory.name, EventWriter(Path(workload["record_directory"]))
    register_trainer(lambda base_round, seconds: writer.write(Trained(name, base_round, seconds)))
    is_seeded = workload["trainer"] == TRAINER_SPEC
    settings = workload if is_seeded else {"seed": workload["seed"]}
    recorder = PeerRecorder(name, writer, records_probes=not is_seeded)
    run_peer(peer_directory, workload["trainer"], trainer_settings=settings, observer=recorder)
