"""Resolves host names so that a name whose lookups time out delays no other name, and no shutdown.

getaddrinfo cannot be cancelled. The event loop's version queues every call for a small thread pool, and closing
the loop waits for that queue. Here each name has at most one lookup, in a daemon thread of its own.
"""

import asyncio
import contextlib
import socket
import threading
from typing import Any, TypeAlias

MAX_PROBE_LOOKUP_COUNT = 250
"""A probe starts no lookup while this many are pending."""
LOOKUP_WAIT_SECONDS = 0.25
"""How long a dial waits for a lookup if it has an earlier result."""

Endpoints: TypeAlias = list[tuple[socket.AddressFamily, Any]]


def _query_endpoints(host: str, flags: int = 0) -> Endpoints:
    results = socket.getaddrinfo(host, 0, type=socket.SOCK_STREAM, flags=flags)
    return list(dict.fromkeys((family, endpoint) for family, _, _, _, endpoint in results))


class Resolver:
    def __init__(self) -> None:
        self._lookups: dict[str, asyncio.Future[Endpoints | Exception]] = {}
        self._last_endpoints: dict[str, Endpoints] = {}
        """Used while lookups fail. TLS rejects an address that now belongs to another host.

        EAI_NONAME removes no entry: with a search domain, getaddrinfo also reports a timeout that way.
        """

    async def resolve_host(self, host: str, port: int, is_probe: bool = False) -> Endpoints:
        """Raises OSError or ValueError. Probes scan the whole roster, so is_probe limits their threads."""
        try:
            endpoints = _query_endpoints(host, socket.AI_NUMERICHOST)
        except socket.gaierror:
            endpoints = await self._resolve_name(host, is_probe)
        return [(family, (endpoint[0], port, *endpoint[2:])) for family, endpoint in endpoints]

    async def _resolve_name(self, host: str, is_probe: bool) -> Endpoints:
        if is_probe and host not in self._lookups and len(self._lookups) >= MAX_PROBE_LOOKUP_COUNT:
            if host in self._last_endpoints:
                return self._last_endpoints[host]
            raise TimeoutError(f"cannot resolve {host}: {len(self._lookups)} lookups are pending")
        lookup = self._lookups.get(host) or self._start_lookup(host)
        await asyncio.wait([lookup], timeout=LOOKUP_WAIT_SECONDS if host in self._last_endpoints else None)
        if host in self._last_endpoints:
            return self._last_endpoints[host]
        result = await asyncio.shield(lookup)
        if isinstance(result, Exception):
            raise result
        return result

    def _start_lookup(self, host: str) -> asyncio.Future[Endpoints | Exception]:
        loop = asyncio.get_running_loop()
        lookup = self._lookups[host] = loop.create_future()

        def run_lookup() -> None:
            result: Endpoints | Exception
            try:
                result = _query_endpoints(host)
            except OSError as error:
                result = error
            with contextlib.suppress(RuntimeError):  # The loop is closed.
                loop.call_soon_threadsafe(self._finish_lookup, host, result)

        try:
            threading.Thread(target=run_lookup, name="resolver", daemon=True).start()
        except RuntimeError as error:
            self._finish_lookup(host, OSError(f"cannot resolve {host}: {error}"))
        return lookup

    def _finish_lookup(self, host: str, result: Endpoints | Exception) -> None:
        if not isinstance(result, Exception):
            self._last_endpoints[host] = result
        self._lookups.pop(host).set_result(result)
