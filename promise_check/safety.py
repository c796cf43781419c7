"""Checks that no answer was wrong and that nothing was lost. Each yields one message per violation."""

import itertools
import math
import re
from collections import Counter, defaultdict
from collections.abc import Iterator

from promise_check.controls import list_released_rounds
from promise_check.record import REPLACED_REASON, History, get_update_key
from promise_check.settings import compute_quorum_size
from promise_check.workload import compute_update_weight

FORMULA_TOLERANCE = 1e-7  # One rounding to float32 is a relative error of up to 6e-8.
MOMENTUM_TOLERANCE = 2e-7  # The check derives the last change from two rounded models.
EIGHT_BIT_TOLERANCE = 3e-3  # Two steps of 1/127 of the largest value of a delta.
REFUSED_LATER_KEY_COUNT = 16  # A peer takes no update that has this many later ones.
UPDATE_ID_PATTERN = re.compile(r"^(\d+-\d+)-[0-9a-f]+$")  # A peer id, a base round and a digest.


def check_agreement(history: History) -> Iterator[str]:
    sources = defaultdict(dict)  # By round and field: the first source of each value.
    for kind in ("status", "claim", "round", "model", "archive"):
        for event in history.events[kind]:
            for field in ("model_hash", "record_hash", "parent_hash", "updates", "rejected"):
                if event.get(field) is not None:
                    sources[event["round"], field].setdefault(str(event[field]), event.get("peer", kind))
    for (number, field), variants in sources.items():
        if len(variants) > 1:
            yield f"round {number} has {len(variants)} values of {field}, from {list(variants.values())}"


def check_chain(history: History) -> Iterator[str]:
    for number in range(1, max(2, len(history.commit_times))):
        record, parent = history.rounds.get(number), history.rounds.get(number - 1)
        if record is None or parent is None:
            yield f"the record of round {number} or of its parent was never served"
        elif record["parent_hash"] != parent["record_hash"]:
            yield f"parent_hash of round {number} is not record_hash of round {number - 1}"
        elif (
            not (record["updates"] or record.get("is_replaced"))
            and record["model_hash"] != parent["model_hash"]
        ):
            yield f"round {number} has no update, but changes model_hash"


def check_quorum(history: History) -> Iterator[str]:
    for record in history.events["round"]:
        if record["round"] > 0 and record["round"] not in history.recovered_rounds:
            members, voters = history.get_members(record["round"]), set(record["voters"])
            if not voters <= members or len(voters) < compute_quorum_size(len(members)):
                yield f"the {len(voters)} voters of round {record['round']} are no quorum of its roster"


def check_minority(history: History) -> Iterator[str]:
    """A cut-off peer may learn of a round decided before the cut, but not of one with a later update."""
    send_times = defaultdict(float)
    for update in history.included:
        if send := history.sends.get(get_update_key(update)):
            send_times[update["round"]] = max(send_times[update["round"]], send["time"])
    cuts = [(cut["time"] - cut["duration"], cut["time"], cut["peers"]) for cut in history.events["cut"]]
    for peer, intervals in history.cut_off_intervals.items():
        cuts += [(start, end, [peer]) for start, end in intervals]
    for start, end, peers in cuts:
        # One round may be decided but unreported at the cut, and the next may already have its votes.
        limit = sum(commit_time <= start for commit_time in history.commit_times) + 2
        limit = min([limit, *(number for number, send_time in send_times.items() if send_time > start)])
        for peer in peers:
            for status in history.statuses[peer]:
                if start < status["time"] < end and (status["round"] or 0) >= limit:
                    yield f"{peer}, cut off at {history.format_time(start)}, reported round {status['round']}"


def check_copies(history: History) -> Iterator[str]:
    for event in history.events["copies"]:
        if event["copy_count"] < (1 if event["round"] in history.recovered_rounds else 3):
            yield f"round {event['round']} was reported with {event['copy_count']} verified model files"


def check_archive(history: History) -> Iterator[str]:
    """An old release may count every round as changed, up to a last round that the record only bounds."""
    unchanged_rounds = history.unchanged_rounds
    last_rounds = [-1, *sorted(number for number in unchanged_rounds if number <= history.last_old_round)]
    candidates = ({number for number in unchanged_rounds if number > last} for last in last_rounds)
    yield from min((list(_check_archive(history, rounds)) for rounds in candidates), key=len)


def _check_archive(history: History, unchanged_rounds: set[int]) -> Iterator[str]:
    events = {event["round"]: event for event in history.events["archive"]}
    members = set(history.events["roster"][-1]["members"])
    released_rounds = list_released_rounds(
        history.events["control"], max(history.rounds, default=0), unchanged_rounds
    )
    for number in range(sum(commit_time <= history.load_end for commit_time in history.commit_times)):
        expected_code = 410 if number < history.get_oldest_round() or number in released_rounds else 200
        event = events.get(number, {"code": None})
        if event["code"] != expected_code:
            yield f"the model of round {number} got status {event['code']}, expected {expected_code}"
        elif expected_code == 200 and len(members.intersection(event["holders"])) < min(5, len(members)):
            yield f"round {number} has only the holders {event['holders']}"


def check_ledger(history: History) -> Iterator[str]:
    for key, count in Counter((update["peer"], update["base_round"]) for update in history.included).items():
        if count > 1:
            yield f"{count} updates of {key} are included"
    settled_keys = Counter(
        UPDATE_ID_PATTERN.sub(r"\1", update["update_id"])
        for record in history.rounds.values()
        for update in record["updates"] + record["rejected"]
    )
    for key, count in settled_keys.items():
        if count > 1:
            yield f"the update {key} is included or rejected {count} times"
    for update in history.included:
        key, number = get_update_key(update), update["round"]
        if key not in history.sends:
            yield f"round {number} includes {key}, which no client sent"
        is_late = number > history.get_last_round(update["base_round"])
        if number <= update["base_round"] or (is_late and number > history.get_closing_round(*key[:2])):
            yield f"round {number} includes {key} while its key is not open"
        if not 0 <= update["clip_factor"] <= 1 <= update["capped_sample_count"] <= update["sample_count"]:
            yield f"round {number} has a clip_factor or capped_sample_count out of range: {update}"
        if not math.isclose(update["weight"], compute_update_weight(number, update), rel_tol=1e-9):
            yield f"round {number} gives {key} the weight {update['weight']}"
        if update.get("unchanged_round_count", 0) not in _list_unchanged_round_counts(history, update):
            yield f"round {number} has the wrong unchanged_round_count: {update}"
    for number, record in history.rounds.items():
        for rejection in record["rejected"]:
            if rejection["update_id"] not in history.outlier_ids and rejection["reason"].startswith(
                "outlier"
            ):
                yield f"round {number} rejects an ordinary update: {rejection}"


def check_formula(history: History) -> Iterator[str]:
    errors = {event["round"]: event["formula_error"] for event in history.events["model"]}
    for number, record in history.rounds.items():
        tolerance = FORMULA_TOLERANCE if record.get("momentum_round") is None else MOMENTUM_TOLERANCE
        if history.settings.has_eight_bit_batches and number <= history.last_old_round:
            tolerance = EIGHT_BIT_TOLERANCE
        if not errors.get(number, math.nan) <= tolerance:
            yield f"the model of round {number} differs from the formula by {errors.get(number)}"


def _may_expire(history: History, answer: dict) -> bool:
    """Whether the owner has lost its copy, and its later updates have closed the key while another peer was out."""
    closing_time = history.get_commit_time(history.get_closing_round(answer["peer"], answer["base_round"]))
    for event in history.events["disk_loss"] if closing_time < math.inf else ():
        if event["peer"] == answer["peer"] and answer["update_id"] in event["update_ids"]:
            later = [
                item for item in history.events["condition"] if event["time"] < item["time"] < closing_time
            ]
            conditions = [history.get_condition(event["time"]), *later]
            intact = {peer for condition in conditions for peer in condition["intact"]}
            return bool(history.statuses.keys() - intact - {answer["peer"]})
    return False


def check_acknowledged(history: History) -> Iterator[str]:
    """An ordinary update is excused only if the scenario destroyed two of its copies and left none, or if it
    has expired after the loss of its owner's copy."""
    losses = history.events["disk_loss"]
    loss_counts = Counter(update_id for event in losses for update_id in event["update_ids"])
    last_copy_ids = {update_id for event in losses for update_id in event["last_copy_ids"]}
    keys = {update["update_id"]: get_update_key(update) for update in history.included}
    for answer in history.acknowledgements:
        update_id, key = answer["update_id"], get_update_key(answer)
        is_replaced = history.find_replacement_round(answer["base_round"]) < math.inf
        if update_id in history.outlier_ids or (is_replaced and update_id not in keys):
            continue  # `update_states` and `replacements` check the rejection.
        is_destroyed = update_id in last_copy_ids and loss_counts[update_id] >= 2
        if keys.get(update_id) != key and not is_destroyed and not _may_expire(history, answer):
            yield f"{key}, acknowledged as {update_id} at {history.format_time(answer['time'])}, is in no round"


def check_trainers(history: History) -> Iterator[str]:
    """`fit` gets its base round's weights, and each update that another fit follows is included.

    A trainer goes on beside one unsettled update, so the one before its last fit can outlast the run.
    """
    weights_hashes = {event["round"]: event["weights_hash"] for event in history.events["model"]}
    included_keys = {(update["peer"], update["base_round"]) for update in history.included}
    fits = [fit for fit in history.events["fit"] if fit["base_round"] in weights_hashes]
    end_time = min((event["time"] for event in history.events["load_end"]), default=math.inf)
    final_fits = {fit["peer"]: fit for fit in fits if fit["time"] > end_time}
    previous_fits = {}
    for fit in fits:
        if fit["weights_hash"] != weights_hashes[fit["base_round"]]:
            yield f"the fit {get_update_key(fit)} got other weights than its base round's"
        if previous := previous_fits.get((fit["peer"], fit["process_id"])):
            if previous["base_round"] >= fit["base_round"]:
                yield f"the fit {get_update_key(fit)} follows one for base round {previous['base_round']}"
            # A peer refuses the result of a fit that has outlasted the staleness window.
            is_refused = history.get_commit_time(history.get_last_round(previous["base_round"])) < fit["time"]
            is_replaced = history.find_replacement_round(previous["base_round"]) < math.inf
            is_excused = is_refused or is_replaced or fit is final_fits.get(fit["peer"])
            if (fit["peer"], previous["base_round"]) not in included_keys and not is_excused:
                yield f"the trainer's update {get_update_key(previous)} is in no round"
        previous_fits[fit["peer"], fit["process_id"]] = fit


def check_update_states(history: History) -> Iterator[str]:
    """Each answer must equal the state that the ledger gives as of the answer's `as_of_round`."""
    answers = {answer["update_id"]: answer for answer in history.acknowledgements}
    rejections = {
        rejection["update_id"]: (number, rejection["reason"])
        for number, record in history.rounds.items()
        for rejection in record["rejected"]
        if rejection["update_id"] in history.outlier_ids or rejection["reason"] == "lost"
    }
    for event in history.events["update_state"]:
        body, answer = event["body"], answers[event["update_id"]]
        base_round = answer["base_round"]
        number = history.rounds_by_id.get(event["update_id"])
        expiry = math.inf if number else history.get_closing_round(answer["peer"], base_round), "expired"
        expiry = min(expiry, (history.find_replacement_round(base_round), REPLACED_REASON))
        last_round, reason = rejections.get(event["update_id"], expiry)
        if event["code"] != 200:
            is_correct = event["code"] == 410 and (number or base_round + 1) < history.get_oldest_record()
        elif body["state"] == "committed":
            is_correct = body["round"] == number
        elif body["state"] == "deferred" and event.get("is_final") and number:
            is_correct = False  # It was asked after the time in which every update must be included.
        elif body["state"] == "deferred":
            is_correct = body["as_of_round"] < (number or last_round)
        else:
            is_correct = number is None and body["reason"] == reason and body["as_of_round"] >= last_round
        if not is_correct:
            yield f"{event['peer']} answered {body} for {event['update_id']}, whose round is {number}"


def _may_have_forgotten_keys(history: History, answer: dict) -> bool:
    """Whether the owner lost its store, and rejoined `REFUSED_LATER_KEY_COUNT` rounds or more after the base round."""
    peer = answer["peer"]
    loss_times = [event["time"] for event in history.events["disk_loss"] if event["peer"] == peer]
    loss_time = max((time for time in loss_times if time < answer["time"]), default=None)
    if loss_time is None:
        return False
    voter_times = [
        status["time"]
        for status in history.statuses[peer]
        if status["time"] > loss_time and status["is_voter"] and status["state"] == "active"
    ]
    commit_time = history.get_commit_time(answer["base_round"] + REFUSED_LATER_KEY_COUNT)
    return commit_time < min([answer["time"], *voter_times]) + 1


def _list_unchanged_round_counts(history: History, update: dict) -> range:
    """Return the valid values. A pruned round may have been unchanged, and an old release counts none."""
    rounds, known_count, unknown_count = history.rounds, 0, 0
    for number in range(update["base_round"] + 1, update["round"]):
        if number not in rounds or number - 1 not in rounds:
            unknown_count += 1
        known_count += number in history.unchanged_rounds
    is_old = update["base_round"] <= history.last_old_round
    return range(0 if is_old else known_count, known_count + unknown_count + 1)


def check_answers(history: History) -> Iterator[str]:
    """A valid update gets 202 or 503, or 422 if it is new and too old, or if its peer has been removed."""
    removed = {peer for event in history.events["roster"] for peer in event["removed"]}
    included_keys = set(map(get_update_key, history.included))
    lossy_peers = {event["peer"] for event in history.events["disk_loss"]}
    for answer in history.events["answer"]:
        is_new = get_update_key(answer) not in included_keys or answer["peer"] in lossy_peers
        last_round = history.get_last_round(answer["base_round"])
        is_too_old = history.get_commit_time(last_round) < answer["time"] + 1
        replacement_round = history.find_replacement_round(answer["base_round"])
        is_expired = "has replaced the model" in str(answer["message"]) and replacement_round < math.inf
        is_expired |= is_new and (is_too_old or _may_have_forgotten_keys(history, answer))
        if not (
            answer["code"] in (None, 202, 503)
            or (answer["code"] == 422 and (is_expired or answer["peer"] in removed))
            or (answer["code"] == 410 and answer["base_round"] + 1 < history.get_oldest_record())
        ):
            yield f"{get_update_key(answer)} got status {answer['code']}: {answer['message']}"


def check_monotonic(history: History) -> Iterator[str]:
    for peer, statuses in history.statuses.items():
        reports = [status for status in statuses if status["round"] is not None]
        for earlier, later in itertools.pairwise(reports):
            if later["round"] < earlier["round"]:
                yield f"{peer} went back to round {later['round']} at {history.format_time(later['time'])}"


def check_fencing(history: History) -> Iterator[str]:
    """A peer may be fenced only between a loss of its store and its next vote, and suspended only by a recovery."""
    for peer, statuses in history.statuses.items():
        loss_times = [event["time"] for event in history.events["disk_loss"] if event["peer"] == peer]
        voter_time = -math.inf
        for status in statuses:
            reason = status["fence_reason"]
            if not history.is_recovery_pending(voter_time, status["time"]):
                reason = reason or status.get("suspension_reason")
            if reason and not any(voter_time < time < status["time"] for time in loss_times):
                yield f"intact {peer} stops voting at {history.format_time(status['time'])}: {reason}"
                break
            if status["is_voter"] and status["state"] == "active":
                voter_time = status["time"]


def check_lock_out(history: History) -> Iterator[str]:
    for roster in history.events["roster"]:
        for peer in set(roster["removed"]) - set(roster["members"]):
            if any((status["round"] or 0) > roster["round"] for status in history.statuses[peer]):
                yield f"{peer} reported a round after its removal in round {roster['round']}"
            for key in (get_update_key(update) for update in history.included if update["peer"] == peer):
                if key in history.sends and history.sends[key]["time"] > roster["time"]:
                    yield f"{key} was sent after its peer's removal, and is included"
