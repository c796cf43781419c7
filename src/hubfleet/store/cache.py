"""Keeps the newest verified model in memory."""

from dataclasses import dataclass, field

from hubfleet.context import PeerContext
from hubfleet.ledger.record import ModelManifest
from hubfleet.model.arithmetic import copy_buffer
from hubfleet.runtime.buffers import Buffer
from hubfleet.runtime.tasks import get_time
from hubfleet.store.files import ModelKey


@dataclass
class CachedModel:
    key: ModelKey
    manifest: ModelManifest
    data: memoryview
    start_time: float = field(default_factory=get_time)
    verification_time: float = field(default_factory=get_time)


class ModelCache:
    def __init__(self, context: PeerContext) -> None:
        self.entry: CachedModel | None = None
        self._context = context

    def put_model(self, round_number: int, manifest: ModelManifest, model: Buffer) -> None:
        self.entry = CachedModel((round_number, manifest.sha256), manifest, memoryview(model).toreadonly())

    def find_entry(self, sha256: bytes) -> CachedModel | None:
        return self.entry if self.entry and self.entry.manifest.sha256 == sha256 else None

    async def read_model(self, sha256: bytes, needs_copy: bool) -> memoryview | None:
        """One verification serves the readers of a few seconds, since each of them uses the model for as long."""
        if (entry := self.find_entry(sha256)) is None:
            return None
        context, start_time = self._context, get_time()
        if start_time > entry.verification_time + context.settings.failure_timeout:
            if not await context.disk.run(lambda: entry.manifest.matches(entry.data)):
                context.faults.report_own_fault("a model has changed in its memory")
                self.entry = None if self.entry is entry else self.entry
                return None
            entry.verification_time = start_time
        return await context.disk.run(lambda: copy_buffer(entry.data)) if needs_copy else entry.data
