"""Checks a recorded history against the promises P1 to P5. Pure functions, one per check."""

import bisect
import itertools
from collections.abc import Iterator

from hubfleet.audit.checks import RoundClaim, Violation, check_agreement, check_ledger
from testbed.history import History
from testbed.scenario import Deadlines
from testbed.timeline import Timeline

ACKNOWLEDGED_COPY_COUNT = 2


def check_history(history: History, deadlines: Deadlines) -> list[Violation]:
    timeline = Timeline(history)
    rounds = list(history.rounds.values())
    ledger_claims = [RoundClaim("the ledger", r.round, r.model_hash, r.record_hash) for r in rounds]
    return [
        *history.violations,
        *check_agreement([*history.claims, *ledger_claims]),
        *check_ledger(rounds, history.site_by_peer),
        *check_minority_stalls(history, timeline),
        *check_rounds_saved(history),
        *check_included_were_submitted(history),
        *check_acknowledged_are_included(history),
        *check_rounds_monotonic(history),
        *check_catch_up(history, timeline, deadlines.catch_up),
        *check_commit_gaps(history, timeline, deadlines.commit_gap),
    ]


def check_minority_stalls(history: History, timeline: Timeline) -> Iterator[Violation]:
    """Votes follow the hand-in of a round's updates, so a quorum must have reached each reporter since."""
    submit_times = {(s.peer, s.base_round): s.time for s in history.submissions}
    earliest_vote_times = {
        view.round: max((submit_times.get((u.peer, u.base_round), 0.0) for u in view.updates), default=0.0)
        for view in history.rounds.values()
    }
    for peer, samples in history.samples.items():
        for sample in samples:
            if sample.round and (start_time := earliest_vote_times.get(sample.round)):
                count = timeline.count_influences(peer, start_time, sample.time)
                if count < timeline.quorum_size:
                    message = f"{peer} reported round {sample.round} while only {count} peers could reach it"
                    yield Violation("P1", "minority_commit", message)


def check_rounds_saved(history: History) -> Iterator[Violation]:
    for round_number, count in history.missing_copy_counts.items():
        if count > 0:
            message = f"round {round_number} was reported with {count} of its required copies not on disk"
            yield Violation("P2", "copies_on_disk", message)
    for round_number in history.first_report_times:
        if round_number not in history.rounds:
            yield Violation("P2", "round_lost", f"round {round_number} was reported and cannot be fetched")


def check_included_were_submitted(history: History) -> Iterator[Violation]:
    submitted = {(s.peer, s.base_round, s.sample_count) for s in history.submissions}
    for view in history.rounds.values():
        for update in view.updates:
            if (update.peer, update.base_round, update.sample_count) not in submitted:
                message = f"round {view.round} includes {update}, which no client submitted"
                yield Violation("P3", "unknown_update", message)


def check_acknowledged_are_included(history: History) -> Iterator[Violation]:
    """Every update of the load is valid, so only lost copies excuse leaving it out."""
    round_by_id = {u.update_id: view.round for view in history.rounds.values() for u in view.updates}
    for submission in history.submissions:
        update_id, state = submission.update_id, submission.final_state
        if update_id is None:
            continue
        if state is None:
            yield Violation("P3", "update_state", f"the state of update {update_id} cannot be read")
        elif (state.round if state.state == "committed" else None) != round_by_id.get(update_id):
            message = f"update {update_id} is in round {round_by_id.get(update_id)}, but reported as {state}"
            yield Violation("P3", "update_state", message)
        elif state.state != "committed":
            is_lost = history.destroyed_copy_counts.get(update_id, 0) >= ACKNOWLEDGED_COPY_COUNT
            if is_lost and not state.holders:
                continue
            if state.reason == "expired" and history.destroyed_copy_counts.get(update_id):
                continue
            message = f"update {update_id} of {submission.peer} was acknowledged, and ended as {state}"
            yield Violation("P3", "update_included", message)


def check_rounds_monotonic(history: History) -> Iterator[Violation]:
    """This holds across a wipe too: a fenced peer reports nothing until it has caught up."""
    for peer, samples in history.samples.items():
        reported = (sample.round for sample in samples if sample.round is not None)
        for previous, current in itertools.pairwise(reported):
            if current < previous:
                yield Violation("P4", "monotonic", f"{peer} reported round {current} after round {previous}")


def check_catch_up(history: History, timeline: Timeline, deadline: float) -> Iterator[Violation]:
    """A peer reports each round within deadline seconds of being connected while the round exists."""
    for peer in history.site_by_peer:
        samples = history.samples.get(peer, [])
        times = [sample.time for sample in samples]
        for start, end in timeline.list_majority_intervals(peer):
            earlier = [number for number, time in history.first_report_times.items() if time <= start]
            due = [(max(earlier), start)] if earlier else []
            due += [(number, time) for number, time in history.first_report_times.items() if time > start]
            for round_number, since in due:
                if since + deadline > end:
                    continue
                first = max(0, bisect.bisect_right(times, since) - 1)
                window = samples[first : bisect.bisect_right(times, since + deadline)]
                if not any(s.round is not None and s.round >= round_number for s in window):
                    message = f"{peer} did not reach round {round_number} in {deadline} s of connection"
                    yield Violation("P4", "catch_up", message)
                    break


def list_commit_gaps(history: History, timeline: Timeline) -> list[tuple[float, float]]:
    """Return the intervals, under load and with a connected majority, without a round that has updates."""
    commit_times = sorted(
        time
        for number, time in history.first_report_times.items()
        if number in history.rounds and history.rounds[number].updates
    )
    gaps: list[tuple[float, float]] = []
    for start, end in timeline.list_majority_intervals():
        start, end = max(start, history.load_start_time), min(end, history.load_end_time)
        if start < end:
            gaps += itertools.pairwise([start, *(time for time in commit_times if start < time < end), end])
    return gaps


def check_commit_gaps(history: History, timeline: Timeline, deadline: float) -> Iterator[Violation]:
    for start, end in list_commit_gaps(history, timeline):
        if end - start > deadline:
            message = (
                f"a connected majority committed no update for {end - start:.1f} s, expected at most "
                f"{deadline} s, from {start - history.load_start_time:.1f} s into the load"
            )
            yield Violation("P5", "commit_gap", message)
