"""Charges the links for what the virtual network otherwise carries for free. That matters on thin links only."""

import asyncio
from contextlib import AbstractContextManager
from typing import Any
from unittest import mock

from simulator import connection
from simulator.network import NetworkInterface

HANDSHAKE_BYTES = 3000  # In each direction, with packet headers.
FRAME_OVERHEAD_BYTES = 160


def patch_frame_costs() -> AbstractContextManager[Any]:
    """Make every frame use link time, with its packet headers."""
    return mock.patch.multiple(connection, UNSHAPED_FRAME_BYTES=0, FRAME_OVERHEAD_BYTES=FRAME_OVERHEAD_BYTES)


def patch_handshake_costs() -> AbstractContextManager[Any]:
    """Make each handshake use link time until it ends or is cancelled."""
    connect = NetworkInterface.connect

    async def connect_with_traffic(
        interface: NetworkInterface, peer_id: int, address: str, has_small_packets: bool = False
    ) -> connection.VirtualConnection:
        await interface.probe_port(peer_id, address)
        for pair in ((interface.peer_id, peer_id), (peer_id, interface.peer_id)):
            for link in interface.network.get_links(*pair):
                transmitted = asyncio.Event()
                link.transmit(HANDSHAKE_BYTES, transmitted.set)
                try:
                    await transmitted.wait()
                finally:
                    link.cancel_transfer(transmitted.set)
        return await connect(interface, peer_id, address, has_small_packets)

    return mock.patch.object(NetworkInterface, "connect", connect_with_traffic)
