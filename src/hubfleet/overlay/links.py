"""Long-lived, bidirectional links: some in the peer's site, the rest between gateways, slowly redrawn.

Links are drawn from the roster, never from neighbours, so that the sides of a healed partition meet again.
Only the dialler limits the links, since one that this peer refused might be the dialler's only path (promise P4).
"""

import asyncio
import math
from collections.abc import Callable, Iterable
from contextlib import suppress

from hubfleet.context import PeerContext
from hubfleet.ledger.bitmap import has_bit
from hubfleet.overlay.congestion import CongestionMonitor
from hubfleet.overlay.dial_backoff import DialBackoff
from hubfleet.overlay.fallback_addresses import FallbackDialler
from hubfleet.overlay.gateways import count_gateways, crosses_thin_link, has_thin_link, select_gateways
from hubfleet.overlay.lockout import LockoutLimit
from hubfleet.overlay.partition import PartitionGossip, PartitionMembership
from hubfleet.overlay.reachability import (
    SCAN_HEARTBEATS,
    SITE_HANDSHAKE_COUNT,
    ReachabilityScan,
    draw_dial_backoff,
)
from hubfleet.overlay.rendezvous import Rendezvous
from hubfleet.overlay.search import PeerSearch
from hubfleet.overlay.throttle import KEEPALIVE_HEARTBEATS, LinkThrottle
from hubfleet.runtime.buffers import Buffer
from hubfleet.runtime.tasks import Signal, get_time
from hubfleet.transport.channel import Channel, Message, encode_notification
from hubfleet.transport.messenger import Reply

DIALLED_LINK_COUNT = 5  # With as many inbound links, the mean degree is 10.
DIALLED_SITE_LINK_COUNT = 2
INTERIOR_LINK_COUNT = 3  # What a peer that is no gateway dials, all in its site.
REMOTE_DEGREE = 6  # A gateway with many inbound links dials fewer, which bounds its idle traffic.
THIN_SITE_LINK_COUNT = 6  # What all gateways of a thin site dial, however many the stated rates select.
ISOLATED_ROUND_COUNT = 2  # The liveness check of the first round after an isolation may precede it.
REDRAW_HEARTBEATS = 60
RESPONSE_HEARTBEATS = 0.25  # For the responses to a flood, which return on the links that it took.
RANDOM_DRAW_ATTEMPTS = 16
SEARCH_HEARTBEATS = 8
SEARCH_WIDTH = 3
SOURCE_COST_FACTOR = 4  # In dials. A new source takes a link, a pooled connection and duplicate chunks.


class Link(Message, frozen=True):
    """The sender dialled this connection as an overlay link."""

    is_resumed: bool = False
    """The receiver has retired the sender's last link. It continues, and only the sender may now retire it."""


class Unlink(Message, frozen=True):
    """The link is retired. The connection stays open until it is idle, for replies in flight."""


class HasQuorumContact(Message, frozen=True):
    """Answered with the receiver's Links.has_quorum_contact."""


class Links:
    def __init__(self, context: PeerContext, has_quorum_contact: Callable[[], bool]) -> None:
        self.channels: dict[Channel, bool] = {}
        """The links, oldest first, and whether this peer dialled each."""
        self.resumed_channels: set[Channel] = set()
        """The links that continue after an Unlink, and so count as dialled by the end that accepted them."""
        self.up_callbacks: list[Callable[[Channel], None]] = []
        self.down_callbacks: list[Callable[[Channel], None]] = []
        self.congestion = CongestionMonitor(context)
        self.lockout = LockoutLimit(context, self.has_quorum_contact)
        self.throttle = LinkThrottle(context)
        self._context = context
        self._has_quorum_contact = has_quorum_contact
        self._dialling: dict[int, bool] = {}  # Whether each dial counts towards the number of links.
        self._retry_times: dict[int, float] = {}
        self.search = PeerSearch(context)
        self.fallback = FallbackDialler(context)
        self._rendezvous = Rendezvous(context, self.has_quorum_contact)
        self._partition = PartitionMembership(context, self.broadcast)
        self._scan = ReachabilityScan(context, self._partition, self._dial_probed_member)
        self.dial_backoff = DialBackoff(context)
        self._needs_test_dial = False
        """No counted dial to another site has succeeded since the latest isolation."""
        self._has_remote_dial_failed = False
        """The outcome of the latest dial to another site that counted towards the number of links."""
        self._backoff_end_time = -math.inf
        self._response_end_time = -math.inf
        self._changed = Signal()
        self.start_time = math.inf
        self._isolated_round: int | None = None
        """ledger.round at the latest isolation, while this peer acts as a gateway because of it."""
        self._request_time = -math.inf
        """When a link to a specific peer was last requested. A non-gateway keeps it for REDRAW_HEARTBEATS."""
        self._source: tuple[int, int] | None = None
        """The argument of the latest add_link, and ledger.round at that time."""
        context.messenger.subscribe(Link, self._on_link)
        context.messenger.subscribe(PartitionGossip, self._on_gossip)
        context.messenger.subscribe(Unlink, self._on_unlink)
        context.messenger.serve(HasQuorumContact, self._serve_contact)
        context.messenger.black_holes.crosses_thin_link = self._crosses_thin_link
        context.messenger.may_dial = self._may_request_dial
        context.messenger.close_callbacks.append(self._remove)

    def has_quorum_contact(self) -> bool:
        return self._has_quorum_contact() or self.throttle.is_following_commits()

    async def _serve_contact(self, sender: int, request: HasQuorumContact, payload: Buffer) -> Reply:
        return self.has_quorum_contact(), b""

    def _crosses_thin_link(self, peer_id: int) -> bool:
        return crosses_thin_link(self._context, peer_id) or self.dial_backoff.is_deferred(peer_id)

    def _is_dialling_thin_link(self) -> bool:
        return any(map(self._crosses_thin_link, self._dialling))

    def get_peer_ids(self) -> list[int]:
        return list(dict.fromkeys(channel.peer_id for channel in self.channels))

    def list_remote(self) -> list[Channel]:
        """Return the links to other sites."""
        return [channel for channel in self.channels if not self._context.is_in_site(channel.peer_id)]

    def is_gateway(self) -> bool:
        """Return whether this peer keeps links to other sites: it is selected, or was recently isolated."""
        context = self._context
        gateways = select_gateways(context.roster, context.site_peer_ids, context.ledger.record.live_peers)
        return self._isolated_round is not None or context.peer_id in gateways

    def find_partition_hop(self, target: int) -> int | None:
        """Return the next hop towards target while there is no quorum contact, and so perhaps no coordinator."""
        return self._partition.find_next_hop(target) if self._scan.is_running else None

    async def wait_for_routes(self, start_time: float) -> None:
        """Give outbound-only peers two scans to reconnect, unless a quorum is still in contact.

        They count from start_time, since a box or its link may just have returned, or from a later isolation.
        """
        settings = self._context.settings
        if not self._scan.is_running:
            await asyncio.sleep(3 * settings.failure_timeout)  # An outdated quorum contact expires meanwhile.
        scan_time = max(self._scan.start_time, start_time if self._scan.is_running else -math.inf)
        await asyncio.sleep(
            scan_time + 2 * SCAN_HEARTBEATS * settings.catch_up_heartbeat_interval - get_time()
        )

    def may_have_only_path(self) -> bool:
        """Return whether this peer was recently isolated, and its dials to other sites may still fail."""
        return self._isolated_round is not None and self._is_path_unverified()

    def broadcast(self, message: Message, skipped: Channel | None = None) -> None:
        header = encode_notification(message)
        for channel in self.channels:
            if channel is not skipped:
                channel.send(message, header)

    def expect_responses(self) -> None:
        """Keep the surplus links for now, since isolated peers may redraw in phase with a quorum read."""
        if self._is_isolated():
            self._response_end_time = get_time() + RESPONSE_HEARTBEATS * self._context.heartbeat_interval

    def is_backing_off(self) -> bool:
        """Return whether to dial no further source. On a congested link, every peer of the site wants one."""
        has_site_link = len(self.list_remote()) < len(self.channels)
        return self._isolated_round is not None and has_site_link and get_time() < self._backoff_end_time

    def start_backoff(self, dial_seconds: float) -> None:
        """Call this after a dial to another site that took dial_seconds."""
        if self._isolated_round is not None:
            cost_seconds = SOURCE_COST_FACTOR * dial_seconds
            limit = (
                math.inf if self._scan.is_standby_gateway() else cost_seconds
            )  # A selected one must import.
            backoff_seconds = draw_dial_backoff(self._context, cost_seconds, len(self._context.site_peer_ids))
            self._backoff_end_time = get_time() + min(limit, backoff_seconds)

    def add_link(self, peer_id: int) -> None:
        """Dial peer_id unless it is a neighbour. The link is extra until the next commit, so no redraw retires it."""
        if self.is_backing_off() or not self._context.is_dialable(peer_id):
            return
        self._request_time, self._source = get_time(), (peer_id, self._context.ledger.round)
        if peer_id not in self._dialling and peer_id not in self.get_peer_ids():
            self._spawn_dial(peer_id, is_counted=True)

    def _spawn_dial(self, peer_id: int, is_counted: bool) -> None:
        self._dialling[peer_id] = is_counted
        self._context.tasks.spawn(self._dial(peer_id))

    async def _dial_probed_member(self, peer_id: int) -> None:
        """All the isolated sites find a thin site at the same time, and one link to it serves them all."""
        if self._crosses_thin_link(peer_id) and not has_thin_link(self._context, self._context.peer_id):
            await self._changed.wait_until(
                lambda: not self._is_dialling_thin_link(), self._context.settings.request_timeout
            )
            if not self.throttle.is_feed_silent():
                return
        if peer_id not in (self._context.peer_id, *self._dialling, *self.get_peer_ids()):
            self._request_time, self._dialling[peer_id] = get_time(), False
            await self._dial(peer_id)

    async def run(self) -> None:
        context = self._context
        context.tasks.spawn(self._rendezvous.run())
        redraw_time = search_time = self.start_time = get_time()
        redraw_jitter = context.rng.uniform(0.5, 1.5)
        while not context.is_removed:
            self.throttle.update_links()
            self._check_isolation()
            self._check_links()
            self.fallback.set_running(self._is_isolated() or self._lacks_remote_link())
            targets = self._get_target_counts()
            for is_in_site, (target_count, _) in targets.items():
                while len(self._list_dialled(is_in_site)) + self._count_dialling(is_in_site) < target_count:
                    if not self._start_dial(is_in_site):
                        break
            # Without quorum contact this peer may be partitioned, so it redraws a link in every heartbeat.
            heartbeat_count = 1 if self._is_isolated() else REDRAW_HEARTBEATS
            if get_time() - redraw_time > heartbeat_count * redraw_jitter * context.heartbeat_interval:
                redraw_time = get_time()
                self._start_dial(context.rng.random() < 0.25 or not targets[False][0], is_redraw=True)
            if get_time() - search_time > SEARCH_HEARTBEATS * context.heartbeat_interval:
                search_time = get_time()
                self._dial_in_turn(self.search.list_targets(), SEARCH_WIDTH)
            if context.is_stopped:
                # A link to the other branch is retired at once, so waking on _changed would dial in a busy loop.
                await asyncio.sleep(context.heartbeat_interval / 2)
            else:
                await self._changed.wait(context.heartbeat_interval / 2)
        self._scan.set_running(False)
        self.fallback.set_running(False)

    def _dial_in_turn(self, peer_ids: Iterable[int], count: int) -> None:
        """Dial the count of peer_ids that were dialled longest ago."""
        excluded = {self._context.peer_id, *self._dialling, *self.get_peer_ids()}
        candidates = [peer_id for peer_id in peer_ids if peer_id not in excluded and self._may_dial(peer_id)]
        self._context.rng.shuffle(candidates)
        for peer_id in sorted(candidates, key=lambda item: self._retry_times.get(item, -math.inf))[:count]:
            self._dialling[peer_id] = False
            self._context.tasks.spawn(self._dial_absent_peer(peer_id))

    async def _dial_absent_peer(self, peer_id: int) -> None:
        """The peers of a thin site miss liveness checks whenever it is congested, which links to them would prolong."""
        context, is_reached = self._context, False
        if route := context.messenger.find_thin_route(peer_id):
            with suppress(OSError):
                has_contact, _ = await context.messenger.call(
                    peer_id, HasQuorumContact(), bool, may_forward=True
                )
                # If its gateway reaches it, a link to that gateway is enough.
                is_reached = has_contact or (
                    not has_thin_link(context, context.peer_id) and peer_id not in route.far_hops
                )
        if is_reached:
            self._retry_times[peer_id] = get_time()
            del self._dialling[peer_id]
        else:
            self._request_time = get_time()
            await self._dial(peer_id)

    def _may_dial(self, peer_id: int, is_redraw: bool = False) -> bool:
        """During a scan, a redraw searches outside the partition, and such dials share the site's probe rate."""
        if not self._context.is_dialable(peer_id):
            return False
        if self._crosses_thin_link(peer_id) and self._is_dialling_thin_link():
            return False
        if not self._scan.is_running or self._context.is_in_site(peer_id):
            return True
        return not is_redraw if has_bit(self._partition.members, peer_id) else self._scan.has_spare_rate()

    def _may_request_dial(self, peer_id: int, has_failed: bool) -> bool:
        """The requests of a large isolated site leave it to the scan to find out when peer_id is reachable again."""
        context = self._context
        if self.dial_backoff.is_deferred(peer_id) and peer_id not in self.get_peer_ids():
            return False
        is_limited = (
            has_failed and self._scan.is_running and len(context.site_peer_ids) > SITE_HANDSHAKE_COUNT
        )
        is_reachable = has_bit(self._scan.known_members, peer_id) or peer_id in self.get_peer_ids()
        return not is_limited or is_reachable or context.is_in_site(peer_id)

    def _has_handshake_slot(self) -> bool:
        """After an isolation all gateways of the site dial at once, so they divide SITE_HANDSHAKE_COUNT."""
        gateway_count = count_gateways(self._context.roster, self._context.site_peer_ids)
        pending_count = gateway_count * self._count_dialling(is_in_site=False)
        return self._isolated_round is None or pending_count < SITE_HANDSHAKE_COUNT

    def _is_isolated(self) -> bool:
        is_starting = get_time() - self.start_time < self._context.settings.failure_timeout
        return not is_starting and not self.has_quorum_contact()

    def _lacks_remote_link(self) -> bool:
        """A site that is a quorum by itself is never isolated, and the other sites may be unable to dial it."""
        return len(self._context.roster.by_site) > 1 and not self.list_remote() and self.is_gateway()

    def _check_isolation(self) -> None:
        """The site's gateways may all be dead. A later liveness check that reached this peer replaces them.

        A peer whose dials still fail remains a gateway, since it may have the site's only link.
        """
        context = self._context
        self._scan.set_running(self._is_isolated())
        if self._is_isolated():
            self._isolated_round, self._needs_test_dial = context.ledger.round, True
            self.start_backoff(context.settings.request_timeout)
        elif (
            self._isolated_round is not None
            and context.ledger.round >= self._isolated_round + ISOLATED_ROUND_COUNT
            and has_bit(context.ledger.record.live_peers, context.peer_id)
            and not self._is_path_unverified()
        ):
            self._isolated_round = None

    def _is_path_unverified(self) -> bool:
        """Return whether a dial must still show that this peer's links to other sites are replaceable."""
        is_untested = self._needs_test_dial and self._scan.is_standby_gateway() and bool(self.list_remote())
        return self._has_remote_dial_failed or is_untested

    def _get_target_counts(self) -> dict[bool, tuple[int, int]]:
        """Return the least and the most links to dial, by whether they are in the site."""
        context, site = self._context, self._context.site_peer_ids
        remote_peer_count = max(0, len(context.roster.members) - len(site))
        if remote_peer_count and not self.is_gateway():
            is_needed = get_time() - self._request_time < REDRAW_HEARTBEATS * context.heartbeat_interval
            return {True: (INTERIOR_LINK_COUNT, INTERIOR_LINK_COUNT), False: (0, int(is_needed))}
        most = min(DIALLED_LINK_COUNT - min(DIALLED_SITE_LINK_COUNT, len(site) - 1), remote_peer_count)
        site_count = DIALLED_LINK_COUNT - most
        if has_thin_link(context, context.peer_id):
            most = min(most, math.ceil(THIN_SITE_LINK_COUNT / count_gateways(context.roster, site)))
        least = most
        if remote_peer_count and self._scan.is_standby_gateway():
            # It keeps the links that its scan has found. One random dial shows whether they are the only path.
            is_testing = self._is_path_unverified() and not self._is_isolated()
            is_testing &= not (self._has_remote_dial_failed and self.is_backing_off())
            least = len(self._list_dialled(is_in_site=False)) + 1 if is_testing else 0
            most = most if self._needs_test_dial or self._has_remote_dial_failed else 1
        elif not self._is_isolated():
            spare_count = REMOTE_DEGREE - sum(
                not is_dialled and not context.is_in_site(channel.peer_id)
                for channel, is_dialled in self.channels.items()
            )
            # The hysteresis between least and most prevents a cascade of dials and retirements.
            least, most = min(most, max(1, spare_count - 1)), min(most, max(1, spare_count))
        return {True: (site_count, site_count), False: (least, most)}

    def _list_dialled(self, is_in_site: bool) -> list[Channel]:
        return [
            channel
            for channel, is_dialled in self.channels.items()
            if is_dialled and self._context.is_in_site(channel.peer_id) == is_in_site
        ]

    def _count_dialling(self, is_in_site: bool) -> int:
        return sum(
            is_counted and self._context.is_in_site(peer_id) == is_in_site
            for peer_id, is_counted in self._dialling.items()
        )

    def _check_links(self) -> None:
        """Close silent and outdated links, keep the others alive, and retire duplicate and surplus ones."""
        context, now = self._context, get_time()
        inbound = {channel.peer_id for channel, is_dialled in self.channels.items() if not is_dialled}
        for channel, is_dialled in list(self.channels.items()):
            if now - channel.alive_time > context.settings.failure_timeout:
                channel.close()
                context.messenger.close_silent_connections(channel.peer_id)
            elif self.congestion.get_backlog_seconds(channel) > context.settings.failure_timeout:
                channel.connection.reset()
                channel.close()
            elif is_dialled and channel.peer_id in inbound and channel.peer_id < context.peer_id:
                self.retire(channel)
            elif now - channel.sent_time > KEEPALIVE_HEARTBEATS * context.heartbeat_interval:
                channel.send_keepalive()
        for is_in_site, (_, target_count) in self._get_target_counts().items():
            dialled = [
                channel
                for channel in self._list_dialled(is_in_site)
                if (channel.peer_id, context.ledger.round) != self._source
            ]
            for channel in dialled[: max(0, len(dialled) - target_count)]:
                if len(self.channels) > 1 and now >= self._response_end_time:
                    self.retire(channel)

    def _start_dial(self, is_in_site: bool, is_redraw: bool = False) -> bool:
        """Dial a random peer that is not yet a neighbour. Return False if none was found."""
        context, now = self._context, get_time()
        excluded = {context.peer_id, *self._dialling, *self.get_peer_ids()}
        site = context.site_peer_ids
        if is_in_site:
            candidates = site
        elif not self._has_handshake_slot():
            return False
        elif not self._is_isolated():
            candidates = self._draw_gateways()
        elif 2 * len(site) > len(context.roster.members):
            candidates = list(context.roster.by_id)
        else:
            members = context.rng.choices(context.roster.members, k=RANDOM_DRAW_ATTEMPTS)
            candidates = [member.id for member in members]
        candidates = [
            peer_id
            for peer_id in candidates
            if peer_id not in excluded
            and self._retry_times.get(peer_id, now) <= now
            and context.is_in_site(peer_id) == is_in_site
            and self._may_dial(peer_id, is_redraw)
        ]
        if candidates:
            self._spawn_dial(context.rng.choice(candidates), is_counted=True)
        return bool(candidates)

    def _draw_gateways(self) -> list[int]:
        """Return random gateways of other dialable sites, each with the same probability."""
        context = self._context
        sites = [ids for site, ids in context.roster.dialable_sites.items() if site != context.member.site]
        weights = [count_gateways(context.roster, peer_ids) for peer_ids in sites]
        return [
            context.rng.choice(select_gateways(context.roster, peer_ids, context.ledger.record.live_peers))
            for peer_ids in (context.rng.choices(sites, weights, k=RANDOM_DRAW_ATTEMPTS) if sites else ())
        ]

    async def _dial(self, peer_id: int) -> None:
        context, channel = self._context, None
        try:
            channel = await context.messenger.open_channel(peer_id)
        except OSError:
            await asyncio.sleep(context.heartbeat_interval / 10)  # Bounds the rate of refused dials.
        else:
            if channel.is_open:
                channel.send(Link())
                if self._scan.is_running:
                    channel.send(self._partition.build_gossip())
                self._add(channel, is_dialled=True)
        self._retry_times[peer_id] = get_time() + context.heartbeat_interval
        if self._dialling.pop(peer_id) and not context.is_in_site(peer_id):
            self._has_remote_dial_failed = channel is None
            self._needs_test_dial &= channel is None
        self._changed.notify()

    def _on_link(self, channel: Channel, message: Link) -> None:
        if not channel.is_link or (message.is_resumed and channel not in self.channels):
            self._add(channel, is_dialled=False, is_resumed=message.is_resumed)

    def _on_unlink(self, channel: Channel, message: Unlink) -> None:
        """Resume what may be the only path, since this peer may be unable to dial. A second Unlink is final."""
        paths = self.list_remote() if self.may_have_only_path() else []
        should_resume = [channel] in (list(self.channels), paths) and channel not in self.resumed_channels
        self._remove(channel)
        if should_resume:
            channel.send(Link(is_resumed=True))
            self._add(channel, is_dialled=True, is_resumed=True)

    def _on_gossip(self, channel: Channel, gossip: PartitionGossip) -> None:
        if self._scan.is_running:
            self._partition.merge_gossip(channel.peer_id, gossip)

    def _add(self, channel: Channel, is_dialled: bool, is_resumed: bool = False) -> None:
        channel.is_link = True
        if is_resumed:
            self.resumed_channels.add(channel)
        self.channels[channel] = is_dialled
        self.congestion.add_link(channel)
        self.throttle.add_link(channel)
        for callback in self.up_callbacks:
            callback(channel)

    def retire(self, channel: Channel) -> None:
        """End the link at both ends. Its connection still carries requests."""
        channel.send(Unlink())
        self._remove(channel)

    def _remove(self, channel: Channel) -> None:
        if self.channels.pop(channel, None) is not None:
            self.resumed_channels.discard(channel)
            self.congestion.remove_link(channel)
            self.throttle.remove_link(channel)
            for callback in self.down_callbacks:
                callback(channel)
            self._changed.notify()
