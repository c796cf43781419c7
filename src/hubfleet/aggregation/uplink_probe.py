"""Measures whether this peer's uplink is the bottleneck of its uploads. See journal/false-slow-hubs.md.

An overdue transfer does not show which end is slow: the stated rate may be wrong, and other transfers share the
uplink. A payload to a third peer, sent during that transfer, does.
"""

import asyncio
import math
from collections.abc import Collection
from contextlib import suppress

from hubfleet.context import PeerContext
from hubfleet.ledger.bitmap import has_bit
from hubfleet.ledger.roster import Member, Settings
from hubfleet.runtime.tasks import get_time, run_concurrently
from hubfleet.transport.black_holes import Probe
from hubfleet.transport.pacer import (
    MAX_REQUEST_BYTES,
    MIN_BYTES_PER_SECOND,
    MIN_SMALL_MODEL_WINDOW_BYTES,
    TARGET_DELAY,
)
from hubfleet.transport.progress import RateMeter

SPARE_RATE_FACTOR = 4  # The probe must be this many times as fast as all of this peer's uploads together.
MAX_LINK_SHARE = 0.05  # Of the uplink's time, for probes.


def compute_slow_upload_seconds(settings: Settings, member: Member, vector_size: int) -> float:
    """Return the time per vector above which the uplink of member is too slow for a hub.

    Such an uplink is far below its stated rate, and too slow for one upload per round.
    """
    return max(settings.collect_timeout, 4 * vector_size / member.uplink_bytes_per_second)


def _compute_probe_size(bytes_per_second: float) -> int:
    """Return the bytes that need TARGET_DELAY at bytes_per_second, within the size limits of a request."""
    return math.ceil(
        min(MAX_REQUEST_BYTES, max(MIN_SMALL_MODEL_WINDOW_BYTES / 2, bytes_per_second * TARGET_DELAY))
    )


class UplinkProbe:
    def __init__(self, context: PeerContext, sent_bytes: RateMeter) -> None:
        """sent_bytes measures the payload that other sites confirm."""
        self._context = context
        self._sent_bytes = sent_bytes
        self._pass_time = self._next_time = self._request_time = -math.inf
        self._has_failed = False
        self._last_target: int | None = None

    def has_spare_capacity(self, receivers: Collection[int]) -> bool:
        """Return whether a recent probe was much faster than the uploads. Start one, around receivers, if it is due."""
        self._request_time = now = get_time()
        if now >= self._next_time and (target := self._choose_target(receivers)) is not None:
            self._next_time = math.inf
            self._context.tasks.spawn(self._send_probe(target))
        return now - self._pass_time < self._context.settings.progress_window

    def get_saturated_rate(self) -> float:
        """Return the bytes per second of the uploads while the uplink makes one overdue, else infinity."""
        now = get_time()
        is_overdue = now - self._request_time < self._context.settings.progress_window
        return self._sent_bytes.get_rate(now) if is_overdue and self._has_failed else math.inf

    async def confirm_bottleneck(self, bytes_per_second: float, receiver: int) -> bool:
        """Return whether probes to the site of receiver and to a third site are both slower than bytes_per_second."""
        context, third_peer = self._context, self._choose_target([receiver])
        # The probes need twice the TARGET_DELAY by which other traffic can delay them on a fast uplink.
        members, size = context.roster.all_by_id, _compute_probe_size(2 * bytes_per_second)
        if third_peer is None or members[third_peer].site in (context.member.site, members[receiver].site):
            return False

        async def is_probe_slower(target: int) -> bool:
            """Return without waiting for a late response, since the probe shares the uplink with the uploads."""
            timeout = asyncio.timeout(None)
            with suppress(OSError):
                await context.messenger.call(target, Probe(b""), bytes)  # Opens the connection.
                async with (timeout := asyncio.timeout(size / bytes_per_second)):
                    await context.messenger.call(
                        target, Probe(b""), bytes, bytes(size), extra_timeout=context.settings.request_timeout
                    )
            return timeout.expired()

        since = get_time() - context.heartbeat_interval
        receivers = {receiver, *context.messenger.list_receiving_peers(since)}
        targets = [self._choose_idle_site_peer(peer_id, receivers) for peer_id in (receiver, third_peer)]
        return all(await run_concurrently([is_probe_slower(target) for target in targets]))

    def _choose_idle_site_peer(self, peer_id: int, receivers: Collection[int]) -> int:
        """Return a peer of the site of peer_id that is not in receivers, or else peer_id.

        A probe to one of receivers would share the connection of an upload, and wait behind it.
        """
        roster, expected_peers = self._context.roster, self._context.ledger.expected_peers
        candidates = (peer_id, *roster.by_site.get(roster.all_by_id[peer_id].site, ()))
        return next(
            (item for item in candidates if item not in receivers and has_bit(expected_peers, item)), peer_id
        )

    def _choose_target(self, receivers: Collection[int]) -> int | None:
        context, roster = self._context, self._context.roster
        sites = {roster.by_id[receiver].site for receiver in receivers if receiver in roster.by_id}
        ranks = {
            member.id: (
                member.site == context.member.site,
                not has_bit(context.ledger.expected_peers, member.id),
                self._has_failed and member.id == self._last_target,
                member.site in sites,
                member.id not in roster.well_connected,
            )
            for member in roster.members
            if member.id != context.peer_id and member.id not in receivers
        }
        best_rank = min(ranks.values(), default=None)
        targets = [peer_id for peer_id, rank in ranks.items() if rank == best_rank]
        return context.rng.choice(targets) if targets else None

    async def _send_probe(self, target: int) -> None:
        """A saturated uplink delays a request by TARGET_DELAY, however small the share of this peer is."""
        context, seconds, max_link_seconds = self._context, 0.0, math.inf
        with suppress(OSError):
            await context.messenger.call(target, Probe(b""), bytes)  # Opens the connection.
            start_time = get_time()
            rate = SPARE_RATE_FACTOR * self._sent_bytes.get_rate(start_time)
            size = _compute_probe_size(rate)
            try:
                await context.messenger.call(target, Probe(b""), bytes, bytes(size))
            except OSError:  # The wait for a target that drops the payload uses no time of the uplink.
                max_link_seconds = size / max(rate / SPARE_RATE_FACTOR, MIN_BYTES_PER_SECOND)
                raise
            finally:
                seconds = get_time() - start_time
                self._has_failed = seconds >= TARGET_DELAY or size <= rate * seconds
                self._last_target = target
            if not self._has_failed:
                self._pass_time = get_time()
        link_seconds = min(seconds, max_link_seconds)
        self._next_time = get_time() + max(context.heartbeat_interval, link_seconds / MAX_LINK_SHARE)
