"""Paces the archive's work on single rounds, so that it leaves the disk and the links to the current round."""

import math
from collections.abc import Awaitable, Callable
from dataclasses import dataclass

from hubfleet.context import PeerContext
from hubfleet.runtime.tasks import Signal, get_time

MAX_JOB_COUNT = 1024
"""Of jobs that are not urgent. The requester of a job that does not fit repeats its request."""
PAUSE_FACTOR = 2
"""A job that is not urgent is followed by a pause of this multiple of the time that it used its resource."""
EXPIRY_HEARTBEATS = 16
"""A job that nobody requests again expires after this time plus one round_period."""


@dataclass
class Job:
    source: int
    """A peer that may have the round."""
    is_urgent: bool
    verified_since: float
    """A verification that began at or after this time need not be repeated."""
    request_time: float
    may_use_working_space: bool = False
    copy_count: float = math.inf
    """The reachable copies of the round, if this is a repair."""


class PacedQueue:
    """Runs one job at a time: the urgent ones first, by copy_count, and otherwise by their first request."""

    def __init__(
        self,
        context: PeerContext,
        run_job: Callable[[int, Job], Awaitable[None]],
        get_max_busy_seconds: Callable[[Job], float] = lambda job: math.inf,
    ) -> None:
        """A job counts as busy for its duration, and at most for get_max_busy_seconds."""
        self.jobs: dict[int, Job] = {}
        """By round, including the running job."""
        self._context = context
        self._run_job = run_job
        self._get_max_busy_seconds = get_max_busy_seconds
        self._changed = Signal()

    def add_job(self, round_number: int, job: Job) -> None:
        if known := self.jobs.get(round_number):
            job.is_urgent |= known.is_urgent
            job.may_use_working_space |= known.may_use_working_space
            job.copy_count = min(job.copy_count, known.copy_count)
            job.verified_since = max(job.verified_since, known.verified_since)
        if known or len(self.jobs) < MAX_JOB_COUNT * (1 + job.is_urgent):
            self.jobs[round_number] = job
            self._changed.notify()

    async def run(self, finished: Signal) -> None:
        """finished is notified after each job."""
        resume_time = -math.inf
        while True:
            settings, start_time = self._context.settings, get_time()
            urgent_rounds = (number for number, job in self.jobs.items() if job.is_urgent)
            round_number = min(urgent_rounds, key=lambda number: self.jobs[number].copy_count, default=None)
            if round_number is None and start_time >= resume_time:
                round_number = next(iter(self.jobs), None)
            if round_number is None:
                await self._changed.wait(resume_time - start_time if self.jobs else math.inf)
                continue
            job = self.jobs[round_number]
            max_age = settings.round_period + EXPIRY_HEARTBEATS * settings.heartbeat_interval
            if start_time - job.request_time < max_age:
                await self._run_job(round_number, job)
                if not job.is_urgent:  # The duration includes any pause of this process, so it needs a bound.
                    busy_seconds = min(get_time() - start_time, self._get_max_busy_seconds(job))
                    resume_time = get_time() + min(PAUSE_FACTOR * busy_seconds, max_age)
            del self.jobs[round_number]
            finished.notify()
