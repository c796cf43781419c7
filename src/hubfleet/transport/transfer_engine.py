"""Moves the chunks of every bulk transfer, through one pacer for each direction of the LAN and of the WAN link."""

import math
from collections.abc import Callable
from contextlib import nullcontext

from hubfleet.runtime.buffers import Buffer
from hubfleet.runtime.tasks import get_time
from hubfleet.transport.channel import Message, ResponseT
from hubfleet.transport.link_meter import LinkMeter
from hubfleet.transport.messenger import Messenger
from hubfleet.transport.pacer import (
    CONGESTED_DELAY,
    MAX_REQUEST_BYTES,
    MAX_WINDOW_BYTES,
    MIN_REQUEST_COUNT,
    MIN_WINDOW_BYTES,
    Pacer,
    Priority,
)

INITIAL_WINDOW_SECONDS = 0.05
MAX_INITIAL_WINDOW_SECONDS = 0.25
"""A busy source takes that long to answer. It allows at most MAX_REQUEST_BYTES, since a stated rate may be wrong."""
SLOW_PORT_SECONDS = 25.0
"""How long downloads avoid a peer of this site after an overdue reply. See journal/slow-importer.md."""


class TransferEngine:
    def __init__(
        self, messenger: Messenger, is_in_site: Callable[[int], bool], model_size: int, downlink_mbit: float
    ) -> None:
        """downlink_mbit is the stated rate, or 0. Importers and hubs rotate, so many have not measured their link."""
        rate = downlink_mbit * 125_000
        stated_bytes = max(
            rate * INITIAL_WINDOW_SECONDS, min(rate * MAX_INITIAL_WINDOW_SECONDS, MAX_REQUEST_BYTES)
        )
        stated_bytes = min(stated_bytes, model_size / MIN_REQUEST_COUNT)
        window_bytes = max(2 * MIN_WINDOW_BYTES, min(int(stated_bytes), MAX_WINDOW_BYTES))
        if (
            downlink_mbit
        ):  # A request cannot be withdrawn, and its site's other peers must not time out behind it.
            window_bytes = min(window_bytes, math.ceil(rate * CONGESTED_DELAY))
        self.lan_uplink, self.lan_downlink = Pacer(MAX_WINDOW_BYTES), Pacer(MAX_WINDOW_BYTES)
        self.wan_uplink, self.wan_downlink = Pacer(model_size=model_size), Pacer(window_bytes, model_size)
        self.uplink_meter = LinkMeter(lambda: messenger.request_timeout / 2)
        """Of the payloads to other sites."""
        self._messenger = messenger
        self._is_in_site = is_in_site
        self._overdue_times: dict[int, float] = {}
        messenger.counters.note_reply = self._note_reply

    def _note_reply(self, peer_id: int, seconds: float) -> None:
        """The fastest reply from any other site shows the latency of this site's link."""
        if not self._is_in_site(peer_id):
            self.wan_downlink.note_round_trip(seconds)

    def note_overdue_reply(self, source: int) -> None:
        if self._is_in_site(source):
            self._overdue_times[source] = get_time()

    def has_slow_port(self, source: int) -> bool:
        return source in self._overdue_times and get_time() - self._overdue_times[source] < SLOW_PORT_SECONDS

    def get_uplink(self, target: int) -> Pacer:
        return self.lan_uplink if self._is_in_site(target) else self.wan_uplink

    def get_downlink(self, source: int) -> Pacer:
        return self.lan_downlink if self._is_in_site(source) else self.wan_downlink

    async def send_payload(
        self,
        pacer: Pacer,
        target: int,
        request: Message,
        response_type: type[ResponseT],
        payload: Buffer,
        may_forward: bool,
        order: int,
    ) -> ResponseT:
        """See Pacer.reserve for order. Raises OSError."""
        async with pacer.reserve(len(payload), Priority.ROUND, order):
            with (
                nullcontext() if self._is_in_site(target) else self.uplink_meter.measure_request(len(payload))
            ):
                response, _ = await self._messenger.call(
                    target,
                    request,
                    response_type,
                    payload,
                    may_forward=may_forward,
                    extra_timeout=pacer.get_extra_timeout(),
                )
        return response

    async def fetch_payload(
        self, source: int, request: Message, size: int, priority: Priority, may_forward: bool
    ) -> Buffer:
        """Return the payload of the response, which should have size bytes. Raises OSError."""
        pacer = self.get_downlink(source)
        async with pacer.reserve(size, priority):
            _, payload = await self._messenger.call(
                source, request, bool, may_forward=may_forward, extra_timeout=pacer.get_extra_timeout()
            )
        return payload
