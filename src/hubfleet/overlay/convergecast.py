"""Convergecast: the aggregation of the responses to a message that is flooded over the overlay links."""

from collections.abc import Callable
from typing import Generic, TypeVar

from hubfleet.runtime.tasks import Debouncer
from hubfleet.transport.channel import Channel, Message

ResponseT = TypeVar("ResponseT", bound=Message)


class Convergecast(Generic[ResponseT]):
    """Merges responses on their way to the origin of a flood, so that a peer receives one stream per link.

    The parent is the link on which the latest flood arrived first. A response that is lost with a link
    is not retransmitted: the origin floods again, and every peer responds again.
    """

    def __init__(
        self, merge: Callable[[ResponseT, ResponseT], ResponseT], deliver: Callable[[ResponseT], None]
    ) -> None:
        """deliver receives the responses at the origin, where parent is None."""
        self.parent: Channel | None = None
        self._merge = merge
        self._deliver = deliver
        self._pending: ResponseT | None = None
        self._timer = Debouncer(self._flush)

    def add(self, response: ResponseT, delay: float) -> None:
        """Merge response into the pending one, and send that to parent within delay seconds."""
        if self.parent is None:
            self._deliver(response)
            return
        self._pending = self._merge(self._pending, response) if self._pending else response
        self._timer.schedule(delay)

    def clear(self) -> None:
        self._pending = None

    def _flush(self) -> None:
        if self._pending and self.parent:
            self.parent.send(self._pending)
        self._pending = None
