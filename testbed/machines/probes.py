"""Checks the aggregation formula at a few coordinates, for a trainer whose deltas cannot be recomputed."""

from collections.abc import Iterator, Mapping

import numpy as np

from hubfleet.audit.checks import Violation
from hubfleet.runtime.buffers import Buffer
from promise_check.workload import compute_weight
from testbed.views import RoundView

PROBE_COUNT = 32
_FLOAT32_EPSILON = float(np.finfo(np.float32).eps)


def probe_vector(vector: Buffer) -> bytes:
    """Return evenly spaced values of a float32 vector, so that the slice of each hub has some."""
    values = np.frombuffer(vector, np.float32)
    return values[np.linspace(0, len(values) - 1, PROBE_COUNT).astype(int)].tobytes()


def probe_model(model: bytes) -> bytes:
    header_size = 8 + int.from_bytes(model[:8], "little")
    return probe_vector(memoryview(model)[header_size:])


def check_probes(
    rounds: Mapping[int, RoundView],
    model_probes: Mapping[int, bytes],
    delta_probes: Mapping[tuple[str, int, int], bytes],
    has_max_update_norm: bool = False,
) -> Iterator[Violation]:
    """delta_probes is keyed by peer, base round and sample count. Other checks report a missing probe.

    A probe does not give a delta's norm, so with has_max_update_norm the record's clip factors are trusted.
    """

    def decode_probe(probe: bytes) -> np.ndarray:
        return np.frombuffer(probe, np.float32).astype(np.float64)

    for view in rounds.values():
        keys = [(update.peer, update.base_round, update.sample_count) for update in view.updates]
        has_models = view.round in model_probes and view.round - 1 in model_probes
        if not keys or not has_models or not all(key in delta_probes for key in keys):
            continue
        weights = np.array(
            [
                compute_weight(item.sample_count, item.base_round, view.round, item.unchanged_round_count)
                for item in view.updates
            ]
        )
        weights /= sum(count for _, _, count in keys)
        if has_max_update_norm:
            weights *= [update.clip_factor for update in view.updates]
        deltas = np.array([decode_probe(delta_probes[key]) for key in keys])
        previous, actual = (decode_probe(model_probes[view.round - age]) for age in (1, 0))
        errors = np.abs(actual - previous - weights @ deltas)
        # Each level of relays, each hub and the coordinator round once to float32.
        tolerances = _FLOAT32_EPSILON * (np.abs(previous) + 4 * (weights @ np.abs(deltas)))
        if wrong_count := np.count_nonzero(~(errors <= tolerances)):
            message = (
                f"{wrong_count} probed weights of round {view.round} are wrong, by up to {errors.max():.3g}"
            )
            yield Violation("P3", "weights", message)
