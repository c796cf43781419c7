"""Checks of what the manual promises beside P1 to P5. Each yields one message per violation."""

import itertools
import math
from collections import defaultdict
from collections.abc import Iterator

import numpy as np

from promise_check.limits import is_limited
from promise_check.liveness import DETECTION_TIME
from promise_check.record import History, get_update_key, is_outlier
from promise_check.rounding import MAX_BOUND_OVER_CHANGE, MAX_EXACT_VALUE_COUNT
from promise_check.workload import BIAS_SIZE, create_metrics

STABLE_MODEL_LIMIT = 10  # Seconds for the manual's "moments after the peer holds a round".
MAX_ROUNDING_BIAS = 6  # Standard deviations.
RESTART_MARGIN = 20  # Seconds for `fit_timeout`, the trainer's import and the next round.
RESTART_FAILURES = ("raise", "exit", "crash", "hang", "memory", "shape", "count", "metric")


def check_observations(history: History) -> Iterator[str]:
    for event in history.events["observation"]:
        if event["actual"] != event["expected"]:
            time = history.format_time(event["time"])
            yield f"{time}: {event['subject']}: {event['actual']}, expected {event['expected']}"


def check_recovery(history: History) -> Iterator[str]:
    for record in history.events["round"]:
        is_recovered = record["round"] in history.recovered_rounds
        if record.get("is_recovered", False) != is_recovered or (is_recovered and record["voters"]):
            yield f"round {record['round']} has is_recovered {record.get('is_recovered')} and voters {record['voters']}"
    acknowledged_ids = {
        answer["update_id"] for answer in history.events["lost_answer"] if answer["code"] == 202
    }
    for recovery in history.events["recovery"]:
        number = recovery["round"]
        if (
            number - recovery["committed_round"] not in (1, 2)
            or history.rounds.get(number, {}).get("updates") != []
        ):
            yield f"round {number} is not an empty round that follows round {recovery['committed_round']} or a vote"
        for update_id in (
            acknowledged_ids.intersection(recovery["held_update_ids"]) - history.rounds_by_id.keys()
        ):
            yield f"{update_id} of a lost peer had a copy on a survivor, but is in no round"
        for update in history.included:
            if update["peer"] in recovery["removed"] and update["base_round"] >= number:
                yield f"round {update['round']} includes {get_update_key(update)} of the abandoned history"
        lost_rounds = [
            status["round"] or 0
            for status in history.events["lost_status"]
            if status["time"] < recovery["time"]
        ]
        if recovery["is_history_complete"] and max(lost_rounds, default=0) >= number:
            yield f"is_history_complete is true, but round {number} of the lost peers is abandoned"


def check_outliers(history: History) -> Iterator[str]:
    reasons = defaultdict(list)
    for record in history.rounds.values():
        for rejection in record["rejected"]:
            reasons[rejection["update_id"]].append(rejection["reason"].partition(":")[0])
    for update_id in sorted(history.outlier_ids - history.rounds_by_id.keys()):
        if reasons[update_id] != ["outlier"]:
            yield f"the outlier {update_id} has the rejections {reasons[update_id]}"
    for update in history.included:
        if is_outlier(history.sends.get(get_update_key(update), {"rms": {}})):
            yield f"round {update['round']} includes the outlier {get_update_key(update)}"


def check_outlier_sites(history: History) -> Iterator[str]:
    """Without a fault, the round that rejects, caps or clips an update includes the earlier updates of its site."""
    sites, answers = (
        history.settings.assign_sites(),
        {answer["update_id"]: answer for answer in history.acknowledgements},
    )
    for number, record in history.rounds.items():
        condition = history.get_condition(history.get_commit_time(number))
        rejected_ids = history.outlier_ids.intersection(
            rejection["update_id"] for rejection in record["rejected"]
        )
        limited_ids = answers.keys() & {
            update["update_id"] for update in record["updates"] if is_limited(update)
        }
        for outlier, answer in itertools.product(
            map(answers.get, rejected_ids | limited_ids), answers.values()
        ):
            if (
                history.rounds_by_id.get(answer["update_id"], 0) > number
                and sites.get(answer["peer"]) == sites.get(outlier["peer"])
                and condition["time"] + DETECTION_TIME
                < answer["time"]
                < history.sends[get_update_key(outlier)]["time"]
                and history.get_members(number) == set(condition["intact"])
            ):
                yield f"round {number} limits {get_update_key(outlier)}, and omits {get_update_key(answer)}"


def check_round_metrics(history: History) -> Iterator[str]:
    for number, record in history.rounds.items():
        if history.settings.is_observed and record["updates"]:
            counts = [update["capped_sample_count"] for update in record["updates"]]
            losses = [create_metrics(update["sample_count"])["loss"] for update in record["updates"]]
            expected = np.average(losses, weights=counts)
            if not math.isclose(record["metrics"].get("loss", math.nan), expected):
                yield f"round {number} has the metrics {record['metrics']}, expected a loss of {expected}"


def _has_lost_store(history: History, peer: str, start: float, end: float) -> bool:
    return any(loss["peer"] == peer and start <= loss["time"] <= end for loss in history.events["disk_loss"])


def check_stable_model(history: History) -> Iterator[str]:
    """The file is a committed model and never goes back, unless its store was lost and has not caught up."""
    rounds_by_hash = {record["model_hash"]: number for number, record in history.rounds.items()}
    previous_rounds = defaultdict(int)
    for event in history.events["stable_model"]:
        peer, time, number = event["peer"], event["time"], rounds_by_hash.get(event["model_hash"], -1)
        if history.settings.has_controls and (event["model_hash"] is None or event["mode"] == 0o644):
            continue  # `pins` checks the order.
        if time < history.load_end and (number < previous_rounds[peer] or event["mode"] != 0o644):
            report_times = [
                status["time"]
                for status in history.statuses[peer]
                if status["round"] is not None and status["time"] < time
            ]
            if not _has_lost_store(history, peer, max(report_times, default=0), time):
                yield (
                    f"{peer} has the model {event['model_hash']} with mode {event['mode']:o} at "
                    f"{history.format_time(time)}, expected round {previous_rounds[peer]} or later with mode 644"
                )
        previous_rounds[peer] = max(previous_rounds[peer], number)
    for event in history.events["open_model"]:
        start = event["time"] - event["duration"]
        if event["has_changed"] and not _has_lost_store(history, event["peer"], start, event["time"]):
            yield f"the model of {event['peer']}, opened at {history.format_time(start)}, changed while it was open"


def check_stable_model_delay(history: History) -> Iterator[str]:
    rounds_by_hash = {record["model_hash"]: number for number, record in history.rounds.items()}
    is_latest_served = history.settings.is_observed and not history.settings.has_controls
    for peer, statuses in history.statuses.items() if is_latest_served else ():
        versions = [event for event in history.events["stable_model"] if event["peer"] == peer]
        intervals = history.intact_intervals.get(peer, []) + history.cut_off_intervals.get(peer, [])
        for status, (start, end) in itertools.product(statuses, intervals):
            deadline = max(start, status["time"]) + STABLE_MODEL_LIMIT
            if (
                status["round"] is None
                or deadline > end
                or _has_lost_store(history, peer, status["time"], deadline)
            ):
                continue
            hashes = [None, *(event["model_hash"] for event in versions if event["time"] <= deadline)]
            if rounds_by_hash.get(hashes[-1], -1) < status["round"]:
                yield f"the model file of {peer} lacks round {status['round']} at {history.format_time(deadline)}"


def check_trainer_restarts(history: History) -> Iterator[str]:
    """A failed trainer is replaced after 1 s, doubling with each consecutive failure, and skips the round."""
    calls = sorted(
        history.events["fit"] + history.events["fit_failure"], key=lambda call: (call["peer"], call["time"])
    )
    for peer, peer_calls in itertools.groupby(calls, lambda call: call["peer"]):
        backoff = 0
        for call, following in itertools.pairwise(peer_calls):
            backoff = min(60, max(1, 2 * backoff)) if call.get("mode") in RESTART_FAILURES else 0
            delay = following["time"] - call["time"]
            subject = f"after the failure at {history.format_time(call['time'])}, the trainer of {peer}"
            if backoff and not backoff <= delay <= backoff + RESTART_MARGIN:
                yield f"{subject} was called in {delay:.1f} s, expected a backoff of {backoff} s"
            if backoff and (
                following["process_id"] == call["process_id"] or following["base_round"] <= call["base_round"]
            ):
                yield f"{subject} kept its process or its base round"


def check_durable_acknowledgement(history: History) -> Iterator[str]:
    """While at most one peer has a fast fsync, no update can be on two disks sooner than the delay."""
    for fault, answer in itertools.product(history.events["slow_fsync"], history.acknowledgements):
        start, end = history.sends[get_update_key(answer)]["time"], answer["time"]
        if fault["time"] - fault["duration"] < start and end < min(fault["time"], start + fault["delay"]):
            yield f"{get_update_key(answer)} got 202 after {end - start:.2f} s, but an fsync took {fault['delay']} s"


def check_dtypes(history: History) -> Iterator[str]:
    for event in history.events["model"]:
        for error in event.get("tensor_errors", []):
            yield f"round {event['round']}: {error}"


def check_rounding(history: History) -> Iterator[str]:
    totals = defaultdict(lambda: np.zeros(2))
    for event in history.events["model"]:
        for subject, sums in event.get("rounding", {}).items():
            totals[subject] += sums
    for subject, (error, variance) in totals.items():
        if abs(error) > MAX_ROUNDING_BIAS * math.sqrt(variance):
            yield f"the rounding errors of {subject} sum to {error:.1f} spacings, with a variance of {variance:.1f}"


def check_statistics(history: History) -> Iterator[str]:
    for event in history.events["model"]:
        for error in event.get("statistic_errors", []):
            yield f"round {event['round']}: {error}"


def _get_precision(history: History, round_number: int) -> str:
    events = [event for event in history.events["precision"] if event["round"] < round_number]
    return events[-1]["precision"] if events else history.settings.precision


def check_precision(history: History) -> Iterator[str]:
    """An update keeps the encoding of its submission. An ordinary round has a fresh update of every member."""
    for event in history.events["model"]:
        number, record = event["round"], history.rounds.get(event["round"], {"updates": []})
        for violation in event.get("rounding_violations", []):
            yield f"round {number}: {violation}"
        base_rounds = [update["base_round"] for update in record["updates"]]
        first_round = min(base_rounds, default=number) + 1
        precisions = {_get_precision(history, item) for item in range(first_round, number + 1)}
        is_compact = record.get("precision") == "compact"
        if is_compact and "compact" not in precisions:
            yield f"round {number} is compact, but has no update from a compact fleet"
        if record.get("error_bounds") and not is_compact:
            yield f"the exact round {number} has error bounds"
        is_ordinary = first_round == number and len(base_rounds) == len(history.get_members(number))
        if is_ordinary and event.get("bound_over_change", 0) > MAX_BOUND_OVER_CHANGE:
            yield f"the bound of round {number} is {event['bound_over_change']:.2f} of its change"
    was_compact = "compact" in {_get_precision(history, number) for number in history.rounds}
    is_roundable = history.settings.parameter_count - BIAS_SIZE > MAX_EXACT_VALUE_COUNT
    if was_compact and is_roundable and not any(item.get("error_bounds") for item in history.rounds.values()):
        yield "the fleet was compact, but no round has a rounded tensor"


def _has_transient_state(history: History, scrape: dict) -> bool:
    """Whether the peer's client also saw the state of `scrape`, between two statuses that both have another."""
    start_time = scrape["time"] - scrape.get("duration", 0)
    statuses = (
        item for item in history.statuses[scrape["peer"]] if start_time < item["time"] < scrape["time"]
    )
    names = (f'state{{state="{status["state"]}"}}' for status in statuses)
    return any(scrape["metrics"].get(name) == 1 and scrape["expected"].get(name) == 0 for name in names)


def check_metrics(history: History) -> Iterator[str]:
    for event in history.events["scrape"]:
        if event["expected"].items() <= event["metrics"].items():
            continue
        expected_values = event["expected"]
        if _has_transient_state(history, event):  # The round may then be absent, but not another.
            names = {"round", "model_fingerprint"} & event["metrics"].keys() & expected_values.keys()
            expected_values = {name: expected_values[name] for name in names}
        for name, expected in expected_values.items():
            if (actual := event["metrics"].get(name)) != expected:
                time = history.format_time(event["time"])
                yield f"hubfleet_{name} of {event['peer']} is {actual} at {time}, but its status has {expected}"


def _count_replaceable_updates(history: History, round_number: int) -> int:
    """Count the updates that were sent for the model that round_number has replaced, and are in no round."""
    keys = {key[:2] for key in history.sends if history.find_replacement_round(key[1]) == round_number}
    return len(keys - {(update["peer"], update["base_round"]) for update in history.included})


def check_dashboard(history: History) -> Iterator[str]:
    for event in history.events["overview"]:
        for row in event["rounds"]:
            if record := history.rounds.get(row["round"]):
                expected = {
                    "update_count": len(record["updates"]),
                    "late_update_count": sum(
                        update["base_round"] + update.get("unchanged_round_count", 0) < row["round"] - 1
                        for update in record["updates"]
                    ),
                    "rejected_update_count": len(record["rejected"]),
                    "metrics": record["metrics"],
                }
                # No record lists what a new model rejects, and the dashboard lacks the counts of silent peers.
                if record.get("is_replaced") and row.get("times"):
                    expected["rejected_update_count"] += min(
                        row["times"].get("replaced_update_count", 0),
                        _count_replaceable_updates(history, row["round"]),
                    )
                if not expected.items() <= row.items():
                    yield f"the dashboard of {event['peer']} has {row}, expected {expected}"
