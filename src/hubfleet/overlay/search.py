"""Which peers to dial besides the random links, so that an isolated peer is found in time (promise P4)."""

import itertools

from hubfleet.context import PeerContext
from hubfleet.ledger.bitmap import has_bit, list_bits

NEWEST_COUNT = 8
MAX_SEARCH_SIZE = 128
"""Only this many of the latest added or changed members search, which bounds the number of dials."""


class PeerSearch:
    def __init__(self, context: PeerContext) -> None:
        self.lost_peers = 0
        """The latest Heartbeat.lost_peers of the open round."""
        self.is_every_member_heard = False
        """Whether the latest Heartbeat.heard_peer_count of the open round is the size of the roster."""
        self._context = context
        self._roster_version = 0
        self._entry_round: int | None = None
        """The round that added or last changed this peer's entry, if the entry is among the recent ones."""
        self._informed = 0
        """Bitmap of the peers that were in a liveness check after _entry_round."""
        context.ledger_changed.subscribe(self._clear_liveness)

    def _clear_liveness(self) -> None:
        self.lost_peers, self.is_every_member_heard = 0, False

    @property
    def _live_peers(self) -> int:
        return self._context.ledger.record.live_peers & ~self.lost_peers

    def list_targets(self) -> list[int]:
        """A returned site stays absent from the record until the next commit, and handshakes can fill its link."""
        absent = self._list_absent_peers()  # Also updates _informed.
        return [] if self.is_every_member_heard else absent

    def _list_absent_peers(self) -> list[int]:
        """Return the absent peers to dial, since they may know no address that they can reach.

        Each live peer dials the absent peers that follow it in the roster, or else its share of
        all absent peers. A peer cannot dial a member that it does not know.
        So the NEWEST_COUNT newest members dial every absent peer, and other added or moved members dial those
        that no record has listed in live_peers since _entry_round.
        """
        context = self._context
        roster, live_peers = context.roster, self._live_peers
        is_newest = context.peer_id >= max(roster.id_count - NEWEST_COUNT, roster.list_versions()[0].id_count)
        # The liveness check of the round that enrols a member cannot list it.
        if not (is_newest or has_bit(live_peers, context.peer_id)) or not context.is_enrolled:
            return []
        peer_ids = list(roster.by_id)
        index = peer_ids.index(context.peer_id)
        following = peer_ids[index + 1 :] + peer_ids[:index]
        if is_newest:
            return [peer_id for peer_id in following if not has_bit(live_peers, peer_id)]
        absent = list(itertools.takewhile(lambda peer_id: not has_bit(live_peers, peer_id), following))
        self._update_entry_round()
        if self._entry_round is not None:
            self._informed |= live_peers if context.ledger.round > self._entry_round else 0
            seen = self._informed | live_peers
            absent += [peer_id for peer_id in following[len(absent) :] if not has_bit(seen, peer_id)]
        return list(dict.fromkeys(absent + self._select_share(peer_ids)))

    def _select_share(self, peer_ids: list[int]) -> list[int]:
        """Divide the absent peers among the live peers whose successor in peer_ids is live.

        Peers that cannot dial each other need a link each, and one searcher neither dials nor keeps that many.
        A searcher's site may be unable to dial too, so each share has two searchers, half of the fleet apart.
        """
        context, live_ids = self._context, set(list_bits(self._live_peers))
        absent = list(itertools.filterfalse(live_ids.__contains__, peer_ids))
        pairs = itertools.pairwise(peer_ids + peer_ids[:1]) if absent else ()
        searchers = [peer_id for peer_id, successor in pairs if peer_id in live_ids and successor in live_ids]
        if context.peer_id not in searchers:
            return []
        by_id = context.roster.by_id
        searchers.sort(key=lambda peer_id: by_id[peer_id].site)
        index, count = searchers.index(context.peer_id) + context.ledger.round, len(searchers)
        return absent[index % count :: count] + absent[(index + count // 2) % count :: count]

    def _update_entry_round(self) -> None:
        context = self._context
        if self._roster_version == context.roster.version:
            return
        entries = (
            (member.id, change.round)
            for change in reversed(context.ledger.admin_changes)
            for member in change.signed.decode().members
        )
        recent = itertools.islice(entries, MAX_SEARCH_SIZE)
        entry_round = next((number for peer_id, number in recent if peer_id == context.peer_id), None)
        if entry_round != self._entry_round:
            self._entry_round, self._informed = entry_round, 0
        self._roster_version = context.roster.version
