"""The file in which an operator tells a box where to find its fleet."""

import logging

from hubfleet.errors import ConfigurationError
from hubfleet.provisioning.peer_directory import PeerDirectory
from hubfleet.storage.disk import Disk

logger = logging.getLogger(__name__)


class SeedFile:
    def __init__(self, directory: PeerDirectory, disk: Disk) -> None:
        self._directory = directory
        self._disk = disk
        self._error = ""

    async def read_addresses(self) -> list[str]:
        """An invalid file has none, and does not stop the peer. Each error is logged once."""
        try:
            addresses = await self._disk.run(self._directory.read_seed_addresses)
        except (ConfigurationError, OSError) as error:
            if str(error) != self._error:
                logger.error("%s", error)
            self._error = str(error)
            return []
        self._error = ""
        return addresses
