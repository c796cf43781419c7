"""Reads the chunks and symbols for a site's repairs through one of its peers, whose flow control covers them all.

A request cannot be withdrawn. With one chunk in flight for each peer, the next round would wait behind all of them.
"""

import asyncio
import math
from collections.abc import Awaitable, Callable
from contextlib import AsyncExitStack
from functools import partial

import msgspec

from hubfleet.context import PeerContext
from hubfleet.dissemination.model_buffer import ReadModel
from hubfleet.ledger.roster import PeerId
from hubfleet.overlay.gateways import select_gateways
from hubfleet.runtime.buffers import Buffer
from hubfleet.runtime.tasks import get_time, run_concurrently
from hubfleet.transport.channel import Message, ResponseT
from hubfleet.transport.messenger import Reply
from hubfleet.transport.pacer import Priority

PROXY_RETRY_HEARTBEATS = 30


class ReadForRepair(Message, frozen=True):
    """Answered with the chunk as the payload, and with the seconds that the slowest request to replica took."""

    replica: PeerId
    request: ReadModel


class RepairProxy:
    def __init__(
        self,
        context: PeerContext,
        read_from_replica: Callable[[int, ReadModel], Awaitable[Buffer]],
        wait_for_download: Callable[[], Awaitable[None]],
    ) -> None:
        self._context = context
        self._read_from_replica = read_from_replica
        self._wait_for_download = wait_for_download
        self._start_lock = asyncio.Lock()
        self._retry_times: dict[int, float] = {}
        context.messenger.serve(ReadForRepair, self._serve_read)

    async def read_chunk(self, replica: int, request: ReadModel) -> tuple[float, Buffer]:
        """Return the answer to ReadForRepair. Raises OSError."""
        return await self.call_proxy(replica, ReadForRepair(replica, request), float)

    async def call_proxy(
        self, source: int, message: Message, response_type: type[ResponseT]
    ) -> tuple[ResponseT, Buffer]:
        """Send message, whose handler reads from source by read_piece, to the site's proxy. Raises OSError."""
        context = self._context
        gateways = select_gateways(context.roster, context.site_peer_ids, context.ledger.record.live_peers)
        usable = (item for item in gateways if self._retry_times.get(item, -math.inf) <= get_time())
        proxy = context.peer_id if context.is_in_site(source) else next(usable, context.peer_id)
        try:
            return await context.messenger.call(
                proxy, message, response_type, extra_timeout=context.settings.request_timeout
            )
        except OSError:
            if proxy == context.peer_id:
                raise
            # It raises too if the fault is that of source.
            answer = await context.messenger.call(context.peer_id, message, response_type)
            self._retry_times[proxy] = get_time() + PROXY_RETRY_HEARTBEATS * context.heartbeat_interval
            return answer

    def get_piece_size(self, source: int) -> int:
        return self._context.transfer_engine.get_downlink(source).request_bytes

    async def read_piece(
        self, source: int, size: int, read: Callable[[], Awaitable[Buffer]]
    ) -> tuple[float, Buffer]:
        """Call read, which gets up to size bytes from source, once the link has room. Return its seconds and data."""
        link = self._context.transfer_engine.get_downlink(source)
        async with AsyncExitStack() as stack:
            async with self._start_lock:
                await self._wait_for_download()  # Another peer of this site may be importing it.
                correct_size = await stack.enter_async_context(link.reserve(size, Priority.ARCHIVE))
            start_time = get_time()
            data = await read()
            correct_size(len(data))
            return get_time() - start_time, data

    async def _serve_read(self, sender: int, message: ReadForRepair, payload: Buffer) -> Reply:
        replica, request = message.replica, message.request
        piece_size, stop = self.get_piece_size(replica), request.offset + request.size
        pieces = [
            msgspec.structs.replace(request, offset=offset, size=min(piece_size, stop - offset))
            for offset in range(request.offset, stop, piece_size)
        ]
        answers = await run_concurrently(
            self.read_piece(replica, piece.size, partial(self._read_from_replica, replica, piece))
            for piece in pieces
        )
        return max(seconds for seconds, _ in answers), b"".join(data for _, data in answers)
