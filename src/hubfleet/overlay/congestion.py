"""Finds the sites whose link is too thin for the control traffic, whatever rate they state (promise P4).

Each notification carries its send time, so its receiver measures how long it has queued, with no message of its own.
A link is congested once a queue stands on it, and both its ends know that. A peer with congested links to most of its
neighbouring sites has the bottleneck at its own end, and tells the fleet. See journal/unstated-thin-links.md.
"""

import asyncio
import logging
import math
from dataclasses import dataclass
from typing import Annotated

import msgspec

from hubfleet.context import PeerContext
from hubfleet.ledger.roster import PeerId
from hubfleet.overlay.gateways import crosses_thin_link, has_thin_link
from hubfleet.runtime.tasks import Debouncer, get_time
from hubfleet.transport.channel import Channel, Message

logger = logging.getLogger(__name__)

MAX_QUEUE_SECONDS = 2.0  # Four times the queue that the pacer allows a bulk transfer.
MAX_LAN_QUEUE_SECONDS = 0.1
STANDING_QUEUE_SECONDS = 2.0  # The backlog of an outage or of a pause arrives in less time.
MAX_CLOCK_DRIFT = 0.01
LEASE_SECONDS = 600.0
"""A thin site has no queue, so it stays thin for this long, and is then measured again."""
GOSSIP_DELAY_SECONDS = 0.25  # Bounds the messages if many sites report at once.


class LinkCongestion(Message, frozen=True):
    """Whether the receiver's notifications on this link arrive after a standing queue. Sent when that changes."""

    is_congested: bool


class CongestedSites(Message, frozen=True):
    """For a peer of each site, the remaining seconds for which the site's link counts as thin."""

    leases: dict[PeerId, Annotated[float, msgspec.Meta(ge=0, le=LEASE_SECONDS)]]


@dataclass
class QueueMeter:
    """Detects a standing queue from the send and arrival times of messages, which are on different clocks."""

    min_delay: float = math.inf
    """The delay without a queue, plus the offset of the clocks."""
    arrival_time: float = 0.0
    queue_seconds: float = 0.0
    """Of the latest message."""
    queue_start_time: float = math.inf
    """Since when each message has queued for over MAX_QUEUE_SECONDS."""

    def add_sample(self, send_time: float, arrival_time: float) -> None:
        delay = arrival_time - send_time
        self.min_delay = min(delay, self.min_delay + MAX_CLOCK_DRIFT * abs(arrival_time - self.arrival_time))
        self.arrival_time, self.queue_seconds = arrival_time, delay - self.min_delay
        is_late = self.queue_seconds > MAX_QUEUE_SECONDS
        self.queue_start_time = min(self.queue_start_time, arrival_time) if is_late else math.inf

    @property
    def has_standing_queue(self) -> bool:
        return self.arrival_time - self.queue_start_time >= STANDING_QUEUE_SECONDS


class CongestionMonitor:
    def __init__(self, context: PeerContext) -> None:
        self._context = context
        self._meters: dict[Channel, QueueMeter] = {}
        self._reported_links: set[Channel] = set()
        """Those whose other end has found a standing queue."""
        self._expiry_times: dict[str, float] = {}
        """For each site in context.congested_sites."""
        self._unsent_sites: set[str] = set()
        self._gossip_timer = Debouncer(self._send_new_leases)
        context.messenger.subscribe(LinkCongestion, self._on_link_congestion)
        context.messenger.subscribe(CongestedSites, self._on_congested_sites)

    def add_link(self, channel: Channel) -> None:
        self._meters[channel] = QueueMeter()
        channel.note_send_time = self._add_sample
        if self._expiry_times:
            channel.send(self._build_message(set(self._expiry_times)))

    def remove_link(self, channel: Channel) -> None:
        del self._meters[channel]
        self._reported_links.discard(channel)
        channel.note_send_time = None

    def _is_congested(self, channel: Channel) -> bool:
        return self._meters[channel].has_standing_queue or channel in self._reported_links

    def is_bottleneck(self) -> bool:
        """Return whether this peer's site is congested, or most of its own links are, as behind a slow port."""
        context = self._context
        links = [item for item in self._meters if not crosses_thin_link(context, item.peer_id)]
        congested_count = sum(map(self._is_congested, links))
        return context.member.site in context.congested_sites or congested_count > max(1, len(links) / 2)

    def get_backlog_seconds(self, channel: Channel) -> float:
        """Return the delay of a standing queue on a thin link, or 0. Closing the link discards that queue."""
        meter = self._meters[channel]
        is_backlog = meter.has_standing_queue and crosses_thin_link(self._context, channel.peer_id)
        return meter.queue_seconds if is_backlog else 0.0

    def _add_sample(self, channel: Channel, send_time: float) -> None:
        meter = self._meters[channel]
        had_queue = meter.has_standing_queue
        meter.add_sample(send_time, get_time())
        if meter.has_standing_queue != had_queue:
            channel.send(LinkCongestion(meter.has_standing_queue))
        if meter.has_standing_queue:
            self._check_own_site()

    def _on_link_congestion(self, channel: Channel, message: LinkCongestion) -> None:
        self._reported_links.discard(channel)
        if message.is_congested and channel in self._meters:
            self._reported_links.add(channel)
            self._check_own_site()

    def _check_own_site(self) -> None:
        """A queue on the LAN shows that this peer's own port or CPU is the bottleneck."""
        context = self._context
        if has_thin_link(context, context.peer_id):
            return
        links = [item for item in self._meters if not has_thin_link(context, item.peer_id)]
        sites = {context.get_site(item.peer_id) for item in links} - {context.member.site}
        congested = {context.get_site(item.peer_id) for item in links if self._is_congested(item)}
        min_count = max(len(sites) // 2 + 1, min(2, len(context.roster.by_site) - 1))
        has_lan_queue = any(
            meter.queue_seconds > MAX_LAN_QUEUE_SECONDS and context.is_in_site(item.peer_id)
            for item, meter in self._meters.items()
        )
        if len(congested) >= min_count and not (has_lan_queue or context.member.site in congested):
            logger.warning(
                "control messages queue for over %g s on the link of site %s: check its stated rates",
                MAX_QUEUE_SECONDS,
                context.member.site,
            )
            self._add_lease(context.peer_id, LEASE_SECONDS)

    def _on_congested_sites(self, channel: Channel, message: CongestedSites) -> None:
        for peer_id, seconds in message.leases.items():
            self._add_lease(peer_id, seconds)

    def _add_lease(self, peer_id: int, seconds: float) -> None:
        """No lease is extended. Each hop shortens it, so that it cannot circulate for ever."""
        context = self._context
        site = context.get_site(peer_id)
        if site is not None and site not in context.congested_sites and seconds > 0:
            context.congested_sites.add(site)
            self._expiry_times[site] = get_time() + seconds
            self._unsent_sites.add(site)
            self._gossip_timer.schedule(GOSSIP_DELAY_SECONDS)
            if site == context.member.site:
                context.transfer_engine.wan_downlink.limit_window(context.downlink_bytes_per_second)
            context.tasks.spawn(self._expire_lease(site, seconds))

    async def _expire_lease(self, site: str, seconds: float) -> None:
        await asyncio.sleep(seconds)
        self._context.congested_sites.remove(site)
        self._unsent_sites.discard(site)
        del self._expiry_times[site]

    def _build_message(self, sites: set[str]) -> CongestedSites:
        """A current member stands for each site, since the box that reported it may have moved."""
        sent_time, by_site = get_time() + GOSSIP_DELAY_SECONDS, self._context.roster.by_site
        return CongestedSites(
            {
                by_site[site][0]: max(0.0, self._expiry_times[site] - sent_time)
                for site in sorted(sites.intersection(by_site))
            }
        )

    def _send_new_leases(self) -> None:
        message, self._unsent_sites = self._build_message(self._unsent_sites), set()
        for channel in self._meters:
            channel.send(message)
