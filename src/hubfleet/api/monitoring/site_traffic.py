"""Sums the WAN bytes of a site inside the site, so that the coordinator receives one total for it."""

import asyncio
from contextlib import suppress

import numpy as np

from hubfleet.consensus.messages import Heartbeat
from hubfleet.ledger.bitmap import has_bit
from hubfleet.ledger.round_report import RoundReport, SiteReport, SiteTraffic
from hubfleet.peer.peer import Peer
from hubfleet.runtime.buffers import Buffer
from hubfleet.transport.channel import Message
from hubfleet.transport.messenger import Reply

CHILD_COUNT = 16


class AddTraffic(Message, frozen=True):
    sent_bytes: int
    received_bytes: int


class SiteTrafficCounter:
    """The site's live peers form a tree, whose root continues the total of the latest record."""

    def __init__(self, peer: Peer) -> None:
        components, self._history = peer.components, peer.training_history
        self._context = components.context
        self._pending = np.zeros(2, np.int64)
        """The sent and received bytes that are neither passed to the parent nor in _totals."""
        self._totals: dict[str, np.ndarray] = {}
        """Has an entry for this peer's site while it is the root."""
        self._recorded_bytes: tuple[int, int] | None = None
        self._is_overdue = False
        """The latest record with updates has no newer total of this site than the one before it."""
        self._report = b""
        components.voter.list_site_traffic = self._list_totals
        components.context.messenger.serve(AddTraffic, self._serve_addition)

    async def run(self) -> None:
        context, counters, round_number = self._context, self._context.messenger.counters, 0
        while True:
            await asyncio.sleep(context.heartbeat_interval)
            while context.ledger.round <= round_number or not context.messenger.is_started:
                await context.ledger_changed.wait()
            round_number, record, site = context.ledger.round, context.ledger.record, context.member.site
            for index, counts in enumerate((counters.sent_bytes_by_peer, counters.received_bytes_by_peer)):
                self._pending[index] += sum(counts[item] for item in counts if not context.is_in_site(item))
                counts.clear()
            peer_ids = [item for item in context.site_peer_ids if has_bit(record.live_peers, item)]
            if index := [*peer_ids, context.peer_id].index(context.peer_id):
                self._totals, pending = {}, self._pending.copy()
                with suppress(OSError):
                    request = AddTraffic(*pending.tolist())
                    await context.messenger.call(peer_ids[(index - 1) // CHILD_COUNT], request, bool)
                    self._pending -= pending
            else:
                known = RoundReport.decode(self._history.encoded_report).sites.get(site, SiteReport())
                total = np.maximum(self._totals.get(site, 0), (known.sent_bytes, known.received_bytes))
                self._totals = {site: total}
                if self._report != self._history.encoded_report:
                    self._is_overdue = self._recorded_bytes == (known.sent_bytes, known.received_bytes)
                    self._recorded_bytes = known.sent_bytes, known.received_bytes
                    self._report = self._history.encoded_report

    async def _serve_addition(self, sender: int, request: AddTraffic, payload: Buffer) -> Reply:
        self._pending += (request.sent_bytes, request.received_bytes)
        return True, b""

    def _list_totals(self, heartbeat: Heartbeat) -> tuple[SiteTraffic, ...]:
        """A slow site may answer only the first heartbeats of a round, only the last, or only some between them."""
        if not self._totals or not (heartbeat.candidate or heartbeat.sequence <= 2 or self._is_overdue):
            return ()
        [(site, total)] = self._totals.items()
        total += self._pending
        self._pending[:] = 0
        return ((site, int(total[0]), int(total[1])),)
