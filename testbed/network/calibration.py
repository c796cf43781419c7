"""Measures what the shaped links deliver, with plain TCP and no peer."""

import asyncio
import socket
import time
from contextlib import ExitStack, closing
from typing import Literal

import msgspec

from testbed.network.namespaces import NamespaceNetwork
from testbed.network.provider import Site

_BLOCK = bytes(64 * 1024)


class LinkMeasurement(msgspec.Struct):
    direction: str
    configured_mbit: float
    """As the kernel reports it."""
    wire_mbit: float
    """From the kernel's counters, with the Ethernet, IP and TCP headers."""
    payload_mbit: float
    """wire_mbit times the payload's share of all bytes. The counts of a shorter interval are not comparable, since
    TCP delivers the bytes behind a lost packet long after they have crossed the link."""
    loaded_round_trip_seconds: float
    """Of one byte on another connection, while the bulk connections fill the queue."""


def open_connection(
    network: NamespaceNetwork, source: str, destination: str, timeout: float = 10
) -> tuple[socket.socket, socket.socket]:
    """Return the two ends of a TCP connection from site source to site destination."""
    host, port = network.allocate_addresses(destination)[0].split(":")
    with network.enter_site(destination):
        listener = socket.create_server((host, int(port)))
    with listener, network.enter_site(source):
        return socket.create_connection((host, int(port)), timeout), listener.accept()[0]


async def measure_link(
    rate_mbit: float,
    direction: Literal["up", "down"],
    queue_seconds: float,
    duration: float,
    connection_count: int = 8,
) -> LinkMeasurement:
    """Saturate one direction of a link for 2 * duration seconds, and measure the second half."""
    rates = (rate_mbit, None) if direction == "up" else (None, rate_mbit)
    route = ("shaped", "unshaped") if direction == "up" else ("unshaped", "shaped")
    loop = asyncio.get_running_loop()
    received_bytes, is_sending = 0, True

    async def send_blocks(sender: socket.socket) -> None:
        sender.setsockopt(socket.IPPROTO_TCP, socket.TCP_NOTSENT_LOWAT, len(_BLOCK))  # Shortens the drain.
        while is_sending:
            await loop.sock_sendall(sender, _BLOCK)
            await asyncio.sleep(0)
        sender.shutdown(socket.SHUT_WR)

    async def receive_blocks(receiver: socket.socket) -> None:
        nonlocal received_bytes
        while block := await loop.sock_recv(receiver, len(_BLOCK)):
            received_bytes += len(block)
            await asyncio.sleep(0)

    def read_wire_bytes() -> int:
        return getattr(network.read_byte_count("shaped"), direction)

    with ExitStack() as stack:
        sites = [Site("shaped", 1, *rates), Site("unshaped", 1)]
        network = stack.enter_context(closing(NamespaceNetwork(sites, queue_seconds)))
        configured_mbit = network.read_shaper_mbit("shaped", direction)
        connections = [open_connection(network, *route) for _ in range(connection_count + 1)]
        for connection in connections:
            for end in connection:
                stack.enter_context(end).setblocking(False)
        probe, echo = connections.pop()
        async with asyncio.TaskGroup() as group:
            for sender, receiver in connections:
                group.create_task(send_blocks(sender))
                group.create_task(receive_blocks(receiver))
            await asyncio.sleep(duration)
            # A reading starts a program, so its instant is unknown. The interval encloses both readings.
            start_time, start_bytes = time.monotonic(), read_wire_bytes()
            await asyncio.sleep(duration)
            probe_time = time.monotonic()
            await loop.sock_sendall(probe, b"x")
            await loop.sock_sendall(echo, await loop.sock_recv(echo, 1))
            await loop.sock_recv(probe, 1)
            round_trip = time.monotonic() - probe_time
            end_bytes, end_time = read_wire_bytes(), time.monotonic()
            is_sending = False
        payload_share = received_bytes / read_wire_bytes()
    wire_mbit = (end_bytes - start_bytes) / (end_time - start_time) / 125_000
    return LinkMeasurement(direction, configured_mbit, wire_mbit, wire_mbit * payload_share, round_trip)
