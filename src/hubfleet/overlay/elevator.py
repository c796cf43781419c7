"""Runs the elections of the open round and of the next one over the overlay links."""

import asyncio
import functools
import itertools
import operator
from collections.abc import Callable, Collection, Iterator

from hubfleet.context import PeerContext
from hubfleet.ledger.bitmap import has_bit
from hubfleet.overlay.dial_back import DialBackProbe
from hubfleet.overlay.election import Cache, Descriptor, Election, Status
from hubfleet.overlay.lazy_broadcast import LazyBroadcast
from hubfleet.overlay.links import Links
from hubfleet.overlay.outage_history import OutageHistory
from hubfleet.runtime.tasks import Debouncer, Signal, get_time
from hubfleet.transport.channel import Channel

FIRST_CYCLE_DELAY = 0.004
CYCLE_DELAY_GROWTH = 1.5  # Bounds the messages of an election that does not converge.
INTERIOR_CYCLE_HEARTBEATS = 0.25  # The gateways finish most of their cycles meanwhile.
REFRESH_HEARTBEATS = 10
SLOW_ROUND_COUNT = 10
OVERLOADED_ROUND_COUNT = 100
LAG_SAMPLE_HEARTBEATS = 0.05
MAX_LAG_HEARTBEATS = 0.5


class Elevator:
    def __init__(
        self,
        context: PeerContext,
        links: Links,
        *,
        can_lead: Callable[[], bool],
        has_storage_error: Callable[[], bool],
        has_slow_uplink: Callable[[], bool],
        is_starved: Callable[[], bool],
    ) -> None:
        self.changed = Signal()
        self.outages = OutageHistory()
        self._can_lead = can_lead
        self._has_storage_error = has_storage_error
        self._has_slow_uplink = has_slow_uplink
        self._is_starved = is_starved
        self._penalties: dict[int, int] = {}
        """The bitmap of the peers that have needed a backup, by the round before."""
        self._overload_end_round = 0
        self._context = context
        self._links = links
        self._elections: dict[int, Election] = {}
        self._caches: dict[Channel, dict[int, Cache]] = {}
        self._is_starting = True
        """No coordinator has had a quorum since this process started, so its elections have had no lead time."""
        self._cycle_timer = Debouncer(self._run_stale_cycles)
        self._broadcast = LazyBroadcast(context, links, 2 * INTERIOR_CYCLE_HEARTBEATS)
        self._stale_rounds: set[int] = set()
        self.dial_back = DialBackProbe(context, links, self._schedule_all_cycles)
        context.messenger.subscribe(Cache, self._on_cache)
        context.ledger_changed.subscribe(self._on_ledger_changed)
        links.up_callbacks.append(self._on_link_up)
        links.down_callbacks.append(self._on_link_down)

    @property
    def current(self) -> Election:
        """The election of the round after the latest commit."""
        ledger = self._context.ledger
        return self._elections.get(ledger.round + 1) or self._start(
            ledger.round + 1, 0, ledger.record.body.hubs
        )

    def add_penalty(self, peers: int) -> None:
        """Make the peers of a bitmap, which have needed a backup, ineligible for SLOW_ROUND_COUNT rounds."""
        if peers:
            round_number = self._context.ledger.round
            self._penalties[round_number] = self._penalties.get(round_number, 0) | peers

    def get_penalized_peers(self) -> int:
        oldest_round = self._context.ledger.round - SLOW_ROUND_COUNT
        self._penalties = {
            number: peers for number, peers in self._penalties.items() if number > oldest_round
        }
        return functools.reduce(operator.or_, self._penalties.values(), 0)

    async def monitor_event_loop(self, open_time: float | None) -> None:
        """Run while this peer coordinates. Sets Status.OVERLOADED once long delays add up to MAX_LAG_HEARTBEATS.

        Those before open_time delay no round.
        """
        if open_time is not None and open_time > get_time():
            await asyncio.sleep(open_time - get_time())
        interval, lag_seconds = LAG_SAMPLE_HEARTBEATS * self._context.heartbeat_interval, 0.0
        while lag_seconds < MAX_LAG_HEARTBEATS * self._context.heartbeat_interval:
            start_time = get_time()
            await asyncio.sleep(interval)
            lag_seconds += max(0.0, get_time() - start_time - 2 * interval)
        self._overload_end_round = self._context.ledger.round + OVERLOADED_ROUND_COUNT
        self._schedule_all_cycles()

    def is_site_slow(self) -> bool:
        """Return whether this peer, or a neighbour in its site, has measured a link too slow for a hub."""
        return self._has_slow_link() or any(
            item.status == Status.SLOW_LINK and self._context.is_in_site(item.peer_id)
            for item in self._iterate_neighbours()
        )

    def get_ineligible_neighbours(self) -> set[int]:
        return {item.peer_id for item in self._iterate_neighbours() if item.status >= Status.INELIGIBLE}

    def elect_next(self, current_hubs: Collection[int]) -> None:
        """Elect the hubs of the next round while current_hubs work, so that rotation adds no latency."""
        self._is_starting, round_number = False, self._context.ledger.round + 2
        if election := self._elections.get(round_number):
            self._set_previous_hubs(election, current_hubs)
        else:
            self._start(round_number, 0, current_hubs)

    def list_next_hubs(self) -> list[int]:
        """Return the present result of the election that elect_next has started, in rank order."""
        election = self._elections.get(self._context.ledger.round + 2)
        return list(election.hubs) if election else []

    def elect_again(self) -> None:
        """Start a new attempt for the open round, with no memory of the hubs that failed."""
        self._start(self.current.round, self.current.attempt + 1, self.current.previous_hubs)

    async def run(self) -> None:
        status = self._get_status()
        for heartbeat_count in itertools.count(1):
            await asyncio.sleep(self._context.heartbeat_interval)
            self.dial_back.send_request_if_due()
            election = self._elections.get(self.current.round + 1, self.current)
            if heartbeat_count % REFRESH_HEARTBEATS == 0:
                election.refresh()
                self._run_cycle(election)
            if status != (status := self._get_status()):
                self._schedule_all_cycles()

    def _has_slow_link(self) -> bool:
        is_penalized = has_bit(self.get_penalized_peers(), self._context.peer_id)
        return is_penalized or self._has_slow_uplink() or self._links.congestion.is_bottleneck()

    def _iterate_neighbours(self) -> Iterator[Descriptor]:
        return (caches[max(caches)].sender for caches in self._caches.values() if caches)

    def _get_status(self) -> Status:
        if self._has_storage_error():
            return Status.FAILED_DISK
        if self._has_slow_link():
            return Status.SLOW_LINK
        if self.is_site_slow() or not self._can_lead():
            return Status.INELIGIBLE
        if self._is_starved() or has_bit(self.outages.unstable_peers, self._context.peer_id):
            return max(self.dial_back.status, Status.UNSTABLE)
        if not (self._links.is_gateway() and self._links.list_remote()):
            return Status.INTERIOR
        is_overloaded = self._context.ledger.round < self._overload_end_round
        return max(self.dial_back.status, Status.OVERLOADED) if is_overloaded else self.dial_back.status

    def _start(self, round_number: int, attempt: int, previous_hubs: Collection[int]) -> Election:
        context, record = self._context, self._context.ledger.record
        seed = record.body.parent_hash if round_number == record.round + 1 else record.hash
        election = Election(context.peer_id, context.roster, round_number, attempt, seed)
        election.previous_hubs = frozenset(previous_hubs)
        if self._is_starting:
            election.presumed_peers = context.ledger.expected_peers
        self._elections[round_number] = election
        self._run_cycle(election)
        return election

    def _set_previous_hubs(self, election: Election, hubs: Collection[int]) -> None:
        if election.previous_hubs != frozenset(hubs):
            election.previous_hubs = frozenset(hubs)
            self._run_cycle(election)

    def _on_ledger_changed(self) -> None:
        ledger = self._context.ledger
        self.outages.add_commit(ledger)
        self._elections = {
            number: item
            for number, item in self._elections.items()
            if number > ledger.round and item.roster.version == ledger.roster.version
        }
        self._set_previous_hubs(self.current, ledger.record.body.hubs)

    def _on_cache(self, channel: Channel, cache: Cache) -> None:
        caches = self._caches.get(channel)
        if caches is None or cache.sender.peer_id != channel.peer_id:
            return
        caches[cache.round] = cache
        if len(caches) > 2:
            del caches[min(caches)]
        election = self._elections.get(cache.round)
        if election and cache.attempt > election.attempt:
            self._start(cache.round, cache.attempt, election.previous_hubs)
        elif election and cache.attempt == election.attempt:
            self._schedule_cycle(election)

    def _on_link_up(self, channel: Channel) -> None:
        self._caches[channel] = {}
        for election in self._elections.values():
            channel.send(election.build_cache())

    def _on_link_down(self, channel: Channel) -> None:
        del self._caches[channel]
        self._schedule_all_cycles()

    def _schedule_all_cycles(self) -> None:
        for election in self._elections.values():
            self._schedule_cycle(election)

    def _schedule_cycle(self, election: Election) -> None:
        self._stale_rounds.add(election.round)
        delay = FIRST_CYCLE_DELAY * CYCLE_DELAY_GROWTH ** min(election.cycle_count, 30)
        if self._is_passive(election):
            delay = max(delay, INTERIOR_CYCLE_HEARTBEATS * self._context.heartbeat_interval)
        self._cycle_timer.schedule(min(delay, self._context.heartbeat_interval / 4))

    def _run_stale_cycles(self) -> None:
        stale_rounds, self._stale_rounds = self._stale_rounds, set()
        for round_number in sorted(stale_rounds & self._elections.keys()):
            self._run_cycle(self._elections[round_number])

    def _run_cycle(self, election: Election) -> None:
        caches = [item[election.round] for item in self._caches.values() if election.round in item]
        if election.run_cycle(caches, self._get_status()):
            cache = election.build_cache()
            if self._is_passive(election):
                for channel, known in self._caches.items():
                    if caches and not cache.has_same_result(known.get(election.round)):
                        channel.send(cache)
            else:
                self._broadcast.send(cache, lambda channel: self._is_cache_urgent(election, channel))
            self.changed.notify()

    def _is_cache_urgent(self, election: Election, channel: Channel) -> bool:
        """An interior neighbour needs only the result of the next round's election, and not each cycle."""
        caches = self._caches.get(channel)
        is_interior = bool(caches and caches[max(caches)].sender.status == Status.INTERIOR)
        is_current = election.round <= self._context.ledger.round + 1
        return is_current or not is_interior or len(election.roster.by_site) == 1

    def _is_passive(self, election: Election) -> bool:
        """Return whether this peer has no status to announce, and only passes on a result that is not needed yet."""
        return (
            election.round > self._context.ledger.round + 1
            and self.is_interior(election)
            and election.own_descriptor.counter == 1
        )

    def is_interior(self, election: Election) -> bool:
        """Return whether the gateways decide election for this peer."""
        return election.own_descriptor.status == Status.INTERIOR and len(election.roster.by_site) > 1
