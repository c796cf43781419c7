"""Everything that follows from the batches of a closed round. No I/O.

A second peer repeats this computation and compares the bits (see cross_check.py). It must therefore use only
correctly rounded operations: no pow or log, and math.fsum instead of sum, which differs between Python versions.
"""

import msgspec

from hubfleet.aggregation.admission import BatchAdmission, compute_weighting
from hubfleet.aggregation.limits import Limits
from hubfleet.aggregation.reduction import RoundInputs
from hubfleet.codec.checksum import Checksum, ChecksumCalculator, combine_checksums
from hubfleet.ledger.ledger import Ledger
from hubfleet.ledger.record import ServerStep


class AggregationSpec(msgspec.Struct, frozen=True, array_like=True):
    round_inputs: RoundInputs
    terms: tuple[tuple[tuple[float, float], bytes], ...]
    """The coefficients and the id of each included batch, in summation order."""
    checksum: Checksum | None
    """Of the mean. None if terms is empty."""
    server_step: ServerStep | None


def compute_aggregation_spec(
    ledger: Ledger, calculator: ChecksumCalculator, admission: BatchAdmission, limits: Limits, plan_id: int
) -> AggregationSpec:
    """Call it after admission.return_mixed_batches(limits)."""
    included, rejections = admission.apply_limits(limits)
    included.sort(key=lambda item: item.id)  # The same inputs give the same delta.
    weighting = compute_weighting(limits, included, ledger)
    round_inputs = RoundInputs(
        plan_id,
        tuple(item.id for item in admission.accepted),
        tuple(item.batch for item in included),
        tuple(rejections),
        weighting.metrics,
        tuple(weighting.adjustments),
        limits.build_history(),
    )
    terms = list(zip(weighting.coefficients, included, strict=True))
    checksum = None
    if terms:  # The partial sums of the groups add up to two levels of rounding.
        total = combine_checksums(
            [(pair, item.get_checksum()) for pair, item in terms], calculator.are_statistics
        )
        checksum = msgspec.structs.replace(total, level_count=total.level_count + 2)
    return AggregationSpec(
        round_inputs,
        tuple((pair, item.id) for pair, item in terms),
        checksum,
        ledger.server_step if terms else None,
    )
