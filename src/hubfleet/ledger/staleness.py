"""Which batches count for the statistics of a model, such as BatchNorm's running variance.

A delta of a statistic is a measurement minus the value in its base round. Added to any other value, it can leave the
range of the measurements. So a batch counts only if the statistics are still those of its base round, and the result is
a convex combination of the previous value and the measurements. See journal/late-statistics.md.
"""

from collections.abc import Sequence

from hubfleet.ledger.record import ModelManifest, Record


def counts_for_statistics(base_round: int, parent: Record) -> bool:
    """Return whether an update of base_round enters the statistics of the round after parent."""
    return base_round >= parent.round - parent.statistics_age


def compute_statistics_age(parent: Record, model: ModelManifest, has_same_statistics: bool) -> int:
    """Return statistics_age for the record after parent. has_same_statistics compares model with that of parent."""
    return parent.statistics_age + 1 if has_same_statistics or model.sha256 == parent.model.sha256 else 0


def compute_coefficients(
    terms: Sequence[tuple[float, float, int]], parent: Record
) -> list[tuple[float, float]]:
    """Return each term's coefficients in the round after parent: for the parameters, and for the statistics.

    A term is the weight, the sample count and the base round of one batch.
    """
    total_count = sum(count for _, count, _ in terms)
    statistic_count = sum(
        count for _, count, base_round in terms if counts_for_statistics(base_round, parent)
    )
    return [
        (weight / total_count, weight / statistic_count if counts_for_statistics(base_round, parent) else 0.0)
        for weight, _, base_round in terms
    ]
