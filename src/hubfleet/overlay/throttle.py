"""Bounds the control traffic of a site whose link is thin: its stated rate is low, or its peers lag.

Every link repeats each round's heartbeats, caches and commits, and a site has up to 36 links. So a link to or from a
thin site carries them only while one of its ends needs them. A peer needs its feed, which is the link that was the
first to deliver the latest heartbeat or commit. The LAN is faster than any second feed, so the site keeps only one,
and is a leaf of the broadcast tree. A peer whose feed is silent needs all its links, since any may be the only path
(promise P4). See journal/thin-sites.md.
"""

import enum
import math
from collections.abc import Callable
from dataclasses import dataclass, field

from hubfleet.context import PeerContext
from hubfleet.overlay.gateways import crosses_thin_link, has_thin_link
from hubfleet.runtime.tasks import get_time
from hubfleet.transport.channel import Channel, Message, encode_notification

PACED_HEARTBEATS = 0.75  # Below 1, so that the heartbeats of an idle round pass at once.
MUTED_HEARTBEATS = 30
KEEPALIVE_HEARTBEATS = 1.2
SILENT_FEED_HEARTBEATS = 1.5
LAG_HOLD_HEARTBEATS = 15
"""A peer's site stays thin for this long after its lag, which would otherwise return with the traffic."""


class Demand(enum.IntEnum):
    """How soon a peer needs the coalescible notifications of a thin link. The higher of both ends' applies."""

    MUTED = 0  # Once in MUTED_HEARTBEATS. A type with replaces_keepalive passes once in KEEPALIVE_HEARTBEATS.
    PACED = 1  # Each type at once, but at most once in PACED_HEARTBEATS.
    IMMEDIATE = 2


class LinkDemand(Message, frozen=True):
    """Sent on a thin link whenever a field changes."""

    demand: Demand = Demand.PACED
    has_lagged: bool = False


@dataclass
class _LinkState:
    has_thin_rate: bool
    """By the stated or measured rates of either end's site."""
    sent: LinkDemand = field(default_factory=LinkDemand)
    received: LinkDemand = field(default_factory=LinkDemand)
    held_messages: dict[type[Message], Message] = field(default_factory=dict)
    send_times: dict[type[Message], float] = field(default_factory=dict)

    @property
    def demand(self) -> Demand:
        is_thin = self.has_thin_rate or self.sent.has_lagged or self.received.has_lagged
        return max(self.sent.demand, self.received.demand) if is_thin else Demand.IMMEDIATE


class LinkThrottle:
    def __init__(self, context: PeerContext) -> None:
        self.is_lagging: Callable[[], bool] = lambda: False
        self._context = context
        self._states: dict[Channel, _LinkState] = {}
        """Of the links to other sites."""
        self._feed: Channel | None = None
        self._feed_time = self._commit_time = self._lag_time = -math.inf
        context.messenger.subscribe(LinkDemand, self._on_demand)

    @property
    def has_lagged(self) -> bool:
        return get_time() - self._lag_time < LAG_HOLD_HEARTBEATS * self._context.heartbeat_interval

    def is_following_commits(self) -> bool:
        """Return whether commits stand in for heartbeats: paced ones are outdated on arrival if rounds are short."""
        return self.has_lagged and get_time() - self._commit_time < 2 * self._context.settings.failure_timeout

    def note_heartbeat(self, channel: Channel | None) -> None:
        """Call this for the first copy of each heartbeat with a quorum. channel is None at the coordinator."""
        self._feed, self._feed_time = channel, get_time()
        if channel and (state := self._states.get(channel)) and state.demand < Demand.IMMEDIATE:
            self._update_demand(channel, state)

    @property
    def is_pulling_ledgers(self) -> bool:
        """Whether this peer follows by fetched ledgers over a thin link. Its feed is then their source."""
        return self.has_lagged and has_thin_link(self._context, self._context.peer_id)

    def note_commit(self, channel: Channel) -> None:
        """Call this for the first announcement of each commit."""
        self._commit_time = get_time()
        if self.is_pulling_ledgers and not self.is_feed_silent():
            self._feed_time = get_time()
        elif self.has_lagged or self.is_feed_silent():
            self.note_heartbeat(channel)

    def note_ledger_source(self, channel: Channel) -> None:
        if self.is_pulling_ledgers:
            self.note_heartbeat(channel)

    def add_link(self, channel: Channel) -> None:
        context = self._context
        if not context.is_in_site(channel.peer_id):
            state = self._states[channel] = _LinkState(self._has_thin_rate(channel))
            channel.hold_notification = self._hold_notification
            self._update_demand(channel, state)

    def remove_link(self, channel: Channel) -> None:
        if self._states.pop(channel, None):
            channel.hold_notification = None
        if channel is self._feed:
            self._feed, self._feed_time = None, -math.inf

    def update_links(self) -> None:
        """Announce the changed demands, and send the held notifications that are due."""
        if self.is_lagging():
            self._lag_time = get_time()
        for channel, state in self._states.items():
            state.has_thin_rate = self._has_thin_rate(channel)
            self._update_demand(channel, state)

    def _has_thin_rate(self, channel: Channel) -> bool:
        return crosses_thin_link(self._context, channel.peer_id)

    def is_feed_silent(self) -> bool:
        """Ledgers arrive once per round at most, and after the queue of the link."""
        context, seconds = self._context, get_time() - self._feed_time
        if self.is_pulling_ledgers:
            return seconds > 2 * context.settings.failure_timeout
        return seconds > SILENT_FEED_HEARTBEATS * context.heartbeat_interval

    def _update_demand(self, channel: Channel, state: _LinkState) -> None:
        has_lagged = self.has_lagged
        if state.has_thin_rate or has_lagged or state.sent.has_lagged or state.received.has_lagged:
            if self.is_feed_silent():
                demand = Demand.PACED
            elif channel is self._feed:
                demand = Demand.PACED if self.is_lagging() else Demand.IMMEDIATE
            else:
                demand = Demand.MUTED
            if (message := LinkDemand(demand, has_lagged)) != state.sent:
                state.sent = message
                channel.send(message)
        self._send_due_notifications(channel, state)

    def _on_demand(self, channel: Channel, message: LinkDemand) -> None:
        if state := self._states.get(channel):
            state.received = message
            self._update_demand(channel, state)

    def _hold_notification(self, channel: Channel, message: Message) -> bool:
        state = self._states[channel]
        if state.demand == Demand.IMMEDIATE and not state.held_messages:
            return False
        state.held_messages[type(message)] = message
        self._send_due_notifications(channel, state)
        return True

    def _send_due_notifications(self, channel: Channel, state: _LinkState) -> None:
        demand, now = state.demand, get_time()
        for message_type in list(state.held_messages):
            heartbeat_count = PACED_HEARTBEATS if demand == Demand.PACED else 0.0
            if demand == Demand.MUTED:
                heartbeat_count = (
                    KEEPALIVE_HEARTBEATS if message_type.replaces_keepalive else MUTED_HEARTBEATS
                )
            seconds = now - state.send_times.get(message_type, -math.inf)
            if seconds >= heartbeat_count * self._context.heartbeat_interval:
                state.send_times[message_type] = now
                channel.send_frame(encode_notification(state.held_messages.pop(message_type)))
