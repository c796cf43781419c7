"""The training loop of a peer: wait for a round, fit, and submit the update."""

import asyncio
import contextlib
import functools
import logging
import math
from collections.abc import Callable, Mapping
from typing import Any

from hubfleet.errors import ConflictError, InvalidUpdateError, NotFoundError, PrunedError, UnavailableError
from hubfleet.ledger.record import parse_update_key
from hubfleet.peer.peer import Peer
from hubfleet.runtime.tasks import get_time, run_until_first
from hubfleet.training.fitting import Executor, LocalUpdate, TrainerError
from hubfleet.training.loader import BUILT_IN_FACTORIES, load_trainer, validate_trainer_spec
from hubfleet.training.process_executor import ProcessExecutor
from hubfleet.training.thread_executor import ThreadExecutor
from hubfleet.training.trainer import FitContext

MIN_RESTART_DELAY_SECONDS = 1.0
MAX_RESTART_DELAY_SECONDS = 60.0
SUPERVISION_INTERVAL_SECONDS = 1.0
MIN_RETRY_DELAY_SECONDS = 0.1
MAX_RETRY_DELAY_SECONDS = 5.0
SUBMIT_STALL_SECONDS = 30.0
"""A submission that has failed for this long is shown in the status, and may be abandoned for a newer round."""

_logger = logging.getLogger(__name__)


class TrainingRunner:
    """A failure of the trainer skips rounds and sets Peer.trainer_error. It never ends run()."""

    def __init__(
        self,
        peer: Peer,
        trainer_spec: str,
        name: str,
        site: str,
        settings: Mapping[str, Any],
        on_submit: Callable[[int], None] | None = None,
    ) -> None:
        """on_submit receives the base round of each update before it is submitted.

        Raises ConfigurationError for an invalid trainer_spec or settings.
        """
        validate_trainer_spec(trainer_spec)
        self._peer = peer
        self._trainer_spec = peer.trainer_version = trainer_spec
        self._name = name
        self._site = site
        self._on_submit = on_submit
        self._restart_delay = MIN_RESTART_DELAY_SECONDS
        self._restart_time = float("-inf")
        self._is_contributing = False
        self._executor_lock = asyncio.Lock()
        self._executor: Executor
        if trainer_spec in BUILT_IN_FACTORIES:
            create_trainer = functools.partial(load_trainer, trainer_spec, name, site, settings)
            self._executor = ThreadExecutor(create_trainer, peer.layout)
        else:
            self._executor = ProcessExecutor(
                trainer_spec, name, site, settings, peer.layout, self._find_start_context
            )

    def _create_context(self, base_round: int) -> FitContext:
        config, count = self._peer.get_config(base_round), self._peer.count_admin_rounds(base_round)
        return FitContext(base_round, self._name, self._site, config, *self._peer.get_partition(), count)

    def _find_start_context(self) -> FitContext | None:
        round_number = self._peer.get_status().round
        with contextlib.suppress(UnavailableError):
            return None if round_number is None else self._create_context(round_number)
        return None

    async def run(self) -> None:
        """Run until cancelled."""
        try:
            await run_until_first(self._supervise_trainer(), self._train_rounds())
        finally:
            await self._executor.stop()

    async def _supervise_trainer(self) -> None:
        """Start the trainer, and restart it between rounds, so that a failure while idle costs no round."""
        while True:
            async with self._executor_lock:
                try:
                    if get_time() >= self._restart_time:
                        await self._executor.start()
                        self._clear_error_in_pause()
                except TrainerError as error:
                    self._delay_restart(error)
            if (warning := self._executor.warning) and warning != self._peer.trainer_warning:
                _logger.warning("%s", warning)
            self._peer.trainer_warning = warning
            self._peer.trainer_version = f"{self._trainer_spec} {self._executor.version}".rstrip()
            await asyncio.sleep(SUPERVISION_INTERVAL_SECONDS)

    def _clear_error_in_pause(self) -> None:
        """No training can clear the error during a pause. A trainer that still fails sets it again after the resume."""
        if self._peer.trainer_error and not self._is_contributing and self._peer.get_status().is_paused:
            self._peer.trainer_error = None

    async def _train_rounds(self) -> None:
        base_round = -1
        while True:
            async with self._executor_lock:
                pass  # A start can take several rounds, so base_round is chosen after it.
            base_round = await self._peer.wait_for_training(base_round)
            self._is_contributing = True
            if not await self._contribute_update(base_round):
                self._peer.skip_round(base_round)
            self._is_contributing = False

    async def _contribute_update(self, base_round: int) -> bool:
        """Return whether an update for base_round was acknowledged."""
        try:
            async with self._executor_lock:
                if get_time() < self._restart_time:
                    return False
                record_hash = self._peer.find_record_hash(base_round)
                context = self._create_context(base_round)
                # No variable holds the model, so that the executor can release it before the trainer runs.
                update = await self._executor.fit(await self._peer.get_model(base_round), context)
            self._restart_delay = MIN_RESTART_DELAY_SECONDS
            if update and not await self._submit_update(base_round, update, record_hash):
                return False
        except TrainerError as error:
            self._delay_restart(error)
        except (ConflictError, InvalidUpdateError) as error:
            self._report_error(f"the update for base round {base_round} was refused: {error}")
        except (NotFoundError, PrunedError, UnavailableError) as error:
            self._report_error(f"base round {base_round} is not available: {error}")
        else:
            self._peer.trainer_error = None
            return update is not None
        return False

    async def _submit_update(self, base_round: int, update: LocalUpdate, record_hash: bytes | None) -> bool:
        """Return whether update was acknowledged. It is abandoned if it keeps failing while rounds commit."""
        if self._on_submit:
            self._on_submit(base_round)
        delay, stall_time, stall_round = MIN_RETRY_DELAY_SECONDS, math.inf, math.inf
        while True:
            round_number = self._peer.get_status().round
            try:
                await self._peer.submit_update(
                    base_round, update.sample_count, update.vector, update.metrics, record_hash
                )
                return True
            except UnavailableError as error:
                _logger.info("retrying the update in %.1f s: %s", delay, error)
                message = f"the update for base round {base_round} is not acknowledged: {error}"
            stall_time = min(stall_time, get_time() + SUBMIT_STALL_SECONDS)
            if get_time() >= stall_time:
                if message != self._peer.trainer_error:
                    self._report_error(message)
                if round_number is not None:
                    stall_round = min(stall_round, round_number)
                    if round_number > stall_round and not await self._is_stored(base_round):
                        return False
            await asyncio.sleep(delay)
            delay = min(2 * delay, MAX_RETRY_DELAY_SECONDS)

    async def _is_stored(self, base_round: int) -> bool:
        """Return whether the update only lacks its second copy, behind which a newer one would queue."""
        peer_id, _ = self._peer.get_partition()
        return (peer_id, base_round) in map(parse_update_key, await self._peer.list_held_updates())

    def _delay_restart(self, error: TrainerError) -> None:
        self._report_error(str(error))
        self._restart_time = get_time() + self._restart_delay
        self._restart_delay = min(2 * self._restart_delay, MAX_RESTART_DELAY_SECONDS)

    def _report_error(self, message: str) -> None:
        self._peer.trainer_error = message
        _logger.error("training failed: %s", message)
