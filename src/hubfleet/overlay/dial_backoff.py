"""Defers the dials across a link once its handshakes have been slow (promise P4).

Concurrent handshakes share the link. Above about 25 at 128 kbit/s they all time out and are repeated, and nothing else
passes. A request that may not dial goes through the overlay, or fails. See journal/thin-site-returns.md.
"""

import math
from collections import defaultdict

from hubfleet.context import PeerContext
from hubfleet.overlay.gateways import crosses_thin_link, has_thin_link
from hubfleet.runtime.tasks import get_time

SLOW_DIAL_SHARE = 0.5  # Of the request timeout.
MAX_BACKOFF_TIMEOUT_FACTOR = 6  # In request timeouts.
STALLED_PEER_COUNT = 3  # Fewer may be paused.


class DialBackoff:
    def __init__(self, context: PeerContext) -> None:
        self._context = context
        self._end_times: dict[str | None, float] = {}
        """By the thin site, or else by the other site."""
        self._stalled_peers: defaultdict[str | None, set[int]] = defaultdict(set)
        """For each other site, since the latest prompt dial to it."""

    def _get_limited_site(self, peer_id: int) -> str | None:
        context = self._context
        return context.member.site if has_thin_link(context, context.peer_id) else context.get_site(peer_id)

    def is_deferred(self, peer_id: int) -> bool:
        if not self._end_times or self._context.is_in_site(peer_id):
            return False
        return get_time() < self._end_times.get(self._get_limited_site(peer_id), -math.inf)

    def note_dial(self, peer_id: int, seconds: float, has_stalled: bool) -> None:
        """Call this for each dial to another site. See Messenger.on_dial_ended."""
        context, site = self._context, self._context.get_site(peer_id)
        is_slow = seconds > SLOW_DIAL_SHARE * context.settings.request_timeout
        if crosses_thin_link(context, peer_id):
            if is_slow:
                self._defer_dials(peer_id, seconds)
        elif has_stalled:
            # While the handshakes fill a link, no overlay link lasts long enough to measure that it is thin.
            self._stalled_peers[site].add(peer_id)
            if len(self._stalled_peers[site]) >= STALLED_PEER_COUNT:
                del self._stalled_peers[site]
                self._defer_dials(peer_id, seconds)
        elif not is_slow:
            self._stalled_peers.pop(site, None)
            self._end_times.pop(site, None)

    def _defer_dials(self, peer_id: int, dial_seconds: float) -> None:
        """Leave the time of one dial to each other peer of the site."""
        context, site = self._context, self._get_limited_site(peer_id)
        other_count = len(context.roster.by_site.get(site or "", ())) - 1
        seconds = min(
            dial_seconds * other_count, MAX_BACKOFF_TIMEOUT_FACTOR * context.settings.request_timeout
        )
        self._end_times[site] = get_time() + context.rng.uniform(0.5, 1) * seconds
