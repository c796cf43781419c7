"""What a user implements to train on a peer."""

from collections.abc import Callable, Mapping
from dataclasses import dataclass, field
from typing import Any, Protocol, TypeAlias

from hubfleet.model.header import Array

Weights: TypeAlias = Mapping[str, Array]
"""A model's tensors by name."""


@dataclass(frozen=True)
class FitContext:
    base_round: int
    """The committed round that the weights are from."""
    peer: str
    site: str
    config: Mapping[str, bool | int | float | str] = field(default_factory=dict, hash=False)
    """The values of `hubfleet config set` as of base_round, with the overrides of site."""
    peer_id: int = 0
    peer_id_count: int = 1
    """The number of ids that the fleet has issued, to partition a shared data set by peer_id."""
    admin_round_count: int = 0
    """Of the rounds up to base_round that were in a pause, or had a change such as a pin and no update."""


@dataclass(frozen=True)
class FitResult:
    weights: Weights
    """The trained weights, not their difference, with the names and shapes of the model."""
    sample_count: int
    """The number of samples trained on, which weights the update. 0 skips the round."""
    metrics: Mapping[str, float] = field(default_factory=dict)
    """Each is averaged over the round's updates, weighted by sample_count."""
    metric_sample_counts: Mapping[str, int] = field(default_factory=dict)
    """Replaces sample_count for the metrics that were measured on other samples, such as a test set."""


class Trainer(Protocol):
    """A trainer may also define get_initial_weights() -> Weights, which supplies round 0 for `cluster up`,
    and get_tensor_kinds() -> TensorKinds, which that round then declares.

    A trainer whose attribute accepts_shared_weights is true saves a copy of the model: its weights are
    read-only, and valid only until fit returns.
    """

    def fit(self, weights: Weights, context: FitContext) -> FitResult | None:
        """Train on local data, or return None if there is no new data.

        weights is a private, writable copy. fit may change it in place and return it.
        """


TrainerFactory: TypeAlias = Callable[[str, str, Mapping[str, Any]], Trainer]
"""Called as factory(name, site, settings), where settings is the [trainer] table of peer.toml."""
