"""The files of the stable path, which the inference program reads. The functions block, so call them in Disk.run.

The user may map the path or write to it. So each model gets a new file there, which shares no inode
with the store. See journal/stable-path.md.
"""

import hashlib

import msgspec

from hubfleet.ledger.record import MAX_CHUNK_BYTES
from hubfleet.runtime.buffers import Buffer
from hubfleet.storage.disk import Disk
from hubfleet.storage.durable import stage_replacement

LATEST_MODEL_PATH = "model.safetensors"
DESCRIPTION_PATH = "model.json"


class ModelDescription(msgspec.Struct, frozen=True):
    """The content of DESCRIPTION_PATH. The hashes are in hex."""

    round: int
    model_hash: str
    record_hash: str


def write_files(disk: Disk, description: ModelDescription, model: Buffer | None) -> None:
    """Replace the model, unless it is None, and then its description."""
    if model is not None:
        _write_public_file(disk, LATEST_MODEL_PATH, model)
    _write_public_file(disk, DESCRIPTION_PATH, msgspec.json.encode(description) + b"\n")


def _write_public_file(disk: Disk, path: str, data: Buffer) -> None:
    with stage_replacement(disk, path) as temporary_path:
        disk.create(temporary_path)
        disk.write(temporary_path, 0, [data])
        disk.make_public(temporary_path)


def read_description(disk: Disk) -> ModelDescription | None:
    """Return None unless the description is readable, and the model has its model_hash."""
    hasher, offset = hashlib.sha256(), 0
    try:
        description = msgspec.json.decode(disk.read(DESCRIPTION_PATH), type=ModelDescription)
        while data := disk.read(LATEST_MODEL_PATH, offset, MAX_CHUNK_BYTES):
            hasher.update(data)
            offset += len(data)
    except (OSError, ValueError, msgspec.DecodeError):
        return None
    return description if hasher.hexdigest() == description.model_hash else None
