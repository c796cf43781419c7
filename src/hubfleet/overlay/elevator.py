"""Runs the elections of the open round and of the next one over the overlay links."""

import asyncio
import itertools
from collections.abc import Callable, Collection

from hubfleet.context import PeerContext
from hubfleet.overlay.election import Cache, Election
from hubfleet.overlay.links import Links
from hubfleet.runtime.tasks import Debouncer, Signal, get_time
from hubfleet.transport.channel import Channel

FIRST_CYCLE_DELAY = 0.004
CYCLE_DELAY_GROWTH = 1.5  # Bounds the messages of an election that does not converge.
REFRESH_HEARTBEATS = 10
SLOW_ROUND_COUNT = 10
EVIDENCE_REFRESH_COUNT = 6  # A heartbeat counter travels one hop per refresh.


class Elevator:
    def __init__(
        self,
        context: PeerContext,
        links: Links,
        *,
        can_lead: Callable[[], bool],
        has_slow_link: Callable[[], bool],
    ) -> None:
        self.changed = Signal()
        self._can_lead = can_lead
        self._has_slow_uploads = has_slow_link
        self._slow_until_round = 0
        self._context = context
        self._links = links
        self._elections: dict[int, Election] = {}
        self._caches: dict[Channel, dict[int, Cache]] = {}
        self._stale_rounds: dict[int, None] = {}
        self._cycle_timer = Debouncer(self._run_cycles)
        context.messenger.subscribe(Cache, self._on_cache)
        context.ledger_changed.subscribe(self._on_ledger_changed)
        links.up_callbacks.append(self._on_link_up)
        links.down_callbacks.append(self._on_link_down)

    @property
    def current(self) -> Election:
        """The election of the round after the latest commit."""
        round_number = self._context.ledger.round + 1
        return self._elections.get(round_number) or self._start(
            round_number, 0, self._context.ledger.record.body.hubs
        )

    def note_slow_link(self) -> None:
        """Withdraw from the next elections, since this peer's link has just cost a round its model."""
        self._slow_until_round = self._context.ledger.round + SLOW_ROUND_COUNT

    def _has_slow_link(self) -> bool:
        return self._context.ledger.round < self._slow_until_round or self._has_slow_uploads()

    def is_site_slow(self) -> bool:
        """Return whether this peer, or a neighbour in its site, has measured a link too slow for a hub."""
        return self._has_slow_link() or any(
            caches and caches[max(caches)].has_slow_link and self._context.is_in_site(channel.peer_id)
            for channel, caches in self._caches.items()
        )

    def _update_eligibility(self, election: Election) -> bool:
        """Return whether anything changed."""
        known = election.has_slow_link, election.is_ineligible
        election.has_slow_link = self._has_slow_link()
        election.is_ineligible = self.is_site_slow() or not self._can_lead()
        return known != (election.has_slow_link, election.is_ineligible)

    def elect_next(self, current_hubs: Collection[int]) -> None:
        """Elect the hubs of the next round while current_hubs work, so that rotation adds no latency."""
        round_number = self._context.ledger.round + 2
        if election := self._elections.get(round_number):
            self._set_previous_hubs(election, current_hubs)
        else:
            self._start(round_number, 0, current_hubs)

    def elect_again(self) -> None:
        """Start a new attempt for the open round, with no memory of the hubs that failed."""
        self._start(self.current.round, self.current.attempt + 1, self.current.previous_hubs)

    async def run(self) -> None:
        for heartbeat_count in itertools.count(1):
            await asyncio.sleep(self._context.heartbeat_interval)
            election = self._elections.get(self.current.round + 1, self.current)
            if not self._update_eligibility(election) and heartbeat_count % REFRESH_HEARTBEATS:
                continue
            election.heartbeat_counter += 1
            self._run_cycle(election)
            self._links.broadcast(self._build_cache(election))

    def _start(self, round_number: int, attempt: int, previous_hubs: Collection[int]) -> Election:
        context, record = self._context, self._context.ledger.record
        seed = record.body.parent_hash if round_number == record.round + 1 else record.hash
        evidence_timeout = EVIDENCE_REFRESH_COUNT * REFRESH_HEARTBEATS * context.heartbeat_interval
        election = Election(context.peer_id, context.roster, round_number, attempt, seed, evidence_timeout)
        election.previous_hubs = frozenset(previous_hubs)
        self._update_eligibility(election)
        self._elections[round_number] = election
        for channel, caches in self._caches.items():
            if (cache := caches.get(round_number)) and cache.attempt == attempt:
                election.note_evidence(channel.peer_id, cache, get_time())
        self._run_cycle(election)
        self._links.broadcast(self._build_cache(election))
        return election

    def get_ineligible_neighbours(self) -> set[int]:
        return {
            channel.peer_id
            for channel, caches in self._caches.items()
            if caches and caches[max(caches)].is_ineligible
        }

    def _build_cache(self, election: Election) -> Cache:
        ineligible_peers = self.get_ineligible_neighbours() if election.avoids_ineligible else ()
        return election.build_cache(
            peer_id for peer_id in self._links.get_peer_ids() if peer_id not in ineligible_peers
        )

    def _set_previous_hubs(self, election: Election, hubs: Collection[int]) -> None:
        if election.previous_hubs != frozenset(hubs):
            election.previous_hubs = frozenset(hubs)
            self._run_cycle(election)
            self._schedule_cycle(election)

    def _on_ledger_changed(self) -> None:
        ledger = self._context.ledger
        self._elections = {
            number: item
            for number, item in self._elections.items()
            if number > ledger.round and item.roster.version == ledger.roster.version
        }
        self._set_previous_hubs(self.current, ledger.record.body.hubs)

    def _on_cache(self, channel: Channel, cache: Cache) -> None:
        caches = self._caches.get(channel)
        if caches is None:
            return
        caches[cache.round] = cache
        if len(caches) > 2:
            del caches[min(caches)]
        election = self._elections.get(cache.round)
        if election and cache.attempt > election.attempt:
            self._start(cache.round, cache.attempt, election.previous_hubs)
            self.changed.notify()
        elif election and cache.attempt == election.attempt:
            election.note_evidence(channel.peer_id, cache, get_time())
            self._schedule_cycle(election)

    def _on_link_up(self, channel: Channel) -> None:
        self._caches[channel] = {}
        for election in self._elections.values():
            channel.send(self._build_cache(election))

    def _on_link_down(self, channel: Channel) -> None:
        del self._caches[channel]
        for election in self._elections.values():
            self._schedule_cycle(election)

    def _schedule_cycle(self, election: Election) -> None:
        self._stale_rounds[election.round] = None
        delay = FIRST_CYCLE_DELAY * CYCLE_DELAY_GROWTH ** min(election.cycle_count, 30)
        self._cycle_timer.schedule(min(delay, self._context.heartbeat_interval / 4))

    def _run_cycles(self) -> None:
        stale_rounds, self._stale_rounds = self._stale_rounds, {}
        for round_number in stale_rounds:
            if (election := self._elections.get(round_number)) and self._run_cycle(election):
                self._links.broadcast(self._build_cache(election))
                self.changed.notify()

    def _run_cycle(self, election: Election) -> bool:
        caches = [
            (channel.peer_id, caches.get(election.round) or caches[max(caches)])
            for channel, caches in self._caches.items()
            if caches
        ]
        return election.run_cycle(caches, get_time())
