"""Chooses the peers that a vector goes to next, and avoids those that have just failed."""

import asyncio
import contextlib
from collections.abc import Callable, Collection

from hubfleet.aggregation.site_tree import SiteTree
from hubfleet.context import PeerContext
from hubfleet.ledger.bitmap import has_bit
from hubfleet.ledger.ranking import mix_seed, shuffle_peers
from hubfleet.ledger.roster import PeerId
from hubfleet.overlay.links import Links
from hubfleet.overlay.plan import CurrentPlan, Plan, list_shard_hubs
from hubfleet.runtime.tasks import get_time
from hubfleet.transport.channel import Message, RefusedError

SUSPICION_TIMEOUT_FACTOR = 10  # In failure timeouts, for a peer whose failure took a timeout to notice.
SITE_START_HEARTBEATS = 0.5
REMOTE_REPLICA_COUNT = 3
CACHED_TREE_COUNT = 4
STANDBY_COUNT = 8


class SlowPortError(TimeoutError):
    """A copy to another peer was much faster. Once the port is idle, its prompt answers refute nothing."""


class ReportSilentPeer(Message, frozen=True):
    """Tells the coordinator not to wait for a peer of the sender's site, until that responds again."""

    peer_id: PeerId


async def send_report(context: PeerContext, plan: Plan, report: Message) -> None:
    """A lost report costs only time."""
    with contextlib.suppress(OSError):
        await context.messenger.call(plan.coordinator, report, bool, may_forward=True)


async def send_report_past_shard(context: PeerContext, plan: Plan, report: Message) -> None:
    """Use a new connection if a shard for the coordinator fills the pooled one, where report would time out."""
    messenger = context.messenger
    if messenger.is_sending_to(plan.coordinator) and context.is_dialable(plan.coordinator):
        with (
            contextlib.suppress(OSError),
            contextlib.closing(await messenger.open_channel(plan.coordinator)) as channel,
        ):
            await channel.call(report, bool, messenger.request_timeout)
            return
    await send_report(context, plan, report)


class Routes:
    def __init__(self, context: PeerContext, links: Links, current_plan: CurrentPlan) -> None:
        self.get_ineligible_neighbours: Callable[[], set[int]] = set
        """Those that report a slow link or a fault."""
        self._context = context
        self._links = links
        self._current_plan = current_plan
        self._suspects: dict[int, float] = {}
        self._slow_port_end_times: dict[int, float] = {}
        self._trees: dict[tuple[int, int], SiteTree] = {}  # By roster version and base round.

    def get_tree(self, base_round: int) -> SiteTree:
        context = self._context
        key = context.roster.version, base_round
        if key not in self._trees:
            self._trees[key] = SiteTree(context.site_peer_ids, base_round, context.peer_id)
            if len(self._trees) > CACHED_TREE_COUNT:
                del self._trees[next(iter(self._trees))]
        return self._trees[key]

    async def wait_for_site_start(self) -> None:
        """A site's peers return together, and a vector that bypasses a starting one takes the uplink a second time."""
        delay = SITE_START_HEARTBEATS * self._context.heartbeat_interval
        if not self.list_site_neighbours() and 0 <= (seconds := get_time() - self._links.start_time) < delay:
            await asyncio.sleep(delay - seconds)

    def suspect(self, peer_id: int, error: OSError, start_time: float) -> None:
        """Avoid peer_id after a failed request. A quick failure is cheap to repeat, a timeout is not."""
        context, now = self._context, get_time()
        is_slow = isinstance(error, TimeoutError) or (
            isinstance(error, ConnectionError) and now - start_time > context.heartbeat_interval
        )
        is_new = self._suspects.get(peer_id, now) <= now and not isinstance(error, RefusedError)
        if is_new and context.is_in_site(peer_id) and (plan := self._current_plan.plan):
            context.tasks.spawn(send_report(context, plan, ReportSilentPeer(peer_id)))
        timeout = SUSPICION_TIMEOUT_FACTOR * context.settings.failure_timeout
        self._suspects[peer_id] = now + (timeout if is_slow else context.heartbeat_interval)
        if isinstance(error, SlowPortError):
            self._slow_port_end_times[peer_id] = now + timeout

    def clear_suspicion(self, peer_id: int) -> None:
        self._suspects.pop(peer_id, None)

    def has_slow_port(self, peer_id: int) -> bool:
        return self._slow_port_end_times.get(peer_id, now := get_time()) > now

    def has_timed_out(self, peer_id: int) -> bool:
        """Return whether peer_id is avoided for a timeout, and not only for a quick failure."""
        return self._suspects.get(peer_id, now := get_time()) > now + self._context.heartbeat_interval

    def get_skipped(self) -> set[int]:
        """Return the suspects and the absent peers."""
        now = get_time()
        self._suspects = {peer_id: time for peer_id, time in self._suspects.items() if time > now}
        return {*self._suspects, *self.get_absent_peers()}

    def get_absent_peers(self) -> set[int]:
        """Return the peers of this site that missed a liveness check which this peer answered."""
        context = self._context
        live_peers = context.ledger.record.live_peers & ~self._links.search.lost_peers
        if not has_bit(live_peers, context.peer_id):
            return set()
        return {peer_id for peer_id in context.site_peer_ids if not has_bit(live_peers, peer_id)}

    def _get_site(self, peer_id: int) -> str:
        """A peer whose log of changes was damaged can hold an update of an unknown owner, who has no site."""
        context = self._context
        member = context.member if peer_id == context.peer_id else context.roster.all_by_id.get(peer_id)
        return member.site if member else ""

    def list_remote_replicas(self, peer_id: int) -> list[int]:
        """Return well-connected peers of other sites that can take a whole vector of peer_id, best first."""
        context, plan = self._context, self._current_plan.plan
        by_id, site = context.roster.by_id, self._get_site(peer_id)
        hubs = plan.hubs if plan else context.ledger.record.body.hubs
        hubs = tuple(sorted(hub for hub in list_shard_hubs(hubs) if hub in by_id))
        # Consecutive peers take consecutive hubs, so that no hub receives more copies than another.
        start = (peer_id + 1) % max(1, len(hubs))
        return [hub for hub in hubs[start:] + hubs[:start] if by_id[hub].site != site]

    def list_site_neighbours(self) -> list[int]:
        """Return the peers of this site that are known to be reachable now, in a stable order."""
        return sorted(filter(self._context.is_in_site, self._links.get_peer_ids()))

    def list_remote_neighbours(self) -> list[int]:
        """Return the linked peers of other sites, in a stable order."""
        return sorted({channel.peer_id for channel in self._links.list_remote()})

    def may_hold_other_copy(self, peer_id: int) -> bool:
        """Return whether Settings.acknowledgement lets an update on this peer have its other copy on peer_id."""
        return not (self._context.settings.has_remote_acknowledgement and self._context.is_in_site(peer_id))

    def list_replicas(self, base_round: int, is_replacement: bool) -> list[int]:
        """Return whom to copy this peer's update to: its relays, else a hub, else any neighbour.

        For is_replacement of a lost copy, fast neighbours come before the hubs, to which every site is resending.
        """
        context, skipped = self._context, self.get_skipped()
        remote_replicas = self.list_remote_replicas(context.peer_id)[:REMOTE_REPLICA_COUNT]
        ineligible, plan = self.get_ineligible_neighbours(), self._current_plan.plan
        # The link to a lost neighbour stays open for a failure timeout.
        ineligible.update(
            item for item in self._links.get_peer_ids() if plan and has_bit(plan.excluded_peers, item)
        )
        neighbours = sorted(
            filter(self.may_hold_other_copy, self._links.get_peer_ids()),
            key=lambda item: (item in ineligible, item not in context.roster.well_connected),
        )
        if is_replacement:
            fast = [
                item
                for item in neighbours
                if item in context.roster.well_connected
                and item not in remote_replicas
                and item not in ineligible
            ]
            remote_replicas = (
                shuffle_peers(fast, mix_seed(base_round, context.peer_id))[:REMOTE_REPLICA_COUNT]
                + remote_replicas
            )
        # A link shows that a peer of this site has returned since the liveness check, and it needs no uplink.
        returned = [
            item for item in self.list_site_neighbours() if item in skipped and item not in self._suspects
        ]
        relays = self.get_tree(base_round).list_replicas(skipped)
        skipped.difference_update(returned)
        replicas = relays + returned + remote_replicas + neighbours
        if context.settings.has_remote_acknowledgement:  # The hubs and all neighbours may be in this site.
            neighbours += self.list_standby_groups(context.peer_id, base_round)[2]
            replicas = remote_replicas + neighbours
        # A neighbour is known to be reachable now, so an old failure does not rule it out for long.
        # One that has just failed comes last, since it is preferred again after a heartbeat.
        neighbours.sort(key=lambda item: item in self._suspects and not self.has_timed_out(item))
        return [peer_id for peer_id in replicas if peer_id not in skipped] or neighbours

    def list_likely_replicas(self, peer_id: int, base_round: int) -> list[int]:
        """Return where the second copy of peer_id's update usually is."""
        tree, hubs = self._build_owner_tree(peer_id, base_round), self._context.ledger.record.body.hubs
        return [*tree.list_replicas(set()), *self.list_remote_replicas(peer_id), *hubs]

    def list_standby_groups(
        self, peer_id: int, base_round: int, excluded: Collection[int] = ()
    ) -> list[list[int]]:
        """Return where any replica puts a further copy of peer_id's update, the preferred group first.

        The groups are the owner's relays, the rest of its site, fast peers of other sites, and this peer's
        neighbours. All but the last are the same on every peer, so that a search finds the copy.
        """
        roster, live_peers = self._context.roster, self._context.ledger.record.live_peers
        tree, site = self._build_owner_tree(peer_id, base_round), self._get_site(peer_id)
        relays = tree.list_replicas(set())
        local = [
            item for item in tree.order if item != peer_id and item not in relays and item not in excluded
        ]
        local.sort(key=lambda item: not has_bit(live_peers, item))
        remote = shuffle_peers(
            (member.id for member in roster.members if member.site != site and member.id not in excluded),
            mix_seed(base_round, peer_id),
        )
        remote.sort(key=lambda item: (not has_bit(live_peers, item), item not in roster.well_connected))
        return [relays, local[:STANDBY_COUNT], remote[:STANDBY_COUNT], self._links.get_peer_ids()]

    def _build_owner_tree(self, peer_id: int, base_round: int) -> SiteTree:
        site = self._context.roster.by_site.get(self._get_site(peer_id), [])
        return SiteTree(list({peer_id, *site}), base_round, peer_id)
