"""Listens on an address that this machine has lost, so that a box whose address has changed can restart."""

import logging
import socket
from typing import Any

_IP_FREEBIND = 15  # From linux/in.h. It also applies to IPv6.

_logger = logging.getLogger(__name__)


def bind_absent_address(setting_name: str, family: socket.AddressFamily, endpoint: Any) -> socket.socket:
    """The socket receives connections once the address is assigned again."""
    _logger.warning(
        "this machine lacks %s %s of peer.toml, so nobody can connect to it", setting_name, endpoint[0]
    )
    listener = socket.socket(family)
    listener.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    listener.setsockopt(socket.SOL_IP, _IP_FREEBIND, 1)
    listener.bind(endpoint)
    return listener
