"""Runs every check on a record, and summarizes the result."""

from collections.abc import Iterator

from promise_check import controls, features, limits, liveness, safety
from promise_check.record import History

PRINTED_VIOLATION_COUNT = 4


def check_scenario(history: History) -> Iterator[str]:
    for event in history.events["error"]:
        yield f"{history.format_time(event['time'])}: {event['message']}"
    kinds = ["load_end", "condition", "update_state"]
    kinds += ["fit"] if history.settings.has_trainers else []
    kinds += ["stable_model", "open_model", "scrape", "overview"] if history.settings.is_observed else []
    kinds += [] if history.events["hosts"] else ["copies"]  # The disks of separate machines are not read.
    for kind in kinds:
        if not history.events[kind]:
            yield f"the record has no event of kind {kind}"
    if not history.acknowledgements:
        yield "the record has no acknowledged update"


CHECKS = {
    name.removeprefix("check_"): function
    for name, function in {
        **vars(safety),
        **vars(liveness),
        **vars(limits),
        **vars(features),
        **vars(controls),
        "check_scenario": check_scenario,
    }.items()
    if name.startswith("check_")
}
MEASUREMENTS = {  # By the check that limits each.
    "commit_gap": ("longest_gap", liveness.measure_commit_gaps),
    "catch_up": ("longest_catch_up", liveness.measure_catch_ups),
    "inclusion": ("longest_inclusion", liveness.measure_inclusion_delays),
    "isolation": ("longest_isolation", liveness.measure_isolation_delays),
}


def create_report(events: list[dict]) -> dict:
    history = History(events)
    figures = {
        "rounds": max(history.rounds, default=0),
        "empty_rounds": sum(not record["updates"] for number, record in history.rounds.items() if number),
        "acknowledged": len({answer["update_id"] for answer in history.acknowledgements}),
        "included": len(history.included),
        "limited": sum(map(limits.is_limited, history.included)),
    }
    check_names = history.settings.check_names or CHECKS
    for name, measure in filter(None, map(MEASUREMENTS.get, check_names)):
        figures[name] = round(max([0, *(delay[0] for delay in measure(history))]), 1)
    violations = {name: messages for name in check_names if (messages := list(CHECKS[name](history)))}
    return {"figures": figures, "violations": violations}


def format_report(name: str, report: dict) -> str:
    figures = " ".join(f"{key}={value}" for key, value in report["figures"].items())
    lines = [f"{'FAIL' if report['violations'] else 'PASS'} {name}: {figures}"]
    for check_name, messages in report["violations"].items():
        lines += [f"  {check_name}: {message}" for message in messages[:PRINTED_VIOLATION_COUNT]]
        if len(messages) > PRINTED_VIOLATION_COUNT:
            lines.append(f"  {check_name}: {len(messages) - PRINTED_VIOLATION_COUNT} more")
    return "\n".join(lines)
