"""The files of the stable path, which the inference program reads. The functions block, so call them in Disk.run.

The user may map the path or write to it. So each model gets a new file there, which shares no inode
with the store. See journal/stable-path.md.
"""

import hashlib
from contextlib import suppress

import msgspec

from hubfleet.ledger.record import MAX_CHUNK_BYTES
from hubfleet.runtime.buffers import Buffer
from hubfleet.storage.disk import Disk
from hubfleet.storage.durable import TEMPORARY_SUFFIX, stage_replacement

LATEST_MODEL_PATH = "model.safetensors"
DESCRIPTION_PATH = "model.json"


class ModelDescription(msgspec.Struct, frozen=True):
    """The content of DESCRIPTION_PATH. The hashes are in hex."""

    round: int
    model_hash: str
    record_hash: str


def write_files(disk: Disk, description: ModelDescription, model: Buffer | None) -> None:
    """Replace the model, unless it is None, and then its description, which is staged first for finish_write."""
    with stage_replacement(disk, DESCRIPTION_PATH) as description_path:
        _write_public_file(disk, description_path, msgspec.json.encode(description) + b"\n")
        if model is not None:
            disk.sync_file(description_path)
            disk.sync_directory(".")
            with stage_replacement(disk, LATEST_MODEL_PATH) as model_path:
                _write_public_file(disk, model_path, model)


def _write_public_file(disk: Disk, path: str, data: Buffer) -> None:
    disk.create(path)
    disk.write(path, 0, [data])
    disk.make_public(path)


def finish_write(disk: Disk) -> None:
    """Describe a model that write_files has published just before a crash. Only the fleet has a pinned round."""
    if read_description(disk, DESCRIPTION_PATH + TEMPORARY_SUFFIX):
        with suppress(OSError), stage_replacement(disk, DESCRIPTION_PATH) as description_path:
            disk.make_public(description_path)


def read_description(disk: Disk, path: str = DESCRIPTION_PATH) -> ModelDescription | None:
    """Return None unless the description is readable, and the model has its model_hash."""
    hasher, offset = hashlib.sha256(), 0
    try:
        description = msgspec.json.decode(disk.read(path), type=ModelDescription)
        while data := disk.read(LATEST_MODEL_PATH, offset, MAX_CHUNK_BYTES):
            hasher.update(data)
            offset += len(data)
    except (OSError, ValueError, msgspec.DecodeError):
        return None
    return description if hasher.hexdigest() == description.model_hash else None
