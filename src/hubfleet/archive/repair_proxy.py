"""Reads the chunks for a site's archive repairs through one of its peers, whose flow control then covers them all.

A request cannot be withdrawn. With one chunk in flight for each peer, the next round would wait behind all of them.
"""

import asyncio
import math
from collections.abc import Awaitable, Callable
from contextlib import AsyncExitStack

import msgspec

from hubfleet.context import PeerContext
from hubfleet.dissemination.model_buffer import ReadModel
from hubfleet.ledger.roster import PeerId
from hubfleet.overlay.gateways import select_gateways
from hubfleet.runtime.buffers import Buffer
from hubfleet.runtime.tasks import get_time, run_concurrently
from hubfleet.transport.channel import Message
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
        context, message = self._context, ReadForRepair(replica, request)
        gateways = select_gateways(context.roster, context.site_peer_ids, context.ledger.record.live_peers)
        usable = (item for item in gateways if self._retry_times.get(item, -math.inf) <= get_time())
        proxy = context.peer_id if context.is_in_site(replica) else next(usable, context.peer_id)
        if proxy == context.peer_id:
            return await self._read_pieces(message)
        try:
            return await context.messenger.call(
                proxy, message, float, extra_timeout=context.settings.request_timeout
            )
        except OSError:
            answer = await self._read_pieces(message)  # It raises too if the fault is that of replica.
            self._retry_times[proxy] = get_time() + PROXY_RETRY_HEARTBEATS * context.heartbeat_interval
            return answer

    async def _serve_read(self, sender: int, message: ReadForRepair, payload: Buffer) -> Reply:
        return await self._read_pieces(message)

    async def _read_pieces(self, message: ReadForRepair) -> tuple[float, Buffer]:
        link, request = self._context.transfer_engine.get_downlink(message.replica), message.request
        piece_size, stop = link.request_bytes, request.offset + request.size

        async def read_piece(offset: int) -> tuple[float, Buffer]:
            piece = msgspec.structs.replace(request, offset=offset, size=min(piece_size, stop - offset))
            async with AsyncExitStack() as stack:
                async with self._start_lock:
                    await self._wait_for_download()  # Another peer of this site may be importing it.
                    await stack.enter_async_context(link.reserve(piece.size, Priority.ARCHIVE))
                start_time = get_time()
                data = await self._read_from_replica(message.replica, piece)
                return get_time() - start_time, data

        pieces = await run_concurrently(map(read_piece, range(request.offset, stop, piece_size)))
        return max(seconds for seconds, _ in pieces), b"".join(data for _, data in pieces)
