"""Each check accepts a valid record, and fails on a doctored one."""

import dataclasses
import re
from pathlib import Path

import numpy as np
import pytest

from promise_check import workload
from promise_check.machines import convert_fault_log
from promise_check.report import CHECKS, create_report
from promise_check.settings import Settings

PEERS = ["a", "b", "c", "d", "e"]
MAJORITY = PEERS[:4]
LAST_ROUND = 30


def create_status(time, peer, number, state="active"):
    fields = {"state": state, "model_hash": f"model-{number}", "is_voter": True, "fence_reason": None}
    return {"kind": "status", "time": time, "peer": peer, "round": number, **fields}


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
            updates.append({**key, "update_id": update_id, "weight": 7.0})
            if peer == "d":
                append_event("fit", time - 8, **key, process_id=1, weights_hash=f"weights-{number - 1}")
            else:
                append_event("send", time - 8, **key)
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
    return lambda events: events.append(event)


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
    ("archive", add_event(kind="prune", time=200, oldest_round=3)),
    ("ledger", edit_updates(5, lambda updates: updates.append(updates[0]))),
    ("ledger", edit_updates(5, lambda updates: updates[0].update(weight=6.9))),
    ("ledger", remove_events("send", peer="a", base_round=4)),
    ("ledger", set_fields("round", {"round": 6}, rejected=[{"update_id": "a-4", "reason": "superseded"}])),
    ("formula", set_fields("model", {"round": 5}, formula_error=2e-7)),
    ("formula", set_fields("model", {"round": 5}, formula_error=float("nan"))),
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
    ("lock_out", add_event(kind="roster", time=200, round=20, members=MAJORITY, removed=["e"])),
    ("commit_gap", remove_events("status", round=range(15, 21))),
    ("catch_up", remove_events("status", peer="e", round=range(13, 19))),
    ("catch_up", remove_events("status", peer="a")),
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


def test_valid_record_has_no_violation():
    assert find_violations() == {}


@pytest.mark.parametrize(("check_name", "edit"), EDITS)
def test_check_fails_on_doctored_record(check_name, edit):
    assert check_name in find_violations(edit)


def test_every_check_has_a_doctored_record():
    assert {check_name for check_name, _ in EDITS} == set(CHECKS)


def test_missing_update_is_excused_only_by_the_loss_of_two_copies():
    assert "acknowledged" in find_violations(DROP_UPDATE, lose_disk("a", ["a-4"]))
    assert "acknowledged" in find_violations(DROP_UPDATE, lose_disk("a", []), lose_disk("b", []))
    assert "acknowledged" not in find_violations(DROP_UPDATE, lose_disk("a", []), lose_disk("b", ["a-4"]))


@pytest.mark.parametrize(("oldest_round", "is_violation"), [(5, True), (6, False)])
def test_410_is_accepted_only_if_the_settling_round_is_pruned(oldest_round, is_violation):
    prune = add_event(kind="prune", time=55, oldest_round=oldest_round)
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
    updates = [
        {"peer": "a", "base_round": 4, "sample_count": 300},
        {"peer": "b", "base_round": 1, "sample_count": 100},
    ]
    previous = workload.create_initial_weights(100)
    fresh, stale = (workload.create_delta(100, **update) for update in updates)

    def compute_error(stale_factor):
        model = {
            name: previous[name] + 0.75 * fresh[name] + np.float32(stale_factor) * stale[name]
            for name in previous
        }
        return workload.compute_formula_error(
            {"round": 5, "updates": updates}, {4: previous, 5: model}, set()
        )

    assert compute_error(0.125) < 1e-7 < compute_error(0.25)


def test_only_the_trainer_imports_from_the_repository():
    imports = [
        (path.name, line)
        for path in Path(workload.__file__).parent.glob("*.py")
        for line in re.findall(r"(?m)^ *(?:from|import) (?:hubfleet|simulator|testbed)\b.*", path.read_text())
    ]
    assert imports == [("trainer.py", "from hubfleet import FitResult")]
