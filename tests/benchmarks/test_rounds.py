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
from testbed.workload import Profile, add_delta, compute_sample_count, create_seeded_model, get_noise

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


def test_verification_recomputes_the_unchanged_round_count():
    update = msgspec.structs.replace(create_update("a", 1, 2), unchanged_round_count=1)

    with pytest.raises(VerificationError, match="unchanged_round_count 1, expected 0 to 0"):
        verify_rounds(*create_history([update], [update]), SEED)


def test_verification_requires_that_an_unchanged_round_is_not_counted_as_staleness():
    def verify_late_update(update):
        (first, last), read_model = create_history([update], [update])
        empty = msgspec.structs.replace(first, round=2, record_hash="2", parent_hash="1")
        last = msgspec.structs.replace(last, round=3, record_hash="3", parent_hash="2")
        verify_rounds([first, empty, last], lambda number: read_model(max(1, number - 1)), SEED)

    verify_late_update(msgspec.structs.replace(create_update("a", 1, 2), unchanged_round_count=1))
    with pytest.raises(VerificationError, match="unchanged_round_count 0, expected 1 to 1"):
        verify_late_update(create_update("a", 1, 3))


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
    assert verify_rounds(*create_history(updates, updates), SEED)[0].max_error < 1e-7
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


def create_compact_history(summed_updates, round_values, bound_factor=1.0, min_size=4097):
    """Round to half of each change's RMS. The record lists COMPACT_UPDATES."""
    bounds = {}

    def round_change(name, before, after):
        if after.size < min_size:
            return after
        step = 0.5 * np.sqrt(np.mean((after - before) ** 2))
        bounds[name] = bound_factor * step / math.sqrt(6)
        return before + step * round_values((after - before) / step)

    (parent, view), read_model = create_history(COMPACT_UPDATES, summed_updates, round_change)
    fields = {"precision": "compact", "error_bounds": bounds, "peer_count": len(COMPACT_UPDATES)}
    return [parent, msgspec.structs.replace(view, **fields)], read_model


def round_stochastically(values):
    return np.floor(values + np.random.default_rng(0).random(values.shape))


COMPACT_UPDATES = sorted((create_update(f"p{i}", 1, 2) for i in range(100)), key=lambda update: update.weight)


def test_compact_round_passes_only_in_a_compact_fleet():
    history = create_compact_history(COMPACT_UPDATES, round_stochastically)

    (errors,) = verify_rounds(*history, SEED, "compact")

    assert errors.error_over_change == pytest.approx(0.5 / math.sqrt(6), rel=0.05)
    assert errors.bound_over_change == pytest.approx(0.5 / math.sqrt(6))
    with pytest.raises(VerificationError, match="the fleet is exact"):
        verify_rounds(*history, SEED, "exact")


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        ((COMPACT_UPDATES[1:], round_stochastically), "largest error"),
        ((COMPACT_UPDATES + COMPACT_UPDATES[:1], round_stochastically), "largest error"),
        ((COMPACT_UPDATES, round_stochastically, 0.8), "the record's bound"),
        ((COMPACT_UPDATES, round_stochastically, 3.0), "0.61 of its change"),
        ((COMPACT_UPDATES, round_stochastically, 1.0, 100), "is rounded, although"),
        ((COMPACT_UPDATES, np.floor, 2.0), "upwards"),
        ((COMPACT_UPDATES, np.trunc, 2.0), "along its change"),
    ],
)
def test_verification_finds_a_wrong_compact_round(arguments, message):
    with pytest.raises(VerificationError, match=message):
        verify_rounds(*create_compact_history(*arguments), SEED, "compact")


def test_verification_finds_a_changed_frozen_tensor():
    updates, profile = [create_update("a", 1, 2)], Profile(trained_pattern=r"head\..*")

    def freeze_backbone(name, before, after):
        return after if name.startswith("head.") else before

    verify_rounds(*create_history(updates, updates, freeze_backbone), SEED, profile=profile)
    with pytest.raises(VerificationError, match="changes the frozen tensor"):
        verify_rounds(*create_history(updates, updates), SEED, profile=profile)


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
