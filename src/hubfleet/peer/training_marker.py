"""Remembers the round on which this peer's trainer last started, so that a restart does not repeat its fit."""

import logging

from hubfleet.storage.disk import Disk
from hubfleet.storage.durable import is_damage, replace_file

logger = logging.getLogger(__name__)

MARKER_PATH = "trained"


def claim_base_round(disk: Disk, record_hash: bytes) -> bool:
    """Store record_hash durably. Return False if it was stored already, or the disk fails. Call it in Disk.run.

    A hash, not a number, identifies the round, since a recovery can use a number again.
    """
    try:
        try:
            if disk.read(MARKER_PATH) == record_hash:
                return False
        except OSError as error:
            if not is_damage(error):
                raise
        replace_file(disk, MARKER_PATH, record_hash)
    except OSError as error:
        logger.warning(
            "skipping a round of training, since the file %r cannot be used: %s", MARKER_PATH, error
        )
        return False
    return True
