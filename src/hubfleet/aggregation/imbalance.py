"""Recognizes a minority that can raise the median of the norms through the others' updates. No I/O.

If honest norms grow with the model's error, as in least squares, peers that outweigh the rest enlarge every norm
and stay below any multiple of the median. See journal/faulty-updates.md.
"""

import math

import numpy as np

from hubfleet.ledger.size_history import Table

MAX_GROWTH_RATIO = 2.0
MIN_IMBALANCE = 0.5
"""At 1, the outgrown peers can just undo the steps of the others."""


def find_medians(values: Table, default: float = math.inf) -> tuple[float, float]:
    """Return the lower and the upper median of the non-zero values."""
    ordered = np.sort(values[values > 0]) if values.any() else [default]
    return float(ordered[(len(ordered) - 1) // 2]), float(ordered[len(ordered) // 2])


def is_imbalanced(norms: Table, first_norms: Table, counts: Table) -> bool:
    """Return whether peers whose norms neither their counts nor their first norms explain outweigh the rest."""
    is_known = (norms > 0) & (first_norms > 0) & (counts > 0)
    norms, first_norms, counts = norms[is_known], first_norms[is_known], counts[is_known]
    ratios = np.maximum(counts / find_medians(counts)[0], first_norms / find_medians(first_norms)[0])
    is_outgrown = norms > MAX_GROWTH_RATIO * np.maximum(1.0, ratios) * find_medians(norms)[0]
    weights = counts * norms
    return math.fsum(weights[is_outgrown].tolist()) > MIN_IMBALANCE * math.fsum(
        weights[~is_outgrown].tolist()
    )
