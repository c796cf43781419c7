"""Finds the first round in which the records of two peers differ. Changes nothing."""

from contextlib import suppress
from dataclasses import dataclass

from hubfleet.components import PeerComponents
from hubfleet.dissemination.ledger_transfer import GetRecordHash, fetch_record_hash
from hubfleet.errors import PrunedError, UnavailableError
from hubfleet.ledger.bitmap import encode_bitmap
from hubfleet.ledger.epoch import Epoch
from hubfleet.ledger.fork import Branch
from hubfleet.ledger.record import RoundNumber
from hubfleet.runtime.buffers import Buffer
from hubfleet.transport.channel import Channel, Message, RefusedError
from hubfleet.transport.messenger import Reply


class GetBranch(Message, frozen=True):
    """Answered with a BranchReport."""

    first_round: RoundNumber


class BranchReport(Message, frozen=True):
    latest_round: RoundNumber
    branch: Branch | None
    """The peer's side of a fork in the requested round."""
    epoch: Epoch
    is_suspended: bool


@dataclass(frozen=True)
class Divergence:
    own_branch: Branch
    other_branch: Branch
    other_epoch: Epoch
    is_other_suspended: bool
    first_unproven_round: int
    """own_branch.first_round, or the first of the rounds directly before it that could not be compared."""


class BranchComparison:
    def __init__(self, components: PeerComponents) -> None:
        self._components = components
        self._context = context = components.context
        context.messenger.serve(GetRecordHash, self._serve_record_hash)
        context.messenger.serve(GetBranch, self._serve_branch)

    async def fetch_own_hash(self, round_number: int) -> bytes | None:
        """Return the hash of this peer's record of round_number, or None if it cannot be known.

        After damage to the state file, the stored rounds are ahead of the ledger.
        """
        ledger = self._context.ledger
        if round_number > ledger.round:
            commit = await self._components.store.read_commit(round_number)
            return commit.record.hash if commit else None
        if record_hash := ledger.find_record_hash(round_number):
            return record_hash
        with suppress(PrunedError, UnavailableError):
            return (await self._components.history.fetch_record(round_number)).record.hash
        with suppress(PrunedError, UnavailableError):  # The next round has other replicas.
            return (await self._components.history.fetch_record(round_number + 1)).record.body.parent_hash
        return None

    async def find_divergence(self, channel: Channel) -> Divergence | None:
        """Return None if no round is known to differ. Raises OSError or ValueError."""
        context, timeout = self._context, self._context.settings.request_timeout
        timeline_id = context.ledger.timeline_id

        async def is_different(round_number: int) -> bool | None:
            """Return None if either peer lacks the hash."""
            own_hash = await self.fetch_own_hash(round_number)
            other_hash = await fetch_record_hash(context, channel, round_number) if own_hash else None
            return None if other_hash is None else other_hash != own_hash

        earlier, _ = await channel.call(GetBranch(0), BranchReport, timeout)
        equal_round, first_round = 0, min(earlier.latest_round, self._get_latest_round())
        if not await is_different(first_round):
            return None
        # Links between two branches are redialled repeatedly, so the bisection starts at the known forks.
        hints = [branch.first_round - offset for branch in context.branches for offset in (0, 1)]
        # Rounds without a hash split the interval, and the bisection continues above and then below them.
        unknown_rounds: list[int] = []
        while first_round - equal_round > 1:
            unknown_rounds = [number for number in unknown_rounds if equal_round < number < first_round]
            low_round, high_round = max(unknown_rounds, default=equal_round), first_round
            if high_round - low_round == 1:
                low_round, high_round = equal_round, min(unknown_rounds)
            if high_round - low_round == 1:
                break
            inside = (number for number in hints if low_round < number < high_round)
            probe = next(inside, (low_round + high_round) // 2)
            known_round = await self._find_known_round(probe)
            result = await is_different(known_round)
            if result:
                first_round = known_round
            elif result is not None:
                equal_round = known_round
            unknown_rounds.append(probe)  # It leaves the interval if it was compared.
        other, _ = await channel.call(GetBranch(first_round), BranchReport, timeout)
        own = await self._build_report(first_round)
        if not (own.branch and other.branch) or context.ledger.timeline_id != timeline_id:
            return None
        if own.branch.record_hash == other.branch.record_hash:
            return None
        first_unproven_round = min(equal_round + 1, first_round)
        return Divergence(own.branch, other.branch, other.epoch, other.is_suspended, first_unproven_round)

    async def _find_known_round(self, round_number: int) -> int:
        """Return the latest round up to round_number that is in the ledger or has a stored record."""
        store = self._components.store
        while round_number > self._context.ledger.round and not await store.read_commit(round_number):
            round_number -= 1
        return round_number

    def _get_latest_round(self) -> int:
        return max(self._context.ledger.round, self._components.disseminator.held_round)

    async def _build_report(self, first_round: int) -> BranchReport:
        """Raises RefusedError if the ledger is damaged, so that a flipped bit is not taken for a fork."""
        context, ledger = self._context, self._context.ledger
        if not ledger.is_intact():
            raise RefusedError(f"the ledger of peer {context.peer_id} is damaged in memory")
        branch = Branch.from_ledger(ledger, first_round, context.peer_id)
        if branch is None and (record_hash := await self.fetch_own_hash(first_round)):
            branch = Branch(first_round, first_round, record_hash, encode_bitmap(1 << context.peer_id))
        return BranchReport(self._get_latest_round(), branch, ledger.epoch, context.is_suspended)

    async def _serve_branch(self, sender: int, request: GetBranch, payload: Buffer) -> Reply:
        return await self._build_report(request.first_round), b""

    async def _serve_record_hash(self, sender: int, request: GetRecordHash, payload: Buffer) -> Reply:
        return (await self.fetch_own_hash(request.round),), b""
