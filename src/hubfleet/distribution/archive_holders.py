"""Chooses the holders of rounds, and asks them to confirm their copies (rule S9)."""

from typing import Annotated

import msgspec

from hubfleet.context import PeerContext
from hubfleet.distribution.history import History
from hubfleet.distribution.placement import Placement
from hubfleet.ledger.bitmap import has_bit
from hubfleet.ledger.record import RoundNumber
from hubfleet.runtime.tasks import get_time, run_concurrently
from hubfleet.transport.channel import Message

MAX_ROUNDS_PER_REQUEST = 1024


class KeepRounds(Message, frozen=True):
    """Asks a peer to be an archive holder. Answered with KeptRounds."""

    rounds: Annotated[tuple[RoundNumber, ...], msgspec.Meta(max_length=MAX_ROUNDS_PER_REQUEST)]
    must_verify: bool
    known_round_limit: RoundNumber | None
    """A round at or above this limit is requested although the disk is low, since no other peer has space."""
    lineage_id: bytes
    is_pinned: bool
    """Keep the copies until the roster changes, also if it names other holders now."""


class KeptRounds(Message, frozen=True):
    rounds: set[RoundNumber]
    round_limit: RoundNumber | None
    """Set while the disk is low or the peer is leaving: the rounds from this number on should have other holders."""


class ArchiveHolders:
    def __init__(self, context: PeerContext, history: History, placement: Placement) -> None:
        self._context = context
        self._history = history
        self._placement = placement
        self._failing_since: dict[int, float] = {}
        self._round_limits: dict[int, int] = {}

    def is_first_holder(self, round_number: int) -> bool:
        """Disk space is left out, since peers learn of it at different times and must agree on this."""
        return self._placement.select_holders(round_number, self._is_present)[:1] == [self._context.peer_id]

    def select_holders(
        self, round_number: int, must_be_present: bool, placement: Placement | None = None
    ) -> list[int]:
        """With must_be_present, only peers that answered the latest roll call qualify.

        placement defaults to that of the current roster.
        """
        return (placement or self._placement).select_holders_with_space(
            round_number,
            self._is_present if must_be_present else lambda peer_id: not self._is_lost(peer_id),
            lambda peer_id: round_number < self._round_limits.get(peer_id, round_number + 1),
        )

    def select_successors(self, round_number: int, placement: Placement) -> list[int]:
        """Return the holders under placement, and a substitute for each one that is failing now.

        A hand-over cannot wait out the grace period after which a failing holder is replaced.
        """
        answering = placement.select_holders(
            round_number, lambda peer_id: self._is_present(peer_id) and peer_id not in self._failing_since
        )
        if len(answering) < placement.copy_count:  # Peers may have returned since the latest roll call.
            answering += placement.select_holders(
                round_number, lambda peer_id: peer_id not in self._failing_since
            )
        return list(dict.fromkeys(self.select_holders(round_number, True, placement) + answering))

    def _is_present(self, peer_id: int) -> bool:
        return has_bit(self._context.ledger.record.present, peer_id) and not self._is_lost(peer_id)

    def _is_lost(self, peer_id: int) -> bool:
        """A holder is replaced only after it has failed for longer than a reboot takes."""
        settings = self._context.settings
        grace_period = max(settings.failure_timeout, 2 * settings.round_period)
        return peer_id in self._failing_since and get_time() - self._failing_since[peer_id] > grace_period

    async def probe_excluded_peers(self) -> None:
        """Ask again the peers that were lost or low on disk, if they have answered the latest roll call."""
        present = self._context.ledger.record.present
        peer_ids = dict.fromkeys([*filter(self._is_lost, self._failing_since), *self._round_limits])
        await run_concurrently(
            self._ask_to_keep(peer_id, [], must_verify=False)
            for peer_id in peer_ids
            if has_bit(present, peer_id)
        )

    async def collect_confirmations(self, holders: dict[int, list[int]], must_verify: bool) -> list[int]:
        """Ask the holders of each round to keep it, and return the rounds that all of theirs confirm."""
        counts = await self.count_confirmations(holders, must_verify)
        minimum = min(self._placement.copy_count, self._context.roster.quorum_size)
        return [number for number, peers in holders.items() if counts[number] == len(peers) >= minimum]

    async def count_confirmations(
        self, holders: dict[int, list[int]], must_verify: bool, is_pinned: bool = False
    ) -> dict[int, int]:
        """Ask the holders of each round to keep it, and return how many of them confirm it."""
        requests: dict[int, list[int]] = {}
        for round_number, peers in holders.items():
            for peer_id in peers:
                requests.setdefault(peer_id, []).append(round_number)
        answers = await run_concurrently(
            self._ask_to_keep(*request, must_verify, is_pinned) for request in requests.items()
        )
        # A holder may have been removed from the roster since it answered.
        kept, by_id = dict(zip(requests, answers, strict=True)), self._context.roster.by_id
        return {
            number: sum(number in kept[peer_id] and peer_id in by_id for peer_id in peers)
            for number, peers in holders.items()
        }

    async def _ask_to_keep(
        self, peer_id: int, rounds: list[int], must_verify: bool, is_pinned: bool = False
    ) -> set[int]:
        request = KeepRounds(
            tuple(rounds), must_verify, self._round_limits.get(peer_id), self._history.lineage_id, is_pinned
        )
        try:
            answer, _ = await self._history.call(peer_id, request, KeptRounds)
        except OSError:
            self._failing_since.setdefault(peer_id, get_time())
            return set()
        self._failing_since.pop(peer_id, None)
        if answer.round_limit is None:
            self._round_limits.pop(peer_id, None)
        else:
            self._round_limits[peer_id] = answer.round_limit
        return answer.rounds
