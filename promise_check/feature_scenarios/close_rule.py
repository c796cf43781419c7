"""When a round of 20 or more peers closes (docs/concepts.md), with stragglers and lost hubs."""

import asyncio

from promise_check import faults
from promise_check.fleet import Fleet
from promise_check.scenarios import OUTAGES, extend_sample, hold_and_heal

TRAINING_TIME = 15
"""Seconds. It is above the manual's "few seconds", and half of the collect timeout."""
OBSERVED_ROUND_COUNT = 2


async def list_omitted_peers(fleet: Fleet, training_times: dict[str, float]) -> list[list[str]]:
    """Return, for each of a few rounds under `training_times`, the members without an update for its parent."""
    fleet.clients.training_times = training_times
    first_round, omitted_peers = fleet.clients.latest_round + 3, []
    for number in range(first_round, first_round + OBSERVED_ROUND_COUNT):
        async with asyncio.timeout(3 * fleet.settings.commit_gap_limit):
            updates = (await fleet.auditor.fetch_round(number))["updates"]
        peers = [update["peer"] for update in updates if update["base_round"] == number - 1]
        omitted_peers.append(fleet.list_other_members(peers))
    return omitted_peers


async def run_stragglers(fleet: Fleet) -> None:
    """One of 21 peers is under 5% of them, and three are not."""
    stragglers = extend_sample(fleet, [], 3)
    omitted_peers = await list_omitted_peers(fleet, {stragglers[0]: TRAINING_TIME})
    fleet.record_value("omitted with one straggler", [stragglers[:1]] * OBSERVED_ROUND_COUNT, omitted_peers)
    await fleet.wait_for_progress()
    omitted_peers = await list_omitted_peers(fleet, dict.fromkeys(stragglers, TRAINING_TIME))
    fleet.record_value(
        f"at most one of three stragglers is omitted ({omitted_peers})",
        True,
        max(map(len, omitted_peers)) <= 1,
    )
    for index, apply_outage in enumerate(fleet.random.sample(OUTAGES, len(OUTAGES))):
        fleet.clients.training_times = dict.fromkeys(stragglers[: 1 + index], TRAINING_TIME / 2)
        status = await faults.find_role(fleet, "coordinator", len(fleet.members) // 2)
        await apply_outage(fleet, status["hubs"] if index % 2 else [status["peer"]])
        await hold_and_heal(fleet, 0)
    fleet.clients.training_times = {}
