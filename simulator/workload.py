"""A trainer on each host. Each update changes a coordinate of its own, so a repeat shows in the weights."""

import asyncio
import itertools
import math
from contextlib import suppress
from functools import partial

from hubfleet.errors import ConflictError, InvalidUpdateError, NotFoundError, PrunedError, UnavailableError
from simulator.checkers.p3_exactly_once import ExactlyOnceChecker
from simulator.checkers.remote_copies import RemoteCopyChecker
from simulator.deltas import create_delta
from simulator.fleet import Fleet
from simulator.history import Submission
from simulator.host import Host

MAX_SUBMIT_ATTEMPTS = 8


class Workload:
    def __init__(self, fleet: Fleet, checker: ExactlyOnceChecker) -> None:
        self.is_submitting = True
        """While False, every trainer skips every round."""
        self.faulty_host: Host | None = None
        """Its updates are by base round in turn 3e38, 1,000 times too large, and normal. Every second normal one
        has a sample_count that is a million times too large."""
        self.scale = 1.0
        """The magnitude of every host's updates."""
        self.waits_for_settlement = True
        """If False, a trainer starts on each new round although its last update is unsettled, as a Client loop does."""
        self.fixed_training_times: dict[Host, float] = {}
        """Replaces the random training time of a host, from its next training on."""
        self.submit_delays: dict[Host, float] = {}
        """Added once, after the current or next training of a host."""
        self.hosts_without_trainer: set[Host] = set()
        """From their next start on."""
        self._fleet = fleet
        self._checker = checker
        self._remote_copies = RemoteCopyChecker(fleet)
        self._rng = fleet.create_rng("workload")
        self._coordinates = itertools.cycle(range(fleet.config.coordinate_count))
        self._training_times = [
            fleet.config.training_time * self._rng.uniform(0.3, 1.7) for _ in fleet.all_hosts
        ]
        self.sample_counts = [1 + int(self._rng.lognormvariate(5.0, 1.5)) for _ in fleet.all_hosts]
        """The mean sample_count, by peer id."""
        self._unacknowledged: dict[Host, Submission] = {}
        fleet.start_callbacks.append(lambda host: host.loop.spawn_task(self._run_trainer(host), "trainer"))

    async def _run_trainer(self, host: Host) -> None:
        if host in self.hosts_without_trainer:
            return
        if not self._fleet.config.has_timed_training:
            host.peer.schedule.estimate_lead_seconds = lambda settings: math.inf  # type: ignore[method-assign]
        base_round = -1
        while True:
            if self.waits_for_settlement:
                base_round = await host.peer.wait_for_training(base_round)
            else:
                base_round = await host.peer.wait_for_round(base_round + 1)
            if (interrupted := self._unacknowledged.pop(host, None)) and self._rng.random() < 0.7:
                await self._submit_with_retries(host, interrupted)
            await asyncio.sleep(self._draw_training_time(host))
            if delay := self.submit_delays.pop(host, 0.0):
                await asyncio.sleep(delay)
            is_skipped = not self.is_submitting or self._draw_irregularity()
            is_stale = not is_skipped and base_round > 0 and self._draw_irregularity()
            if not is_skipped:
                update_base = max(0, base_round - self._rng.randint(1, 5)) if is_stale else base_round
                submission = self._choose_submission(host, update_base)
                await self._submit_with_retries(host, submission)
                if self._draw_irregularity():
                    repeat = partial(self._start_submit, host, submission)
                    host.loop.call_later(
                        self._rng.uniform(0, 4 * self._fleet.settings.collect_timeout), repeat
                    )
            if is_skipped or is_stale:
                host.peer.skip_round(base_round)

    def _draw_irregularity(self) -> bool:
        return self.is_submitting and self._rng.random() < self._fleet.config.irregular_update_probability

    def _draw_training_time(self, host: Host) -> float:
        if host in self.fixed_training_times:
            return self.fixed_training_times[host]
        if self._draw_irregularity() and self._rng.random() < 0.3:
            return self._fleet.settings.collect_timeout * self._rng.uniform(0.8, 2.5)
        return self._training_times[host.id] * self._rng.uniform(0.7, 1.3)

    def _choose_submission(self, host: Host, base_round: int) -> Submission:
        """A trainer that trains on a base round again produces either the same update or another one."""
        submissions = self._fleet.history.submissions.setdefault((host.name, base_round), [])
        record_hash = host.peer.find_record_hash(base_round)
        if submissions and self._rng.random() < 0.5 and submissions[-1].base_record_hash == record_hash:
            return submissions[-1]
        if submissions:
            sample_count = submissions[-1].sample_count + 1
        else:
            sample_count = self._rng.randint(1, 2 * self.sample_counts[host.id])
        value = self._rng.choice((-1, 1)) * self._rng.randint(8, 16) / 8 * self.scale
        submission = Submission(
            host.name, base_round, sample_count, next(self._coordinates), value, self._fleet.now, record_hash
        )
        if host is self.faulty_host and base_round % 3 < 2:
            # Without another peer's update in an earlier round, there is nothing to be 1,000 times larger than.
            has_reference = any(peer != host.name for peer in self._checker.list_included_peers(base_round))
            submission.value = 1000 * value if base_round % 3 and has_reference else 3e38
            submission.is_absurd = True
        elif host is self.faulty_host and base_round % 6 == 5 and not submissions:
            submission.sample_count *= 10**6
        submissions.append(submission)
        return submissions[-1]

    def _start_submit(self, host: Host, submission: Submission) -> None:
        if self.is_submitting:
            host.loop.spawn_task(self._submit_once(host, submission), "repeated submit_update")

    async def _submit_with_retries(self, host: Host, submission: Submission) -> None:
        self._unacknowledged[host] = submission
        for _ in range(MAX_SUBMIT_ATTEMPTS):
            if await self._submit_once(host, submission):
                del self._unacknowledged[host]
                return
            await asyncio.sleep(self._fleet.settings.heartbeat_interval * self._rng.uniform(0.2, 2.0))

    async def _submit_once(self, host: Host, submission: Submission) -> bool:
        """Return False if the outcome is unknown."""
        vector = create_delta(self._fleet.config, submission)
        size = (
            host.ledger.find_model_format(self._fleet.genesis, submission.base_round)
            .create_layout()
            .vector_size
        )
        try:
            update_id = await self._call_peer(host, submission, vector.tobytes().ljust(size, b"\0"))
        except UnavailableError:
            return False
        except (ConflictError, InvalidUpdateError, PrunedError) as error:
            self._checker.check_refusal(host, submission, error, await self._find_decided_round(host))
        else:
            self._remote_copies.check_acknowledgement(host, submission.base_round, update_id)
            self._checker.check_acknowledgement(submission, update_id, await self._find_decided_round(host))
        return True

    async def _call_peer(self, host: Host, submission: Submission, vector: bytes) -> str:
        """Submit vector, and record the precisions with which host may encode it."""
        if not submission.owner_precisions:
            hosts = (item for item in self._fleet.all_hosts if item.was_enrolled)
            submission.min_ledger_round = min(item.reported_round for item in hosts)
        context = host.peer.components.context
        submission.owner_precisions.add(context.settings.is_compact)
        try:
            return await host.peer.submit_update(
                submission.base_round,
                submission.sample_count,
                vector,
                {"loss": abs(submission.value)},
                submission.base_record_hash,
            )
        finally:
            submission.owner_precisions.add(context.settings.is_compact)

    async def _find_decided_round(self, host: Host) -> int:
        """A peer can know that a round is committed before any peer has stored and reported the commit."""
        round_number = self._fleet.history.latest_round
        with suppress(NotFoundError, UnavailableError):
            while True:
                round_number = (await host.peer.get_round(round_number + 1)).round
        return round_number
