"""The spanning tree that carries heartbeats from the coordinator, and merges the responses on the way back.

The first heartbeat of a ballot floods every link, and its paths form a tree. Later heartbeats follow that tree at
once and the other links after a delay, which repairs the tree wherever it has failed or become slow.
"""

from collections.abc import Callable

from hubfleet.consensus.messages import Heartbeat, HeartbeatResponse, group_entries, merge_responses
from hubfleet.context import PeerContext
from hubfleet.ledger.bitmap import has_bit
from hubfleet.overlay.convergecast import Convergecast
from hubfleet.overlay.lazy_broadcast import LazyBroadcast
from hubfleet.overlay.links import Links
from hubfleet.runtime.tasks import get_time
from hubfleet.transport.channel import Channel, Message

URGENT_RESPONSE_DELAY = 0.004
LAST_HOP_DELAY_PER_PEER = 4e-6  # So that the coordinator's messages do not grow with the fleet.
ROUTINE_RESPONSE_HEARTBEATS = 0.03
CHILD_WAIT_HEARTBEATS = 0.25
LAZY_BROADCAST_HEARTBEATS = 0.3


class Graft(Message, frozen=True):
    """The sender has lost or changed its parent, so it needs the next heartbeat at once."""

    is_coalescible = True


class BroadcastTree:
    """This peer's node of the tree. The caller passes only messages of the ballot that the peer follows."""

    def __init__(
        self, context: PeerContext, links: Links, deliver_response: Callable[[HeartbeatResponse], None]
    ) -> None:
        """deliver_response receives the merged responses at the root."""
        self._context = context
        self._links = links
        self._routes: dict[int, int] = {}
        """For each child's peer id, the bitmap of the descendants whose latest response it forwarded."""
        self._heartbeats = LazyBroadcast(context, links, LAZY_BROADCAST_HEARTBEATS)
        self._lazy_links: set[Channel] = set()
        """Links to non-children: the other end sent a heartbeat of this ballot after its last response."""
        self._children: set[Channel] = set()
        """The links on which a response has arrived since the latest heartbeat."""
        self._awaited_children: set[Channel] = set()
        """The previous heartbeat's _children that have not responded again. Waiting merges their responses."""
        self._child_wait_end_time = 0.0
        """Counted from the heartbeat, since a wait for each response would add up over the levels of the tree."""
        self._convergecast = Convergecast(merge_responses, deliver_response)
        links.down_callbacks.append(self._on_link_down)
        context.messenger.subscribe(Graft, lambda channel, message: self._lazy_links.discard(channel))

    def _on_link_down(self, channel: Channel) -> None:
        self._lazy_links.discard(channel)
        if channel is self.parent:
            self._links.broadcast(Graft())

    @property
    def parent(self) -> Channel | None:
        """The link towards the coordinator, or None at the coordinator."""
        return self._convergecast.parent

    def start_ballot(self) -> None:
        """Discard the previous ballot's tree and its unsent response."""
        self._convergecast.clear()
        self._routes.clear()
        self._lazy_links.clear()

    def start_flood(self) -> None:
        """Send the next heartbeat on every link at once."""
        self._lazy_links.clear()

    def drop_unsent_messages(self) -> None:
        self._convergecast.clear()
        self._heartbeats.clear()

    def forward_heartbeat(self, parent: Channel | None, heartbeat: Heartbeat, is_routine: bool) -> None:
        """Forward a heartbeat that arrived on parent. If is_routine, the next response waits for the children."""
        is_flood = heartbeat.is_stepping_down or parent is not self.parent
        if parent and self.parent not in (None, parent) and not is_routine:
            parent.send(Graft())  # It may have a heartbeat from this peer, and no response need follow.
        self._awaited_children = self._children if is_routine else set()
        self._child_wait_end_time = get_time() + CHILD_WAIT_HEARTBEATS * self._context.heartbeat_interval
        self._children = set()
        self._convergecast.parent = parent
        self._heartbeats.send(
            heartbeat, lambda link: link is not parent and (is_flood or link not in self._lazy_links)
        )

    def record_heartbeat_sender(self, channel: Channel, has_latest_heartbeat: bool) -> None:
        self._lazy_links.add(channel)
        if has_latest_heartbeat:
            self._heartbeats.skip_link(channel)

    def record_child(self, channel: Channel, response: HeartbeatResponse) -> None:
        self._lazy_links.discard(channel)
        self._awaited_children.discard(channel)
        self._children.add(channel)
        peers, known = sum(group_entries(response.entries).values()), self._routes.get(channel.peer_id, 0)
        if peers & ~known:
            self._routes = {child: rest for child, item in self._routes.items() if (rest := item & ~peers)}
            self._routes[channel.peer_id] = known | peers

    def forward_response(self, response: HeartbeatResponse, is_urgent: bool) -> None:
        wait_seconds = self._child_wait_end_time - get_time() if self._awaited_children else 0.0
        routine_delay = max(wait_seconds, ROUTINE_RESPONSE_HEARTBEATS * self._context.heartbeat_interval)
        delay = URGENT_RESPONSE_DELAY if is_urgent else routine_delay
        if self.parent and self.parent.peer_id == response.ballot[2]:
            delay = max(delay, LAST_HOP_DELAY_PER_PEER * len(self._context.roster.members))
        self._convergecast.add(response, delay)

    def find_next_hop(self, target: int) -> int | None:
        """Return the child that forwarded the response of target, or else the parent."""
        is_outbound_only = self._context.roster.is_outbound_only(target)
        if is_outbound_only and (next_hop := self._links.find_partition_hop(target)) not in (None, target):
            return next_hop
        parent = self.parent
        neighbours = [peer_id for peer_id in self._links.get_peer_ids() if peer_id != target]
        routes = self._routes.items() if target >= 0 else ()  # Forward.target has no bound.
        child = next((child for child, peers in routes if has_bit(peers, target)), None)
        for next_hop in (child, parent.peer_id if parent else None):
            if next_hop in neighbours:
                return next_hop
        # If the route ended in a link to target that is now cut, any other neighbour may still have one.
        is_cut = child is not None or (parent is not None and parent.peer_id == target)
        return self._context.rng.choice(neighbours) if is_cut and neighbours else None
