"""Each check of the history checker passes on a good history and fails on a bad one."""

import itertools

import numpy as np
import pytest
import safetensors.numpy
from msgspec.structs import replace

from hubfleet.audit.checks import RoundClaim
from hubfleet.peer.views import IncludedUpdate, RoundView, UpdateView
from testbed.checker import check_history
from testbed.history import Condition, History, Sample, Submission
from testbed.load import TENSOR_NAME, ApiLoad
from testbed.scenario import Deadlines, FleetTable, Scenario

PEERS = ["a", "b", "c", "d", "e"]
PERIOD = 100.0
LAST_ROUND = 9


def create_history() -> History:
    """Each peer is a site. Round r is reported at 100 r + 1, with the updates submitted 50 s before."""
    history = History({name: name for name in PEERS}, max_staleness=2, conditions=[Condition(0.0)])
    history.samples = {name: [] for name in PEERS}
    for number in range(LAST_ROUND + 1):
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
        state = UpdateView(LAST_ROUND, "committed", number)
        history.submissions += [
            Submission(u.peer, u.base_round, 10, report_time - 50, u.update_id, state) for u in updates
        ]
    history.load_end_time = history.end_time = PERIOD * LAST_ROUND + 80
    return history


def list_failed_checks(history: History, **deadlines: float) -> set[str]:
    return {violation.check for violation in check_history(history, Deadlines(**deadlines))}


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
    assert list_failed_checks(history) == {"minority_commit"}

    drop_samples(history, "d", 400, 410)
    drop_samples(history, "e", 400, 410)
    assert list_failed_checks(history, catch_up=100) == set()


def test_round_while_the_majority_is_stopped_fails() -> None:
    history = create_history()
    add_fault(history, 310, 410, stopped=frozenset("abc"))

    assert list_failed_checks(history) == {"minority_commit"}


def test_sites_connected_through_a_third_are_a_majority() -> None:
    history = create_history()
    add_fault(history, 110, 900, blocked=block_sides("ab", "de"))
    assert list_failed_checks(history) == set()

    drop_samples(history, "e", 200, 600)
    assert list_failed_checks(history) == {"catch_up"}


def test_round_reported_before_three_copies_fails() -> None:
    history = create_history()
    history.missing_copy_counts[4] = 1

    assert list_failed_checks(history) == {"copies_on_disk"}


def test_lost_round_fails() -> None:
    history = create_history()
    del history.rounds[0]

    assert list_failed_checks(history) == {"round_lost"}


def test_repeated_update_fails() -> None:
    history = create_history()
    history.rounds[4].updates.append(replace(history.rounds[3].updates[0], weight=10 / 2**0.5))

    assert "settled_once" in list_failed_checks(history)


def test_update_that_nobody_submitted_fails() -> None:
    history = create_history()
    history.submissions.pop()

    assert list_failed_checks(history) == {"unknown_update"}


@pytest.mark.parametrize("state", [None, UpdateView(9, "committed", 8), UpdateView(9, "deferred")])
def test_state_that_contradicts_the_ledger_fails(state: UpdateView | None) -> None:
    history = create_history()
    history.submissions[0].final_state = state

    assert list_failed_checks(history) == {"update_state"}


def test_dropped_update_fails_unless_both_copies_were_destroyed() -> None:
    history = create_history()
    leave_out_update(history, UpdateView(9, "deferred", holders=[]))
    history.destroyed_copy_counts["e2"] = 1
    assert list_failed_checks(history) == {"update_included"}

    history.destroyed_copy_counts["e2"] = 2
    assert list_failed_checks(history) == set()


def test_expired_update_fails_unless_a_copy_was_destroyed() -> None:
    history = create_history()
    leave_out_update(history, UpdateView(9, "rejected", reason="expired"))
    assert list_failed_checks(history) == {"update_included"}

    add_fault(history, 255, 495, paused=frozenset("e"))
    assert list_failed_checks(history) == {"update_included"}

    history.destroyed_copy_counts = {item.update_id: 1 for item in history.submissions}
    assert list_failed_checks(history) == set()


def test_lower_round_after_a_restart_fails() -> None:
    history = create_history()
    history.samples["e"][5:5] = [Sample(410, None), Sample(420, 3)]

    assert list_failed_checks(history) == {"monotonic"}


@pytest.mark.parametrize(("report_time", "expected_checks"), [(479, set()), (481, {"catch_up"})])
def test_catch_up_deadline_runs_from_the_restart(report_time: float, expected_checks: set[str]) -> None:
    history = create_history()
    add_fault(history, 360, 420, stopped=frozenset("e"))
    history.samples["e"][4:5] = [Sample(360, None), Sample(report_time, 4)]

    assert list_failed_checks(history) == expected_checks


def test_commit_gap_counts_only_time_with_an_intact_majority() -> None:
    history = create_history()
    history.load_end_time = history.end_time = 901 + 601
    assert list_failed_checks(history) == {"commit_gap"}

    add_fault(history, 1000, 1100, paused=frozenset("ab"))
    assert list_failed_checks(history) == {"commit_gap"}

    history.conditions[1] = replace(history.conditions[1], damaged=frozenset("c"))
    assert list_failed_checks(history) == set()


def test_empty_rounds_do_not_end_a_commit_gap() -> None:
    history = create_history()
    assert list_failed_checks(history, commit_gap=150) == set()

    history.rounds[4].updates.clear()
    assert "commit_gap" in list_failed_checks(history, commit_gap=150)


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
