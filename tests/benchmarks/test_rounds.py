"""The round benchmark runs, measures what it says, and its verification can fail."""

import hashlib
import json
import math
import subprocess
import sys
from pathlib import Path

import msgspec
import numpy as np
import pytest
import safetensors.numpy

from hubfleet.views import IncludedUpdate, RoundView
from testbed.recording import PeerTimeline, RoundEvent, compute_latencies, summarize_latencies
from testbed.verification import VerificationError, verify_agreement, verify_rounds
from testbed.workload import add_delta, compute_sample_count, create_seeded_model, get_noise

SEED = 3
PARAMETER_COUNT = 20_000
LARGEST_TENSOR = "head.weight"


def create_update(peer, base_round, round_number):
    sample_count = compute_sample_count(SEED, peer, base_round)
    weight = sample_count / math.sqrt(round_number - base_round)
    return IncludedUpdate(f"{peer}-{base_round}", peer, base_round, sample_count, sample_count, 1.0, weight)


def create_history(listed_updates, summed_updates, change_weights=lambda name, before, after: after):
    """Return the views and models of a round 2 that lists listed_updates, but sums summed_updates."""
    weights = safetensors.numpy.load(create_seeded_model(SEED, PARAMETER_COUNT))
    total_sample_count = sum(update.sample_count for update in listed_updates)
    noise = sum(
        update.weight
        / total_sample_count
        * np.array(get_noise(SEED, update.peer, update.base_round, PARAMETER_COUNT), float)
        for update in summed_updates
    )
    new_weights = {}
    for name, before in weights.items():
        add_delta(after := before.astype(float), name, SEED, noise)
        new_weights[name] = change_weights(name, before, after).astype(np.float32)
    models = {1: safetensors.numpy.save(weights), 2: safetensors.numpy.save(new_weights)}
    views = [
        RoundView(
            number,
            str(number),
            str(number - 1),
            hashlib.sha256(models[number]).hexdigest(),
            [],
            [],
            {},
            updates,
            [],
        )
        for number, updates in ((1, []), (2, listed_updates))
    ]
    return views, models.__getitem__


def create_round_event(time, round_number, model_hash=""):
    return RoundEvent(time, round_number, model_hash, 0, 0, 0, 0)


def test_verification_recomputes_the_clip_factor_of_max_update_norm():
    update = create_update("a", 1, 2)
    _, read_model = create_history([update], [update])
    before, after = (safetensors.numpy.load(read_model(number)) for number in (1, 2))
    norm = math.hypot(*(np.linalg.norm(after[name] - before[name]) for name in before))
    clipped = msgspec.structs.replace(update, clip_factor=0.5, weight=update.weight / 2)

    verify_rounds(*create_history([clipped], [clipped]), SEED, max_update_norm=norm / 2)
    verify_rounds(*create_history([update], [update]), SEED, max_update_norm=2 * norm)
    for listed, max_update_norm in ((clipped, math.inf), (clipped, 0.51 * norm), (update, norm / 2)):
        with pytest.raises(VerificationError, match="has clip_factor"):
            verify_rounds(*create_history([listed], [listed]), SEED, max_update_norm=max_update_norm)
    with pytest.raises(VerificationError, match="weights of round 2 are wrong"):
        verify_rounds(*create_history([clipped], [update]), SEED, max_update_norm=norm / 2)


def test_verification_finds_the_smallest_of_4000_updates_missing_or_doubled():
    updates = sorted(
        (create_update(f"p{i}", i % 2, 2) for i in range(4000)), key=lambda update: update.weight
    )
    assert verify_rounds(*create_history(updates, updates), SEED) < 1e-7
    for summed_updates in (updates[1:], updates + updates[:1]):
        with pytest.raises(VerificationError, match="weights of round 2 are wrong"):
            verify_rounds(*create_history(updates, summed_updates), SEED)


@pytest.mark.parametrize("bound", ["largest", "rms"])
def test_verification_enforces_each_exact_bound(bound):
    def add_error(name, before, after):
        if name == LARGEST_TENSOR and bound == "rms":
            after += 1.1 * 2**-23 * np.sqrt(np.mean(after**2))
        elif name == LARGEST_TENSOR:
            after[0, 0] += 1.1 * 2**-19 * np.abs(after).max()
        return after

    updates = [create_update("a", 1, 2)]
    with pytest.raises(VerificationError, match=LARGEST_TENSOR):
        verify_rounds(*create_history(updates, updates, add_error), SEED)


def round_change(relative_step, round_values, min_dimension_count=2):
    def change_weights(name, before, after):
        step = relative_step * np.sqrt(np.mean((after - before) ** 2))
        return (
            before + step * round_values((after - before) / step)
            if after.ndim >= min_dimension_count
            else after
        )

    return change_weights


def round_stochastically(values):
    return np.floor(values + np.random.default_rng(0).random(values.shape))


def test_compact_precision_allows_only_small_unbiased_errors_in_matrices():
    updates = [create_update(peer, 1, 2) for peer in "abc"]
    history = create_history(updates, updates, round_change(0.3, round_stochastically))
    assert verify_rounds(*history, SEED, "compact") > 0
    with pytest.raises(VerificationError):
        verify_rounds(*history, SEED, "exact")
    for change_weights in (
        round_change(1.0, round_stochastically),
        round_change(0.3, round_stochastically, min_dimension_count=1),
        round_change(0.3, np.trunc),
        round_change(0.3, np.floor),
    ):
        with pytest.raises(VerificationError):
            verify_rounds(*create_history(updates, updates, change_weights), SEED, "compact")


def test_verification_finds_a_repeated_update_and_a_wrong_weight():
    update = create_update("a", 0, 2)
    with pytest.raises(VerificationError, match="repeats"):
        verify_rounds(*create_history([update, update], [update, update]), SEED)
    undiscounted = [msgspec.structs.replace(update, weight=update.sample_count)]
    with pytest.raises(VerificationError, match="expected"):
        verify_rounds(*create_history(undiscounted, undiscounted), SEED)


def test_verification_finds_disagreeing_peers():
    timelines = {name: PeerTimeline({}, [create_round_event(0, 1, name)]) for name in "ab"}
    with pytest.raises(VerificationError, match="another model"):
        verify_agreement([], timelines)


def test_latency_ends_when_the_peer_holds_the_including_round_or_a_later_one():
    updates = [create_update("a", 1, 2), create_update("b", 0, 2)]
    views, _ = create_history(updates, updates)
    timelines = {
        "a": PeerTimeline({1: 10.0}, [create_round_event(9, 1), create_round_event(12, 2)]),
        "b": PeerTimeline({0: 5.0}, [create_round_event(9, 1), create_round_event(15, 3)]),
    }
    summary = summarize_latencies(compute_latencies(timelines, views), {"a": "near", "b": "far"})
    assert (summary["p50"], summary["max"], summary["worst_site"]) == (6, 10, "far")


def test_benchmark_prints_a_verified_result():
    arguments = "--peers 5 --sites 2 --parameters 20000 --rounds 3 --seed 1 --heartbeat-interval 0.5"
    output = subprocess.check_output(
        [sys.executable, "-m", "benchmarks.rounds", *arguments.split()],
        cwd=Path(__file__).parents[2],
        timeout=300,
    )
    result = json.loads(output.splitlines()[-1])
    assert (result["verified_round_count"], len(result["round_seconds"])) == (5, 3)
    assert 0 < result["included_share"] <= 1
    assert 0 < result["update_latency_seconds"]["p50"] <= result["update_latency_seconds"]["max"]
    assert result["sent_bytes_per_peer_per_round"]["mean"] > 4 * result["parameters"]
