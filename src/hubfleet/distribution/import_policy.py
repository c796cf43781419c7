"""Which neighbours a download may use, so that a chunk crosses a site's link once. No I/O.

The peers of a site are ranked anew for each round. The first one imports from other sites at once, and
the rest take the chunks over the LAN. A peer that gets nothing over the LAN for a time that grows with
its rank imports too, and one that gets nothing at all uses any neighbour. So nothing depends on one peer.
"""

import math
from collections.abc import Collection

from hubfleet.ledger.bitmap import has_bit
from hubfleet.ledger.ranking import shuffle_peers
from hubfleet.ledger.record import EncodedRecord
from hubfleet.ledger.roster import Member, Roster

CATCH_UP_DELAY_HEARTBEATS = 0.5  # After a start, the links inside the site may come up last.


def get_site_rank(roster: Roster, member: Member, round_number: int, present: int) -> int:
    """Return 0 for the importer of round_number. Peers that missed the roll call rank last."""
    order = shuffle_peers({member.id, *roster.by_site.get(member.site, ())}, round_number)
    return sorted(order, key=lambda peer_id: not has_bit(present, peer_id)).index(member.id)


class ImportPolicy:
    def __init__(self, roster: Roster, member: Member, record: EncodedRecord, is_catch_up: bool) -> None:
        self._roster = roster
        self._site_peers = frozenset(roster.by_site.get(member.site, ()))
        rank = get_site_rank(roster, member, record.round, record.present)
        heartbeat_interval = roster.settings.heartbeat_interval
        self._step_seconds = (
            heartbeat_interval + 4 * record.body.model.chunk_size / member.downlink_bytes_per_second
        )
        self._import_delay = self._step_seconds * math.log2(1 + rank)
        self._first_delay = CATCH_UP_DELAY_HEARTBEATS * heartbeat_interval * is_catch_up
        self._offer_time = math.inf
        self._is_stalled = False
        self._local_progress_time = self._progress_time = -math.inf

    def note_progress(self, source: int, now: float) -> None:
        self._progress_time = now
        if source in self._site_peers:
            self._local_progress_time = now

    def split_sources(
        self, sources: dict[int, int], missing: int, avoided: Collection[int], now: float
    ) -> tuple[dict[int, int], dict[int, int]]:
        """Return the chunks to take from each neighbour in the site, and from each one outside it."""
        by_id = self._roster.by_id  # A source may have been enrolled or removed since the download began.
        local = {peer_id: chunks for peer_id, chunks in sources.items() if peer_id in self._site_peers}
        remote = {
            peer_id: chunks
            for peer_id, chunks in sources.items()
            if peer_id not in local and chunks & missing
        }
        if remote:
            self._offer_time = min(self._offer_time, now + self._first_delay)
        if now - max(self._offer_time, self._local_progress_time) < self._import_delay:
            self._is_stalled = False
            return local, {}
        stall_timeout = self._import_delay + 1.5 * self._step_seconds
        self._is_stalled |= now - max(self._offer_time, self._progress_time) >= stall_timeout
        if self._is_stalled:
            return local, remote
        for chunks in local.values():
            missing &= ~chunks
        minimum_rate = self._roster.min_source_bytes_per_second
        remote = {
            peer_id: chunks & missing
            for peer_id, chunks in remote.items()
            if peer_id not in avoided
            and (peer_id not in by_id or by_id[peer_id].uplink_bytes_per_second >= minimum_rate)
        }
        return local, remote
