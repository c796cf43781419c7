"""Checks a run of the seeded workload against the aggregation formula, without the product's arithmetic."""

import hashlib
import itertools
import math
from collections.abc import Callable, Iterable, Mapping, Sequence
from typing import Any, NamedTuple

import numpy as np
import safetensors.numpy
from numpy.typing import NDArray

from promise_check.rounding import MAX_BOUND_OVER_CHANGE, compute_rms, list_rounding_violations
from promise_check.workload import compute_weight
from testbed.recording import PeerTimeline
from testbed.views import RoundView
from testbed.workload import DEFAULT_PROFILE, Profile, add_delta, compute_sample_count, get_noise

EXACT_RMS_ERROR = 2**-23
"""Of a tensor's RMS. The trainer's own rounding of weights + delta counts against it, with up to a quarter."""
EXACT_MAX_ERROR = 2**-19
"""Of a tensor's largest magnitude."""
CLIP_FACTOR_TOLERANCE = 1e-4
"""Relative. The fleet measures a delta after the trainer has rounded weights + delta to float32."""


class VerificationError(Exception):
    """The fleet gave a wrong answer."""


class RoundErrors(NamedTuple):
    """Against the formula in float64. The ratios are those of L2 norms over the rounded tensors, or 0."""

    round: int
    max_error: float
    error_over_change: float
    bound_over_change: float


def verify_rounds(
    views: Sequence[RoundView],
    read_model: Callable[[int], bytes],
    seed: int,
    precision: str = "exact",
    max_update_norm: float = math.inf,
    profile: Profile = DEFAULT_PROFILE,
) -> list[RoundErrors]:
    """Check consecutive rounds, each against the one before it.

    Only with the precision "compact" may a record have error bounds. A tensor without one must be exact.
    """
    settled_keys: set[tuple[str, int]] = set()
    unchanged_rounds: list[int] = []
    results = []
    previous_weights = _read_weights(views[0], read_model)
    for parent, view in itertools.pairwise(views):
        if (view.round, view.parent_hash) != (parent.round + 1, parent.record_hash):
            raise VerificationError(f"round {view.round} is not the child of round {parent.round}")
        for update in view.updates:
            if (update.peer, update.base_round) in settled_keys:
                raise VerificationError(f"round {view.round} repeats update {update.update_id}")
            settled_keys.add((update.peer, update.base_round))
            min_count = sum(number > update.base_round for number in unchanged_rounds)
            # The rounds up to views[0] may be unchanged too.
            max_count = min_count + max(0, views[0].round - update.base_round)
            if not min_count <= (count := update.unchanged_round_count) <= max_count:
                raise VerificationError(
                    f"update {update.update_id} has unchanged_round_count {count}, "
                    f"expected {min_count} to {max_count}"
                )
        if not view.updates and view.model_hash == parent.model_hash:
            unchanged_rounds.append(view.round)
        weights = _read_weights(view, read_model)
        if view.precision not in ("exact", precision) or (view.error_bounds and view.precision == "exact"):
            raise VerificationError(
                f"round {view.round} is {view.precision} with {len(view.error_bounds)} error bounds, "
                f"and the fleet is {precision}"
            )
        results.append(_verify_round(view, previous_weights, weights, seed, profile, max_update_norm))
        is_ordinary = [update.base_round for update in view.updates] == [parent.round] * (
            view.peer_count or 0
        )
        if is_ordinary and (ratio := results[-1].bound_over_change) > MAX_BOUND_OVER_CHANGE:
            raise VerificationError(f"the error bound of round {view.round} is {ratio:.2f} of its change")
        previous_weights = weights
    return results


def verify_agreement(views: Sequence[RoundView], timelines: Mapping[str, PeerTimeline]) -> None:
    """Check that the peers reported one model hash per round, that of views, and never a lower round."""
    model_hashes = {view.round: view.model_hash for view in views}
    for peer, timeline in timelines.items():
        previous_round = 0
        for event in timeline.round_events:
            if event.model_hash != model_hashes.setdefault(event.round, event.model_hash):
                raise VerificationError(f"peer {peer} holds another model for round {event.round}")
            if event.round < previous_round:
                raise VerificationError(f"peer {peer} went from round {previous_round} to {event.round}")
            previous_round = event.round


def _read_weights(view: RoundView, read_model: Callable[[int], bytes]) -> dict[str, NDArray[Any]]:
    model = read_model(view.round)
    if hashlib.sha256(model).hexdigest() != view.model_hash:
        raise VerificationError(f"the model of round {view.round} does not match its hash")
    return safetensors.numpy.load(model)


def _verify_round(
    view: RoundView,
    previous_weights: Mapping[str, NDArray[Any]],
    weights: Mapping[str, NDArray[Any]],
    seed: int,
    profile: Profile,
    max_update_norm: float,
) -> RoundErrors:
    shapes = {name: tensor.shape for name, tensor in previous_weights.items()}
    if {name: tensor.shape for name, tensor in weights.items()} != shapes:
        raise VerificationError(f"the tensors of round {view.round} differ from those of its parent")
    parameter_count = sum(map(math.prod, shapes.values()))
    noises = [get_noise(seed, u.peer, u.base_round, parameter_count) for u in view.updates]

    def compute_delta(name: str, noise: Sequence[NDArray[Any]]) -> NDArray[np.float64]:
        delta = np.zeros(shapes[name])
        if profile.is_trained(name):
            add_delta(delta, name, seed, noise)
        return delta

    for update, noise in zip(view.updates, noises, strict=True):
        expected_factor = 1.0
        if max_update_norm < math.inf:  # The norms cost peers x parameters.
            norm = math.hypot(*(np.linalg.norm(compute_delta(name, noise)) for name in shapes))
            expected_factor = min(1.0, max_update_norm / norm)
        if not math.isclose(update.clip_factor, expected_factor, rel_tol=CLIP_FACTOR_TOLERANCE):
            raise VerificationError(
                f"update {update.update_id} has clip_factor {update.clip_factor}, expected {expected_factor}"
            )

    total_noise = np.zeros_like(get_noise(seed, "", 0, parameter_count), np.float64)
    coefficients = _compute_coefficients(view, seed, profile, max_update_norm)
    for coefficient, noise in zip(coefficients, noises, strict=True):
        for total, row in zip(total_noise, noise, strict=True):
            total += np.multiply(row, coefficient, dtype=np.float64)

    max_error, squared_norms = 0.0, np.zeros(3)
    for name, actual in weights.items():
        if not profile.is_trained(name):
            if actual.tobytes() != previous_weights[name].tobytes():
                raise VerificationError(f"round {view.round} changes the frozen tensor {name}")
            continue
        change = compute_delta(name, total_noise)
        expected = previous_weights[name] + change
        errors, violation = actual - expected, None
        if (bound := view.error_bounds.get(name)) is not None:
            dtype_error = EXACT_RMS_ERROR * compute_rms(expected)
            violation = next(list_rounding_violations(errors, change, bound, dtype_error), None)
            squared_norms += actual.size * np.square([compute_rms(errors), bound, compute_rms(change)])
        elif not (
            _is_exact(errors, [expected])
            or _is_exact(errors, itertools.chain([expected], (compute_delta(name, n) for n in noises)))
        ):
            violation = (
                f"has an RMS error of {compute_rms(errors):.3g} and a largest error of {np.abs(errors).max():.3g}, "
                f"for an RMS of {compute_rms(expected):.3g} and a change of {compute_rms(change):.3g}"
            )
        if violation:
            raise VerificationError(f"the weights of round {view.round} are wrong: tensor {name} {violation}")
        max_error = max(max_error, float(np.abs(errors).max()))
    return RoundErrors(view.round, max_error, *np.sqrt(squared_norms[:2] / (squared_norms[2] or 1)).tolist())


def _is_exact(errors: NDArray[np.float64], references: Iterable[NDArray[np.float64]]) -> bool:
    """The largest of references sets the scale: the tensor, or an included delta."""
    rms, magnitude = np.max([(compute_rms(values), np.abs(values).max()) for values in references], axis=0)
    return (
        compute_rms(errors) <= EXACT_RMS_ERROR * rms and np.abs(errors).max() <= EXACT_MAX_ERROR * magnitude
    )


def _compute_coefficients(
    view: RoundView, seed: int, profile: Profile, max_update_norm: float
) -> list[float]:
    """Return the factor of each update's delta. The workload gives no other reason to cap or clip an update."""
    total_sample_count, coefficients = sum(update.sample_count for update in view.updates), []
    for update in view.updates:
        sample_count = compute_sample_count(seed, update.peer, update.base_round, profile)
        weight = compute_weight(sample_count, update.base_round, view.round, update.unchanged_round_count)
        if max_update_norm < math.inf:
            weight *= update.clip_factor
        if update.sample_count != sample_count or not math.isclose(update.weight, weight):
            raise VerificationError(
                f"update {update.update_id} has sample_count {update.sample_count} and weight "
                f"{update.weight}, expected {sample_count} and {weight}"
            )
        coefficients.append(weight / total_sample_count)
    return coefficients
