"""Converts a history to the record of promise_check, and runs that package's checks on it."""

from collections.abc import Iterator
from pathlib import Path
from typing import Any

import msgspec

from hubfleet.audit.checks import MIN_COPY_COUNT
from promise_check import liveness, record, report
from testbed.connectivity import find_intact_peers, iterate_cuts
from testbed.history import History
from testbed.measurements import MAX_LISTED_ROWS
from testbed.scenario import Deadlines

PROMISE_BY_CHECK = {
    **dict.fromkeys(("agreement", "chain", "quorum", "minority"), "P1"),
    "copies": "P2",
    **dict.fromkeys(("ledger", "acknowledged", "update_states"), "P3"),
    **dict.fromkeys(("monotonic", "catch_up"), "P4"),
    "update_gap": "P5",
}
"""The other checks need the workload or the observations of promise_check's own clients."""


def check_history(history: History, deadlines: Deadlines, record_path: Path | None = None) -> dict[str, Any]:
    """Return the verdict, which includes history.violations and history.errors."""
    if record_path:
        with record_path.open("wb") as file:
            file.writelines(
                msgspec.json.encode(event) + b"\n" for event in _iterate_events(history, deadlines)
            )
    indexed_record = record.History(_iterate_events(history, deadlines))
    violations = msgspec.to_builtins(history.violations) + [
        {"promise": promise, "check": name, "message": message}
        for name, promise in PROMISE_BY_CHECK.items()
        for message in report.CHECKS[name](indexed_record)
    ]
    gaps = liveness.measure_update_gaps(indexed_record)
    return {
        "passed": not violations and not history.errors,
        "violation_count": len(violations),
        "violations": violations[:MAX_LISTED_ROWS],
        "errors": history.errors[:MAX_LISTED_ROWS],
        "longest_majority_commit_gap_seconds": max((seconds for seconds, _, _ in gaps), default=None),
    }


def _create_event(kind: str, time: float, **fields: object) -> dict[str, Any]:
    return {"kind": kind, "time": time, **fields}


def _iterate_events(history: History, deadlines: Deadlines) -> Iterator[dict[str, Any]]:
    start_time, end_time = history.load_start_time, history.end_time
    settings = {
        "max_staleness": history.max_staleness,
        "catch_up_limit": deadlines.catch_up,
        "inclusion_limit": deadlines.commit_gap,
        "check_names": [*PROMISE_BY_CHECK, "observations"],
    }
    yield _create_event("settings", start_time, settings=settings)
    for number, members in (history.members_after_round or {-1: list(history.site_by_peer)}).items():
        yield _create_event("roster", start_time, round=number, members=members, removed=[])
    yield from _iterate_fault_events(history)
    yield from _iterate_round_events(history)
    yield from _iterate_update_events(history)
    failures = [(item.check, item.message) for item in history.violations]
    for subject, message in failures + [("error", error) for error in history.errors]:
        yield _create_event("observation", end_time, subject=subject, expected=None, actual=message)
    yield _create_event("load_end", history.load_end_time)
    yield _create_event("end", end_time, round=max(history.first_report_times, default=-1))


def _iterate_fault_events(history: History) -> Iterator[dict[str, Any]]:
    for condition in history.conditions:
        name = ", ".join(
            f"{len(getattr(condition, field))} {field}"
            for field in ("stopped", "paused", "damaged", "blocked")
            if getattr(condition, field)
        )
        time, intact = max(condition.time, history.load_start_time), find_intact_peers(history, condition)
        yield _create_event("condition", time, name=name or "no fault", intact=sorted(intact), cut_off=[])
    for start_time, end_time, peers in iterate_cuts(history):
        yield _create_event("cut", end_time, duration=end_time - start_time, peers=peers)


def _iterate_round_events(history: History) -> Iterator[dict[str, Any]]:
    for peer, samples in history.samples.items():
        for sample in samples:
            yield _create_event("status", sample.time, peer=peer, round=sample.round)
    # One peer stands for all that reported the same hashes.
    for claim in {(c.round, c.model_hash, c.record_hash): c for c in history.claims}.values():
        yield _create_event("claim", history.end_time, **msgspec.to_builtins(claim))
    for view in history.rounds.values():
        yield _create_event("round", history.end_time, **msgspec.to_builtins(view))
    for number, missing_count in history.missing_copy_counts.items():
        time = history.first_report_times[number]
        yield _create_event("copies", time, round=number, copy_count=MIN_COPY_COUNT - missing_count)


def _iterate_update_events(history: History) -> Iterator[dict[str, Any]]:
    """The history has no time of an acknowledgement, and no selected check needs one."""
    for submission in history.submissions:
        update_id, state = submission.update_id, submission.final_state
        key = {field: getattr(submission, field) for field in ("peer", "base_round", "sample_count")}
        yield _create_event("send", submission.time, **key, rms={})
        if update_id is None:
            continue
        yield _create_event("answer", submission.time, **key, code=202, update_id=update_id)
        body = state and {"round": None, "reason": None, **msgspec.to_builtins(state)}
        answer = {"peer": "a peer", "code": 200 if state else None, "body": body, "is_final": True}
        yield _create_event("update_state", history.end_time, update_id=update_id, **answer)
        last_copy_ids = [] if state and state.holders else [update_id]
        for peer, time in history.destroyed_copies.get(update_id, ()):
            yield _create_event(
                "disk_loss", time, peer=peer, update_ids=[update_id], last_copy_ids=last_copy_ids
            )
