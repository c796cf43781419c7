"""Before peers are removed, has them copy any saved round that too few of the others hold (promise P2)."""

import asyncio

from hubfleet.ledger.change import SignedChange
from hubfleet.peer.parts import Parts
from hubfleet.runtime.buffers import Buffer
from hubfleet.runtime.tasks import run_concurrently
from hubfleet.transport.channel import BusyError, Message, RefusedError
from hubfleet.transport.messenger import Reply

MAX_CONCURRENT_REQUESTS = 128


class HandOverRounds(Message, frozen=True):
    """Answered with the number of the receiver's rounds that too few staying peers have yet."""

    change: SignedChange


class HandOver:
    def __init__(self, parts: Parts) -> None:
        self._parts = parts
        self._context = parts.context
        parts.context.messenger.serve(HandOverRounds, self._serve_request, slot_count=4)

    async def request(self, signed: SignedChange, leaving: list[int]) -> int:
        """Return the number of rounds still to copy. A peer that cannot be reached hands over nothing."""
        slots = asyncio.Semaphore(MAX_CONCURRENT_REQUESTS)

        async def ask_peer(peer_id: int) -> int:
            try:
                async with slots:
                    return (await self._parts.history.call(peer_id, HandOverRounds(signed), int))[0]
            except BusyError:
                return 1
            except OSError:  # A refusal, too, may be a detour's report that the peer is unreachable.
                return 0

        return sum(await run_concurrently(map(ask_peer, leaving)))

    async def _serve_request(self, sender: int, request: HandOverRounds, payload: Buffer) -> Reply:
        context = self._context
        try:
            context.verify_change(request.change)
            if context.roster.version < request.change.decode().base_version:
                return 1, b""  # Asked again once this peer has caught up.
            roster = context.ledger.build_roster(request.change)
        except ValueError as error:
            raise RefusedError(str(error)) from error
        return len(await self._parts.archive.hand_over(roster)), b""
