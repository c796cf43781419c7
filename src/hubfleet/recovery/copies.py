"""Withholds the rounds that a recovery adopted without votes, until they have the copies of promise P2."""

from hubfleet.archive.placement import MIN_COPY_COUNT
from hubfleet.archive.progress import is_archived
from hubfleet.components import PeerComponents
from hubfleet.errors import PrunedError, UnavailableError
from hubfleet.ledger.record import Commit
from hubfleet.runtime.tasks import Signal


class RecoveryCopies:
    def __init__(self, components: PeerComponents) -> None:
        self.changed = Signal()
        self._components = components
        self._context = components.context
        self._confirmed_rounds: set[int] = set()

    def is_saved(self, commit: Commit) -> bool:
        """Return whether voters, provisioning, the archive or check_saved have shown MIN_COPY_COUNT copies."""
        return (
            bool(commit.voters)
            or commit.round == 0
            or commit.round in self._confirmed_rounds
            or is_archived(self._context.ledger.record.body, commit.round)
        )

    def get_saved_commit(self) -> Commit | None:
        """Return the held round, unless it is withheld.

        A recovery ends a fence without rule S7's download, so a round before it may be below one reported earlier.
        """
        held, timeline = self._components.state.saved_held, self._context.roster.timeline
        first_round = timeline.first_round if timeline else 0
        return held if held and held.round >= first_round and self.is_saved(held) else None

    async def check_saved(self, commit: Commit) -> None:
        """Have the replicas verify commit, unless is_saved. Raises UnavailableError or PrunedError."""
        history = self._components.history
        if self.is_saved(commit) or history.is_pruned(commit.round):
            return
        if any(entry.round == commit.round + 1 for entry in self._context.ledger.recoveries.values()):
            successor = await history.fetch_commit(commit.round + 1)
            if successor.record.body.model.sha256 != commit.record.body.model.sha256:
                # The recovery found no copy of this model, so only its record remains, as part of that history.
                return await self.check_saved(successor)
        replica_count = len(await history.find_replicas(commit.round))
        if replica_count < MIN_COPY_COUNT:
            raise UnavailableError(
                f"round {commit.round} is from a recovery, and has {replica_count} of the {MIN_COPY_COUNT} copies "
                "that a saved round needs; start the other members"
            )
        self._confirmed_rounds.add(commit.round)
        self.changed.notify()

    async def run(self) -> None:
        disseminator = self._components.disseminator
        while True:
            if (held := disseminator.held) is None or self.is_saved(held):
                await disseminator.held_changed.wait()
                continue
            try:
                await self.check_saved(held)
            except (PrunedError, UnavailableError):
                await disseminator.held_changed.wait(self._context.heartbeat_interval / 2)
