"""Reduces the control traffic to a peer whose downloads take longer than the rounds.

Every link repeats each round's heartbeats, caches and records. A lagging peer can neither vote nor be elected, and
needs that bandwidth for the model (promise P4). See journal/slow-links.md.
"""

import math
from collections.abc import Callable, Collection

from hubfleet.context import PeerContext
from hubfleet.runtime.tasks import get_time
from hubfleet.transport.channel import Channel

FLUSH_HEARTBEATS = 1.2


class LinkThrottle:
    def __init__(
        self,
        context: PeerContext,
        channels: Collection[Channel],
        send_request: Callable[[Channel, bool], None],
    ) -> None:
        """channels is a live view of the links. send_request sets is_throttled at the other end."""
        self.is_lagging: Callable[[], bool] = lambda: False
        self._context = context
        self._channels = channels
        self._send_request = send_request
        self._requested: list[Channel] = []
        self._flush_time = -math.inf

    def update_requests(self) -> None:
        """While this peer lags, throttle all links from other sites."""
        remote = (channel for channel in self._channels if not self._context.is_in_site(channel.peer_id))
        throttled = list(remote) if self.is_lagging() else []
        for channel in self._channels:
            if (channel in throttled) != (channel in self._requested):
                self._send_request(channel, channel in throttled)
        self._requested = throttled

    def flush_if_due(self) -> None:
        """A throttled link carries heartbeats within the failure timeout, since it may be the only working one."""
        if get_time() - self._flush_time > FLUSH_HEARTBEATS * self._context.heartbeat_interval:
            self._flush_time = get_time()
            for channel in self._channels:
                channel.flush_notifications()
