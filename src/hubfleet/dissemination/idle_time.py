"""Predicts when this peer is idle in back-to-back rounds: after its hand-in, and before the candidate delta."""

from hubfleet.context import PeerContext
from hubfleet.runtime.tasks import get_time

MAX_COLLECTION_SECONDS = 30.0
MIN_MODEL_BYTES_PER_SECOND = 2.5e6
"""A pass over a small model delays nothing, so it is hardly deferred."""


class IdleTimeEstimator:
    def __init__(self, context: PeerContext) -> None:
        self.idle_time = self._held_time = get_time()
        self.collection_seconds = 0.0
        """From the held round to the latest candidate delta, or 0 if the round period leaves a pause after a commit."""
        self._context = context

    @property
    def max_delay_seconds(self) -> float:
        """The longest time by which a pass over the model is deferred."""
        model_size = self._context.ledger.record.body.model.size
        return min(model_size / MIN_MODEL_BYTES_PER_SECOND, MAX_COLLECTION_SECONDS)

    def note_held_round(self) -> None:
        """The peers take turns, from 40% to 78% of the collection, since they may share a machine."""
        self._held_time = get_time()
        self.idle_time = self._held_time + (0.4 + self._context.peer_id % 20 / 50) * self.collection_seconds

    def note_candidate(self) -> None:
        seconds = min(get_time() - self._held_time, self.max_delay_seconds)
        self.collection_seconds = seconds if seconds > self._context.settings.round_period else 0.0
        self.idle_time = get_time() + self.collection_seconds
