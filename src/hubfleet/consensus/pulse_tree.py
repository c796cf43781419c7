"""The tree on which pulses travel from the coordinator, and reports merge on the way back.

The first pulse of a ballot floods every link, and its paths form a tree. Later pulses follow that tree at
once and the other links after a delay, which repairs the tree wherever it has failed or become slow.
"""

from collections.abc import Callable

from hubfleet.consensus.messages import FLAG_BIT_COUNT, Pulse, Report, merge_reports
from hubfleet.context import PeerContext
from hubfleet.overlay.lazy_broadcast import LazyBroadcast
from hubfleet.overlay.links import Links
from hubfleet.overlay.wave import EchoPath
from hubfleet.transport.channel import Channel

URGENT_REPORT_DELAY = 0.004
ROUTINE_REPORT_HEARTBEATS = 0.03
CHILD_WAIT_HEARTBEATS = 0.25
LAZY_PULSE_HEARTBEATS = 0.3


class PulseTree:
    """This peer's node of the tree. The caller passes only messages of the ballot that the peer follows."""

    def __init__(self, context: PeerContext, links: Links, deliver_report: Callable[[Report], None]) -> None:
        """deliver_report receives the reports at the root."""
        self._context = context
        self._links = links
        self._routes: dict[int, int] = {}
        """For each peer below this one, the neighbour that forwarded its report."""
        self._pulses = LazyBroadcast(context, links, LAZY_PULSE_HEARTBEATS)
        self._lazy_links: set[Channel] = set()
        """The links whose other end has another parent: it sent a pulse of this ballot after its last report."""
        self._children: set[Channel] = set()
        """The links on which a report has arrived since the latest pulse."""
        self._awaited_children: set[Channel] = set()
        """Those of the pulse before that have not reported again. One routine report can then carry all."""
        self._echo_path = EchoPath(merge_reports, deliver_report)
        links.down_callbacks.append(self._lazy_links.discard)

    @property
    def parent(self) -> Channel | None:
        """The link towards the coordinator, or None at the coordinator."""
        return self._echo_path.parent

    def start_ballot(self) -> None:
        """Discard the previous ballot's tree and its unsent report."""
        self._echo_path.clear()
        self._routes.clear()
        self._lazy_links.clear()

    def drop_unsent_messages(self) -> None:
        self._echo_path.clear()
        self._pulses.clear()

    def forward_pulse(self, parent: Channel | None, pulse: Pulse, is_routine: bool) -> None:
        """Send on a new pulse that arrived on parent. If is_routine, the next report waits for the children."""
        is_flood = pulse.is_resigning or parent is not self.parent
        self._awaited_children = self._children if is_routine else set()
        self._children = set()
        self._echo_path.parent = parent
        self._pulses.send(
            pulse, lambda link: link is not parent and (is_flood or link not in self._lazy_links)
        )

    def record_pulse_sender(self, channel: Channel, has_latest_pulse: bool) -> None:
        self._lazy_links.add(channel)
        if has_latest_pulse:
            self._pulses.skip_link(channel)

    def record_child(self, channel: Channel, report: Report) -> None:
        self._lazy_links.discard(channel)
        self._awaited_children.discard(channel)
        self._children.add(channel)
        for entry in report.entries:
            self._routes[entry >> FLAG_BIT_COUNT] = channel.peer_id

    def forward_report(self, report: Report, is_urgent: bool) -> None:
        heartbeat_count = CHILD_WAIT_HEARTBEATS if self._awaited_children else ROUTINE_REPORT_HEARTBEATS
        delay = URGENT_REPORT_DELAY if is_urgent else heartbeat_count * self._context.heartbeat_interval
        self._echo_path.add(report, delay)

    def find_next_hop(self, target: int) -> int | None:
        """Route down the branch from which target reported, or else up towards the coordinator."""
        parent = self.parent
        neighbours = [peer_id for peer_id in self._links.get_peer_ids() if peer_id != target]
        for next_hop in (self._routes.get(target), parent.peer_id if parent else None):
            if next_hop in neighbours:
                return next_hop
        # If the route ended in a link to target that is now cut, any other neighbour may still have one.
        is_cut = target in self._routes or (parent is not None and parent.peer_id == target)
        return self._context.rng.choice(neighbours) if is_cut and neighbours else None
