"""Keeps an outbound-only site reachable: its first gateways stay connected to a few dialable peers of other sites.

Every peer derives those from its ledger, so a request needs no lookup and has at most three hops: rendezvous peer,
gateway, target. See journal/outbound-only-sites.md. The same peers carry the small requests to and from a site with
a thin link, on a connection that they open on demand. See journal/handshakes-on-a-thin-link.md.
"""

import itertools
import math
from collections.abc import Callable
from contextlib import suppress
from functools import cache
from zlib import crc32

from hubfleet.context import PeerContext
from hubfleet.ledger.bitmap import has_bit
from hubfleet.ledger.ranking import mix_seed, shuffle_peers
from hubfleet.overlay.gateways import has_thin_link, select_gateways
from hubfleet.runtime.buffers import Buffer
from hubfleet.runtime.tasks import run_concurrently
from hubfleet.transport.channel import Message
from hubfleet.transport.forwarding import ThinRoute
from hubfleet.transport.messenger import Reply

RENDEZVOUS_PEER_COUNT = 3  # Only a commit replaces a failed one, and two remain until then.
CONNECTED_GATEWAY_COUNT = 2
REFRESH_TIMEOUT_FACTOR = 2  # In request timeouts.


class RefreshRoute(Message, frozen=True):
    """Like any request, it makes its connection the receiver's route to the sender's site."""


class Rendezvous:
    def __init__(self, context: PeerContext, has_quorum_contact: Callable[[], bool]) -> None:
        self._context = context
        self._has_quorum_contact = has_quorum_contact
        self._get_peers = cache(self._select_peers)
        context.ledger_changed.subscribe(self._get_peers.cache_clear)
        context.messenger.list_rendezvous_peers = self._get_peers
        context.messenger.find_thin_route = self._find_thin_route
        context.messenger.serve(RefreshRoute, self._serve_refresh)

    def _select_peers(self, site: str) -> list[int]:
        """Return peers of different sites if possible: live ones first, then fast ones, then by a hash of site."""
        roster, seed = self._context.roster, crc32(site.encode())
        live_peers = self._context.ledger.record.live_peers

        def get_rank(peer_ids: list[int]) -> tuple[bool, bool, int]:
            is_absent = not any(has_bit(live_peers, item) for item in peer_ids)
            return is_absent, roster.is_slow_source(peer_ids[0]), mix_seed(seed, peer_ids[0])

        others = (peer_ids for name, peer_ids in roster.dialable_sites.items() if name != site)
        sites = sorted(others, key=get_rank)[:RENDEZVOUS_PEER_COUNT]
        ranked = (select_gateways(roster, shuffle_peers(peer_ids, seed), live_peers) for peer_ids in sites)
        peers = itertools.chain.from_iterable(itertools.zip_longest(*ranked))
        return [item for item in peers if item is not None][:RENDEZVOUS_PEER_COUNT]

    def _list_gateways(self, site: str) -> list[int]:
        roster, live_peers = self._context.roster, self._context.ledger.record.live_peers
        return select_gateways(roster, roster.by_site.get(site, ()), live_peers)[:CONNECTED_GATEWAY_COUNT]

    def _list_own_peers(self) -> list[int]:
        context, site = self._context, self._context.member.site
        is_selected = context.is_outbound_only and context.peer_id in self._list_gateways(site)
        return self._get_peers(site) if is_selected else []

    def _find_thin_route(self, target: int) -> ThinRoute | None:
        """Without quorum contact the ledger may name only lost hops, and the overlay has no route either."""
        context, roster = self._context, self._context.roster
        thin_id = next((item for item in (context.peer_id, target) if has_thin_link(context, item)), None)
        if thin_id is None or context.is_in_site(target) or not context.is_dialable(target):
            return None
        site = roster.by_id[thin_id].site
        inner, outer = self._list_gateways(site), self._get_peers(site)
        if not (outer and self._has_quorum_contact()):
            return None
        return ThinRoute(inner, outer) if thin_id == context.peer_id else ThinRoute(outer, inner)

    async def run(self) -> None:
        context = self._context
        while True:
            peer_ids = self._list_own_peers()
            await run_concurrently(map(self._refresh_route, peer_ids))
            timeout = REFRESH_TIMEOUT_FACTOR * context.settings.request_timeout if peer_ids else math.inf
            await context.ledger_changed.wait_until(lambda: self._list_own_peers() != peer_ids, timeout)  # noqa: B023

    async def _refresh_route(self, peer_id: int) -> None:
        with suppress(OSError):
            await self._context.messenger.call(peer_id, RefreshRoute(), bool)

    async def _serve_refresh(self, sender: int, request: RefreshRoute, payload: Buffer) -> Reply:
        return True, b""
