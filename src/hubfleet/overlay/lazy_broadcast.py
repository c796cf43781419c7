"""A broadcast of state that each later message supersedes, so that most links can skip most messages."""

from collections.abc import Callable

from hubfleet.context import PeerContext
from hubfleet.overlay.links import Links
from hubfleet.runtime.tasks import Debouncer
from hubfleet.transport.channel import Channel, Message, encode_notification


class LazyBroadcast:
    """Every link gets the latest message within delay_heartbeats, so a wrong is_urgent costs only that time."""

    def __init__(self, context: PeerContext, links: Links, delay_heartbeats: float) -> None:
        self._context = context
        self._links = links
        self._delay_heartbeats = delay_heartbeats
        self._pending: dict[Channel, Message] = {}
        self._timer = Debouncer(self._flush)
        links.down_callbacks.append(self.skip_link)

    def send(self, message: Message, is_urgent: Callable[[Channel], bool]) -> None:
        """Send message now on the links for which is_urgent holds, and later on the others."""
        context, header = self._context, encode_notification(message)
        was_idle, self._pending = not self._pending, {}
        for channel in self._links.channels:
            if is_urgent(channel):
                channel.send(message, header)
            else:
                self._pending[channel] = message
        if was_idle and self._pending:
            # With jitter, one end of a link sends first, and the other end calls skip_link.
            self._timer.schedule(
                context.rng.uniform(0.5, 1) * self._delay_heartbeats * context.heartbeat_interval
            )

    def skip_link(self, channel: Channel) -> None:
        """Drop the message that is pending for channel."""
        self._pending.pop(channel, None)

    def clear(self) -> None:
        self._pending.clear()

    def _flush(self) -> None:
        pending, self._pending = self._pending, {}
        header = None
        for channel, message in pending.items():
            header = header or encode_notification(message)  # All links wait for the same message.
            channel.send(message, header)
