"""The record of a run: one JSON event per line, each with a `kind` and a `time` in seconds.

| kind | meaning |
| --- | --- |
| settings, hosts | The run's `Settings`, and each peer's host if they are separate machines |
| roster, prune | What an operator's command printed: `members` after `round`, or `oldest_round` |
| condition | From now on, `intact` peers are healthy and connected to a quorum, and `cut_off` ones run without one |
| cut | No quorum could reach `peers`, even through others, in the `duration` before |
| disk_loss | The store of `peer` was wiped, restored or damaged, with its copies of `update_ids` |
| interrupted_removal | The end of an outage that began during `members remove` of `peers` |
| slow_link | The link of `peer` needs more than a request timeout per update |
| status | A change in a peer's `GET /v1/status`. The state is `down` if it does not answer |
| claim | The `model_hash` and `record_hash` that `peer` gave for `round` |
| send, answer, fit | An update's first request and `rms`, each request's result, and a call of a trainer |
| round, model, copies | A round's record, its recomputed model, and its files when it was first reported |
| update_state, archive | An answer of `GET /v1/updates/ID`, and a round's availability at the end |
| freeze, recovery | The start of `hubfleet recover --yes`, and its result with the survivors' `held_update_ids` |
| lost_status, lost_answer | The `status` and `answer` of a peer that a recovery removes |
| fit_failure, slow_fsync | A trainer's injected failure, and a `duration` in which every copy but one needed `delay` |
| stable_model, open_model | A new `data/model.safetensors`, and whether an earlier one changed while it was open |
| scrape, overview | `GET /metrics` between two statuses, and the rounds of the dashboard |
| precision | What an operator's command printed: the fleet has `precision` after `round` |
| control | What an operator's command committed in `round`: the new value of some fields of `Controls` |
| replacement | What `model set` committed in `round`: the `model_hash` of the operator's file or `source_round` |
| upgrade | The old release has stopped, and may have decided `round` |
| observation | The `expected` and `actual` result of a documented step |
| load_end, error | The end of the submissions, and a failure of the scenario or of a peer process |
| end | Optional. The conditions hold until now, and the records were read up to `round` |
"""

import json
import math
import time
from collections import defaultdict, deque
from collections.abc import Iterable
from pathlib import Path

from promise_check.settings import Settings

REJECTED_RMS = {"parameters": 1e12, "statistics": 1e24}
CLOSING_KEY_COUNT = 24
REPLACED_REASON = "model_replaced"
RECORD_NAME = "record.jsonl"
RUN_DIRECTORY_VARIABLE = "PROMISE_CHECK_RUN_DIRECTORY"


class Recorder:
    """Appends each event with one write, so that several processes can share a record."""

    def __init__(self, run_directory: Path) -> None:
        self.file = (run_directory / RECORD_NAME).open("ab", buffering=0)

    def append(self, kind: str, **fields) -> None:
        self.file.write(json.dumps({"kind": kind, "time": time.time(), **fields}).encode() + b"\n")


def load_events(run_directory: Path) -> list[dict]:
    with (run_directory / RECORD_NAME).open() as file:
        return [json.loads(line) for line in file]


def get_update_key(update: dict) -> tuple[str, int, int]:
    return update["peer"], update["base_round"], update["sample_count"]


def is_outlier(send: dict) -> bool:
    return any(rms > REJECTED_RMS[kind] for kind, rms in send["rms"].items())


def is_frozen(status: dict) -> bool:
    return status["state"] == "recovering" and "frozen" in (status.get("suspension_reason") or "")


def is_unchanged(record: dict, parent_model_hash: str | None) -> bool:
    """Whether a round has no update and keeps the model, so that it counts neither as staleness nor as trained."""
    return not record["updates"] and record["model_hash"] == parent_model_hash


class History:
    """A record indexed for the checks, with times in seconds since its first event."""

    def __init__(self, events: Iterable[dict]) -> None:
        queue = deque(sorted(events, key=lambda event: event["time"]))
        start_time, duration = queue[0]["time"], queue[-1]["time"] - queue[0]["time"]
        self.events: dict[str, list[dict]] = defaultdict(list)
        while queue:  # An event of a generator is freed once it is copied.
            event = queue.popleft()
            self.events[event["kind"]].append({**event, "time": event["time"] - start_time})
        self.settings = Settings(**self.events["settings"][0]["settings"])
        self.load_end = min((event["time"] for event in self.events["load_end"]), default=duration)
        self.end_time = max((event["time"] for event in self.events["end"]), default=self.load_end)
        self.rounds = {event["round"]: event for event in self.events["round"]}
        self.unchanged_rounds = {
            number
            for number, record in self.rounds.items()
            if is_unchanged(record, self.rounds.get(number - 1, {}).get("model_hash"))
        }
        self.last_old_round = max((event["round"] for event in self.events["upgrade"]), default=-1)
        self.sends = {
            get_update_key(event): event for event in (self.events["send"] + self.events["fit"])[::-1]
        }
        self.acknowledgements = [event for event in self.events["answer"] if event["code"] == 202]
        self.outlier_ids = {
            answer["update_id"]
            for answer in self.acknowledgements
            if is_outlier(self.sends.get(get_update_key(answer), {"rms": {}}))
        }
        self.recovered_rounds = {
            number
            for event in self.events["recovery"]
            for number in range(event["committed_round"] + 1, event["round"] + 1)
        }
        self.included = [
            {**update, "round": number}
            for number, record in self.rounds.items()
            for update in record["updates"]
        ]
        self.rounds_by_id = {update["update_id"]: update["round"] for update in self.included}
        self.settling_rounds: dict[str, dict[int, int]] = defaultdict(dict)  # By peer and base round.
        for update in self.included:
            self.settling_rounds[update["peer"]][update["base_round"]] = update["round"]
        answers = {answer["update_id"]: answer for answer in self.acknowledgements}
        for number, record in self.rounds.items():
            for answer in filter(None, (answers.get(item["update_id"]) for item in record["rejected"])):
                self.settling_rounds[answer["peer"]][answer["base_round"]] = number
        self.statuses: dict[str, list[dict]] = defaultdict(list)
        self.commit_times: list[float] = []  # By round: when any peer first reported it or a later one.
        for status in self.events["status"]:
            self.statuses[status["peer"]].append(status)
            if status["round"] is not None:
                self.commit_times += [status["time"]] * (status["round"] + 1 - len(self.commit_times))
        for event in self.events["end"]:
            del self.commit_times[event["round"] + 1 :]
        self.intact_intervals = self._find_intervals("intact")
        self.cut_off_intervals = self._find_intervals("cut_off")

    def _find_intervals(self, field: str) -> dict[str, list[tuple[float, float]]]:
        """Return, by peer, the maximal intervals before `end_time` in which the conditions list it in `field`."""
        intervals, starts = defaultdict(list), {}
        conditions = [event for event in self.events["condition"] if event["time"] < self.end_time]
        for condition in [*conditions, {"time": self.end_time, field: []}]:
            for peer in starts.keys() - set(condition[field]):
                intervals[peer].append((starts.pop(peer), condition["time"]))
            for peer in condition[field]:
                starts.setdefault(peer, condition["time"])
        return dict(intervals)

    def get_commit_time(self, round_number: float) -> float:
        return self.commit_times[round_number] if round_number < len(self.commit_times) else math.inf

    def get_condition(self, at_time: float) -> dict:
        earlier = [event for event in self.events["condition"] if event["time"] <= at_time]
        return earlier[-1] if earlier else {"time": 0, "name": "start"}

    def get_members(self, round_number: int) -> set[str]:
        """Return the roster that decides `round_number`."""
        return set([event for event in self.events["roster"] if event["round"] < round_number][-1]["members"])

    def get_last_round(self, base_round: int) -> int:
        """Return the round with which `base_round` leaves the staleness window, which limits only new updates."""
        return base_round + 1 + self.settings.max_staleness

    def get_closing_round(self, peer: str, base_round: int) -> float:
        """Return the round after which the later updates of `peer` have closed this key, or infinity."""
        rounds = sorted(
            max(round_number, self.get_last_round(later_base_round))
            for later_base_round, round_number in self.settling_rounds[peer].items()
            if later_base_round > base_round
        )
        return rounds[CLOSING_KEY_COUNT - 1] if len(rounds) >= CLOSING_KEY_COUNT else math.inf

    def find_replacement_round(self, base_round: int) -> float:
        """Return the round that replaced the model of `base_round`, or infinity."""
        rounds = (event["round"] for event in self.events["replacement"] if event["round"] > base_round)
        return min(rounds, default=math.inf)

    def measure_pause(self, start: float, end: float) -> float:
        """Return the seconds from `start` to `end` in which the fleet was paused."""
        changes = [event for event in self.events["control"] if "is_paused" in event]
        times = [min(end, max(start, self.get_commit_time(event["round"]))) for event in changes] + [end]
        return sum(
            times[index + 1] - times[index] for index, event in enumerate(changes) if event["is_paused"]
        )

    def get_oldest_round(self) -> int:
        return max((event["oldest_round"] for event in self.events["prune"]), default=0)

    def get_oldest_record(self) -> int:
        """Return the first round whose record remains. A prune keeps those inside the staleness window."""
        max_staleness = self.settings.max_staleness
        prunes = self.events["prune"]
        return max(
            (min(event["oldest_round"], event["round"] - max_staleness) for event in prunes), default=0
        )

    def is_recovery_pending(self, start: float, end: float) -> bool:
        """Whether `recover --yes` began before `end`, and no recovery had followed it by `start`."""
        recovery_time = max(
            (event["time"] for event in self.events["recovery"] if event["time"] < start), default=0
        )
        return any(recovery_time < event["time"] < end for event in self.events["freeze"])

    def is_intact(self, peer: str, start: float, end: float) -> bool:
        end = min(end, self.load_end)
        return any(first <= start and end <= last for first, last in self.intact_intervals.get(peer, []))

    def format_time(self, at_time: float) -> str:
        return f"t={at_time:.1f} ({self.get_condition(at_time)['name']})"
