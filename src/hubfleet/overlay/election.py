"""One peer's part in one Elevator election. No I/O and no clock.

A peer's cache lists the hubs and a few backups, and starts with the peer itself. In each of the first
COUNTING_CYCLE_COUNT cycles, a gateway counts how many of its neighbouring sites list a peer of each site. All
neighbours in one site are one voice. It keeps the most frequent entries, which makes them more frequent in
the next cycle. The seed breaks ties.

An entry carries the highest frequency that any gateway has counted for its site. So any connected set of
peers ends with the same cache, and a peer without links to other sites takes the result from its gateways.
Each round and attempt has a new election. See journal/hub-election.md.
"""

import enum
from collections import Counter, defaultdict
from collections.abc import Callable, Collection, Iterable, Sequence
from operator import attrgetter
from typing import Annotated

import msgspec

from hubfleet.ledger.bitmap import list_bits
from hubfleet.ledger.ranking import get_shuffle_key, mix_seed
from hubfleet.ledger.record import RoundNumber
from hubfleet.ledger.roster import PeerId, Roster
from hubfleet.overlay.gateways import GATEWAY_COUNT
from hubfleet.transport.channel import Message

BACKUP_COUNT = 4  # The entries of a cache beyond roster.hub_count.
COUNTING_CYCLE_COUNT = 3  # The caches agree after this many cycles plus the diameter of the overlay.
EXPIRY_REFRESH_COUNT = 6  # An entry expires if its counter has not increased in this many refreshes.
FILTERED_ATTEMPT_COUNT = 3  # Later attempts drop the filters, in case no peer that passes them can lead.
MAX_COUNTER = 2**48


class Status(enum.IntEnum):
    """A peer's statement about itself. Only the peers with the lowest known status are elected."""

    REACHABLE = 0  # A gateway to which a peer of another site has connected.
    OVERLOADED = 1  # Likewise, but its CPU has delayed a recent round. It is still elected, at a lower rank.
    UNVERIFIED = 2  # A gateway that has no such evidence yet.
    INTERIOR = 3  # It keeps no links to other sites.
    UNSTABLE = 4  # See OutageHistory.unstable_peers and FailureDetector.is_starved.
    UNREACHABLE = 5  # A peer of another site has failed to connect to it.
    INELIGIBLE = 6  # It cannot lead, or a neighbour in its site has the status SLOW_LINK.
    SLOW_LINK = 7  # It has measured that its site's link is too slow for a hub.
    FAILED_DISK = 8  # It cannot write, so it cannot lead at all, which a peer of a slow site can.


class Descriptor(msgspec.Struct, frozen=True, array_like=True, gc=False):
    peer_id: PeerId
    counter: Annotated[int, msgspec.Meta(ge=0, le=MAX_COUNTER)]
    """Only peer_id increases it. A higher value replaces status, and is evidence that the peer is alive."""
    status: Status


class Cache(Message, frozen=True):
    is_coalescible = True

    round: RoundNumber
    attempt: RoundNumber
    sender: Descriptor
    cycle: Annotated[int, msgspec.Meta(ge=0, le=COUNTING_CYCLE_COUNT)]
    """The number of counting cycles that the sender has completed."""
    entries: tuple[Descriptor, ...]
    frequencies: tuple[int, ...]
    """One for each entry."""
    corrections: tuple[Descriptor, ...] = ()
    """Of peers that are not in entries, and that a neighbour lists with an outdated status."""

    def has_same_result(self, other: "Cache | None") -> bool:
        fields = attrgetter("attempt", "entries", "frequencies", "corrections")
        return other is not None and fields(self) == fields(other)


def _interleave_sites(ranked: Iterable[int], roster: Roster, chosen: Sequence[int]) -> list[int]:
    """Return chosen, then the first peer of each site in the order of ranked, then the second, and so on."""
    site_counts: dict[str, int] = {}
    indexes: dict[int, int] = {}
    for peer_id in dict.fromkeys((*chosen, *ranked)):
        site = roster.by_id[peer_id].site
        site_counts[site] = site_counts.get(site, 0) + 1
        indexes[peer_id] = 0 if peer_id in chosen else site_counts[site]
    return sorted(indexes, key=indexes.__getitem__)


class Election:
    def __init__(self, peer_id: int, roster: Roster, round_number: int, attempt: int, seed: bytes) -> None:
        self.round = round_number
        self.attempt = attempt
        self.roster = roster
        self.previous_hubs: Collection[int] = ()
        self.presumed_peers = 0
        """Bitmap of peers that are presumed alive. They replace slow peers in hubs, but enter no cache."""
        self.hubs: dict[int, int] = {}
        """The frequency of each hub, in rank order."""
        self.cycle_count = 0
        self._peer_id = peer_id
        self._seed = mix_seed(int.from_bytes(seed[:8], "little"), attempt)
        self._counted_cycle_count = self._refresh_count = 0
        self._frequencies: Counter[str | None] = Counter()
        self._descriptors = {peer_id: Descriptor(peer_id, 0, Status.UNVERIFIED)}
        self._expiries: dict[int, int] = {}
        """The value of _refresh_count at which each descriptor expires."""
        self._entries: list[int] = []
        self._corrections: list[int] = []
        self._summary: object = None
        self._tie_breaks: dict[int, tuple[int, int]] = {}

    @property
    def is_filtered(self) -> bool:
        return self.attempt < FILTERED_ATTEMPT_COUNT

    @property
    def own_descriptor(self) -> Descriptor:
        return self._descriptors[self._peer_id]

    def has_status(self, peer_id: int) -> bool:
        return peer_id in self._descriptors

    def refresh(self) -> None:
        """Increase this peer's counter and age the other descriptors. The next cycle requests a broadcast."""
        self._refresh_count += 1
        self._replace_own_descriptor(self.own_descriptor, self.own_descriptor.status)

    def run_cycle(self, caches: Iterable[Cache], status: Status) -> bool:
        """Choose the entries from the neighbours' latest caches. Return whether the cache must be broadcast."""
        caches = [cache for cache in caches if (cache.round, cache.attempt) == (self.round, self.attempt)]
        counted = set().union(*(zip(cache.entries, cache.frequencies, strict=False) for cache in caches))
        for entry, frequency in counted:
            if frequency > self._frequencies[site := self._get_site(entry.peer_id)]:
                self._frequencies[site] = frequency
        own_site = self._get_site(self._peer_id)
        if remote := [cache for cache in caches if self._get_site(cache.sender.peer_id) != own_site]:
            self._run_counting_cycle(remote)
        listed = {entry for entry, _ in counted}.union(cache.sender for cache in caches)
        self._merge_descriptors([*listed, *(item for cache in caches for item in cache.corrections)], status)
        neighbours = {self._peer_id, *(cache.sender.peer_id for cache in caches)}
        others = {*self._entries, *(item.peer_id for item in listed)} - neighbours
        candidates = [*neighbours, *(item for item in others if self._expiries[item] > self._refresh_count)]
        self._entries = self._rank_peers(candidates)[: self.roster.hub_count + BACKUP_COUNT]
        outdated = {item.peer_id for item in listed if item.status != self._descriptors[item.peer_id].status}
        self._corrections = sorted(outdated.difference(self._entries))
        self.hubs = {hub: self._frequencies[self._get_site(hub)] for hub in self._choose_hubs()}
        self.cycle_count += 1
        # The counters of other peers wait for the next refresh.
        cache = self.build_cache()
        statuses = [(item.peer_id, item.status) for item in cache.entries]
        summary = cache.sender, cache.cycle, cache.frequencies, statuses, cache.corrections, [*self.hubs]
        has_changed, self._summary = summary != self._summary, summary
        return has_changed

    def build_cache(self) -> Cache:
        return Cache(
            self.round,
            self.attempt,
            self._descriptors[self._peer_id],
            self._counted_cycle_count,
            tuple(self._descriptors[peer_id] for peer_id in self._entries),
            tuple(self._frequencies[self._get_site(peer_id)] for peer_id in self._entries),
            tuple(self._descriptors[peer_id] for peer_id in self._corrections),
        )

    def list_candidates(self, live_peers: Iterable[int] = ()) -> list[int]:
        """Return the hubs, and then the cache's backups and live_peers by rank, those of new sites first."""
        return self._rank_peers((*self._entries, *live_peers), list(self.hubs))

    def extend_hubs(self, hubs: Sequence[int], candidates: Iterable[int]) -> list[int]:
        """Extend hubs with the best of candidates, to at most roster.hub_count peers."""
        return self._rank_peers(candidates, hubs)[: self.roster.hub_count]

    def _get_site(self, peer_id: int) -> str | None:
        member = self.roster.by_id.get(peer_id)
        return member.site if member else None

    def _run_counting_cycle(self, remote: Sequence[Cache]) -> None:
        """Count the voices of the caches from other sites. A cycle ends when all of them have reached it."""
        cycles = [cache.cycle for cache in remote]
        if COUNTING_CYCLE_COUNT in (self._counted_cycle_count, *cycles):
            self._counted_cycle_count = COUNTING_CYCLE_COUNT  # A peer that joins late does not count.
            return
        self._counted_cycle_count = max(self._counted_cycle_count, min(cycles) + 1)
        voices: defaultdict[str | None, set[str | None]] = defaultdict(set)
        for cache in remote:
            voices[self._get_site(cache.sender.peer_id)].update(
                self._get_site(entry.peer_id) for entry in cache.entries
            )
        self._frequencies |= Counter(site for sites in voices.values() for site in sites)

    def _merge_descriptors(self, received: Iterable[Descriptor], status: Status) -> None:
        """Keep the latest descriptor of each peer. This peer's own has status, and the highest counter."""
        if status != self._descriptors[self._peer_id].status:
            self._replace_own_descriptor(self._descriptors[self._peer_id], status)
        for item in sorted(received, key=attrgetter("counter", "status", "peer_id")):
            known = self._descriptors.get(item.peer_id)
            if known and (item.counter, item.status) <= (known.counter, known.status):
                continue
            if item.peer_id == self._peer_id:
                self._replace_own_descriptor(item, status)  # An earlier process of this peer issued item.
            else:
                self._descriptors[item.peer_id] = item
                self._expiries[item.peer_id] = self._refresh_count + EXPIRY_REFRESH_COUNT

    def _replace_own_descriptor(self, replaced: Descriptor, status: Status) -> None:
        counter = min(replaced.counter + 1, MAX_COUNTER)
        self._descriptors[self._peer_id] = Descriptor(self._peer_id, counter, status)

    def _choose_hubs(self) -> list[int]:
        """Return the first entries. In place of slow ones, take presumed peers of eligible fast sites."""
        roster, hubs = self.roster, self._entries[: self.roster.hub_count]
        if not self.presumed_peers or not self.is_filtered or roster.well_connected.issuperset(hubs):
            return hubs
        avoided_sites = self._list_sites(lambda status: status >= Status.UNREACHABLE)
        presumed = {
            site: peer_id
            for peer_id in reversed(list_bits(self.presumed_peers))
            if peer_id in roster.well_connected and (site := self._get_site(peer_id)) not in avoided_sites
        }
        return self.extend_hubs(
            [hub for hub in hubs if hub in roster.well_connected], (*hubs, *presumed.values())
        )

    def _rank_peers(self, peer_ids: Iterable[int], chosen: Sequence[int] = ()) -> list[int]:
        """Return chosen, then peer_ids: by site diversity, link rate, rotation, status, frequency and seed."""
        by_id, link_deficits, is_filtered = self.roster.by_id, self.roster.link_deficits, self.is_filtered
        statuses = self._get_statuses([peer_id for peer_id in peer_ids if peer_id in by_id])
        if self.roster.outbound_only_sites:
            statuses = self._exclude_outbound_only(statuses, chosen)
        # One attempt in FILTERED_ATTEMPT_COUNT + 1 ignores the statuses too.
        if statuses and self.attempt % (FILTERED_ATTEMPT_COUNT + 1) != FILTERED_ATTEMPT_COUNT:
            # A slow peer that is REACHABLE must not exclude a fast one that is still UNVERIFIED.
            limit = min(
                max(status, Status.UNVERIFIED) if link_deficits[peer_id] else status
                for peer_id, status in statuses.items()
            )
            limit = Status.UNSTABLE if chosen else max(limit, Status.OVERLOADED)
            passed = {peer_id: status for peer_id, status in statuses.items() if status <= limit}
            statuses = passed | self._find_substitutes(statuses, passed, chosen) if chosen else passed

        previous_sites = set(map(self._get_site, self.previous_hubs))

        def get_rank(peer_id: int) -> tuple[object, ...]:
            site, is_previous = by_id[peer_id].site, peer_id in self.previous_hubs
            filters = link_deficits[peer_id], is_previous, statuses[peer_id], site in previous_sites
            frequency = self._frequencies[site]
            return filters if is_filtered or chosen else (), -frequency, self._get_tie_break(peer_id)

        return _interleave_sites(sorted(statuses, key=get_rank), self.roster, chosen)

    def _find_substitutes(
        self, statuses: dict[int, Status], passed: dict[int, Status], chosen: Sequence[int]
    ) -> dict[int, Status]:
        """Return the peers of penalized sites that complete the hubs, if chosen and passed are too few.

        A peer that was slow itself does so only if every site with a candidate is penalized.
        """
        if len({*chosen, *passed}) >= self.roster.hub_count:
            return {}
        sites = self._list_sites(lambda status: status == Status.SLOW_LINK)
        penalized = {
            peer_id: status
            for peer_id, status in statuses.items()
            if Status.INELIGIBLE <= status <= Status.SLOW_LINK and self._get_site(peer_id) in sites
        }
        neighbours = {peer_id: status for peer_id, status in penalized.items() if status < Status.SLOW_LINK}
        return neighbours if passed or len({*chosen, *neighbours}) >= self.roster.hub_count else penalized

    def _exclude_outbound_only(self, statuses: dict[int, Status], chosen: Sequence[int]) -> dict[int, Status]:
        """Such a peer remains a candidate only if no dialable one can lead, which promise P5 needs."""
        is_excluded = self.roster.is_outbound_only
        dialable = {peer_id: status for peer_id, status in statuses.items() if not is_excluded(peer_id)}
        # SLOW_LINK hides whether a peer can lead.
        unable = {Status.INELIGIBLE} if self.is_filtered else {Status.INELIGIBLE, Status.SLOW_LINK}
        has_leader = set(dialable.values()) - unable - {Status.FAILED_DISK} or not all(
            map(is_excluded, chosen)
        )
        return dialable if has_leader else statuses

    def _get_statuses(self, peer_ids: Sequence[int]) -> dict[int, Status]:
        """A peer without a descriptor is UNVERIFIED, or UNREACHABLE if a peer of its site is."""
        descriptors = self._descriptors
        statuses = {peer_id: descriptors[peer_id].status for peer_id in peer_ids if peer_id in descriptors}
        if unknown := set(peer_ids).difference(statuses):
            sites = self._list_sites(lambda status: status == Status.UNREACHABLE)
            for peer_id in unknown:
                statuses[peer_id] = (
                    Status.UNREACHABLE if self._get_site(peer_id) in sites else Status.UNVERIFIED
                )
        return statuses

    def _list_sites(self, matches: Callable[[Status], bool]) -> set[str | None]:
        """Return the sites with a peer whose latest status matches."""
        return {self._get_site(item.peer_id) for item in self._descriptors.values() if matches(item.status)}

    def _get_tie_break(self, peer_id: int) -> tuple[int, int]:
        """The site's value comes first, so that a site's chance does not grow with its number of peers.

        A hub is too busy to relay, so a large site's first attempt prefers the leaves of the round's SiteTree.
        """
        if peer_id not in self._tie_breaks:
            site = self.roster.by_site[self.roster.by_id[peer_id].site]
            value = mix_seed(~self._seed, peer_id)
            if len(site) > GATEWAY_COUNT and not self.attempt:
                value = -get_shuffle_key(self.round - 1, peer_id)
            self._tie_breaks[peer_id] = mix_seed(self._seed, site[0]), value
        return self._tie_breaks[peer_id]
