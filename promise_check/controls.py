"""Checks of pins, `model set`, config, the pause, retention and server momentum (docs/operations.md)."""

import dataclasses
import itertools
import math
from collections.abc import Iterator, Set

from promise_check.record import REPLACED_REASON, History, get_update_key

ALL_SITES = ""
REPORT_DELAY = 3  # Seconds for which a trainer may know of `resume` before any status shows its round.
SERVING_LIMIT = 30  # Seconds. A pinned model may need a download.


@dataclasses.dataclass(frozen=True)
class Controls:
    pins: dict[str, int] = dataclasses.field(default_factory=dict)  # By site or ALL_SITES.
    config: dict = dataclasses.field(default_factory=dict)
    is_paused: bool = False
    keep_rounds: int = 0
    keep_every: int = 0
    server_learning_rate: float = 1
    server_momentum: float = 0


def list_controls(events: list[dict], last_round: int) -> list[Controls]:
    """Return the controls after each round up to `last_round`, from the events of kind `control`."""
    names = {field.name for field in dataclasses.fields(Controls)}
    changes = {event["round"]: {name: event[name] for name in names & event.keys()} for event in events}
    controls = [Controls()]
    for number in range(1, last_round + 1):
        controls.append(dataclasses.replace(controls[-1], **changes.get(number, {})))
    return controls


def list_released_rounds(events: list[dict], last_round: int, unchanged_rounds: Set[int]) -> set[int]:
    """Return the rounds whose models the retention settings have released by `last_round`.

    `keep_rounds` keeps the last rounds, and as many of those that are not in `unchanged_rounds`.
    """
    released, kept, changed_rounds = set(), set(), []
    for latest_round, controls in enumerate(list_controls(events, last_round)):
        if latest_round and latest_round not in unchanged_rounds:
            changed_rounds.append(latest_round)
        old_rounds = range(latest_round + 1 - controls.keep_rounds if controls.keep_rounds else 0)
        kept.update(old_rounds[:: controls.keep_every] if controls.keep_every else ())
        last_changed_rounds = changed_rounds[-controls.keep_rounds :]
        released.update(set(old_rounds).difference(kept, last_changed_rounds, controls.pins.values()))
    return released


def _list_recorded_controls(history: History) -> list[Controls]:
    return list_controls(history.events["control"], max(history.rounds, default=0))


def _list_served_hashes(history: History, site: str | None) -> list[str]:
    """Return, by round, the model that a box of `site` serves once it holds that round."""
    return [
        history.rounds[controls.pins.get(site, controls.pins.get(ALL_SITES, number))]["model_hash"]
        for number, controls in enumerate(_list_recorded_controls(history))
    ]


def check_pins(history: History) -> Iterator[str]:
    """The stable path takes the served models of its site in their order, and none is older than `SERVING_LIMIT`.

    After the loss of a store it has no file, the file of a backup, or a model that was due after the loss.
    """
    sites = history.settings.assign_sites()
    for peer in history.statuses if history.settings.has_controls else ():
        hashes, first_round, earlier_hashes = _list_served_hashes(history, sites.get(peer)), 0, {None}
        versions = [event for event in history.events["stable_model"] if event["peer"] == peer]
        loss_times = [event["time"] for event in history.events["disk_loss"] if event["peer"] == peer]
        report_times = [status["time"] for status in history.statuses[peer] if status["round"] is not None]
        for event in (item for item in versions if item["time"] < history.load_end):
            time, model_hash = event["time"], event["model_hash"]
            loss_time = max((item for item in loss_times if item <= time), default=-math.inf)
            first_round = max(first_round, sum(item < loss_time for item in history.commit_times) - 1)
            if model_hash in hashes[first_round:]:
                first_round = hashes.index(model_hash, first_round)
            elif model_hash not in earlier_hashes or any(loss_time < item < time for item in report_times):
                yield f"{history.format_time(time)}: {peer} serves {model_hash}, not due from round {first_round} on"
            earlier_hashes.add(model_hash)
        intervals = history.intact_intervals.get(peer, []) if history.settings.is_observed else []
        for status, (start, end) in itertools.product(history.statuses[peer], intervals):
            deadline = max(start, status["time"]) + SERVING_LIMIT
            served = [None, *(event["model_hash"] for event in versions if event["time"] <= deadline)][-1]
            if status["round"] is not None and deadline < end and served not in hashes[status["round"] :]:
                yield f"{history.format_time(deadline)}: {peer} lacks the model due in round {status['round']}"


def check_replacements(history: History) -> Iterator[str]:
    """A replaced model is the operator's, and no update for an earlier model is included in or after it."""
    replacements = {event["round"]: event for event in history.events["replacement"]}
    for number, record in history.rounds.items():
        expected = {"is_replaced": number in replacements}
        if event := replacements.get(number):
            expected |= {"model_hash": event["model_hash"], "source_round": event["source_round"]}
        if (actual := {field: record.get(field, False) for field in expected}) != expected:
            yield f"round {number} has {actual}, expected {expected}"
    for update in history.included:
        if update["round"] >= (number := history.find_replacement_round(update["base_round"])):
            yield f"round {update['round']} includes {get_update_key(update)}, whose model round {number} replaced"
    reasons = {event["update_id"]: event["body"].get("reason") for event in history.events["update_state"]}
    for answer in history.acknowledgements:
        update_id = answer["update_id"]
        is_replaced = history.find_replacement_round(answer["base_round"]) < math.inf
        if (
            is_replaced
            and update_id not in history.rounds_by_id
            and reasons.get(update_id) != REPLACED_REASON
        ):
            yield f"{update_id} is in no round, and its last reported reason is {reasons.get(update_id)}"


def check_pause_and_config(history: History) -> Iterator[str]:
    """A round that follows a paused one has no update. A fit has an unpaused base round, and that round's config."""
    controls = _list_recorded_controls(history)
    for update in history.included:
        if controls[update["round"] - 1].is_paused and controls[update["round"]].is_paused:
            yield f"round {update['round']} of a pause includes {get_update_key(update)}"
    for fit in (item for item in history.events["fit"] if item["base_round"] < len(controls)):
        expected = controls[fit["base_round"]]
        if expected.is_paused and math.isclose(
            history.measure_pause(fit["time"], fit["time"] + REPORT_DELAY), REPORT_DELAY
        ):
            yield f"the fit {get_update_key(fit)} started during a pause"
        if fit.get("config", {}) != expected.config:
            yield f"the fit {get_update_key(fit)} got the config {fit.get('config')}, expected {expected.config}"


def _may_lose_change(history: History, change_round: int, round_number: int, has_momentum: bool) -> bool:
    """Whether a quorum may lack the change of `change_round` in `round_number`.

    With `has_momentum` in `change_round`, a quorum stores the change before its commit, and an outage keeps it.
    """
    start, end = history.get_commit_time(change_round - 1), history.get_commit_time(round_number)
    events = history.events
    return any(start < event["time"] < end and not event["intact"] for event in events["condition"]) and (
        not has_momentum
        or change_round <= history.last_old_round
        or any(start < event["time"] < end for event in events["disk_loss"])
        or any(change_round <= event["round"] < round_number for event in events["roster"])
    )


def check_momentum(history: History) -> Iterator[str]:
    """`formula` uses the record's step. That step follows from the settings and the last non-empty round."""
    controls, last_round = _list_recorded_controls(history), None
    for number, record in sorted(history.rounds.items())[1:]:
        settings = controls[number - 1]
        if record["updates"]:
            expected = {
                "server_learning_rate": settings.server_learning_rate,
                "server_momentum": settings.server_momentum,
                "momentum_round": last_round if settings.server_momentum else None,
            }
            actual = {field: record.get(field, value) for field, value in expected.items()}
            if record.get("is_momentum_lost"):
                actual["momentum_round"] = expected["momentum_round"]
                if not last_round or not _may_lose_change(
                    history, last_round, number, bool(controls[last_round - 1].server_momentum)
                ):
                    yield f"round {number} has lost its momentum, although a quorum has the last change"
            if actual != expected:
                yield f"round {number} has {actual}, expected {expected}"
            last_round = number
        elif record.get("is_replaced") or record.get("is_recovered") or not settings.server_momentum:
            last_round = None
