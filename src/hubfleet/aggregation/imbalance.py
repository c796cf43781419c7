"""Recognizes a minority that can raise the median of the norms through the others' updates. No I/O.

If honest norms grow with the model's error, as in least squares, peers that outweigh the rest enlarge every norm
and stay below any multiple of the median. See journal/faulty-updates.md.
"""

import statistics
from collections.abc import Mapping

MAX_GROWTH_RATIO = 2.0
MIN_IMBALANCE = 0.5
"""At 1, the outgrown peers can just undo the steps of the others."""


def is_imbalanced(
    norms: Mapping[int, float], first_norms: Mapping[int, float], counts: Mapping[int, int]
) -> bool:
    """Return whether peers whose norms neither their counts nor their first norms explain outweigh the rest."""
    if not (peers := sorted(norms.keys() & first_norms.keys() & counts.keys())):
        return False
    median, first_median, median_count = (
        statistics.median_low(values[peer] for peer in peers) for values in (norms, first_norms, counts)
    )
    outgrown_sum = other_sum = 0.0
    for peer in peers:
        usual_ratio = max(1.0, counts[peer] / median_count, first_norms[peer] / first_median)
        if norms[peer] > MAX_GROWTH_RATIO * usual_ratio * median:
            outgrown_sum += counts[peer] * norms[peer]
        else:
            other_sum += counts[peer] * norms[peer]
    return outgrown_sum > MIN_IMBALANCE * other_sum
