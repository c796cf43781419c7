"""The checks of promise_check pass on the record of a good history, and fail on that of a bad one."""

import itertools
import json
import random
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest
import safetensors.numpy
from msgspec.structs import replace

from hubfleet.audit.checks import RoundClaim, Violation
from hubfleet.ledger.roster import Settings
from hubfleet.views import IncludedUpdate, RejectedUpdate, RoundView, UpdateView
from promise_check.record import RECORD_NAME
from testbed.connectivity import iterate_cuts
from testbed.history import Condition, History, Sample, Submission
from testbed.load import TENSOR_NAME, ApiLoad
from testbed.processes import REPOSITORY_ROOT
from testbed.scenario import Deadlines, FleetTable, Scenario
from testbed.verdict import check_history

PEERS = ["a", "b", "c", "d", "e"]
PERIOD = 100.0
LAST_ROUND = 9


def create_history(last_round: int = LAST_ROUND) -> History:
    """Each peer is a site. Round r is reported at 100 r + 1, with the updates submitted 50 s before."""
    history = History({name: name for name in PEERS}, max_staleness=2, conditions=[Condition(0.0)])
    history.samples = {name: [] for name in PEERS}
    for number in range(last_round + 1):
        updates = [
            IncludedUpdate(f"{n}{number - 1}", n, number - 1, 10, 10, 1.0, 10.0) for n in PEERS if number
        ]
        hashes = f"record{number}", f"record{number - 1}", f"model{number}"
        history.rounds[number] = RoundView(number, *hashes, [], PEERS[:3], {}, updates, [])
        history.first_report_times[number] = report_time = PERIOD * number + 1
        history.missing_copy_counts[number] = 0
        for name in PEERS:
            history.samples[name].append(Sample(report_time, number))
            history.claims.append(RoundClaim(name, number, f"model{number}"))
        state = UpdateView(last_round, "committed", number)
        history.submissions += [
            Submission(u.peer, u.base_round, 10, report_time - 50, u.update_id, state) for u in updates
        ]
    history.load_end_time = history.end_time = PERIOD * last_round + 80
    return history


def list_failed_checks(history: History, **deadlines: float) -> set[str]:
    return {item["check"] for item in check_history(history, Deadlines(**deadlines))["violations"]}


def block_sides(first: str, second: str) -> frozenset[tuple[str, str]]:
    return frozenset([*itertools.product(first, second), *itertools.product(second, first)])


def add_fault(history: History, start_time: float, end_time: float, **fields: frozenset[object]) -> None:
    history.conditions += [Condition(start_time, **fields), Condition(end_time)]


def drop_samples(history: History, name: str, start_time: float, end_time: float) -> None:
    history.samples[name] = [s for s in history.samples[name] if not start_time < s.time < end_time]


def leave_out_update(history: History, state: UpdateView) -> None:
    """Remove the update e2 from round 3."""
    history.rounds[3].updates.pop()
    next(s for s in history.submissions if s.update_id == "e2").final_state = state


def test_good_history_passes() -> None:
    assert list_failed_checks(create_history()) == set()


@pytest.mark.parametrize("claim", [RoundClaim("e", 4, "other"), RoundClaim("e", 4, "model4", "other")])
def test_fork_fails(claim: RoundClaim) -> None:
    history = create_history()
    history.claims.append(claim)

    assert list_failed_checks(history) == {"agreement"}


def test_round_on_the_minority_side_fails_unless_it_was_in_flight() -> None:
    history = create_history()
    add_fault(history, 290, 390, blocked=block_sides("abc", "de"))  # The updates of round 3 precede it.
    assert list_failed_checks(history) == set()

    history.conditions[-1] = Condition(410)
    assert list_failed_checks(history) == {"minority"}

    drop_samples(history, "d", 400, 410)
    drop_samples(history, "e", 400, 410)
    assert list_failed_checks(history, catch_up=100) == set()


def test_round_while_the_majority_is_stopped_fails() -> None:
    history = create_history()
    add_fault(history, 310, 410, stopped=frozenset("abc"))

    assert list_failed_checks(history) == {"minority"}


def test_sites_connected_through_a_third_are_a_majority() -> None:
    history = create_history()
    add_fault(history, 110, 900, blocked=block_sides("ab", "de"))
    assert list_failed_checks(history) == set()

    drop_samples(history, "e", 200, 600)
    assert list_failed_checks(history) == {"catch_up"}


def test_round_that_a_restarted_peer_carries_into_the_minority_passes() -> None:
    history = create_history()
    first_cut, second_cut = block_sides("abc", "de"), block_sides("ab", "cde")
    history.conditions += [
        Condition(310, blocked=first_cut),
        Condition(402, stopped=frozenset("ce"), blocked=first_cut),
        Condition(403, stopped=frozenset("e"), blocked=second_cut),
        Condition(420),
    ]
    history.samples["e"][4] = Sample(421, 4)
    history.samples["d"][4] = Sample(404, 4)
    assert list_failed_checks(history) == set()

    history.conditions[3] = Condition(403, stopped=frozenset("e"), blocked=first_cut)
    assert list_failed_checks(history) == {"minority"}


@pytest.mark.parametrize("seed", range(20))
def test_cuts_cover_exactly_the_intervals_in_which_no_quorum_reaches_a_peer(seed: int) -> None:
    rng, pairs = random.Random(seed), list(itertools.permutations(PEERS, 2))
    history = History({name: name for name in PEERS}, max_staleness=2, end_time=8)
    history.conditions = [
        Condition(
            time, frozenset(rng.sample(PEERS, rng.randrange(3))), blocked=frozenset(rng.sample(pairs, 17))
        )
        for time in range(8)
    ]

    cuts = list(iterate_cuts(history))

    for peer, (start, end) in itertools.product(PEERS, itertools.combinations(range(9), 2)):
        senders = {peer}
        for condition, _, pair in itertools.product(history.conditions[start:end][::-1], PEERS, pairs):
            if pair not in condition.blocked and condition.stopped.isdisjoint(pair) and senders & set(pair):
                senders.update(pair)
        is_covered = any(first <= start and end <= last and peer in peers for first, last, peers in cuts)
        assert is_covered == (len(senders) < 3)


@pytest.mark.parametrize(
    ("expected_check", "fields"),
    [
        ("chain", {"parent_hash": "other"}),
        ("quorum", {"voters": ["a", "b", "b"]}),
        ("quorum", {"voters": ["a", "b", "unknown"]}),
        ("quorum", {"voters": [], "is_recovered": True}),
        ("ledger", {"rejected": [RejectedUpdate("a1", "lost")]}),
        ("ledger", {"rejected": [RejectedUpdate("0-1-aa", "lost"), RejectedUpdate("0-1-bb", "lost")]}),
    ],
)
def test_invalid_round_fails(expected_check: str, fields: dict[str, object]) -> None:
    history = create_history()
    history.rounds[4] = replace(history.rounds[4], **fields)

    assert list_failed_checks(history) == {expected_check}


@pytest.mark.parametrize(
    "fields",
    [
        {"weight": 9.9},
        {"base_round": 4},
        {"base_round": -1, "weight": 10 / 5**0.5},
        {"clip_factor": 2.0, "weight": 20.0},
        {"capped_sample_count": 11, "weight": 11.0},
        {"capped_sample_count": 0, "weight": 0.0},
    ],
)
def test_invalid_included_update_fails(fields: dict[str, float]) -> None:
    history = create_history()
    history.rounds[4].updates[0] = replace(history.rounds[4].updates[0], **fields)

    assert "ledger" in list_failed_checks(history)


def test_rounds_after_the_last_record_that_was_read_must_only_agree_and_ascend() -> None:
    history = create_history()
    history.samples["a"].append(Sample(902, 11))
    assert list_failed_checks(history) == set()

    history.samples["a"].append(Sample(903, 10))
    history.claims += [RoundClaim("a", 11, "model11"), RoundClaim("b", 11, "other")]
    assert list_failed_checks(history) == {"monotonic", "agreement"}


def test_catch_up_deadline_applies_after_the_load() -> None:
    history = create_history()
    history.load_end_time = 810
    drop_samples(history, "e", 900, 1000)

    assert list_failed_checks(history) == {"catch_up"}


@pytest.mark.parametrize("has_violations", [False, True])
def test_promise_check_gives_the_same_verdict_on_the_written_record(
    tmp_path: Path, has_violations: bool
) -> None:
    history = create_history()
    if has_violations:
        history.missing_copy_counts[4] = 1
        history.violations.append(Violation("P3", "weights", "round 4 is wrong"))

    verdict = check_history(history, Deadlines(), tmp_path / RECORD_NAME)
    result = subprocess.run([sys.executable, "-m", "promise_check", "check", tmp_path], cwd=REPOSITORY_ROOT)

    assert verdict["longest_majority_commit_gap_seconds"] == PERIOD + 1
    assert (verdict["passed"], result.returncode) == (not has_violations, has_violations)
    violations = json.loads((tmp_path / "report.json").read_text())["violations"]
    assert set(violations) == ({"copies", "observations"} if has_violations else set())


def test_round_reported_before_three_copies_fails() -> None:
    history = create_history()
    history.missing_copy_counts[4] = 1

    assert list_failed_checks(history) == {"copies"}


def test_lost_round_fails() -> None:
    history = create_history()
    del history.rounds[0]

    assert list_failed_checks(history) == {"chain"}


def test_repeated_update_fails() -> None:
    history = create_history()
    history.rounds[4].updates.append(replace(history.rounds[3].updates[0], weight=10 / 2**0.5))

    assert "ledger" in list_failed_checks(history)


def test_update_that_nobody_submitted_fails() -> None:
    history = create_history()
    history.submissions.pop()

    assert list_failed_checks(history) == {"ledger"}


@pytest.mark.parametrize(
    "state", [None, UpdateView(9, "committed", 8), UpdateView(9, "deferred"), UpdateView(0, "deferred")]
)
def test_state_that_contradicts_the_ledger_fails(state: UpdateView | None) -> None:
    history = create_history()
    history.submissions[0].final_state = state

    assert list_failed_checks(history) == {"update_states"}


def test_dropped_update_fails_unless_both_copies_were_destroyed() -> None:
    history = create_history()
    leave_out_update(history, UpdateView(9, "deferred", holders=[]))
    history.destroyed_copies["e2"] = [("e", 260)]
    assert list_failed_checks(history) == {"acknowledged"}

    history.destroyed_copies["e2"] = [("e", 260), ("a", 270)]
    assert list_failed_checks(history) == set()

    next(s for s in history.submissions if s.update_id == "e2").final_state.holders.append("b")
    assert list_failed_checks(history) == {"acknowledged"}


def test_expired_update_fails_unless_its_owner_lost_it_and_closed_its_key_in_a_peers_absence() -> None:
    history = create_history(last_round=30)
    leave_out_update(history, UpdateView(30, "rejected", reason="expired"))
    assert list_failed_checks(history) == {"acknowledged"}

    history.destroyed_copies["e2"] = [("e", 260)]
    assert list_failed_checks(history) == {"acknowledged"}

    history.destroyed_copies.clear()
    add_fault(history, 255, 3000, paused=frozenset("d"))
    history.samples["d"][3:30] = [Sample(3000.5, 29)]
    history.rounds = {n: replace(v, updates=v.updates[:3] + v.updates[4:]) for n, v in history.rounds.items()}
    history.submissions = [item for item in history.submissions if item.peer != "d"]
    assert list_failed_checks(history) == {"acknowledged"}

    history.destroyed_copies["e2"] = [("a", 260)]
    assert list_failed_checks(history) == {"acknowledged"}

    history.destroyed_copies["e2"] = [("e", 260)]
    assert list_failed_checks(history) == set()

    history = create_history()
    leave_out_update(history, UpdateView(9, "rejected", reason="expired"))
    history.destroyed_copies["e2"] = [("e", 260)]
    assert list_failed_checks(history) == {"acknowledged", "update_states"}


def test_lower_round_after_a_restart_fails() -> None:
    history = create_history()
    history.samples["e"][5:5] = [Sample(410, None), Sample(420, 3)]

    assert list_failed_checks(history) == {"monotonic", "catch_up"}


@pytest.mark.parametrize(("report_time", "expected_checks"), [(479, set()), (481, {"catch_up"})])
def test_catch_up_deadline_runs_from_the_restart(report_time: float, expected_checks: set[str]) -> None:
    history = create_history()
    add_fault(history, 360, 420, stopped=frozenset("e"))
    history.samples["e"][4:5] = [Sample(360, None), Sample(report_time, 4)]

    assert list_failed_checks(history) == expected_checks


def test_commit_gap_counts_only_time_with_an_intact_majority() -> None:
    history = create_history()
    history.load_end_time = history.end_time = 901 + 601
    assert list_failed_checks(history) == {"update_gap"}

    add_fault(history, 1000, 1100, paused=frozenset("ab"))
    assert list_failed_checks(history) == {"update_gap"}

    history.conditions[1] = replace(history.conditions[1], damaged=frozenset("c"))
    assert list_failed_checks(history) == set()


def test_empty_rounds_do_not_end_a_commit_gap() -> None:
    history = create_history()
    assert list_failed_checks(history, commit_gap=150) == set()

    history.rounds[4].updates.clear()
    assert {"update_gap", "chain"} <= list_failed_checks(history, commit_gap=150)


@pytest.mark.parametrize(
    ("coordinate", "value", "is_valid"),
    [
        (5, 0.2, True),
        (5, 0.0, False),
        (5, 0.4, False),
        (0, 0.4, False),
        (14, 1e-9, False),
        (5, np.nan, False),
    ],
)
def test_weights_show_each_update_exactly_once(coordinate: int, value: float, is_valid: bool) -> None:
    history = create_history()
    models = [np.float32(0.2) * (np.arange(15) < 5 * number).astype(np.float32) for number in range(3)]
    models[2][coordinate] = value
    files = [safetensors.numpy.save({TENSOR_NAME: model}) for model in models]
    load = ApiLoad(Scenario(fleet=FleetTable(parameter_count=15)))

    violations = list(load.check_weights(history, list(history.rounds.values())[:3], files.__getitem__))

    assert [violation.check for violation in violations] == ([] if is_valid else ["weights"])


@pytest.mark.parametrize(
    ("max_update_norm", "clip_factor", "is_valid"), [(0.5, 0.5, True), (0.5, 1.0, False), (2.0, 1.0, True)]
)
def test_weights_follow_max_update_norm(max_update_norm: float, clip_factor: float, is_valid: bool) -> None:
    history = create_history()
    models = [np.full(5, 0.2 * clip_factor * number, np.float32) for number in range(2)]
    files = [safetensors.numpy.save({TENSOR_NAME: model}) for model in models]
    settings = Settings(max_update_norm=max_update_norm)
    load = ApiLoad(Scenario(fleet=FleetTable(parameter_count=5), settings=settings))

    violations = list(load.check_weights(history, list(history.rounds.values())[:2], files.__getitem__))

    assert [violation.check for violation in violations] == ([] if is_valid else ["weights"])
