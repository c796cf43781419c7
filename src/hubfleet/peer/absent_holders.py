"""Proves that a peer which does not answer has the last copy of no acknowledged update (promise P3).

Any two peers in one partition can acknowledge an update, and neither the records nor the liveness checks show it.
So the proof needs every other peer that was enrolled inside the staleness window: either it answers now and has
lost no copy of an open update, or it had lost none when it copied its updates to two staying peers and left.
"""

from collections.abc import Collection
from contextlib import suppress

from hubfleet.errors import PrunedError, UnavailableError
from hubfleet.ledger.bitmap import decode_bitmap, has_bit
from hubfleet.ledger.ledger import Ledger
from hubfleet.ledger.roster import FormerMember
from hubfleet.peer.components import PeerComponents
from hubfleet.runtime.tasks import run_concurrently
from hubfleet.storage.durable import decode_with_checksum, encode_with_checksum, replace_file

INCARNATION_PATH = "incarnation"


def _list_recent_former_members(ledger: Ledger) -> list[FormerMember]:
    return [
        item for item in ledger.roster.former_members if item.last_round > ledger.settled.oldest_base_round
    ]


class CopyLossTracker:
    """The part of the proof that each answering peer supplies."""

    def __init__(self, components: PeerComponents) -> None:
        self._components = components
        self._context = components.context
        self._incarnation: int | None = None
        self._last_base_round = -1
        """No store of this peer before _incarnation has held an update with a higher base round."""

    async def run(self) -> None:
        """Store the round in which each incarnation began. Without the file, the next start assumes a later round.

        That includes incarnation 0, which a store from an earlier release has even if it replaced a wiped one.
        """
        context, state, catch_up = self._context, self._components.state, self._components.catch_up
        if state.is_unused:
            await self._store_marker(0, -1)
        while True:
            await catch_up.changed.wait_until(
                lambda: catch_up.has_read_quorum and state.incarnation not in (None, self._incarnation)
            )
            assert state.incarnation is not None
            # Another peer may have announced the round that the quorum has only voted for.
            marker = await self._store_marker(state.incarnation, context.ledger.round + 1)
            self._incarnation, self._last_base_round = marker

    async def _store_marker(self, incarnation: int, round_number: int) -> tuple[int, int]:
        """Return the stored marker if it is of incarnation, and else the new one."""
        disk, marker = self._context.disk, (incarnation, round_number)
        with suppress(OSError):
            stored = decode_with_checksum(
                await disk.run(lambda: disk.read(INCARNATION_PATH)), tuple[int, int]
            )
            if stored[0] == incarnation:
                return stored
        with suppress(OSError):
            await disk.run(lambda: replace_file(disk, INCARNATION_PATH, encode_with_checksum(marker)))
        return marker

    def list_lossy_peers(self) -> tuple[int, ...]:
        """Return those of this peer and the removed peers that may have lost a copy of an open update."""
        context, components, state = self._context, self._components, self._components.state
        is_intact = (
            components.catch_up.has_read_quorum  # Before it, a re-imaged store looks like a new one.
            and state.incarnation is not None
            and state.incarnation == self._incarnation
            and self._last_base_round < context.ledger.settled.oldest_base_round
            and not components.vector_store.list_unreadable_keys()
        )
        # A store that replaced a drained one has no lease. It takes a copy only once a quorum has registered it.
        removed = (item.member.id for item in _list_recent_former_members(context.ledger))
        return *filter(state.registry.get_incarnation, removed), *(() if is_intact else (context.peer_id,))


async def list_other_lost_holders(
    components: PeerComponents, absent_peer_id: int, answering: Collection[int], lossy: Collection[int]
) -> set[int]:
    """Return the peers that may have had the only other copy of an update on absent_peer_id. Empty is the proof."""
    ledger = components.context.ledger
    former_members = _list_recent_former_members(ledger)

    async def fetch_unconfirmed(round_number: int) -> int:
        try:
            body = (await components.history.fetch_record(round_number)).record.body
        except (PrunedError, UnavailableError):
            return ~0
        # Neither a recovery nor a release with store version 1 or 2 has drained the peers that it removed.
        is_drained = body.ancestry_digest and body.change and not body.change.decode().timeline
        return decode_bitmap(body.unconfirmed_peers) if is_drained else ~0

    rounds = sorted({item.last_round for item in former_members})
    unconfirmed = dict(zip(rounds, await run_concurrently(map(fetch_unconfirmed, rounds)), strict=True))
    removed = {
        item.member.id for item in former_members if has_bit(unconfirmed[item.last_round], item.member.id)
    }
    return {*(ledger.roster.by_id.keys() - answering), *lossy, *removed} - {absent_peer_id}
