"""Which neighbours a download may use, so that a chunk crosses a site's link once. No I/O.

The peers of a site are ranked anew for each round, gateways first. The first one imports from other sites at
once, and the rest take the chunks over the LAN. A peer that gets nothing over the LAN for a time that grows with
its rank imports too, and one that gets nothing at all uses any neighbour. So nothing depends on one peer.
"""

import functools
import heapq
import math
import operator
import random
from collections import deque
from collections.abc import Collection, Iterator, Sequence

from hubfleet.dissemination.target import Target
from hubfleet.ledger.bitmap import has_bit, list_bits, make_bitmap
from hubfleet.ledger.ranking import shuffle_peers
from hubfleet.ledger.roster import Member, Roster, Settings
from hubfleet.overlay.gateways import select_gateways

IMPORT_FAN_OUT = 3
MAX_IMPORT_FAN_OUT = 12  # Where few sites are fast.
STEP_CHUNK_COUNT = 4
STARVATION_STEP_COUNT = 4
CATCH_UP_DELAY_HEARTBEATS = 0.5  # After a start, the links inside the site may come up last.
FAST_SOURCE_SECONDS = 15.0
"""A source is fast if it can send the model in this time, or can fill the site's downlink."""
SOURCE_DRAW_COUNT = 32
CHUNK_TIME_MARGIN = 1.5
EXPORT_WINDOW_SECONDS = 2.0
"""A site requests so much of a slow majority's uplink at once, and at least one chunk."""


def _rank_site(roster: Roster, peer_ids: Sequence[int], round_number: int, live_peers: int) -> list[int]:
    """Return the importer of round_number first. Peers that missed the liveness check rank last."""
    gateways = select_gateways(roster, peer_ids, live_peers)
    return sorted(
        shuffle_peers(peer_ids, round_number),
        key=lambda peer_id: (not has_bit(live_peers, peer_id), peer_id not in gateways),
    )


def find_importer(roster: Roster, site_peer_ids: Sequence[int], round_number: int, live_peers: int) -> int:
    return _rank_site(roster, select_gateways(roster, site_peer_ids, live_peers), round_number, live_peers)[0]


def list_predecessors(roster: Roster, member: Member, round_number: int, live_peers: int) -> list[int]:
    """Return the peers that rank before member in its site."""
    peer_ids = list(dict.fromkeys((*roster.by_site.get(member.site, ()), member.id)))
    ranked = _rank_site(roster, peer_ids, round_number, live_peers)
    return ranked[: ranked.index(member.id)]


def get_site_rank(roster: Roster, member: Member, round_number: int, live_peers: int) -> int:
    return len(list_predecessors(roster, member, round_number, live_peers))


def find_upstream(roster: Roster, member: Member, target: Target) -> int | None:
    """Return the peer that member, the importer of target, should have a link to.

    Random links sometimes leave a hub's site without a neighbour that imports, and the whole fleet then waits
    for the second rank. So the importers form a forest below the hubs, the fastest uplinks first.
    """
    roots = {hub.site: hub for hub in map(roster.by_id.get, target.hubs) if hub}
    if not roots or member.site in roots:
        return None
    # A site that has just returned is a leaf. No peer is live in round 0.
    live_peers = target.live_peers | 1 << member.id if target.live_peers else roster.bitmap
    sites = {
        peer_ids[0]: peer_ids
        for site, peer_ids in roster.by_site.items()
        if site not in roots and any(has_bit(live_peers, peer_id) for peer_id in peer_ids)
    }
    order = sorted(
        (roster.by_id[peer_id] for peer_id in shuffle_peers(sites, target.round)),
        key=lambda first_member: -first_member.uplink_bytes_per_second,
    )
    for child, parent in zip(order, _iterate_parents(roster, [*roots.values()], order), strict=True):
        if member.id in sites[child.id]:
            return (
                find_importer(roster, sites[parent.id], target.round, target.live_peers)
                if parent.id in sites
                else parent.id
            )
    return None


def _iterate_parents(roster: Roster, roots: Sequence[Member], order: Sequence[Member]) -> Iterator[Member]:
    """Yield the parent of each member of order, which has one per site.

    Each group of IMPORT_FAN_OUT sites gets the root or earlier site that would have the most uplink per child. Slow
    sources come last, since they are asked only after a stall, and an outbound-only site cannot be dialled for a link.
    Equal rates give a balanced forest.
    """
    members = [*roots, *order]
    candidates: list[tuple[tuple[bool, ...], float, int, int]] = []

    def add_candidate(index: int, child_count: int) -> None:
        peer_id, load = members[index].id, child_count / members[index].uplink_bytes_per_second
        filters = (
            roster.is_outbound_only(peer_id),
            child_count > MAX_IMPORT_FAN_OUT,
            roster.is_slow_source(peer_id),
        )
        heapq.heappush(candidates, (filters, load, index, child_count))

    for index in range(len(roots)):
        add_candidate(index, IMPORT_FAN_OUT)
    for index in range(len(order)):
        if index % IMPORT_FAN_OUT == 0:
            _, _, parent_index, child_count = heapq.heappop(candidates)
            add_candidate(parent_index, child_count + IMPORT_FAN_OUT)
        add_candidate(len(roots) + index, IMPORT_FAN_OUT)
        yield members[parent_index]


def _find_slow_majority(roster: Roster) -> str | None:
    return roster.find_exporting_site(max(roster.by_site.values(), key=len)[0])


def _find_shared_exporter(roster: Roster, member: Member) -> str | None:
    """Return the slow majority site, if several other sites import from it and member is in one of them."""
    site = _find_slow_majority(roster)
    return site if site != member.site and len(roster.by_site) > 2 else None


def _order_exported_chunks(roster: Roster, member: Member, target: Target, export_site: str) -> list[int]:
    """Each site begins with its own share, so that a chunk leaves the slow majority once. The rest is shuffled."""
    sites = sorted({member.site, *roster.by_site} - {export_site})
    chunks, index = list_bits(target.manifest.nonempty_chunks), sites.index(member.site)
    own_chunks = chunks[index * len(chunks) // len(sites) : (index + 1) * len(chunks) // len(sites)]
    random.Random(index).shuffle(chunks)
    return list(dict.fromkeys(own_chunks + chunks))


class ImportPolicy:
    def __init__(
        self,
        roster: Roster,
        settings: Settings,
        member: Member,
        target: Target,
        is_catch_up: bool,
        is_behind: bool = False,
    ) -> None:
        self._roster = roster
        self._failure_timeout = settings.failure_timeout
        self._site_peers = frozenset(roster.by_site.get(member.site, ()))
        hubs = self._site_peers.intersection(
            target.hubs if target.parent else ()
        )  # A hub imports for its site.
        # With short rounds, each one would add an importer before the first has a chunk of a whole model to share.
        rank_round = 0 if is_behind else target.round
        self.predecessors = (
            []
            if member.id in hubs
            else [*sorted(hubs)[:1], *list_predecessors(roster, member, rank_round, target.live_peers)]
        )
        self.stopped_predecessor_count = 0
        """How many of predecessors have not answered the latest probe. They do not count towards the rank."""
        self.is_importer = not self.predecessors
        self.has_only_path = False
        """Whether the peers ranked before this one may be unable to import for it."""
        self.needs_spare_source = False
        """Whether one fast source is not enough, since it may be congested. The first chunk or dial clears it."""
        self.lacks_fast_source = False
        """Whether find_new_source has failed, so that the avoided peers may be the only fast sources (promise P4)."""
        heartbeat_interval = settings.catch_up_heartbeat_interval
        chunk_size = max(target.manifest.chunk_sizes, default=target.manifest.chunk_size)
        self._heartbeat_interval, self._step_bytes = heartbeat_interval, STEP_CHUNK_COUNT * chunk_size
        self.step_seconds = heartbeat_interval + self._step_bytes / member.downlink_bytes_per_second
        awaits_site_links = is_catch_up and len(self._site_peers) > 1
        self._first_delay = CATCH_UP_DELAY_HEARTBEATS * heartbeat_interval * awaits_site_links
        self._downlink_rate = member.downlink_bytes_per_second
        self._fast_rate = min(self._downlink_rate, target.manifest.encoded_size / FAST_SOURCE_SECONDS)
        self._chunk_count = target.manifest.nonempty_chunks.bit_count()
        self._live_peers = target.live_peers
        self._shards = target.shards if member.id in hubs else {}
        """A hub fetches these from the other hubs, also from slow ones, which a failover can leave."""
        self._dial_delay = CATCH_UP_DELAY_HEARTBEATS * heartbeat_interval
        self._supplied_time = math.inf
        self._last_source: int | None = None
        self._offer_time = math.inf
        self._local_chunks = 0
        self._is_stalled = False
        self._import_time = math.inf
        """Since when this peer has waited for its next chunk from another site."""
        self._chunk_seconds: deque[float] = deque(maxlen=2)
        """Its latest such waits. Two concurrent requests can end together."""
        self._is_candidate = target.model is None
        self._majority_peers = roster.by_site.get(_find_slow_majority(roster) or "", ())
        self._export_site = None if member.id in hubs else _find_shared_exporter(roster, member)
        self._export_order = (
            _order_exported_chunks(roster, member, target, self._export_site) if self._export_site else []
        )
        self._local_progress_time = self._progress_time = -math.inf

    def _compute_step_seconds(self, source: int) -> float:
        """Return step_seconds for an import from source. The other sites share a slow uplink."""
        if self._is_candidate and source not in self._majority_peers:
            return self.step_seconds  # Its fast hubs have failed this site, and the commit may wait for it.
        site_count = (
            min(len(self._roster.by_site), IMPORT_FAN_OUT) if self._roster.has_slow_link(source) else 1
        )
        seconds = self._heartbeat_interval + site_count * self._step_bytes / self.get_rate(source)
        return max(self.step_seconds, min(seconds, FAST_SOURCE_SECONDS))

    def _compute_import_delay(self, sources: Collection[int] = ()) -> float:
        """Return how long the predecessors may need for a chunk, if their sources are no faster than sources."""
        if not (rank := len(self.predecessors) - self.stopped_predecessor_count):
            return 0.0
        step_count = math.log2(1 + (min(rank, 1) if self.has_only_path else rank))
        step_seconds = min(map(self._compute_step_seconds, sources), default=self.step_seconds)
        # If this peer's own imports are slow, the link is, and the predecessors have not failed.
        measured_seconds = min(CHUNK_TIME_MARGIN * max(self._chunk_seconds, default=0.0), FAST_SOURCE_SECONDS)
        return max(step_count * step_seconds, measured_seconds)

    def is_site_idle(self, now: float) -> bool:
        """Return whether another site offers chunks, and this site has supplied none for _dial_delay."""
        return now - max(self._offer_time, self._local_progress_time) >= self._dial_delay

    def skip_first_delay(self) -> None:
        """Call this if the peer has run for some rounds, so that the links inside its site are up."""
        self._first_delay = 0.0

    def continue_delays(self, abandoned: "ImportPolicy") -> None:
        """Count the delays from an abandoned download, since rounds may be shorter than they are (promise P4)."""
        self._offer_time = abandoned._offer_time
        self._local_progress_time = abandoned._local_progress_time
        self._progress_time, self._chunk_seconds = abandoned._progress_time, abandoned._chunk_seconds

    def reset_delays(self) -> None:
        """Call during an outage. Otherwise every peer of the site would import at its end."""
        self._offer_time = self._import_time = math.inf

    def postpone_delays(self, seconds: float, now: float) -> None:
        """Call after a pause of the whole site, which is no evidence against its importer or its sources."""
        self._offer_time = min(self._offer_time + seconds, max(self._offer_time, now))
        self._local_progress_time = min(self._local_progress_time + seconds, now)
        self._progress_time = min(self._progress_time + seconds, now)

    def is_starved(self, now: float) -> bool:
        """Return whether no chunk has arrived for much longer than the site's link needs for one."""
        timeout = self._failure_timeout + STARVATION_STEP_COUNT * self.step_seconds
        return now - self._progress_time > timeout

    def note_progress(self, source: int, now: float) -> None:
        self._progress_time, self.needs_spare_source, self._last_source = now, False, source
        if source in self._site_peers:
            self._local_progress_time = now
        elif self._import_time < now:
            self._chunk_seconds.append(now - self._import_time)
            self._import_time = math.inf

    def note_recovered_source(self, source: int) -> None:
        """End the stall if source, which had timed out, fills the downlink: slow sources would only displace it."""
        if self.get_rate(source) >= self._downlink_rate and source not in self._site_peers:
            self._is_stalled = False

    def get_rate(self, source: int) -> float:
        """Return the bytes per second that the roster's link rates allow from source."""
        member = self._roster.by_id.get(source)
        return min(self._downlink_rate, member.uplink_bytes_per_second if member else math.inf)

    def _is_preferred(self, source: int, avoided: Collection[int]) -> bool:
        """Return whether a source in another site is used before a stall."""
        return source not in avoided and not self._roster.is_slow_source(source)

    def find_new_source(
        self, sources: dict[int, int], missing: int, avoided: Collection[int], now: float, rng: random.Random
    ) -> int | None:
        """Return a fast peer of another site to link to, if no fast neighbour has offered a chunk for a while.

        Call it once the round is committed. All of a returning peer's few links may lead to slow sites.
        """

        def is_fast(peer_id: int) -> bool:
            return self.get_rate(peer_id) >= self._fast_rate and self._is_preferred(peer_id, avoided)

        if self._last_source not in (None, *sources, *self._site_peers):  # Its link has ended.
            self.needs_spare_source, self._last_source = True, None
        suppliers = [peer_id for peer_id, chunks in sources.items() if chunks & missing]
        fast_count = sum(map(is_fast, suppliers))
        is_supplied = fast_count > self.needs_spare_source or not self._site_peers.isdisjoint(suppliers)
        if self._supplied_time == math.inf or is_supplied:
            self._supplied_time = now
        if now - self._supplied_time < self._dial_delay + self._compute_import_delay():
            return None
        self._supplied_time, self.needs_spare_source = now, False
        drawn = (member.id for member in rng.choices(self._roster.members, k=SOURCE_DRAW_COUNT))
        new = [
            item for item in drawn if item not in self._site_peers and item not in sources and is_fast(item)
        ]
        if (peer_id := next((item for item in new if has_bit(self._live_peers, item)), None)) is not None:
            return peer_id
        self.lacks_fast_source |= fast_count == 0
        # After the outage of a slow majority, no fast peer is live, and they all import the same model.
        return new[0] if new and suppliers and not fast_count else None

    def _limit_export(self, remote: dict[int, int], missing: int) -> dict[int, int]:
        """Return remote, in which the slow majority offers only the next chunks of _export_order."""
        site_peers = self._majority_peers if self._export_site else ()
        if not (exporters := [peer_id for peer_id in remote if peer_id in site_peers]):
            return remote
        needed = missing & functools.reduce(operator.or_, map(remote.__getitem__, exporters))
        window_bytes = EXPORT_WINDOW_SECONDS * self.get_rate(exporters[0])
        count = max(1, round(window_bytes * STEP_CHUNK_COUNT / self._step_bytes))
        window = make_bitmap([index for index in self._export_order if has_bit(needed, index)][:count])
        return remote | {peer_id: remote[peer_id] & window for peer_id in exporters}

    def split_sources(
        self, sources: dict[int, int], missing: int, avoided: Collection[int], now: float
    ) -> tuple[dict[int, int], dict[int, int]]:
        """Return the chunks to take from each neighbour in the site, and from each one outside it."""
        local = {peer_id: chunks for peer_id, chunks in sources.items() if peer_id in self._site_peers}
        remote = {
            peer_id: chunks
            for peer_id, chunks in sources.items()
            if peer_id not in local and chunks & missing
        }
        local_chunks = functools.reduce(operator.or_, local.values(), 0)
        if local_chunks & missing & ~self._local_chunks:
            # Otherwise two importers that request the same chunks would never get one from each other.
            self._local_progress_time = now
        self._local_chunks |= local_chunks
        if remote:
            self._offer_time = min(self._offer_time, now + self._first_delay)
        elif len(local) == len(sources) and missing.bit_count() < self._chunk_count:
            # The time of an outage is no evidence against the importer or the fast sources.
            self._offer_time = math.inf
        # Further importers would only divide the uplink of a slow source, until none of them gets a chunk in time.
        import_delay = self._compute_import_delay(remote)
        if now - max(self._offer_time, self._local_progress_time) < import_delay:
            self._is_stalled = False
            return local, {}
        stall_timeout = import_delay + 1.5 * self.step_seconds
        self._is_stalled |= now - max(self._offer_time, self._progress_time) >= stall_timeout
        if remote:
            self._import_time = min(self._import_time, now)
        if self._is_stalled:
            return local, self._limit_export(remote, missing)
        missing &= ~local_chunks
        return local, {
            peer_id: chunks & missing & (-1 if is_preferred else self._shards[peer_id])
            for peer_id, chunks in remote.items()
            if (is_preferred := self._is_preferred(peer_id, avoided)) or peer_id in self._shards
        }
