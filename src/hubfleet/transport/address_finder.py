"""Reaches peers of the fleet at addresses that the roster does not give them, since it is outdated or wrong."""

import asyncio
import logging
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress

from hubfleet.transport.admission import Admission, MemberDirectory
from hubfleet.transport.channel import Channel
from hubfleet.transport.network import Connection, Network

logger = logging.getLogger(__name__)


class AddressFinder:
    def __init__(
        self,
        peer_id: int,
        network: Network,
        directory: MemberDirectory,
        admission: Admission,
        get_channel: Callable[[Connection], Channel],
        get_timeout: Callable[[], float],
    ) -> None:
        self._peer_id = peer_id
        self._network = network
        self._directory = directory
        self._admission = admission
        self._get_channel = get_channel
        self._get_timeout = get_timeout
        self._pending_addresses: set[str] = set()
        self._found_addresses: dict[tuple[int, str], str] = {}
        """Where a member has proved its certificate, by its id and its address in the roster at that time."""

    @contextmanager
    def use_address(self, peer_id: int) -> Iterator[str]:
        """Yield the address at which the block dials peer_id. A found one is discarded if the block raises.

        Raises ConnectionError if the roster does not let this peer dial peer_id.
        """
        if (roster_address := self._directory.get_address(peer_id)) is None:
            raise ConnectionError(f"peer {peer_id} is not enrolled")
        if not self._directory.is_dialable(peer_id):
            raise ConnectionError(f"peer {peer_id} is in an outbound-only site")
        found_address = self._found_addresses.get((peer_id, roster_address))
        try:
            yield found_address or roster_address
        except BaseException:
            if found_address:
                self._found_addresses.pop((peer_id, roster_address), None)
            raise

    async def contact_address(self, address: str) -> None:
        """Exchange recoveries with whichever peer of the fleet is at address, if any, and ask it for a later ledger."""
        if address in self._pending_addresses or self._is_in_use(address):
            return
        self._pending_addresses.add(address)
        try:
            with suppress(OSError):
                async with asyncio.timeout(self._get_timeout()):
                    connection = await self._network.connect(None, address, False)
                if connection.peer_id == self._peer_id:
                    connection.close()
                # The admission itself asks a peer that is no member, and then closes the channel.
                elif self._admission.check_channel(channel := self._get_channel(connection)):
                    await self._ask_member(channel, address)
        finally:
            self._pending_addresses.remove(address)

    def _is_in_use(self, address: str) -> bool:
        directory = self._directory
        return any(
            found_address == address
            and directory.get_address(peer_id) == key
            and directory.is_dialable(peer_id)
            for (peer_id, key), found_address in self._found_addresses.items()
        )

    async def _ask_member(self, channel: Channel, address: str) -> None:
        """Keep address for later dials, unless the roster has it by then."""
        try:
            with suppress(OSError):
                if self._admission.on_unknown_peer:
                    await self._admission.on_unknown_peer(channel)
        finally:
            channel.close()
        roster_address = self._directory.get_address(channel.peer_id)
        if roster_address and roster_address != address and self._directory.is_dialable(channel.peer_id):
            self._found_addresses[channel.peer_id, roster_address] = address
            logger.warning(
                "peer %s answers at %s, and the roster has %s; if that is wrong, run `hubfleet members update`",
                self._directory.get_name(channel.peer_id),
                address,
                roster_address,
            )
