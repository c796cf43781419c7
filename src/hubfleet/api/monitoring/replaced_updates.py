"""Counts the updates that `model set` has rejected. No record lists them, so the members are asked."""

import asyncio
from dataclasses import dataclass

from hubfleet.components import PeerComponents
from hubfleet.ledger.record import UpdateKey
from hubfleet.runtime.tasks import get_time

MIN_SURVEY_INTERVAL_SECONDS = 30.0


@dataclass(frozen=True)
class _Survey:
    task: asyncio.Task[object]
    start_time: float
    first_start_time: float
    """Of all surveys about the same replacement."""


class ReplacedUpdateSurveys:
    """The keys only grow: a member may return later, or submit an update for the replaced model later."""

    def __init__(self, components: PeerComponents) -> None:
        self._components = components
        self.keys: dict[int, set[UpdateKey]] = {}
        """By the round of their replacement."""
        self._surveys: dict[int, _Survey] = {}

    def start_surveys(self, rounds: range, has_backoff: bool) -> None:
        """Ask about each replacement in rounds. With has_backoff, which a dashboard needs, the interval doubles."""
        context, now = self._components.context, get_time()
        if not context.messenger.is_started:  # No reply could arrive, and the next survey would be late.
            return
        for number in filter(rounds.__contains__, context.roster.replacement_rounds):
            if latest := self._surveys.get(number):
                backoff = latest.start_time - latest.first_start_time if has_backoff else 0.0
                if not latest.task.done() or now < latest.start_time + max(
                    MIN_SURVEY_INTERVAL_SECONDS, backoff
                ):
                    continue
            on_key = self.keys.setdefault(number, set()).add
            task = context.tasks.spawn(self._components.expiry_log.fetch_replaced_updates(number, on_key))
            self._surveys[number] = _Survey(task, now, latest.first_start_time if latest else now)

    async def refresh_keys(self, rounds: range) -> None:
        """Wait for at most request_timeout, since a survey of a large fleet in an outage takes minutes."""
        self.start_surveys(rounds, has_backoff=False)
        if tasks := [survey.task for number, survey in self._surveys.items() if number in rounds]:
            await asyncio.wait(tasks, timeout=self._components.context.settings.request_timeout)
