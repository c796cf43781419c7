"""The HOST:PORT notation of the inventory, the roster and peer.toml."""

import ipaddress
import re

ALL_INTERFACES = "*"
"""The host of a listen address that accepts IPv4 and IPv6 connections on every interface."""

_ADDRESS_PATTERN = re.compile(r"(?:\[(?P<ipv6>[^\]]+)\]|(?P<host>[^:\[\]]+)):(?P<port>[0-9]{1,5})")
_HOST_NAME_PATTERN = re.compile(r"(?=.{1,254}$)(?:(?!-)[a-z0-9_-]{1,63}(?:\.|$))+", re.ASCII | re.IGNORECASE)


def parse_address(address: str) -> tuple[str, int]:
    """Return the canonical host (IPv6 without brackets) and the port. Raises ValueError naming the cause."""
    match = _ADDRESS_PATTERN.fullmatch(address)
    if not match:
        raise ValueError(f"{address!r} is not HOST:PORT or [IPV6]:PORT")
    host, port = match["host"], int(match["port"])
    if not 1 <= port <= 65535:
        raise ValueError(f"the port of {address!r} is not between 1 and 65535")
    if host is None:
        return str(ipaddress.IPv6Address(match["ipv6"])), port
    if re.fullmatch(r"[0-9.]+", host):
        return str(ipaddress.IPv4Address(host)), port
    if host != ALL_INTERFACES and not _HOST_NAME_PATTERN.fullmatch(host):
        raise ValueError(f"{host!r} is neither an IP address nor an ASCII host name")
    return host.lower(), port


def is_ip_address(host: str) -> bool:
    try:
        ipaddress.ip_address(host)
    except ValueError:
        return False
    return True
