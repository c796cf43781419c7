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

        A writable model gets a delta, and needs none: the SHA-256 of that sum must equal a quorum's.
        """
        if (entry := self.find_entry(sha256)) is None:
            return None
        context, start_time, view = self._context, get_time(), entry.create_view()
        if not is_writable and start_time > entry.verification_time + context.settings.failure_timeout:
            if not await context.disk.run(lambda: entry.manifest.matches(entry.buffer)):
                context.faults.report_own_fault("a model has changed in its memory")
                self.entry = None if self.entry is entry else self.entry
                return None
            entry.verification_time = start_time
        if not is_writable:
            return view
        # The trainer, the publisher and the archive read a model as soon as it is held. Later readers have the files.
        if self.entry is entry and start_time > entry.start_time + context.heartbeat_interval:
            self.entry = None
        is_exclusive = self.entry is not entry and len(entry.readers) == 1 and not entry.buffer.readonly
        return await context.disk.run(lambda: entry.buffer if is_exclusive else copy_buffer(view))
