"""One peer's part in one Elevator election. No I/O: time is an argument.

A peer's cache holds its hubs (preferential attachment) and its links (random attachment). In each
cycle it counts how many of its neighbours' caches hold each peer, and keeps the most frequent as its
hubs, with frequencies capped. A peer that is chosen appears in more caches in the next cycle, so the
caches converge. The seed breaks ties, and starting again with a new seed each round rotates the hubs.
"""

from collections import Counter
from collections.abc import Collection, Iterable, Sequence

from hubfleet.ledger.ranking import mix_seed
from hubfleet.ledger.record import RoundNumber
from hubfleet.ledger.roster import PeerId, Roster
from hubfleet.overlay.gateways import GATEWAY_COUNT
from hubfleet.transport.channel import Message

# Links inside a site form clusters, and with uncapped frequencies each cluster locks in on its own hubs.
# Above the cap the seed decides, so one set of hubs can displace another. See journal/hub-election.md.
FREQUENCY_CAP = 2
FILTERED_ATTEMPT_COUNT = 3  # Later attempts drop the filters, in case no peer that passes them can lead.


class Cache(Message, frozen=True):
    is_coalescible = True

    round: RoundNumber
    attempt: RoundNumber
    hubs: tuple[PeerId, ...]
    hub_counters: tuple[int, ...]
    """The latest known heartbeat_counter of each hub. Only the hub increases it, which proves that it is alive."""
    links: tuple[PeerId, ...]
    """The sender's neighbours that have not withdrawn."""
    heartbeat_counter: int
    is_ineligible: bool = False
    """The sender cannot lead, or its site's link is too slow for a hub."""
    has_slow_link: bool = False
    """The sender itself has measured that, which tells its neighbours in the site."""


def select_hubs(ranked: Iterable[int], roster: Roster, chosen: Sequence[int] = ()) -> list[int]:
    """Extend chosen to roster.hub_count peers from ranked, one per site while there are enough sites."""
    hubs, hub_count = list(chosen), roster.hub_count
    sites = {roster.by_id[peer_id].site for peer_id in hubs}
    repeats: list[int] = []
    for peer_id in ranked:
        if len(hubs) >= hub_count:
            break
        site = roster.by_id[peer_id].site
        if site not in sites:
            sites.add(site)
            hubs.append(peer_id)
        elif peer_id not in hubs and peer_id not in repeats:
            repeats.append(peer_id)
    return (hubs + repeats)[:hub_count]


class Election:
    def __init__(
        self,
        peer_id: int,
        roster: Roster,
        round_number: int,
        attempt: int,
        seed: bytes,
        evidence_timeout: float,
    ) -> None:
        self.round = round_number
        self.attempt = attempt
        self.roster = roster
        self.previous_hubs: Collection[int] = ()
        self.hubs: dict[int, int] = {}
        """The frequency of each hub, in rank order."""
        self.is_ineligible = self.has_slow_link = False
        self.cycle_count = 0
        self.heartbeat_counter = 0
        self._peer_id = peer_id
        self._seed = mix_seed(int.from_bytes(seed[:8], "little"), attempt)
        self._evidence_timeout = evidence_timeout
        self._heartbeat_counters: dict[int, int] = {}
        self._evidence_times: dict[int, float] = {}
        self._tie_breaks: dict[int, int] = {}

    @property
    def is_filtered(self) -> bool:
        return self.attempt < FILTERED_ATTEMPT_COUNT

    @property
    def avoids_ineligible(self) -> bool:
        """Most later attempts do too, since a fenced peer wastes the attempt that elects it."""
        return self.attempt % (FILTERED_ATTEMPT_COUNT + 1) != FILTERED_ATTEMPT_COUNT

    def note_evidence(self, sender: int, cache: Cache, now: float) -> None:
        """Record which peers cache shows to be alive."""
        for peer_id, heartbeat_counter in (
            *zip(cache.hubs, cache.hub_counters, strict=False),
            (sender, cache.heartbeat_counter),
        ):
            if heartbeat_counter > self._heartbeat_counters.get(peer_id, -1):
                self._heartbeat_counters[peer_id] = heartbeat_counter
                self._evidence_times[peer_id] = now
        self._evidence_times.update(dict.fromkeys(cache.links, now))

    def run_cycle(self, caches: Iterable[tuple[int, Cache]], now: float) -> bool:
        """Choose hubs from the neighbours' caches. Return whether the set of hubs changed."""
        frequencies = Counter({self._peer_id: 0})
        ineligible_peers = {self._peer_id} if self.is_ineligible else set()
        for sender, cache in caches:
            is_current = (cache.round, cache.attempt) == (self.round, self.attempt)
            # The links of an earlier attempt include the hubs that have just failed.
            links = cache.links if is_current or not self.attempt else ()
            frequencies.update({sender, *links, *(cache.hubs if is_current else ())})
            if is_current and self._is_in_large_site(sender):
                frequencies.update(cache.hubs)
            if cache.is_ineligible:
                ineligible_peers.add(sender)
        self._evidence_times[self._peer_id] = now
        oldest_time = now - self._evidence_timeout
        candidates = [
            peer_id
            for peer_id in frequencies
            if peer_id in self.roster.by_id and self._evidence_times.get(peer_id, now) >= oldest_time
        ]
        if self.avoids_ineligible:
            candidates = [peer_id for peer_id in candidates if peer_id not in ineligible_peers] or candidates
        hubs = self.extend_hubs([], candidates, frequencies, self.is_filtered)
        has_changed = self.hubs.keys() != set(hubs)
        # Frequencies differ with a peer's neighbourhood, so only the seed can give all peers the same order.
        self.hubs = {
            peer_id: frequencies[peer_id] for peer_id in self._rank_peers(hubs, Counter(), self.is_filtered)
        }
        self.cycle_count += 1
        return has_changed

    def _is_in_large_site(self, peer_id: int) -> bool:
        """Such a site has few links for its size, so each counts twice, or the site would keep its own hubs."""
        member = self.roster.by_id.get(peer_id)
        return member is not None and len(self.roster.by_site[member.site]) > GATEWAY_COUNT

    def extend_hubs(
        self,
        hubs: Sequence[int],
        candidates: Iterable[int],
        frequencies: Counter[int],
        is_filtered: bool = True,
    ) -> list[int]:
        """Fill hubs with the best candidates. The last round's hubs are chosen only if there is nobody else."""
        ranked = self._rank_peers(candidates, frequencies, is_filtered)
        eligible = (peer_id for peer_id in ranked if not is_filtered or peer_id not in self.previous_hubs)
        return select_hubs(ranked, self.roster, select_hubs(eligible, self.roster, hubs))

    def _rank_peers(self, peer_ids: Iterable[int], frequencies: Counter[int], is_filtered: bool) -> list[int]:
        """Sort by eligibility, then link capacity, then frequency, then the seeded tie-break."""
        link_deficits = self.roster.link_deficits if is_filtered else {}
        ineligible = self.previous_hubs if is_filtered else ()

        def get_rank(peer_id: int) -> tuple[bool, float, int, int]:
            tie_break = self._tie_breaks.get(peer_id)
            if tie_break is None:
                tie_break = self._tie_breaks[peer_id] = mix_seed(self._seed, peer_id)
            return (
                peer_id in ineligible,
                link_deficits.get(peer_id, 0.0),
                -min(FREQUENCY_CAP, frequencies.get(peer_id, 0)),
                tie_break,
            )

        return sorted(peer_ids, key=get_rank)

    def build_cache(self, links: Iterable[int]) -> Cache:
        hub_counters = tuple(self._heartbeat_counters.get(peer_id, 0) for peer_id in self.hubs)
        return Cache(
            self.round,
            self.attempt,
            tuple(self.hubs),
            hub_counters,
            tuple(links),
            self.heartbeat_counter,
            self.is_ineligible,
            self.has_slow_link,
        )
