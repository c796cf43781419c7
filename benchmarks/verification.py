"""Checks a run of the seeded workload against the aggregation formula, without the product's arithmetic."""

import hashlib
import itertools
import math
from collections.abc import Callable, Mapping, Sequence

import numpy as np
import safetensors.numpy
from numpy.typing import NDArray

from benchmarks.recording import PeerTimeline
from benchmarks.workload import NOISE_AMPLITUDE, compute_sample_count, get_delta
from hubfleet.peer.views import RoundView

_FLOAT32_EPSILON = float(np.finfo(np.float32).eps)


class VerificationError(Exception):
    """The fleet gave a wrong answer."""


def verify_rounds(views: Sequence[RoundView], read_model: Callable[[int], bytes], seed: int) -> float:
    """Check consecutive rounds, each against the one before it, and return the largest weight error."""
    settled_keys: set[tuple[str, int]] = set()
    max_error = 0.0
    previous_weights = _read_weights(views[0], read_model)
    for parent, view in itertools.pairwise(views):
        if (view.round, view.parent_hash) != (parent.round + 1, parent.record_hash):
            raise VerificationError(f"round {view.round} is not the child of round {parent.round}")
        for update in view.updates:
            if (update.peer, update.base_round) in settled_keys:
                raise VerificationError(f"round {view.round} repeats update {update.update_id}")
            settled_keys.add((update.peer, update.base_round))
        weights = _read_weights(view, read_model)
        errors = np.abs(weights - previous_weights - _compute_step(view, seed, len(weights)))
        # A peer rounds weights + delta to float32, and a hub rounds the new weights again. The bound is per
        # element, so that among thousands of updates a missing one still shows in the weights near zero.
        tolerances = 2 * _FLOAT32_EPSILON * (np.abs(previous_weights) + 8 * NOISE_AMPLITUDE)
        if wrong_count := np.count_nonzero(~(errors <= tolerances)):
            raise VerificationError(
                f"{wrong_count} weights of round {view.round} are wrong, by up to {errors.max():.3g}"
            )
        max_error = max(max_error, float(errors.max()))
        previous_weights = weights
    return max_error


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


def _read_weights(view: RoundView, read_model: Callable[[int], bytes]) -> NDArray[np.float64]:
    model = read_model(view.round)
    if hashlib.sha256(model).hexdigest() != view.model_hash:
        raise VerificationError(f"the model of round {view.round} does not match its hash")
    tensors = safetensors.numpy.load(model)
    return np.concatenate([tensors[name].ravel() for name in sorted(tensors)], dtype=np.float64)


def _compute_step(view: RoundView, seed: int, parameter_count: int) -> NDArray[np.float64]:
    total = np.zeros(parameter_count)
    term = np.empty(parameter_count)
    for update in view.updates:
        sample_count = compute_sample_count(seed, update.peer, update.base_round)
        staleness = view.round - 1 - update.base_round
        weight = sample_count / math.sqrt(1 + staleness)
        if update.sample_count != sample_count or not math.isclose(update.weight, weight):
            raise VerificationError(
                f"update {update.update_id} has sample_count {update.sample_count} and weight "
                f"{update.weight}, expected {sample_count} and {weight}"
            )
        delta = get_delta(seed, update.peer, update.base_round, parameter_count)
        total += np.multiply(delta, weight, out=term, dtype=np.float64)
    return total / max(1, sum(update.sample_count for update in view.updates))
