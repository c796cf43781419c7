"""Checks of the time limits. Each yields one message per violation."""

import itertools
import math
from collections import defaultdict
from collections.abc import Iterator

from promise_check.record import History, get_update_key, is_frozen

# Seconds after a change of the conditions in which a 503 or an empty round is not a violation.
DETECTION_TIME = 30
MAX_EMPTY_ROUND_SHARE = 0.25
BLACK_HOLE_FAULT = "black hole"

Delay = tuple[float, float, str]  # Duration, start time and subject.


def _list_gaps(times: list[float], start: float, end: float, subject: str) -> Iterator[Delay]:
    for earlier, later in itertools.pairwise([start, *(time for time in times if start < time < end), end]):
        yield later - earlier, earlier, subject


def _list_quorum_gaps(history: History, times: list[float], subject: str) -> Iterator[Delay]:
    """Yield the gaps between `times`, within the intervals under load that have an intact quorum."""
    start = None
    conditions = [event for event in history.events["condition"] if event["time"] < history.load_end]
    for condition in [*conditions, {"time": history.load_end, "intact": []}]:
        if condition["intact"] and start is None:
            start = condition["time"]
        elif not condition["intact"] and start is not None:
            yield from _list_gaps(times, start, condition["time"], subject)
            start = None


def measure_commit_gaps(history: History) -> Iterator[Delay]:
    return _list_quorum_gaps(history, history.commit_times, "no round committed")


def _subtract_pauses(history: History, delays: Iterator[Delay]) -> Iterator[Delay]:
    for duration, start, subject in delays:
        yield duration - history.measure_pause(start, start + duration), start, subject


def measure_update_gaps(history: History) -> Iterator[Delay]:
    numbers = sorted(number for number, record in history.rounds.items() if record["updates"])
    times = list(map(history.get_commit_time, numbers))
    return _subtract_pauses(history, _list_quorum_gaps(history, times, "no update committed"))


def measure_catch_ups(history: History) -> Iterator[Delay]:
    """Yield the longest time for which a peer lacked a committed round, in each of its intact intervals."""
    for peer, intervals in history.intact_intervals.items():
        statuses = history.statuses[peer]
        for start, end in intervals:
            delays, held_round = [], None
            for status in [
                *(status for status in statuses if status["time"] < end),
                {"time": end, "round": 0},
            ]:
                behind_since = max(
                    start, history.get_commit_time(0 if held_round is None else held_round + 1)
                )
                delays.append(
                    (status["time"] - behind_since, behind_since, f"{peer} lacked a committed round")
                )
                if status["round"] is not None or status["time"] < start:
                    held_round = status["round"]
            yield max(delays)


def measure_inclusion_delays(history: History) -> Iterator[Delay]:
    return _subtract_pauses(history, _list_inclusion_delays(history))


def _list_inclusion_delays(history: History) -> Iterator[Delay]:
    """Yield, for intact peers, the times between included updates and the wait of each acknowledged one."""
    inclusion_times = defaultdict(list)
    for update in history.included:
        inclusion_times[update["peer"]].append(history.get_commit_time(update["round"]))
    for peer, intervals in history.intact_intervals.items():
        for start, end in intervals:
            yield from _list_gaps(inclusion_times[peer], start, end, f"{peer} had no update included")
    for answer in history.acknowledgements:
        number = history.rounds_by_id.get(answer["update_id"]) or history.find_replacement_round(
            answer["base_round"]
        )
        if number < math.inf:
            for start, end in history.intact_intervals.get(answer["peer"], []):
                start, end = max(start, answer["time"]), min(end, history.get_commit_time(number))
                yield end - start, start, f"{get_update_key(answer)} stayed deferred"


def measure_acknowledgement_delays(history: History) -> Iterator[Delay]:
    """Yield, for intact peers, the time from an update's first request to a final answer, with retries."""
    answers = sorted(
        history.events["answer"] + history.events["lost_answer"], key=lambda answer: answer["time"]
    )
    final_answers = [answer for answer in answers if answer["code"] not in (None, 503)]
    answer_times = {get_update_key(answer): answer["time"] for answer in reversed(final_answers)}
    for send in history.events["send"]:
        key = get_update_key(send)
        for start, end in history.intact_intervals.get(send["peer"], []):
            start, end = max(start, send["time"]), min(end, answer_times.get(key, math.inf))
            yield end - start, start, f"{key} was not acknowledged"


def measure_isolation_delays(history: History) -> Iterator[Delay]:
    """Yield the time after which a cut-off peer stayed `isolated`. A restarted or frozen one may be `recovering`."""
    for peer, intervals in history.cut_off_intervals.items():
        for start, end in intervals:
            isolation_time, expected_states = start, {"isolated", "recovering", "down"}
            for status, following in itertools.pairwise([*history.statuses[peer], {"time": math.inf}]):
                if (
                    following["time"] > start
                    and status["time"] < end
                    and status["state"] not in expected_states
                    and not (is_frozen(status) and history.is_recovery_pending(start, status["time"]))
                ):
                    isolation_time, expected_states = min(following["time"], end), {"isolated"}
            yield isolation_time - start, start, f"cut-off {peer} was not isolated"


def _report_delays(history: History, delays: Iterator[Delay], limit: float) -> Iterator[str]:
    for duration, start, subject in sorted((delay for delay in delays if delay[0] > limit), reverse=True):
        yield f"{subject} for {duration:.1f} s from {history.format_time(start)}, limit {limit} s"


def check_commit_gap(history: History) -> Iterator[str]:
    return _report_delays(history, measure_commit_gaps(history), history.settings.commit_gap_limit)


def check_update_gap(history: History) -> Iterator[str]:
    return _report_delays(history, measure_update_gaps(history), history.settings.inclusion_limit)


def check_catch_up(history: History) -> Iterator[str]:
    return _report_delays(history, measure_catch_ups(history), history.settings.catch_up_limit)


def check_inclusion(history: History) -> Iterator[str]:
    return _report_delays(history, measure_inclusion_delays(history), history.settings.inclusion_limit)


def check_acknowledgement_delay(history: History) -> Iterator[str]:
    return _report_delays(history, measure_acknowledgement_delays(history), history.settings.inclusion_limit)


def check_isolation(history: History) -> Iterator[str]:
    return _report_delays(history, measure_isolation_delays(history), history.settings.isolation_limit)


def _may_be_leaving(history: History, peer: str, at_time: float) -> bool:
    for removal in history.events["interrupted_removal"]:
        lease_end = removal["time"] + DETECTION_TIME
        commit_time = min((time for time in history.commit_times if time > lease_end), default=math.inf)
        if peer in removal["peers"] and at_time < commit_time + 1:  # A peer learns of a commit moments later.
            return True
    return False


def check_availability(history: History) -> Iterator[str]:
    """An intact peer acknowledges under stable conditions, and at any time beside a black hole.

    A 503 is the documented answer while the second copy crosses the peer's own slow link.
    `check_acknowledgement_delay` bounds that peer's retries. A peer that lost contact during its removal
    answers 503 for 26 s after its return, and until the round that is open then commits.
    """
    slow_peers = {event["peer"] for event in history.events["slow_link"]}
    for answer in history.events["answer"]:
        if answer["code"] == 503 and answer["peer"] in slow_peers and "second peer" in answer["message"]:
            continue
        start = answer["time"] - answer["duration"]
        if any(abs(start - event["time"]) < DETECTION_TIME for event in history.events["replacement"]):
            continue  # Other tensors restart the peer. `answers` checks a 422.
        if (
            answer["code"] == 503
            and "removing" in str(answer["message"])
            and _may_be_leaving(history, answer["peer"], start)
        ):
            continue
        if answer["code"] != 202 and history.is_intact(answer["peer"], start, answer["time"]):
            condition = history.get_condition(answer["time"])
            if condition["name"].startswith(BLACK_HOLE_FAULT) or start > condition["time"] + DETECTION_TIME:
                yield (
                    f"{get_update_key(answer)}, sent to an intact peer at {history.format_time(start)}, "
                    f"got status {answer['code']} after {answer['duration']:.1f} s: {answer['message']}"
                )


def check_empty_rounds(history: History) -> Iterator[str]:
    """Empty rounds do not satisfy P5 while intact peers submit updates."""
    for condition, following in itertools.pairwise(
        [*history.events["condition"], {"time": history.load_end}]
    ):
        records = [
            record
            for number, record in history.rounds.items()
            if condition["time"] + DETECTION_TIME < history.get_commit_time(number) < following["time"]
            and not record.get("is_replaced")
            and not history.measure_pause(
                history.get_commit_time(number - 1), history.get_commit_time(number)
            )
        ]
        empty_count = sum(not record["updates"] for record in records)
        if empty_count > max(1, MAX_EMPTY_ROUND_SHARE * len(records)):
            start = history.format_time(condition["time"] + DETECTION_TIME)
            yield f"{empty_count} of {len(records)} rounds from {start} are empty"
