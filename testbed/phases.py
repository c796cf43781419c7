"""Splits a round into phases, at events that are visible from outside whatever the protocol is."""

import math

from hubfleet.views import RoundView
from testbed.history import History


def find_arrival_time(history: History, peer: str, round_number: int) -> float | None:
    """Return when peer first reported round_number or a later round."""
    samples = history.samples.get(peer, ())
    return next((s.time for s in samples if s.round is not None and s.round >= round_number), None)


def compute_phase_seconds(history: History, view: RoundView) -> dict[str, float | None]:
    """Return consecutive phases from the parent's commit. All but "spread" add up to the round's seconds.

    A phase whose end was not observed, or precedes its start, takes 0 s.
    """
    start_time, commit_time = (history.first_report_times[view.round - age] for age in (1, 0))
    keys = {(update.peer, update.base_round) for update in view.updates}
    submissions = [s for s in history.submissions if (s.peer, s.base_round) in keys]
    training_end_time = max((s.time for s in submissions), default=-math.inf)
    copy_time = min(history.first_copy_times.get(view.round, commit_time), commit_time)
    uploads = [
        (start, end)
        for start, end in history.upload_intervals
        if training_end_time < end and start < copy_time
    ]
    end_times = {
        "idle": min((s.time - (s.training_seconds or 0) for s in submissions), default=-math.inf),
        "train": training_end_time,
        "wait": min((start for start, _ in uploads), default=-math.inf),
        "upload": min(max((end for _, end in uploads), default=-math.inf), copy_time),
        "combine": copy_time,
        "vote": commit_time,
    }
    phases: dict[str, float | None] = {}
    for name, end_time in end_times.items():
        phases[name] = max(0.0, min(end_time, commit_time) - start_time)
        start_time += phases[name]
    arrival_times = [find_arrival_time(history, peer, view.round) for peer in history.site_by_peer]
    return phases | {"spread": None if None in arrival_times else max(arrival_times) - commit_time}
