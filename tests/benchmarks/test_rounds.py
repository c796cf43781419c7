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

from benchmarks.recording import PeerTimeline, RoundEvent, compute_latencies, summarize_latencies
from benchmarks.verification import VerificationError, verify_agreement, verify_rounds
from benchmarks.workload import compute_sample_count, get_delta
from hubfleet.peer.views import IncludedUpdate, RoundView

SEED = 3
PARAMETER_COUNT = 1000


def create_update(peer, base_round, round_number):
    sample_count = compute_sample_count(SEED, peer, base_round)
    weight = sample_count / math.sqrt(round_number - base_round)
    return IncludedUpdate(f"{peer}-{base_round}", peer, base_round, sample_count, sample_count, 1.0, weight)


def create_history(listed_updates, summed_updates):
    """Return the views and models of a round 2 that lists listed_updates, but sums summed_updates."""
    weights = np.random.default_rng(0).normal(0, 0.05, PARAMETER_COUNT).astype(np.float32)
    total = sum(
        update.weight * get_delta(SEED, update.peer, update.base_round, PARAMETER_COUNT).astype(float)
        for update in summed_updates
    )
    new_weights = (weights + total / sum(update.sample_count for update in listed_updates)).astype(np.float32)
    models = {1: safetensors.numpy.save({"w": weights}), 2: safetensors.numpy.save({"w": new_weights})}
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


def test_verification_finds_the_smallest_of_4000_updates_missing_or_doubled():
    updates = sorted(
        (create_update(f"p{i}", i % 2, 2) for i in range(4000)), key=lambda update: update.weight
    )
    assert verify_rounds(*create_history(updates, updates), SEED) < 1e-7
    for summed_updates in (updates[1:], updates + updates[:1]):
        with pytest.raises(VerificationError, match="weights of round 2 are wrong"):
            verify_rounds(*create_history(updates, summed_updates), SEED)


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
