"""Reads back what the fleet committed: records, models, update states and the archive."""

import asyncio
import hashlib
import time
from collections import defaultdict

from promise_check.clients import RETRY_CODES, Clients, wait_until
from promise_check.dtypes import INITIAL_TENSORS, list_tensor_errors, load_weights, measure_rounding
from promise_check.record import get_update_key, is_unchanged
from promise_check.rounding import RoundingSeries, compute_rms, list_block_violations
from promise_check.running_variance import STATISTIC_NAME, list_statistic_errors
from promise_check.workload import (
    Weights,
    apply_server_step,
    compute_changes,
    compute_formula_error,
    create_delta,
    create_initial_weights,
    hash_weights,
)

RECORD_SOURCE_COUNT = 3
FLOAT32_ERROR = 2**-23
FINAL_STATE_SAMPLE_SIZE = 3000
AUDIT_TIMEOUT = 60
AUDIT_CONCURRENCY = 32


def _add_limit_fields(update: dict) -> dict:
    """Release 0.2.4 neither caps nor clips, and lists neither field."""
    return {"capped_sample_count": update["sample_count"], "clip_factor": 1.0, **update}


class Auditor:
    def __init__(self, clients: Clients) -> None:
        self.clients, self.recorder, self.random = clients, clients.recorder, clients.random
        self.verified_round = -1
        self.unchanged_rounds: set[int] = set()
        self.included_base_rounds: dict[str, int] = {}  # The highest of each peer.
        self._rounding_series: dict[str, RoundingSeries] = defaultdict(RoundingSeries)
        clients.start_task(self._follow_ledger())
        self.sampler = clients.start_task(self._sample_update_states())

    async def fetch_round(self, number: int, suffix: str = ""):
        """Return a round's record or model from a random peer that holds it or a later round."""
        timeout = 20 if self.clients.settings.is_large else 5
        while True:
            if peers := self.clients.list_active_peers(number):
                path = f"rounds/{number}{suffix}"
                code, body = await self.clients.send_request(self.random.choice(peers), path, timeout=timeout)
                if code == 200:
                    if not suffix and self.clients.settings.starts_on_old_release:
                        body["updates"] = list(map(_add_limit_fields, body["updates"]))
                    return body
            await asyncio.sleep(0.05)

    async def _follow_ledger(self) -> None:
        settings, trainer_peers = self.clients.settings, self.clients.trainer_peers
        models = {-1: create_initial_weights(settings.parameter_count)}
        extra_tensors, model_hash = INITIAL_TENSORS, None
        while True:
            number = self.verified_round + 1
            content = await self.fetch_round(number, "/model")
            records = await asyncio.gather(*(self.fetch_round(number) for _ in range(RECORD_SOURCE_COUNT)))
            models[number] = load_weights(content)
            previous_tensors = extra_tensors
            extra_tensors = {name: models[number].pop(name) for name in settings.extra_tensors}
            statistics, statistic_errors = self.clients.statistics, []
            if settings.has_statistic:
                statistics[number] = models[number].pop(STATISTIC_NAME)
                statistic_errors = list_statistic_errors(records[0], statistics)
            self.clients.parameter_counts[number] = sum(tensor.size for tensor in models[number].values())
            changes = {}  # `replacements` checks the hash of a replaced model.
            if not records[0].get("is_replaced"):
                means = await asyncio.to_thread(compute_changes, records[0], models, trainer_peers)
                changes = apply_server_step(records[0], models, means)
            else:
                self.clients.replacement_round = number
                self._rounding_series.clear()
            rounding_fields = await asyncio.to_thread(
                self._check_rounded_tensors, records[0], models, changes
            )
            for record in records:
                self.recorder.append("round", **record)
            self.recorder.append(
                "model",
                round=number,
                model_hash=hashlib.sha256(content).hexdigest(),
                weights_hash=hash_weights(models[number]),
                formula_error=compute_formula_error(records[0], models, changes),
                **rounding_fields,
                tensor_errors=list_tensor_errors(records[0], previous_tensors, extra_tensors),
                rounding=measure_rounding(records[0], previous_tensors, extra_tensors),
                statistic_errors=statistic_errors,
            )
            for update in records[0]["updates"]:
                self.clients.rounds_by_id[update["update_id"]] = number
                previous = self.included_base_rounds.get(update["peer"], -1)
                self.included_base_rounds[update["peer"]] = max(previous, update["base_round"])
            for rejection in records[0]["rejected"]:
                if rejection["reason"].startswith("outlier"):
                    self.clients.rounds_by_id[rejection["update_id"]] = number
            if not trainer_peers and not settings.has_controls:
                del models[number - 1]
            if is_unchanged(records[0], model_hash):
                self.unchanged_rounds.add(number)
            self.verified_round, model_hash = number, records[0]["model_hash"]

    def _check_rounded_tensors(self, record: dict, models: dict[int, Weights], changes: Weights) -> dict:
        """Return the fields of a `model` event. Only a tensor of `changes` is large enough to be rounded."""
        violations, ratios = [], []
        for name, bound in record.get("error_bounds", {}).items():
            if name not in changes:
                violations.append(f"{name} is rounded")
                continue
            expected = models[record["round"] - 1][name] + changes[name]
            errors, dtype_error = (
                models[record["round"]][name] - expected,
                FLOAT32_ERROR * compute_rms(expected),
            )
            messages = self._rounding_series[name].list_violations(errors, changes[name], bound, dtype_error)
            if self.clients.settings.checks_blocks:
                count = self.clients.parameter_counts[record["round"]]
                deltas = {
                    update["update_id"]: create_delta(count, *get_update_key(update))[name]
                    for update in record["updates"]
                }
                messages += list_block_violations(errors, deltas, bound)
            violations += [f"{name} {message}" for message in messages]
            ratios.append(bound / (compute_rms(changes[name]) or 1))
        return {"rounding_violations": violations, "bound_over_change": max(ratios, default=0)}

    async def _query_update_state(self, peer: str, update_id: str, timeout: float) -> bool:
        code, body = await self.clients.send_request(peer, f"updates/{update_id}", timeout=timeout)
        if code not in RETRY_CODES:
            self.recorder.append("update_state", peer=peer, update_id=update_id, code=code, body=body)
        return code not in RETRY_CODES

    async def _sample_update_states(self) -> None:
        """Ask any peer, faulty ones included, about recent updates."""
        while True:
            await asyncio.sleep(0.1)
            peers = [peer for peer in self.clients.statuses if peer not in self.clients.lost_peers]
            if recent_ids := list(self.clients.base_rounds)[-5 * len(peers) :]:
                await self._query_update_state(self.random.choice(peers), self.random.choice(recent_ids), 1)

    async def _audit_update(self, peers: list[str], update_id: str, deadline: float) -> None:
        while not await self._query_update_state(self.random.choice(peers), update_id, 30):
            if time.monotonic() > deadline:
                self.recorder.append("error", message=f"no peer reports the state of {update_id}")
                return
            await asyncio.sleep(1)

    async def _audit_round(self, peers: list[str], number: int, deadline: float) -> None:
        candidates = peers
        while True:
            peer = self.random.choice(candidates)
            # The holders come first, because fetching the model could add a copy.
            holders = (await self.clients.send_request(peer, f"rounds/{number}/holders"))[1].get(
                "holders", []
            )
            code, content = await self.clients.send_request(peer, f"rounds/{number}/model")
            if (
                code not in (*RETRY_CODES, 200)
                or (code == 200 and len(holders) >= min(5, self.clients.statuses[peer].get("peer_count", 5)))
                # One request to a slow peer can last until the deadline, so another peer is always asked.
                or (time.monotonic() > deadline and (code is not None or candidates is not peers))
            ):
                break
            # A slow link cannot carry all the models that a random choice asks of it before the deadline.
            candidates = [other for other in peers if other != peer] or peers
            await asyncio.sleep(2)
        model_hash = hashlib.sha256(content).hexdigest() if code == 200 else None
        self.recorder.append("archive", round=number, code=code, model_hash=model_hash, holders=holders)

    async def finish_run(self) -> None:
        """End the load, wait for the updates to settle, and audit the updates and every round."""
        clients = self.clients
        self.recorder.append("load_end")
        self.sampler.cancel()
        await clients.stop_submitting()
        last_round = clients.latest_round
        await wait_until(lambda: self.verified_round >= last_round + 2, 2 * AUDIT_TIMEOUT)
        await wait_until(
            lambda: all(
                clients.is_settled(update_id, self.verified_round) for update_id in clients.base_rounds
            ),
            AUDIT_TIMEOUT,
        )
        update_ids = list(clients.base_rounds)
        sample = set(self.random.sample(update_ids, min(len(update_ids), FINAL_STATE_SAMPLE_SIZE)))
        sample |= clients.base_rounds.keys() - clients.rounds_by_id.keys()
        peers = clients.list_active_peers(last_round) or list(clients.statuses)
        deadline = time.monotonic() + AUDIT_TIMEOUT
        audits = [self._audit_round(peers, number, deadline) for number in range(last_round + 1)]
        audits += [self._audit_update(peers, update_id, deadline) for update_id in sample]

        async def run_audits() -> None:
            while audits:
                await audits.pop()

        await asyncio.gather(*(run_audits() for _ in range(AUDIT_CONCURRENCY)))
        await wait_until(lambda: self.verified_round >= clients.latest_round, AUDIT_TIMEOUT)
        await clients.close()
