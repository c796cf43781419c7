"""Finds out whether peers of other sites can connect to this one, since a NAT or a firewall may be undeclared."""

import math
from collections.abc import Callable

from hubfleet.context import PeerContext
from hubfleet.overlay.election import Status
from hubfleet.overlay.links import Links
from hubfleet.runtime.tasks import get_time
from hubfleet.transport.channel import Channel, Message

PROBE_HEARTBEATS = 30  # The age of the latest evidence at which a peer sends a DialBackRequest.


class DialBackRequest(Message, frozen=True):
    """Asks a neighbour to open a TCP connection to the sender's address in the roster."""


class DialBackResult(Message, frozen=True):
    is_reachable: bool


class DialBackProbe:
    def __init__(self, context: PeerContext, links: Links, on_change: Callable[[], None]) -> None:
        self.status = Status.UNVERIFIED
        """By the latest evidence: an inbound link from another site, or a DialBackResult."""
        self._context = context
        self._links = links
        self._on_change = on_change
        self._request_time = -math.inf
        """When the next request is due."""
        context.messenger.subscribe(DialBackRequest, self._on_request)
        context.messenger.subscribe(DialBackResult, lambda _, result: self._set_status(result.is_reachable))
        links.up_callbacks.append(self._on_link_up)

    def send_request_if_due(self) -> None:
        is_due = get_time() >= self._request_time and not self._context.is_outbound_only
        if is_due and (channels := self._links.list_remote()):
            self._request_time = get_time() + 2 * self._context.settings.request_timeout
            self._context.rng.choice(channels).send(DialBackRequest())

    def _on_link_up(self, channel: Channel) -> None:
        is_inbound = not self._links.channels[channel] and channel not in self._links.resumed_channels
        if is_inbound and not self._context.is_in_site(channel.peer_id):
            self._set_status(is_reachable=True)
        self.send_request_if_due()

    def _on_request(self, channel: Channel, request: DialBackRequest) -> None:
        async def dial_back() -> None:
            timeout = self._context.settings.request_timeout
            channel.send(DialBackResult(await self._context.messenger.is_listening(channel.peer_id, timeout)))

        self._context.tasks.spawn(dial_back())

    def _set_status(self, is_reachable: bool) -> None:
        self._request_time = get_time() + PROBE_HEARTBEATS * self._context.heartbeat_interval
        status = Status.REACHABLE if is_reachable else Status.UNREACHABLE
        if status != self.status:
            self.status = status
            self._on_change()
