"""Each check accepts a valid record, and fails on a doctored one."""

import dataclasses
import re
from pathlib import Path
from unittest.mock import Mock

import numpy as np
import pytest

from promise_check import dtypes, running_variance, workload
from promise_check.controls import list_released_rounds
from promise_check.features import check_metrics
from promise_check.machines import convert_fault_log
from promise_check.record import get_update_key
from promise_check.report import CHECKS, create_report
from promise_check.rounding import RoundingSeries
from promise_check.settings import Settings

PEERS = ["a", "b", "c", "d", "e"]
MAJORITY = PEERS[:4]
LAST_ROUND = 30
UNLIMITED_FIELDS = {"capped_sample_count": 7, "clip_factor": 1.0, "weight": 7.0}
RMS = {"parameters": 0.05}


def create_status(time, peer, number, state="active"):
    fields = {"state": state, "model_hash": f"model-{number}", "is_voter": True, "fence_reason": None}
    return {"kind": "status", "time": time, "peer": peer, "round": number, **fields}


def create_update(peer, base_round, sample_count):
    key = {"peer": peer, "base_round": base_round, "sample_count": sample_count}
    return {**key, "capped_sample_count": sample_count, "clip_factor": 1.0}


def create_events():
    """Return a record in which round N commits at 10 N seconds, and `e` is cut off from 101 s to 129 s."""
    events = [create_status(113, "e", 10, "isolated")]

    def append_event(kind, time, **fields):
        events.append({"kind": kind, "time": time, **fields})

    append_event("settings", 0, settings=dataclasses.asdict(Settings(max_staleness=2, has_trainers=True)))
    append_event("roster", 0, round=-1, members=PEERS, removed=[])
    append_event("condition", 0, name="start", intact=PEERS, cut_off=[])
    append_event("condition", 101, name="partition", intact=MAJORITY, cut_off=["e"])
    append_event("condition", 129, name="heal", intact=PEERS, cut_off=[])
    for number in range(LAST_ROUND + 1):
        time, peers, updates = 10 * number, MAJORITY if number in (11, 12) else PEERS, []
        for peer in peers if number else []:
            key, update_id = (
                {"peer": peer, "base_round": number - 1, "sample_count": 7},
                f"{peer}-{number - 1}",
            )
            updates.append({**key, **UNLIMITED_FIELDS, "update_id": update_id})
            if peer == "d":
                append_event(
                    "fit", time - 8, **key, rms=RMS, process_id=1, weights_hash=f"weights-{number - 1}"
                )
            else:
                append_event("send", time - 8, **key, rms=RMS)
                append_event(
                    "answer", time - 7, **key, code=202, update_id=update_id, message=None, duration=1
                )
        identity = {"round": number, "model_hash": f"model-{number}"}
        hashes = {"record_hash": f"record-{number}", "parent_hash": f"record-{number - 1}"}
        append_event("round", time, **identity, **hashes, voters=PEERS[:3], updates=updates, rejected=[])
        append_event("model", time, **identity, weights_hash=f"weights-{number}", formula_error=5e-8)
        append_event("copies", time, round=number, copy_count=3)
        append_event("archive", 310, **identity, code=200, holders=PEERS)
        events += [create_status(time, peer, number) for peer in peers]
    append_event(
        "update_state", 60, peer="b", update_id="a-4", code=200, body={"state": "committed", "round": 5}
    )
    append_event("load_end", 301)
    return events


def select_events(events, kind, selector):
    """Return the events of `kind` whose fields equal the values of `selector`, or are in its ranges."""
    allowed = {name: value if isinstance(value, range) else [value] for name, value in selector.items()}
    selected = [event for event in events if event["kind"] == kind]
    selected = [event for event in selected if all(event[name] in values for name, values in allowed.items())]
    assert selected
    return selected


def set_fields(kind, selector, **fields):
    return lambda events: [event.update(fields) for event in select_events(events, kind, selector)]


def remove_events(kind, **selector):
    return lambda events: [events.remove(event) for event in select_events(events, kind, selector)]


def add_event(**event):
    return lambda events: events.append(dict(event))


def edit_updates(numbers, edit):
    return lambda events: [
        edit(event["updates"]) for event in select_events(events, "round", {"round": numbers})
    ]


def lose_disk(peer, last_copy_ids):
    return add_event(kind="disk_loss", time=44, peer=peer, update_ids=["a-4"], last_copy_ids=last_copy_ids)


def find_violations(*edits):
    events = create_events()
    for edit in edits:
        edit(events)
    return create_report(events)["violations"]


def combine_edits(*edits):
    return lambda events: [edit(events) for edit in edits]


def change_settings(**fields):
    return lambda events: select_events(events, "settings", {})[0]["settings"].update(fields)


def add_observer_events(events):
    change_settings(is_observed=True)(events)
    set_fields("round", {}, metrics={"loss": 1.0})(events)
    events += [
        {**status, "kind": "stable_model", "mode": 0o644} for status in select_events(events, "status", {})
    ]
    row = {"round": 5, "update_count": 5, "late_update_count": 0, "rejected_update_count": 0}
    events += [
        {"kind": "open_model", "time": 55, "peer": "a", "has_changed": False, "duration": 20},
        {"kind": "scrape", "time": 55, "peer": "a", "metrics": {"round": 5.0}, "expected": {"round": 5}},
        {"kind": "overview", "time": 55, "peer": "a", "rounds": [{**row, "metrics": {"loss": 1.0}}]},
        {"kind": "observation", "time": 55, "subject": "frozen peers", "expected": [], "actual": []},
    ]


def add_stable_model(time, model_hash):
    return add_event(kind="stable_model", time=time, peer="a", model_hash=model_hash, mode=0o644)


def fail_trainer(time, process_id, base_round=19):
    return add_event(
        kind="fit_failure", time=time, peer="d", base_round=base_round, process_id=process_id, mode="raise"
    )


def set_rms(peers, base_rounds, value, kind="parameters"):
    def edit(events):
        for peer in peers:
            for event in select_events(
                events, "fit" if peer == "d" else "send", {"peer": peer, "base_round": base_rounds}
            ):
                event["rms"] = {**event["rms"], kind: value}

    return edit


def limit_first_update(numbers, clip_factor=1.0, capped_sample_count=7):
    fields = {"clip_factor": clip_factor, "capped_sample_count": capped_sample_count}
    return edit_updates(
        numbers, lambda updates: updates[0].update(fields, weight=clip_factor * capped_sample_count)
    )


def set_sample_count(sample_count):
    selector = {"peer": "a", "base_round": 4}
    return combine_edits(
        *(set_fields(kind, selector, sample_count=sample_count) for kind in ("send", "answer")),
        edit_updates(5, lambda updates: updates[0].update(sample_count=sample_count)),
    )


DROP_UPDATE = edit_updates(5, lambda updates: updates.pop(0))
EDITS = [
    ("agreement", set_fields("status", {"peer": "a", "round": 5}, model_hash="fork")),
    ("agreement", set_fields("archive", {"round": 5}, model_hash="damaged")),
    ("chain", set_fields("round", {"round": 5}, parent_hash="other")),
    ("chain", remove_events("round", round=LAST_ROUND)),
    ("chain", edit_updates(5, list.clear)),
    ("quorum", set_fields("round", {"round": 5}, voters=["a", "b", "b"])),
    ("quorum", set_fields("round", {"round": 5}, voters=["a", "b", "unknown"])),
    ("minority", add_event(**create_status(115, "e", 11, "isolated"))),
    ("copies", set_fields("copies", {"round": 5}, copy_count=2)),
    ("archive", set_fields("archive", {"round": 5}, holders=MAJORITY)),
    ("archive", set_fields("archive", {"round": 5}, code=410)),
    ("archive", remove_events("archive", round=5)),
    ("archive", add_event(kind="prune", time=200, oldest_round=3, round=20)),
    ("ledger", edit_updates(5, lambda updates: updates.append(updates[0]))),
    ("ledger", edit_updates(5, lambda updates: updates[0].update(weight=6.9))),
    ("ledger", remove_events("send", peer="a", base_round=4)),
    ("ledger", set_fields("round", {"round": 6}, rejected=[{"update_id": "a-4", "reason": "superseded"}])),
    ("formula", set_fields("model", {"round": 5}, formula_error=2e-7)),
    ("formula", set_fields("model", {"round": 5}, formula_error=float("nan"))),
    ("limits", limit_first_update(5, clip_factor=0.99)),
    ("limits", limit_first_update(5, capped_sample_count=6)),
    ("statistics", set_fields("model", {"round": 5}, statistic_errors=["the variance is negative"])),
    ("acknowledged", DROP_UPDATE),
    ("acknowledged", set_fields("answer", {"update_id": "a-5"}, update_id="b-5")),
    ("trainers", edit_updates(5, lambda updates: updates.pop(3))),
    ("trainers", set_fields("fit", {"base_round": 5}, weights_hash="weights-4")),
    ("update_states", set_fields("update_state", {}, body={"state": "committed", "round": 6})),
    ("update_states", set_fields("update_state", {}, body={"state": "deferred", "as_of_round": 5})),
    ("update_states", set_fields("update_state", {}, body={"state": "rejected", "reason": "expired"})),
    ("update_states", set_fields("update_state", {}, code=410)),
    ("answers", set_fields("answer", {"update_id": "a-5"}, code=422)),
    ("answers", set_fields("answer", {"update_id": "a-5"}, code=410)),
    ("monotonic", add_event(**create_status(55, "a", 4))),
    ("fencing", set_fields("status", {"peer": "a", "round": 5}, fence_reason="damaged")),
    ("fencing", set_fields("status", {"peer": "a", "round": 5}, suspension_reason="it lacks the recovery")),
    ("lock_out", add_event(kind="roster", time=200, round=20, members=MAJORITY, removed=["e"])),
    ("commit_gap", remove_events("status", round=range(15, 21))),
    ("catch_up", remove_events("status", peer="e", round=range(13, 19))),
    ("catch_up", remove_events("status", peer="a")),
    ("update_gap", edit_updates(range(15, 21), list.clear)),
    ("inclusion", edit_updates(range(15, 21), lambda updates: updates.pop(0))),
    ("isolation", set_fields("status", {"state": "isolated"}, time=116.5)),
    ("isolation", add_event(**create_status(120, "e", 10))),
    ("availability", set_fields("answer", {"update_id": "a-20"}, code=503)),
    ("acknowledgement_delay", set_fields("answer", {"update_id": "a-20"}, time=263)),
    ("empty_rounds", edit_updates(range(17, 30, 3), list.clear)),
    ("scenario", add_event(kind="error", time=1, message="a rule dropped no packet")),
    ("scenario", remove_events("load_end")),
    ("scenario", remove_events("condition")),
    ("scenario", remove_events("update_state")),
    ("scenario", remove_events("fit")),
    ("scenario", remove_events("copies")),
]

OUTLIER_REJECTION = {"update_id": "a-4", "reason": "outlier: norm 812 exceeds the limit of 163"}
OUTLIER_STATE = {"state": "rejected", "reason": OUTLIER_REJECTION["reason"], "as_of_round": 5}
REJECT_OUTLIER = combine_edits(
    DROP_UPDATE,
    set_rms("a", 4, 1e13),
    set_fields("round", {"round": 5}, rejected=[OUTLIER_REJECTION]),
    set_fields("update_state", {}, body=OUTLIER_STATE),
)
RECOVERED_ROUND = {"round": 31, "model_hash": "model-30", "time": 320}
RECOVER = combine_edits(
    add_event(kind="freeze", time=315),
    add_event(**{**create_status(316, "a", None, "recovering"), "suspension_reason": "frozen"}),
    add_event(
        kind="recovery",
        time=320,
        round=31,
        committed_round=30,
        removed=["e"],
        held_update_ids=["e-29", "e-30"],
        is_history_complete=True,
    ),
    add_event(kind="round", **RECOVERED_ROUND, is_recovered=True, voters=[], updates=[], rejected=[]),
    add_event(kind="model", **RECOVERED_ROUND, weights_hash="weights-30", formula_error=0),
    add_event(kind="copies", **RECOVERED_ROUND, copy_count=1),
    add_event(kind="lost_answer", time=300, **create_update("e", 29, 7), update_id="e-29", code=202),
    add_event(kind="lost_status", time=300, round=30),
)
ROUND_5_IS_COMPACT = combine_edits(
    add_event(kind="precision", time=40, round=4, precision="compact"),
    set_fields("round", {"round": 5}, precision="compact", error_bounds={"kernel": 0.01}),
    set_fields("model", {"round": 5}, bound_over_change=0.4),
)
PIN_ROUND_3 = combine_edits(
    add_observer_events,
    change_settings(has_controls=True),
    add_event(kind="control", time=50, round=5, pins={"": 3}),
    add_event(kind="control", time=100, round=10, pins={}),
    set_fields("stable_model", {"round": range(5, 10)}, model_hash="model-3"),
)
REPLACE_MODEL = combine_edits(
    add_event(kind="replacement", time=50, round=5, model_hash="model-5", source_round=None),
    set_fields("round", {"round": 5}, is_replaced=True, source_round=None, updates=[]),
    remove_events("update_state"),
    *(
        add_event(
            kind="update_state",
            time=60,
            peer="b",
            update_id=f"{peer}-4",
            code=200,
            body={"state": "rejected", "reason": "model_replaced", "as_of_round": 5},
        )
        for peer in "abce"
    ),
)
SET_MOMENTUM = combine_edits(
    add_event(kind="control", time=290, round=29, server_momentum=0.9),
    set_fields("round", {"round": 30}, server_momentum=0.9, momentum_round=29, is_momentum_lost=False),
)
LOSE_MOMENTUM_IN_OUTAGE = combine_edits(
    add_event(kind="control", time=270, round=27, server_momentum=0.9),
    *(
        set_fields("round", {"round": number}, server_momentum=0.9, momentum_round=number - 1)
        for number in (28, 29)
    ),
    set_fields("round", {"round": 30}, server_momentum=0.9, momentum_round=None, is_momentum_lost=True),
    add_event(kind="condition", time=296, name="SIGKILL", intact=[], cut_off=[]),
    add_event(kind="condition", time=297, name="start", intact=PEERS, cut_off=[]),
)
SET_CONFIG = combine_edits(
    add_event(kind="control", time=280, round=28, config={"epochs": 2}),
    set_fields("fit", {"base_round": range(28, 30)}, config={"epochs": 2}),
)
KEEP_28_ROUNDS = combine_edits(
    add_event(kind="control", time=100, round=10, keep_rounds=28, keep_every=2),
    set_fields("archive", {"round": 1}, code=410, model_hash=None),
)
# Each key is an edit that keeps the record valid, and its value lists the edits that then violate a check.
FEATURE_EDITS = {
    RECOVER: [
        ("recovery", set_fields("round", {"round": 31}, is_recovered=False)),
        ("recovery", set_fields("round", {"round": 31}, voters=PEERS)),
        ("recovery", set_fields("round", {"round": 5}, is_recovered=True)),
        ("recovery", set_fields("recovery", {}, round=32)),
        ("recovery", set_fields("lost_answer", {}, update_id="e-30")),
        ("recovery", set_fields("lost_status", {}, round=31)),
        ("recovery", edit_updates(30, lambda updates: updates[-1].update(base_round=31))),
        ("quorum", set_fields("round", {"round": 30}, voters=[], is_recovered=True)),
        ("copies", set_fields("copies", {"round": 31}, copy_count=0)),
        ("fencing", remove_events("freeze")),
        ("fencing", set_fields("status", {"time": 316}, fence_reason="damaged")),
        ("fencing", combine_edits(set_fields("freeze", {}, time=280), set_fields("recovery", {}, time=285))),
    ],
    REJECT_OUTLIER: [
        ("outlier_sites", set_fields("answer", {"update_id": "b-5"}, time=41)),
        ("outliers", set_fields("round", {"round": 5}, rejected=[])),
        ("outliers", set_fields("round", {"round": 6}, rejected=[OUTLIER_REJECTION])),
        ("outliers", set_rms("a", 5, 1e13)),
        ("ledger", set_fields("round", {"round": 6}, rejected=[{**OUTLIER_REJECTION, "update_id": "e-10"}])),
        ("update_states", set_fields("update_state", {}, body={**OUTLIER_STATE, "state": "deferred"})),
        ("update_states", set_fields("update_state", {}, body={**OUTLIER_STATE, "reason": "expired"})),
    ],
    combine_edits(set_sample_count(701), limit_first_update(5, capped_sample_count=28)): [
        ("limits", limit_first_update(5, capped_sample_count=700)),
        ("limits", limit_first_update(5, capped_sample_count=701)),
        ("limits", set_sample_count(700)),
        ("outlier_sites", set_fields("answer", {"update_id": "b-5"}, time=41)),
    ],
    combine_edits(set_rms("a", 4, 0.8), limit_first_update(5, 1 / 16)): [
        ("limits", limit_first_update(5, 1)),
        ("limits", limit_first_update(5, 1 / 17)),
        ("limits", set_rms("a", 4, 0.7)),
        ("limits", set_rms("bc", 4, 0.8)),  # A majority has a new learning rate.
        ("limits", set_rms("abcde", 0, 0.25)),  # The peak allows the update.
    ],
    combine_edits(
        set_rms("abcd", range(30), 1e-5),
        set_rms("e", range(10), 1e-5),
        set_rms("e", range(12, 30), 1e-5),
        set_rms("a", 4, 1e-3),
        limit_first_update(5, 0.5),
    ): [
        ("limits", limit_first_update(5, 0.01)),  # The floor is above half of the norm.
        ("limits", set_rms("a", 4, 2e-3)),
    ],
    combine_edits(set_rms("cde", 6, 0.1), set_rms("ab", 6, 1)): [
        (
            "limits",
            set_rms("ab", 5, 0.5),
        ),  # A minority has outgrown the rest for two rounds, so the peak is held.
    ],
    combine_edits(set_rms("ab", range(4, 30), 0), set_rms("c", 6, 0.7)): [
        ("limits", set_rms("c", 6, 0.8)),  # Zeros neither lower nor raise the median.
    ],
    combine_edits(set_rms("abcd", range(30), 0.1, "statistics"), set_rms("a", 4, 14, "statistics")): [
        ("limits", set_rms("a", 4, 16, "statistics")),
    ],
    set_fields("model", {}, rounding={"F16 values": (0.5, 1)}): [
        ("rounding", set_fields("model", {}, rounding={"F16 values": (-1.2, 1)})),
    ],
    add_observer_events: [
        ("stable_model", add_stable_model(55, "uncommitted")),
        ("stable_model", add_stable_model(55, "model-4")),
        ("stable_model", add_stable_model(55, None)),
        ("stable_model", set_fields("stable_model", {"round": 5}, mode=0o600)),
        ("stable_model", set_fields("open_model", {}, has_changed=True)),
        ("stable_model_delay", remove_events("stable_model", peer="a", round=range(5, 7))),
        ("stable_model_delay", remove_events("stable_model", peer="e", round=10)),
        ("round_metrics", set_fields("round", {"round": 6}, metrics={"loss": 1.1})),
        ("round_metrics", set_fields("round", {"round": 6}, metrics={})),
        ("metrics", set_fields("scrape", {}, metrics={"round": 4})),
        ("metrics", set_fields("scrape", {}, metrics={})),
        ("metrics", set_fields("scrape", {}, expected={"round": None})),
        ("dashboard", DROP_UPDATE),
        ("observations", set_fields("observation", {}, actual=["a"])),
        *(("scenario", remove_events(kind)) for kind in ("stable_model", "open_model", "scrape", "overview")),
    ],
    fail_trainer(200.5, process_id=2): [
        ("trainer_restarts", set_fields("fit_failure", {}, time=201.5)),
        ("trainer_restarts", set_fields("fit_failure", {}, process_id=1)),
        ("trainer_restarts", set_fields("fit_failure", {}, base_round=20)),
        ("trainer_restarts", fail_trainer(199, process_id=3, base_round=18)),
        ("trainer_restarts", remove_events("fit", base_round=range(20, 22))),
    ],
    add_event(kind="slow_fsync", time=100, duration=50, delay=1): [
        ("durable_acknowledgement", set_fields("answer", {"update_id": "a-6"}, time=62.5)),
    ],
    PIN_ROUND_3: [
        ("pins", add_stable_model(75, "model-7")),
        ("pins", add_stable_model(99.9, "model-9")),  # Until the catch-up after the end of the pin.
        ("pins", add_stable_model(125, "model-3")),
        ("pins", add_stable_model(75, None)),
        ("pins", remove_events("stable_model", peer="a", round=range(5, 10))),
    ],
    REPLACE_MODEL: [
        ("replacements", set_fields("replacement", {}, model_hash="other")),
        ("replacements", set_fields("round", {"round": 7}, is_replaced=True)),
        ("replacements", edit_updates(6, lambda updates: updates[0].update(base_round=3))),
        ("replacements", remove_events("update_state", update_id="a-4")),
        ("acknowledged", edit_updates(6, lambda updates: updates.pop(0))),
        ("answers", set_fields("answer", {"update_id": "a-5"}, code=422, message="has replaced the model")),
    ],
    SET_MOMENTUM: [
        ("momentum", set_fields("round", {"round": 30}, momentum_round=28)),
        ("momentum", set_fields("round", {"round": 30}, momentum_round=None)),
        ("momentum", set_fields("round", {"round": 30}, is_momentum_lost=True)),
        ("momentum", set_fields("round", {"round": 29}, server_momentum=0.9)),
    ],
    SET_CONFIG: [
        ("pause_and_config", set_fields("fit", {"base_round": 27}, config={"epochs": 2})),
        ("pause_and_config", set_fields("control", {}, is_paused=True)),
    ],
    KEEP_28_ROUNDS: [
        ("archive", set_fields("archive", {"round": 1}, code=200)),
        ("archive", set_fields("archive", {"round": 2}, code=410)),
        ("archive", set_fields("archive", {"round": 3}, code=410)),
        ("archive", set_fields("control", {}, pins={"": 1})),
    ],
    ROUND_5_IS_COMPACT: [
        ("precision", set_fields("precision", {}, round=5)),
        ("precision", set_fields("round", {"round": 5}, precision="exact")),
        ("precision", set_fields("round", {"round": 5}, error_bounds={})),
        ("precision", set_fields("model", {"round": 5}, bound_over_change=0.6)),
        ("precision", set_fields("model", {"round": 5}, rounding_violations=["kernel has a bias"])),
        ("dtypes", set_fields("model", {"round": 5}, tensor_errors=["I8[0]: 0 + 0.5 is 1, expected 0"])),
    ],
}
EDITS += [
    (check_name, combine_edits(valid_edit, edit))
    for valid_edit, edits in FEATURE_EDITS.items()
    for check_name, edit in edits
]


@pytest.mark.parametrize(
    ("edit", "is_valid"),
    [
        (combine_edits(), False),
        (add_event(kind="disk_loss", time=270, peer="a", update_ids=[], last_copy_ids=[]), False),
        (add_event(kind="disk_loss", time=296, peer="a", update_ids=[], last_copy_ids=[]), True),
        (add_event(kind="upgrade", time=296, round=28), False),
        (add_event(kind="upgrade", time=296, round=29), True),
    ],
)
def test_outage_excuses_a_lost_momentum_only_if_a_quorum_may_lack_the_change(edit, is_valid):
    assert ("momentum" not in find_violations(LOSE_MOMENTUM_IN_OUTAGE, edit)) == is_valid


def test_retention_also_keeps_the_last_rounds_that_changed_the_model():
    events = [{"round": 1, "keep_rounds": 2}]

    assert list_released_rounds(events, 6, set()) == {0, 1, 2, 3, 4}
    assert list_released_rounds(events, 6, {3, 5, 6}) == {0, 1, 3}


@pytest.mark.parametrize(
    ("code", "has_old_release", "is_valid"), [(200, False, True), (410, False, False), (410, True, True)]
)
def test_archive_check_does_not_count_an_unchanged_round_as_trained(code, has_old_release, is_valid):
    edits = [
        set_fields("round", {"round": 30}, updates=[], model_hash="model-29"),
        add_event(kind="control", time=100, round=10, keep_rounds=28),
        set_fields("archive", {"round": range(2)}, code=410),
        set_fields("archive", {"round": 2}, code=code),
        *([add_event(kind="upgrade", time=300, round=30)] if has_old_release else []),
    ]

    assert ("archive" not in find_violations(*edits)) == is_valid


@pytest.mark.parametrize("edit", [combine_edits(), *FEATURE_EDITS])
def test_valid_record_has_no_violation(edit):
    assert find_violations(edit) == {}


@pytest.mark.parametrize(("check_name", "edit"), EDITS)
def test_check_fails_on_doctored_record(check_name, edit):
    assert check_name in find_violations(edit)


def test_every_check_has_a_doctored_record():
    assert {check_name for check_name, _ in EDITS} == set(CHECKS)


@pytest.mark.parametrize(("missing_rounds", "is_violation"), [(range(30, 31), False), (range(29, 31), True)])
def test_only_the_update_before_the_final_fit_may_outlast_the_run(missing_rounds, is_violation):
    key = {"peer": "d", "base_round": LAST_ROUND, "sample_count": 7}
    violations = find_violations(
        add_event(kind="fit", time=302, **key, rms=RMS, process_id=1, weights_hash=f"weights-{LAST_ROUND}"),
        edit_updates(missing_rounds, lambda updates: updates.pop(3)),
    )
    assert ("trainers" in violations) == is_violation


def test_missing_update_is_excused_only_by_the_loss_of_two_copies():
    assert "acknowledged" in find_violations(DROP_UPDATE, lose_disk("a", ["a-4"]))
    assert "acknowledged" in find_violations(DROP_UPDATE, lose_disk("a", []), lose_disk("b", []))
    assert "acknowledged" not in find_violations(DROP_UPDATE, lose_disk("a", []), lose_disk("b", ["a-4"]))


@pytest.mark.parametrize(("update_ids", "is_violation"), [([], True), (["a-1"], False)])
def test_update_may_expire_beside_an_absent_peer_only_if_its_owner_has_lost_it(update_ids, is_violation):
    violations = find_violations(
        edit_updates(2, lambda updates: updates.pop(0)),
        set_fields("condition", {}, intact=MAJORITY),
        add_event(kind="disk_loss", time=15, peer="a", update_ids=update_ids, last_copy_ids=[]),
    )
    assert ("acknowledged" in violations) == is_violation


def test_update_of_a_peer_that_is_cut_off_past_the_staleness_window_must_be_included():
    key = create_update("e", 10, 7)
    assert "acknowledged" in find_violations(
        add_event(kind="send", time=102, **key, rms=RMS),
        add_event(kind="answer", time=103, **key, code=202, update_id="e-10", message=None, duration=1),
    )


@pytest.mark.parametrize(
    ("oldest_round", "prune_round", "is_violation"), [(5, 9, True), (6, 7, True), (6, 8, False)]
)
def test_410_is_accepted_only_if_the_settling_round_is_pruned_outside_the_window(
    oldest_round, prune_round, is_violation
):
    prune = add_event(kind="prune", time=55, oldest_round=oldest_round, round=prune_round)
    assert (
        "update_states" in find_violations(prune, set_fields("update_state", {}, code=410))
    ) == is_violation


@pytest.mark.parametrize(
    ("slow_peer", "message", "is_violation"),
    [("a", "no second peer", False), ("b", "no second peer", True), ("a", "no holder", True)],
)
def test_503_is_accepted_only_for_a_second_copy_over_the_own_slow_link(slow_peer, message, is_violation):
    refusal = set_fields("answer", {"update_id": "a-20"}, code=503, message=message)
    violations = find_violations(refusal, add_event(kind="slow_link", time=1, peer=slow_peer))
    assert ("availability" in violations) == is_violation
    assert "acknowledgement_delay" in violations


@pytest.mark.parametrize(
    ("peers", "time", "is_violation"), [("a", 171, False), ("a", 169, True), ("b", 171, True)]
)
def test_503_is_accepted_only_until_the_lease_of_an_interrupted_removal_ends(peers, time, is_violation):
    refusal = set_fields(
        "answer", {"update_id": "a-20"}, code=503, message="an operator is removing this peer"
    )
    violations = find_violations(refusal, add_event(kind="interrupted_removal", time=time, peers=list(peers)))
    assert ("availability" in violations) == is_violation


def test_503_has_no_detection_time_beside_a_black_hole():
    refusal = set_fields("answer", {"update_id": "a-11"}, code=503)
    assert "availability" not in find_violations(refusal)
    assert "availability" in find_violations(
        refusal, set_fields("condition", {"time": 101}, name="black hole")
    )


@pytest.mark.parametrize(
    ("actions", "host", "is_violation"),
    [
        (("partition", "heal"), "host-e", False),
        (("partition", "heal"), "host-a", True),
        (("power_loss", "start"), "host-e", True),
    ],
)
def test_logged_fault_must_show_in_the_record(actions, host, is_violation):
    events = [event for event in create_events() if event["kind"] != "condition"]
    events.append({"kind": "hosts", "time": 0, "hosts": {peer: f"host-{peer}" for peer in PEERS}})
    steps = [
        {"action": action, "hosts": [host], "start": time, "end": time + 0.5}
        for action, time in zip(actions, (100.5, 129), strict=True)
    ]
    assert (
        "scenario" in create_report([*events, *convert_fault_log(events, steps)])["violations"]
    ) == is_violation


def test_formula_error_detects_a_missing_staleness_discount():
    updates = [create_update("a", 4, 300), create_update("b", 1, 100)]
    previous = workload.create_initial_weights(100)
    fresh, stale = (workload.create_delta(100, *get_update_key(update)) for update in updates)

    def compute_error(stale_factor):
        model = {
            name: previous[name] + 0.75 * fresh[name] + np.float32(stale_factor) * stale[name]
            for name in previous
        }
        record, models = {"round": 5, "updates": updates}, {4: previous, 5: model}
        return workload.compute_formula_error(record, models, workload.compute_changes(record, models, set()))

    assert compute_error(0.125) < 1e-7 < compute_error(0.25)


@pytest.mark.parametrize(("time", "is_violation"), [(45, False), (55, True)])
def test_stable_model_may_be_missing_only_until_a_lost_store_has_caught_up(time, is_violation):
    violations = find_violations(add_observer_events, lose_disk("a", []), add_stable_model(time, None))
    assert ("stable_model" in violations) == is_violation


@pytest.mark.parametrize(
    ("reason", "event_times", "is_violation"),
    [
        ("frozen", {"freeze": 112}, False),
        ("frozen", {}, True),
        ("frozen", {"freeze": 114}, True),
        ("frozen", {"freeze": 50, "recovery": 55}, True),
        ("damaged", {"freeze": 112}, True),
        (None, {"freeze": 112}, True),
    ],
)
def test_only_a_frozen_peer_may_be_recovering_instead_of_isolated(reason, event_times, is_violation):
    edit = set_fields("status", {"state": "isolated"}, state="recovering", suspension_reason=reason)
    time_edits = [set_fields(kind, {}, time=time) for kind, time in event_times.items()]
    recovery_edits = [RECOVER, *time_edits] if event_times else []
    assert ("isolation" in find_violations(edit, *recovery_edits)) == is_violation


@pytest.mark.parametrize(
    ("round_values", "message"),
    [
        (lambda values, rng: np.floor(values + rng.random(values.size)), None),
        (lambda values, rng: np.floor(values + 0.99 * rng.random(values.size)), "upwards, over"),
        (lambda values, rng: np.rint(values), "along its earlier errors"),
        (
            lambda values, rng: np.floor(values + np.random.default_rng(1).random(values.size)),
            "earlier errors",
        ),
    ],
    ids=["unbiased", "small bias", "nearest", "repeated seed"],
)
def test_rounding_series_finds_a_bias_over_rounds(round_values, message):
    rng, series = np.random.default_rng(0), RoundingSeries()
    change = rng.normal(0, 2, 5000)

    violations = [
        violation
        for _ in range(200)
        for violation in series.list_violations(round_values(change, rng) - change, change, 6**-0.5, 0.0)
    ]

    assert message in violations[0] if message else not violations


@pytest.mark.parametrize(
    ("name", "previous", "deltas", "expected", "wrong"),
    [
        ("I8", 1, (2, 3), 3, 4),
        ("I8", 127, (1, 1), 127, -128),
        ("U8", 0, (-1, -1), 0, 255),
        ("I64", 2**62, (1, 1), 2**62 + 1, 2**62),
        ("BOOL", False, (0, 1), False, True),
        ("BOOL", True, (-1, -1), False, True),
        ("F16", 65504, (100, 100), 65504, np.inf),
        ("BF16", 1, (0.012, 0.012), 1.0078125, 1),
        ("BF16", 1, (0.003, 0.003), 1.0078125, 1.015625),
        ("BF16", 1, (0, 0), 1, 1.0078125),
        ("F64", 0, (0.1, 0.1), 0.1, np.float32(0.1)),
    ],
)
def test_tensor_errors_follow_the_rule_of_each_dtype(monkeypatch, name, previous, deltas, expected, wrong):
    monkeypatch.setattr(dtypes, "create_extra_delta", lambda name, update: np.array(update["delta"]))
    record = {
        "round": 1,
        "updates": [{**create_update("a", 0, 98), "delta": delta} for delta in deltas],
    }
    previous, expected, wrong = (
        {name: np.array(value, dtypes.DTYPES[name])} for value in (previous, expected, wrong)
    )
    assert not dtypes.list_tensor_errors(record, previous, expected)
    assert dtypes.list_tensor_errors(record, previous, wrong)
    assert dtypes.list_tensor_errors(record, previous, {name: expected[name].reshape(1)})


def test_tensor_errors_cover_ties_and_the_bits_of_unchanged_values():
    record = {"round": 1, "updates": [create_update("a", 0, 98)]}
    previous = {name: dtypes.INITIAL_TENSORS[name] for name in ("constant", "tied", "tied_copy")}
    assert not dtypes.list_tensor_errors(record, previous, previous)
    assert dtypes.list_tensor_errors(record, previous, {**previous, "constant": previous["constant"] + 0})
    assert dtypes.list_tensor_errors(record, previous, {**previous, "tied": previous["tied"] + 1e-3})


@pytest.mark.parametrize("mode", ["unbiased", "nearest", "down", "towards_zero", "coin"])
def test_only_unbiased_rounding_passes(mode):
    generator, events = np.random.default_rng(0), create_events()
    previous = {name: dtypes.INITIAL_TENSORS[name] for name in ("F16", "BF16")}
    for event in select_events(events, "model", {"round": range(1, LAST_ROUND)}):
        update, actual = create_update("a", event["round"] - 1, 98), {}
        for name, tensor in previous.items():
            delta = dtypes.create_extra_delta(name, update).astype(np.float64)
            exact = tensor.astype(np.float64) + delta
            low, high = (dtypes._add_mean(tensor, delta, sign).astype(np.float64) for sign in (-1, 1))
            fraction = {"unbiased": generator.random(exact.size), "nearest": 0.5, "down": 1}.get(mode)
            if fraction is None:
                fraction = exact > 0 if mode == "towards_zero" else generator.integers(2, size=exact.size)
            actual[name] = np.where(exact - low > fraction * (high - low), high, low).astype(tensor.dtype)
        record = {"round": event["round"], "updates": [update]}
        assert not dtypes.list_tensor_errors(record, previous, actual)
        event["rounding"] = dtypes.measure_rounding(record, previous, actual)
    assert ("rounding" in create_report(events)["violations"]) == (mode != "unbiased")


@pytest.mark.parametrize("has_changed", [False, True])
def test_late_update_counts_only_for_an_unchanged_statistic(has_changed):
    base = running_variance.INITIAL_STATISTIC
    previous, update = base / 2 if has_changed else base, create_update("a", 0, 100)
    with_update = previous + running_variance.create_statistic_delta(update, base) / np.sqrt(2)
    errors = [
        running_variance.list_statistic_errors(
            {"round": 2, "updates": [update]}, {0: base, 1: previous, 2: value}
        )
        for value in (previous, with_update)
    ]
    assert list(map(bool, errors)) == [not has_changed, has_changed]


def test_only_the_trainer_imports_from_the_repository():
    imports = [
        (path.name, line)
        for path in Path(workload.__file__).parent.rglob("*.py")
        for line in re.findall(r"(?m)^ *(?:from|import) (?:hubfleet|simulator|testbed)\b.*", path.read_text())
    ]
    assert imports == [("trainer.py", "from hubfleet import FitResult")]


@pytest.mark.parametrize(
    ("round_fields", "rounding", "is_violation"),
    [
        ({"updates": []}, 1.0, False),
        ({"updates": []}, 1.0029, True),
        ({}, 1.0029, True),
        ({"updates": [], "is_recovered": True}, 1.0029, True),
    ],
)
def test_empty_round_does_not_raise_the_peak_to_the_remembered_norm(round_fields, rounding, is_violation):
    violations = find_violations(
        set_rms("abcde", 4, 0.08),
        set_fields("round", {"round": 6}, **round_fields),
        set_rms("a", 6, 10),
        limit_first_update(7, rounding * 0.08 / 10),
    )
    assert ("limits" in violations) == is_violation


@pytest.mark.parametrize(
    ("loss_time", "is_permitted"),
    [(195, True), (185, False), (44, False), (255, False)],
    ids=["rejoin in round 20", "rejoin in round 19", "rejoin in round 5", "loss after the answer"],
)
def test_422_inside_the_window_needs_a_rejoin_16_rounds_after_the_base_round(loss_time, is_permitted):
    violations = find_violations(
        change_settings(max_staleness=288),
        add_event(kind="disk_loss", time=loss_time, peer="a", update_ids=[], last_copy_ids=[]),
        set_fields("answer", {"update_id": "a-4"}, code=422, time=250),
        remove_events("update_state"),
    )
    assert ("answers" not in violations) is is_permitted


@pytest.mark.parametrize(
    ("state", "time", "is_exempt"),
    [("isolated", 9.5, True), ("isolated", 8.5, False), ("active", 9.5, False)],
)
def test_scrape_is_exempt_only_if_the_client_saw_its_state_meanwhile(state, time, is_exempt):
    name = 'state{state="isolated"}'
    scrape = {"time": 10, "duration": 1, "peer": "a", "metrics": {name: 1.0}, "expected": {name: False}}
    history = Mock(events={"scrape": [scrape]}, statuses={"a": [{"time": time, "state": state}]})
    assert len(list(check_metrics(history))) == (0 if is_exempt else 1)


@pytest.mark.parametrize(("count", "is_violation"), [(0, False), (5, False), (6, True)])
def test_dashboard_counts_no_more_replaced_updates_than_were_sent(count, is_violation):
    row = {"round": 5, "update_count": 0, "late_update_count": 0, "metrics": {"loss": 1.0}}
    row |= {"rejected_update_count": count, "times": {"replaced_update_count": count}}
    violations = find_violations(add_observer_events, REPLACE_MODEL, set_fields("overview", {}, rounds=[row]))
    assert ("dashboard" in violations) == is_violation
