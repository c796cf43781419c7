"""What the compact precision promises for a rounded tensor. The simulator and the testbed use it too."""

import math
from collections.abc import Iterator

import numpy as np

MAX_EXACT_VALUE_COUNT = 4096
"""A tensor of up to this many values is exact in both precisions."""
SAMPLING_FACTOR = 1.1
"""The record bounds the expected RMS error. This allows 6 standard errors of the RMS of 2,000 errors."""
MAX_BIAS_STANDARD_ERRORS = 6
MAX_BOUND_OVER_CHANGE = 0.5
"""In an ordinary round."""
BLOCK_VALUE_COUNT = 1 << 15
MAX_BLOCK_STANDARD_ERRORS = 7
"""Higher than MAX_BIAS_STANDARD_ERRORS, since a run tests up to a million pairs of a block and an update."""
MAX_BLOCK_ERROR_RATIO = 1.25
COMPACT_NORM_SHARE = 0.8
"""The part of max_update_norm to which an update is scaled. The rest is left for the rounding errors."""


def compute_rms(values: np.ndarray) -> float:
    return math.sqrt(np.square(values, dtype=np.float64).mean())


def compute_bias(errors: np.ndarray, direction: np.ndarray | float) -> float:
    """Return the sum of independent `errors` along `direction`, in standard errors."""
    terms = errors * direction
    return float(terms.sum()) / (math.sqrt(np.square(terms).sum()) or math.inf)


def list_rounding_violations(
    errors: np.ndarray, change: np.ndarray, error_bound: float, dtype_error: float
) -> Iterator[str]:
    """Check one tensor of one round. `change` is the formula's result, and `errors` the model's difference from it.

    `error_bound` is the record's, and `dtype_error` the RMS error that the exact precision would allow.
    """
    if errors.size <= MAX_EXACT_VALUE_COUNT:
        yield f"is rounded, although it has only {errors.size} values"
    if not (rms := compute_rms(errors)) <= SAMPLING_FACTOR * error_bound + dtype_error:
        yield f"has an RMS error of {rms:.3g}, and the record's bound is {error_bound:.3g}"
    elif rms > dtype_error:
        for name, direction in (("upwards", 1.0), ("along its change", change)):
            if abs(bias := compute_bias(errors, direction)) > MAX_BIAS_STANDARD_ERRORS:
                yield f"has a bias of {bias:.1f} standard errors {name}"


def list_block_violations(errors: np.ndarray, deltas: dict[str, np.ndarray], error_bound: float) -> list[str]:
    """Find a wrong weight of one of `deltas`, or a foreign term, that is confined to a part of a tensor.

    The values of each delta must have one distribution, so that `error_bound` applies to every block.
    """
    starts = np.arange(0, max(1, errors.size - BLOCK_VALUE_COUNT + 1), BLOCK_VALUE_COUNT)
    errors = errors.ravel()
    rms = np.sqrt(np.add.reduceat(np.square(errors), starts) / np.diff(starts, append=errors.size))
    violations = []
    if not rms.max() <= MAX_BLOCK_ERROR_RATIO * error_bound:
        start = starts[rms.argmax()]
        violations.append(f"has an RMS error of {rms.max():.3g} from value {start}, bound {error_bound:.3g}")
    for update_id, delta in deltas.items():
        terms = errors * delta.ravel()
        deviations = np.sqrt(np.add.reduceat(np.square(terms), starts))
        biases = np.abs(np.add.reduceat(terms, starts)) / np.where(deviations, deviations, math.inf)
        if biases.max() > MAX_BLOCK_STANDARD_ERRORS:
            start = starts[biases.argmax()]
            violations.append(
                f"has a bias of {biases.max():.1f} standard errors along {update_id} from value {start}"
            )
    return violations


class RoundingSeries:
    """Finds a bias of one tensor that is too small to show in one round."""

    def __init__(self) -> None:
        self._error_sum: np.ndarray | float = 0.0
        self._bias_sums = np.zeros(3)
        self._round_count = 0

    def list_violations(
        self, errors: np.ndarray, change: np.ndarray, error_bound: float, dtype_error: float
    ) -> list[str]:
        """Like `list_rounding_violations`. Call it for the tensor's rounds in order.

        Rounding to the nearest step, or with the same random numbers, repeats the errors of a steady change.
        """
        violations = list(list_rounding_violations(errors, change, error_bound, dtype_error))
        if violations or (rms := compute_rms(errors)) <= dtype_error:
            return violations
        directions = {"upwards": 1.0, "along its change": change, "along its earlier errors": self._error_sum}
        self._bias_sums += [compute_bias(errors, direction) for direction in directions.values()]
        self._error_sum = self._error_sum + errors / rms
        self._round_count += 1
        return [
            f"has a bias of {bias:.1f} standard errors {name}, over {self._round_count} rounds"
            for name, bias in zip(directions, self._bias_sums / math.sqrt(self._round_count), strict=True)
            if abs(bias) > MAX_BIAS_STANDARD_ERRORS
        ]
