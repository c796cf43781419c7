"""Mistaken counts, growing minorities, late statistics, new learning rates and zeros (docs/training.md)."""

import asyncio
from functools import partial

from promise_check import faults
from promise_check.clients import wait_until
from promise_check.feature_scenarios.updates import observe_limited_peers
from promise_check.fleet import Fleet
from promise_check.scenarios import OUTAGES, extend_sample, get_minority_size, hold_and_heal
from promise_check.workload import (
    EXPONENTS,
    OVERSIZED_STATISTIC_SAMPLE_COUNT,
    SAMPLE_COUNTS_BY_SCALE,
    encode_exponent,
)

FIRST_EXPONENT = -10
PHASE_ROUND_COUNT = 6
ORDINARY_SAMPLE_COUNTS = range(1536, 3900)  # Below 100 times the count of a zero update.


class OddTraining:
    """Chooses each client's `sample_count`, and with it the scale of its delta. Each `set_*` begins a phase."""

    def __init__(self, fleet: Fleet) -> None:
        self.fleet, self.clients, self.random = fleet, fleet.clients, fleet.clients.random
        self.exponent = FIRST_EXPONENT  # Of the ordinary updates: the learning rate.
        self.set_ordinary()
        self.clients.override_sample_count = self._choose_sample_count

    def _create_sample_count(self, count_factor: int = 1, exponent_offset: int = 0) -> int:
        exponent = min(EXPONENTS[-1], self.exponent + exponent_offset)
        return encode_exponent(self.random.choice(ORDINARY_SAMPLE_COUNTS) * count_factor, exponent)

    def _choose_sample_count(self, peer: str, base_round: int) -> int:
        return self.overrides[peer](base_round) if peer in self.overrides else self._create_sample_count()

    def _sample_peers(self, max_count: int) -> list[str]:
        return self.random.sample(self.fleet.members, self.random.randint(1, max_count))

    def _sample_minority(self) -> list[str]:
        return self._sample_peers(get_minority_size(self.fleet))

    def set_ordinary(self) -> None:
        self.overrides, self.clients.lateness = {}, {}

    def set_mistaken_counts(self, peers: list[str] | None = None, factors=(30, 100, 784, 500_000)) -> None:
        for peer in peers or self._sample_minority():
            factor = self.random.choice(factors)
            self.overrides[peer] = lambda _, factor=factor: self._create_sample_count(factor)

    def set_growing_minority(self, peers: list[str] | None = None, exponent_step: int = 2) -> None:
        first_round = self.clients.latest_round
        for peer in peers or self._sample_minority():
            self.overrides[peer] = lambda base_round: self._create_sample_count(
                exponent_offset=exponent_step * max(0, base_round - first_round)
            )

    def set_random_mistakes(self) -> None:
        for peer in self._sample_minority():
            self.overrides[peer] = lambda _: self._create_sample_count(
                self.random.choice((1, 1, 50, 784)), self.random.choice((0, 3, 4, 5, 8, 30, 60))
            )

    def set_oversized_statistic(self) -> None:
        self.overrides[self.random.choice(self.fleet.members)] = lambda _: OVERSIZED_STATISTIC_SAMPLE_COUNT

    def set_zeros(self) -> None:
        for peer in self._sample_peers(len(self.fleet.members)):
            self.overrides[peer] = lambda _: SAMPLE_COUNTS_BY_SCALE[0]

    def set_late_peers(self, peers: list[str] | None = None) -> None:
        peers = peers or self._sample_peers(len(self.fleet.members) - 1)
        self.clients.lateness = {peer: self.random.randint(1, 3) for peer in peers}

    def set_learning_rate(self) -> None:
        self.exponent = self.random.randint(EXPONENTS[0], 0)

    async def wait_for_phase(self) -> None:
        number = self.clients.latest_round + PHASE_ROUND_COUNT
        await wait_until(lambda: self.clients.latest_round >= number, 120)

    async def run_random_phases(self) -> None:
        """Combine two random oddities at a time, until cancelled."""
        setters = [
            self.set_mistaken_counts,
            self.set_growing_minority,
            self.set_random_mistakes,
            self.set_oversized_statistic,
            self.set_zeros,
            self.set_late_peers,
            self.set_learning_rate,
        ]
        while True:
            await self.wait_for_phase()
            self.set_ordinary()
            for set_phase in self.random.sample(setters, 2):
                set_phase()


async def start_odd_training(fleet: Fleet) -> OddTraining:
    """Start the fleet with small updates, so that a higher learning rate exceeds the peak."""
    training = OddTraining(fleet)
    fleet.start_peers(fleet.members)
    await fleet.wait_for_progress()
    return training


async def run_each_oddity(fleet: Fleet) -> None:
    """Each oddity continues through the outage of a hub. `status` names exactly the limited peers."""
    training = await start_odd_training(fleet)
    minority = extend_sample(fleet, [], get_minority_size(fleet))
    phases = [
        (partial(training.set_mistaken_counts, minority[:2], factors=(784, 500_000)), minority[:2], []),
        (partial(training.set_growing_minority, minority, exponent_step=1), [], minority),
        (partial(training.set_late_peers, fleet.list_site_members("s1")), [], []),
        (partial(training.set_late_peers, fleet.members), [], []),
        (training.set_zeros, [], []),
        (partial(setattr, training, "exponent", 0), [], []),
    ]
    for set_phase, capped_peers, clipped_peers in phases:
        with fleet.change_conditions("change the training"):
            training.set_ordinary()
            set_phase()
        await training.wait_for_phase()
        await observe_limited_peers(fleet, capped_peers, clipped_peers)
        await fleet.random.choice(OUTAGES)(fleet, [(await faults.find_role(fleet, "hub"))["peer"]])
        await hold_and_heal(fleet, 0)
        training.set_ordinary()
        await fleet.wait_for_progress()


async def run_with_odd_training(fleet: Fleet, run_steps) -> None:
    training = await start_odd_training(fleet)
    async with asyncio.TaskGroup() as group:
        phases = group.create_task(training.run_random_phases())
        await run_steps(fleet)
        phases.cancel()
