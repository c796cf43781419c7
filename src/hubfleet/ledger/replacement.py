"""What `hubfleet model set` signs: the model that replaces the next round's."""

import msgspec

from hubfleet.model.layout import Layout
from hubfleet.model.ties import Tie

REPLACED_REASON = "model_replaced"
"""Of the rejection of each update that was unsettled at a replacement, or is submitted later for an earlier round."""


class ModelFormat(msgspec.Struct, frozen=True):
    header: bytes
    statistics: tuple[str, ...] | None
    ties: tuple[Tie, ...]

    def create_layout(self) -> Layout:
        return Layout(self.header, self.statistics, self.ties)


class Replacement(msgspec.Struct, frozen=True):
    sha256: bytes
    size: int
    format: ModelFormat | int
    """The format, or an earlier round that has it, since a header can exceed the size of a change."""
    source_round: int | None = None
    """The earlier round with this model, or None for a file."""
