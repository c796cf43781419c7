"""One HTTP client per peer: it watches the status, submits an update per round, and records both."""

import asyncio
import json
import math
import random
import time
import tomllib
from collections.abc import Callable, Coroutine
from pathlib import Path
from urllib.parse import quote, urljoin

import aiohttp
import numpy as np
import safetensors.numpy

from promise_check.dtypes import create_extra_delta
from promise_check.record import Recorder
from promise_check.running_variance import STATISTIC_NAME, create_statistic_delta
from promise_check.settings import Settings
from promise_check.workload import SAMPLE_COUNTS, Weights, compute_rms, create_delta, create_metrics

DOWN_STATUS = {
    "state": "down",
    "round": None,
    "model_hash": None,
    "is_voter": False,
    "fence_reason": None,
    "suspension_reason": None,
}
RETRY_CODES = (None, 503)
MAX_UNSETTLED_COUNT = 6  # Below the 8 deferred updates at which a 503 is documented.
REPETITION_SHARE = 0.05
STATUS_TIMEOUT = 10


async def wait_until(predicate: Callable[[], object], timeout: float) -> bool:
    deadline = time.monotonic() + timeout
    while not predicate():
        if time.monotonic() > deadline:
            return False
        await asyncio.sleep(0.05)
    return True


def _convert_status(status: dict) -> dict:
    """Release 0.3.0 has no `suspension_reason`, and reports the freeze of a recovery as a fence."""
    if "suspension_reason" not in status and (status["fence_reason"] or "").startswith("frozen"):
        return {**status, "fence_reason": None, "suspension_reason": status["fence_reason"]}
    return status


class Clients:
    def __init__(self, settings: Settings, recorder: Recorder, seed: int) -> None:
        self.settings, self.recorder, self.random = settings, recorder, random.Random(seed)
        self.session = aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0, keepalive_timeout=5))
        self.endpoints: dict[str, tuple[str, str]] = {}
        self.statuses: dict[str, dict] = {}
        self.trainer_peers: set[str] = set()
        self.lost_peers: set[str] = set()  # A recovery may abandon what these report.
        self.sends_base_record_hash = settings.has_recovery
        self.download_peers: set[str] = set()  # Their clients download each base round's model first.
        self.override_sample_count: Callable[[str, int], int | None] = lambda peer, base_round: None
        self.lateness: dict[str, int] = {}  # By peer: the rounds by which its updates' base rounds lag.
        self.training_times: dict[str, float] = {}  # By peer: the seconds before each submission.
        self.max_base_round = math.inf  # No update for a later base round is sent yet.
        self.statistics: dict[int, np.ndarray] = {}  # By round. Filled by the auditor.
        self.parameter_counts: dict[int, int] = {}  # By round. Filled by the auditor.
        self.replacement_round = 0  # The latest round of `model set`. Set by the auditor.
        self.latest_round = 0
        self.on_new_round: Callable[[dict], None] = lambda status: None
        self.base_rounds: dict[str, int] = {}  # By the id of each acknowledged update.
        self.rounds_by_id: dict[str, int] = {}  # Filled by the auditor.
        self.is_submitting = True
        self.tasks: list[asyncio.Task] = []
        self.submission_tasks: list[asyncio.Task] = []

    def start_task(self, coroutine: Coroutine) -> asyncio.Task:
        def record_failure(task: asyncio.Task) -> None:
            if not task.cancelled() and task.exception():
                self.recorder.append("error", message=f"{coroutine.__name__} raised {task.exception()!r}")

        self.tasks.append(asyncio.create_task(coroutine))
        self.tasks[-1].add_done_callback(record_failure)
        return self.tasks[-1]

    def connect_peer(self, peer_directory: Path) -> None:
        """Start the client of a peer, or reload the token of a replaced one."""
        peer = peer_directory.name
        address = tomllib.loads((peer_directory / "peer.toml").read_text())["api_address"]
        self.endpoints[peer] = address, (peer_directory / "api.token").read_text().strip()
        if peer not in self.statuses:
            self.statuses[peer] = DOWN_STATUS
            self.start_task(self._watch_status(peer))
            if peer not in self.trainer_peers:
                self.submission_tasks.append(self.start_task(self._submit_updates(peer)))

    async def stop_submitting(self) -> None:
        """Send no new update, and wait until each request in flight has its answer or its timeout."""
        self.is_submitting = False
        await asyncio.gather(*self.submission_tasks, return_exceptions=True)

    async def close(self) -> None:
        for task in self.tasks:
            task.cancel()
        await asyncio.gather(*self.tasks, return_exceptions=True)
        await self.session.close()

    async def send_request(
        self, peer: str, path: str, body: bytes | None = None, timeout: float = 60, token: str | None = None
    ) -> tuple:
        """Return the status code, or None without a response, and the decoded JSON or the bytes."""
        address, api_token = self.endpoints[peer]
        try:
            async with self.session.request(
                "GET" if body is None else "POST",
                urljoin(f"http://{address}/v1/", path),
                data=body,
                headers={"Authorization": f"Bearer {api_token if token is None else token}"},
                timeout=aiohttp.ClientTimeout(total=timeout),
            ) as response:
                content = await response.read()
                is_json = response.content_type == "application/json"
                return response.status, json.loads(content) if is_json else content
        except (aiohttp.ClientError, OSError) as error:
            return None, {"message": repr(error)}

    def get_round(self, peer: str) -> int:
        """Return the round that `peer` reports, or -1."""
        number = self.statuses[peer]["round"]
        return -1 if number is None else number

    def list_active_peers(self, min_round: int = 0) -> list[str]:
        return [
            peer
            for peer, status in self.statuses.items()
            if status["state"] == "active"
            and status["is_voter"]
            and self.get_round(peer) >= min_round
            and peer not in self.lost_peers
        ]

    def is_settled(self, update_id: str, as_of_round: int) -> bool:
        is_replaced = self.base_rounds[update_id] < self.replacement_round <= as_of_round
        return is_replaced or self.rounds_by_id.get(update_id, math.inf) <= as_of_round

    async def _watch_status(self, peer: str) -> None:
        interval = self.settings.poll_interval
        while True:
            previous = self.statuses[peer]
            query = (
                "" if previous is DOWN_STATUS else f"?min_round={self.get_round(peer) + 1}&wait={interval}"
            )
            code, body = await self.send_request(peer, f"status{query}", timeout=STATUS_TIMEOUT)
            status = self.statuses[peer] = _convert_status(body) if code == 200 else DOWN_STATUS
            if any(status.get(field) != previous.get(field) for field in DOWN_STATUS):
                kind = "lost_status" if peer in self.lost_peers else "status"
                self.recorder.append(kind, peer=peer, **{field: status.get(field) for field in DOWN_STATUS})
            if self.get_round(peer) > self.latest_round and peer not in self.lost_peers:
                self.latest_round = status["round"]
                self.on_new_round(status)
            if code != 200:
                await asyncio.sleep(interval)

    async def _submit_updates(self, peer: str) -> None:
        base_round, unsettled_ids = -1, []
        while True:
            await asyncio.sleep(self.random.uniform(0.1, 2) * self.settings.poll_interval)
            if not self.is_submitting:
                return
            number = self.get_round(peer)
            unsettled_ids = [
                update_id for update_id in unsettled_ids if not self.is_settled(update_id, number)
            ]
            number -= self.lateness.get(peer, 0)
            if not base_round < number <= self.max_base_round or len(unsettled_ids) >= MAX_UNSETTLED_COUNT:
                continue
            if self.settings.has_statistic and number not in self.statistics:
                continue
            if self.settings.has_controls and number not in self.parameter_counts:
                continue
            if peer in self.download_peers:
                code, _ = await self.send_request(peer, f"rounds/{number}/model")
                if code != 200:
                    continue
            record_hash = None
            if self.settings.has_recovery or self.settings.starts_on_old_release:
                code, body = await self.send_request(peer, f"rounds/{number}")
                if code != 200:
                    continue
                record_hash = body["record_hash"]
            await asyncio.sleep(self.training_times.get(peer, 0))
            if not self.is_submitting:
                return
            base_round = number
            sample_count = self.override_sample_count(peer, base_round) or self.random.choice(SAMPLE_COUNTS)
            key = {"peer": peer, "base_round": base_round, "sample_count": sample_count}
            self.recorder.append("send", **key, rms=self._measure_delta(key))
            while (answer := await self._post_update(key, record_hash))[
                "code"
            ] in RETRY_CODES and self.is_submitting:
                await asyncio.sleep(2 * self.settings.poll_interval)
                await wait_until(
                    lambda: self.statuses[peer] is not DOWN_STATUS or not self.is_submitting, 600
                )
            if answer["update_id"] in self.base_rounds:
                unsettled_ids.append(answer["update_id"])
                if self.random.random() < REPETITION_SHARE:
                    await self._post_update(key, record_hash)

    def _create_tensor_groups(self, key: dict) -> dict[str, Weights]:
        """Return the float32 deltas of an update, by the kind of tensor whose norm is limited."""
        parameter_count = self.parameter_counts.get(key["base_round"], self.settings.parameter_count)
        groups = {"parameters": create_delta(parameter_count, **key)}
        if self.settings.has_statistic:
            base = self.statistics[key["base_round"]]
            groups["statistics"] = {STATISTIC_NAME: create_statistic_delta(key, base)}
        return groups

    def _measure_delta(self, key: dict) -> dict[str, float]:
        return {kind: compute_rms(group.values()) for kind, group in self._create_tensor_groups(key).items()}

    async def _post_update(self, key: dict, record_hash: str | None) -> dict:
        start = time.monotonic()
        groups = self._create_tensor_groups(key)
        delta = groups["parameters"] | groups.get("statistics", {})
        delta |= {name: create_extra_delta(name, key) for name in self.settings.extra_tensors}
        path = f"updates?base_round={key['base_round']}&sample_count={key['sample_count']}"
        if self.sends_base_record_hash:
            path += f"&base_record_hash={record_hash}"
        if self.settings.is_observed:
            path += f"&metrics={quote(json.dumps(create_metrics(key['sample_count'])))}"
        code, body = await self.send_request(key["peer"], path, safetensors.numpy.save(delta))
        answer = {"code": code, "update_id": body.get("update_id"), "message": body.get("message")}
        kind = "lost_answer" if key["peer"] in self.lost_peers else "answer"
        self.recorder.append(kind, **key, **answer, duration=time.monotonic() - start)
        if code == 202 and kind == "answer":
            self.base_rounds[body["update_id"]] = key["base_round"]
        return answer
