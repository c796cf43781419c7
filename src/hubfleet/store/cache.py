"""Keeps the newest verified model in memory, and lets the next round's delta be added to it in place."""

from dataclasses import dataclass, field
from weakref import WeakValueDictionary

import numpy as np

from hubfleet.context import PeerContext
from hubfleet.ledger.record import ModelManifest
from hubfleet.model.arithmetic import copy_buffer
from hubfleet.model.header import Array
from hubfleet.runtime.tasks import get_time
from hubfleet.store.files import ModelKey


@dataclass
class CachedModel:
    key: ModelKey
    manifest: ModelManifest
    buffer: memoryview
    start_time: float = field(default_factory=get_time)
    verification_time: float = field(default_factory=get_time)
    readers: WeakValueDictionary[int, Array] = field(default_factory=WeakValueDictionary)

    def create_view(self) -> memoryview:
        """Return a read-only view. It counts in readers until it and everything that refers to it are freed."""
        exporter = np.frombuffer(self.buffer, np.uint8)
        self.readers[id(exporter)] = exporter
        return exporter.data.toreadonly()


class ModelCache:
    def __init__(self, context: PeerContext) -> None:
        self.entry: CachedModel | None = None
        self._context = context

    def put_model(self, round_number: int, manifest: ModelManifest, model: memoryview) -> CachedModel:
        """A later read_model may change a writable model, so the caller must keep no view of one."""
        self.entry = CachedModel((round_number, manifest.sha256), manifest, model)
        return self.entry

    def find_entry(self, sha256: bytes) -> CachedModel | None:
        return self.entry if self.entry and self.entry.manifest.sha256 == sha256 else None

    async def read_model(self, sha256: bytes, is_writable: bool) -> memoryview | None:
        """One verification serves the readers of a few seconds, since each of them uses the model for as long.

        A writable model gets a delta, and the SHA-256 of that sum must equal a quorum's. So it is verified only if
        no live peer is spare, since one wrong sum then denies the quorum to every result.
        """
        if (entry := self.find_entry(sha256)) is None:
            return None
        context, start_time, view = self._context, get_time(), entry.create_view()
        has_spare_peer = context.ledger.record.live_peers.bit_count() > context.roster.quorum_size
        is_due = start_time > entry.verification_time + context.settings.failure_timeout
        needs_check = is_due and not (is_writable and has_spare_peer)
        if not is_writable and not needs_check:
            return view
        # The trainer, the publisher and the archive read a model as soon as it is held. Later readers have the files.
        if is_writable and self.entry is entry and start_time > entry.start_time + context.heartbeat_interval:
            self.entry = None
        is_exclusive = self.entry is not entry and len(entry.readers) == 1 and not entry.buffer.readonly

        def read_buffer() -> memoryview | None:
            if needs_check and not entry.manifest.matches(entry.buffer):
                return None
            if not is_writable:
                return view
            return entry.buffer if is_exclusive else copy_buffer(view)

        if (model := await context.disk.run(read_buffer)) is None:
            context.faults.report_own_fault("a model has changed in its memory")
            self.entry = None if self.entry is entry else self.entry
        elif needs_check:
            entry.verification_time = start_time
        return model
