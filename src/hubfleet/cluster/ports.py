"""Loopback ports for local fleets.

Ports come from below the kernel's ephemeral range, so that no outbound connection takes the port of a
peer that is restarting. Concurrent fleets exclude each other by blocks of ports. The lock of a block is
an abstract Unix socket: like a port, it belongs to a network namespace and ends with its process.
"""

import errno
import random
import socket
from collections.abc import Iterable, Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

from hubfleet.errors import ConfigurationError

LOOPBACK_HOST = "127.0.0.1"
MIN_PORT = 10_000
BLOCK_SIZE = 16

_EPHEMERAL_RANGE_PATH = Path("/proc/sys/net/ipv4/ip_local_port_range")


@contextmanager
def reserve_ports(count: int) -> Iterator[list[int]]:
    """Yield count free ports, which no other call returns until the context exits."""
    first_ephemeral_port = int(_EPHEMERAL_RANGE_PATH.read_text().split()[0])
    blocks = list(range(MIN_PORT // BLOCK_SIZE, first_ephemeral_port // BLOCK_SIZE))
    # A random order makes it unlikely that a new fleet takes the ports of a stopped one.
    random.SystemRandom().shuffle(blocks)
    ports: list[int] = []
    with ExitStack() as locks:
        while len(ports) < count:
            if not blocks:
                raise ConfigurationError(
                    f"{count} ports are needed, but only {len(ports)} are free between {MIN_PORT} and "
                    f"the start of net.ipv4.ip_local_port_range ({first_ephemeral_port})"
                )
            block = blocks.pop()
            if _lock_block(block, locks):
                ports += filter(is_port_free, range(block * BLOCK_SIZE, (block + 1) * BLOCK_SIZE))
        yield ports[:count]


@contextmanager
def reclaim_ports(ports: Iterable[int]) -> Iterator[None]:
    """Keep the ports of an existing fleet from reserve_ports. Raises ConfigurationError if one is in use."""
    with ExitStack() as locks:
        for port in ports:
            _lock_block(port // BLOCK_SIZE, locks)
            if not is_port_free(port):
                raise ConfigurationError(f"port {port} of this fleet is in use by another process")
        yield


def is_port_free(port: int) -> bool:
    with socket.socket() as probe:
        probe.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        return _try_bind(probe, (LOOPBACK_HOST, port))


def _lock_block(block: int, locks: ExitStack) -> bool:
    """Add the lock of block to locks, unless it is already held."""
    lock = socket.socket(socket.AF_UNIX)
    if _try_bind(lock, f"\0hubfleet-port-block-{block}"):
        locks.enter_context(lock)
        return True
    lock.close()
    return False


def _try_bind(unbound_socket: socket.socket, address: str | tuple[str, int]) -> bool:
    try:
        unbound_socket.bind(address)
    except OSError as error:
        if error.errno != errno.EADDRINUSE:
            raise
        return False
    return True
