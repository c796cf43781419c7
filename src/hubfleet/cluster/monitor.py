"""Follows a running fleet through the HTTP API, with one long poll per peer and round."""

import asyncio
from typing import Protocol

import aiohttp
import msgspec

from hubfleet.api.client.client import Client
from hubfleet.api.monitoring.diagnosis import is_locked_out
from hubfleet.api.schema import Status
from hubfleet.cluster.processes import ProcessGroup
from hubfleet.errors import HubfleetError, NotFoundError, PrunedError, UnavailableError
from hubfleet.provisioning.peer_directory import PeerDirectory
from hubfleet.runtime.tasks import Signal, run_concurrently, run_until_first
from hubfleet.views import RoundView

_MAX_LONG_POLL_SECONDS = 20
_IDLE_REQUESTS_PER_SECOND = 20
_RETRY_DELAY_SECONDS = 0.25
_TRAINER_FAILURE_TIMEOUT_SECONDS = 10.0
_QUORUM_LOSS_TIMEOUT_SECONDS = 30.0


class FleetListener(Protocol):
    def on_progress(self, round_number: int, holder_count: int, running_count: int) -> None:
        """holder_count of running_count peers hold round_number, the next round to be reported."""

    def on_round(self, view: RoundView) -> None:
        """Every running peer holds this round. Rounds are reported in order, and only a pruned one is left out."""

    def on_warning(self, message: str) -> None: ...


class FleetMonitor:
    def __init__(self, group: ProcessGroup, listener: FleetListener) -> None:
        self._group = group
        self._quorum_size = 0
        """From the latest status."""
        self._active_names: set[str] = set()
        """The running peers whose latest status has the state active."""
        self._listener = listener
        self._held_rounds = dict.fromkeys(group.peer_directories, -1)
        """The round of each running peer, or -1 before it reports one."""
        self._first_active_round: int | None = None
        self._model_hashes: dict[int, str] = {}
        self._reported_trainer_errors: set[str] = set()
        self._trainer_errors: dict[str, str] = {}
        """The present failure of each running peer's trainer."""
        self._changed = Signal()

    async def run(self, start_round: int | None, round_count: int | None) -> None:
        """Report round_count rounds after start_round, or without end if round_count is None.

        A start_round of None stands for the round that the fleet resumes from. Raises HubfleetError once
        too few peers run to form a quorum, if two peers report different models for one round, or if a round
        would wait for its collect timeout because every trainer has failed.
        """
        connector = aiohttp.TCPConnector(limit=0)
        timeout = aiohttp.ClientTimeout(total=3 * _MAX_LONG_POLL_SECONDS)
        async with aiohttp.ClientSession(connector=connector, timeout=timeout) as session:
            followers = [self._follow_peer(session, name) for name in self._group.peer_directories]
            await run_until_first(
                run_concurrently(followers),
                self._report_rounds(start_round, round_count),
                self._watch_trainers(),
                self._watch_quorum(),
            )

    async def _report_rounds(self, start_round: int | None, round_count: int | None) -> None:
        if start_round is None:
            await self._changed.wait_until(lambda: self._first_active_round is not None)
            start_round = self._first_active_round or 0
        round_number = start_round + 1
        while round_count is None or round_number <= start_round + round_count:
            running_count = len(self._held_rounds)
            holder_count = sum(held >= round_number for held in self._held_rounds.values())
            self._listener.on_progress(round_number, holder_count, running_count)
            if holder_count < running_count:
                await self._changed.wait()
                continue
            try:
                view = await self._fetch_round(round_number)
            except PrunedError:
                self._listener.on_warning(f"round {round_number} was pruned before it could be reported")
            else:
                for rejection in view.rejected:
                    self._listener.on_warning(
                        f"update {rejection.update_id} was rejected: {rejection.reason}"
                    )
                self._listener.on_round(view)
            self._model_hashes.pop(round_number - 1, None)
            round_number += 1

    async def _watch_quorum(self) -> None:
        """Peers that were added or restarted by hand run outside the group, and may complete the quorum."""

        def may_have_quorum() -> bool:
            return len(self._held_rounds) >= self._quorum_size or bool(self._active_names)

        while await self._changed.wait_until(may_have_quorum, _QUORUM_LOSS_TIMEOUT_SECONDS):
            await self._changed.wait_until(lambda: not may_have_quorum())
        raise UnavailableError(
            f"fewer than {self._quorum_size} peers, the quorum, run: the {len(self._held_rounds)} "
            f"of this launcher have heard no quorum for {_QUORUM_LOSS_TIMEOUT_SECONDS:g} s"
        )

    async def _watch_trainers(self) -> None:
        def have_all_failed() -> bool:
            return len(self._trainer_errors) == len(self._held_rounds)

        async def wait_for_progress(round_number: int) -> bool:
            return await self._changed.wait_until(
                lambda: not have_all_failed() or max(self._held_rounds.values()) > round_number,
                _TRAINER_FAILURE_TIMEOUT_SECONDS,
            )

        await self._changed.wait_until(have_all_failed)
        while await wait_for_progress(max(self._held_rounds.values())):
            await self._changed.wait_until(have_all_failed)
        name, error = min(self._trainer_errors.items())
        raise HubfleetError(f"the trainer failed on all {len(self._held_rounds)} peers; on {name}: {error}")

    async def _fetch_round(self, round_number: int) -> RoundView:
        peer_index = round_number
        while True:
            names = list(self._held_rounds)
            client = Client.from_peer_directory(
                self._group.peer_directories[names[peer_index % len(names)]], _MAX_LONG_POLL_SECONDS
            )
            try:
                return await asyncio.to_thread(client.get_round, round_number)
            except (NotFoundError, UnavailableError):
                peer_index += 1
                await asyncio.sleep(_RETRY_DELAY_SECONDS)

    async def _follow_peer(self, session: aiohttp.ClientSession, name: str) -> None:
        url = f"http://{PeerDirectory(self._group.peer_directories[name]).config.api_address}/v1/status"
        # A trainer error is seen only when a long poll ends, so a small fleet has short ones.
        wait_seconds = min(_MAX_LONG_POLL_SECONDS, 1 + len(self._held_rounds) // _IDLE_REQUESTS_PER_SECOND)
        while self._group.is_running(name):
            query = {"min_round": self._held_rounds[name] + 1, "wait": wait_seconds}
            try:
                async with session.get(url, params=query, raise_for_status=True) as response:
                    status = msgspec.json.decode(await response.read(), type=Status)
            except (aiohttp.ClientError, TimeoutError, msgspec.DecodeError):
                await asyncio.sleep(_RETRY_DELAY_SECONDS)
            else:
                self._record_status(name, status)
                if is_locked_out(status):
                    # The peer keeps running without further rounds.
                    self._listener.on_warning(f"peer {name} is locked out, so no round waits for it")
                    self._remove_peer(name)
                    return
        description = self._group.describe_exit(name)
        if len(self._held_rounds) == 1:
            raise UnavailableError(f"{description}; no peer of this launcher runs")
        self._listener.on_warning(description)
        self._remove_peer(name)

    def _record_status(self, name: str, status: Status) -> None:
        self._quorum_size = status.quorum_size
        self._active_names.discard(name)
        if status.state == "active":
            self._active_names.add(name)
        if status.trainer_error and status.trainer_error not in self._reported_trainer_errors:
            self._reported_trainer_errors.add(status.trainer_error)
            self._listener.on_warning(f"the trainer of peer {name} failed: {status.trainer_error}")
        self._trainer_errors.pop(name, None)
        if status.trainer_error:
            self._trainer_errors[name] = status.trainer_error
        if status.round is None or status.model_hash is None:
            self._changed.notify()
            return
        expected_hash = self._model_hashes.setdefault(status.round, status.model_hash)
        if status.model_hash != expected_hash:
            raise HubfleetError(
                f"peer {name} reports model {status.model_hash} for round {status.round}, "
                f"but another peer reports {expected_hash}"
            )
        if self._first_active_round is None and status.state == "active":
            self._first_active_round = status.round
        self._held_rounds[name] = status.round
        self._changed.notify()

    def _remove_peer(self, name: str) -> None:
        if len(self._held_rounds) == 1:
            raise UnavailableError("no peer of this launcher is still a member")
        self._trainer_errors.pop(name, None)
        self._active_names.discard(name)
        del self._held_rounds[name]
        self._changed.notify()
