"""Hubs that fail while other peers depend on the chunks that they hold (docs/internals.md)."""

import asyncio
from collections.abc import Awaitable, Callable
from functools import partial

from promise_check import faults
from promise_check.clients import wait_until
from promise_check.fleet import Fleet, ScenarioError, require_condition
from promise_check.scenarios import MAX_ATTEMPT_COUNT, OUTAGES, hold_and_heal
from promise_check.settings import compute_quorum_size

DISSEMINATION_RATE_KBIT = 16_000
SLOW_SITE_RATE_KBIT = 1000
MIN_UPLOAD_DURATION = 3
TRIGGER_TIMEOUT = 120


async def repeat_until_effective(fleet: Fleet, apply_fault: Callable[[], Awaitable[bool]]) -> None:
    """`apply_fault` returns whether its fault preceded the end of the transfer that it was aimed at."""
    for _ in range(MAX_ATTEMPT_COUNT):
        is_effective = await apply_fault()
        await hold_and_heal(fleet, 5)
        if is_effective:
            return
    raise ScenarioError(f"the fault missed the transfer {MAX_ATTEMPT_COUNT} times")


def count_model_files(fleet: Fleet, number: int) -> int:
    return len(faults.list_model_files(fleet, fleet.members, f"rounds/{number:010}-*"))


async def interrupt_dissemination(fleet: Fleet, apply_outage, hub_slice: slice) -> bool:
    """Fail `hub_slice` of the hubs, coordinator first, once a peer has stored the model of the open round."""
    number = fleet.clients.latest_round + 2
    has_model = await wait_until(lambda: count_model_files(fleet, number), TRIGGER_TIMEOUT)
    require_condition(has_model, f"no peer stored a model of round {number} in {TRIGGER_TIMEOUT} s")
    status = await faults.find_role(fleet, "coordinator")
    hubs = sorted(status["hubs"], key=lambda hub: hub != status["peer"])
    await apply_outage(fleet, hubs[hub_slice])
    has_quorum = count_model_files(fleet, number) >= compute_quorum_size(len(fleet.members))
    return status["round"] == number - 1 and not has_quorum


async def run_dissemination_outages(fleet: Fleet) -> None:
    """Hubs fail when some peers, but no quorum, have the round's model. Each link needs 2 s per model."""
    fleet.network.disable_segmentation_offload()
    with fleet.change_conditions(f"limit to {DISSEMINATION_RATE_KBIT} kbit/s", fleet.members):
        for peer in fleet.members:
            fleet.network.limit_rate(peer, DISSEMINATION_RATE_KBIT, queue_seconds=1)
    steps = [(apply_outage, slice(None)) for apply_outage in OUTAGES]
    steps += [(fleet.random.choice(OUTAGES), hub_slice) for hub_slice in (slice(1), slice(1, None))]
    for apply_outage, hub_slice in fleet.random.sample(steps, len(steps)):
        await repeat_until_effective(fleet, partial(interrupt_dissemination, fleet, apply_outage, hub_slice))
    require_condition(fleet.network.has_delayed_packets(), "no packet was delayed")


async def interrupt_slow_upload(fleet: Fleet, apply_outage, slow_peers: list[str]) -> bool:
    """Fail the hubs of a round that lacks an update which the slow site has held for `MIN_UPLOAD_DURATION`."""
    clients, auditor = fleet.clients, fleet.auditor
    async with asyncio.timeout(TRIGGER_TIMEOUT):
        while True:
            update_ids = faults.list_update_ids(fleet, slow_peers) & clients.base_rounds.keys()
            await asyncio.sleep(MIN_UPLOAD_DURATION)
            record = await auditor.fetch_round(clients.latest_round + 1)
            await wait_until(lambda number=record["round"]: auditor.verified_round >= number, TRIGGER_TIMEOUT)
            former_hubs = sorted(set(record["hubs"]) - set(slow_peers))
            if former_hubs and update_ids - clients.rounds_by_id.keys():
                break
    await apply_outage(fleet, former_hubs)
    number = clients.latest_round
    await wait_until(lambda: auditor.verified_round >= number, TRIGGER_TIMEOUT)
    return bool(update_ids - clients.rounds_by_id.keys())


async def run_slow_upload_outages(fleet: Fleet) -> None:
    """A site's upload spans several rounds, and the hubs that have its first chunks fail until it is included."""
    slow_peers = fleet.list_site_members(fleet.sites[fleet.members[-1]])
    fleet.network.disable_segmentation_offload()
    with fleet.change_conditions(f"limit to {SLOW_SITE_RATE_KBIT} kbit/s", slow_peers):
        for peer in slow_peers:  # Until the end of the run.
            fleet.network.limit_rate(peer, SLOW_SITE_RATE_KBIT, exempt_hosts=slow_peers)
    await fleet.wait_for_progress()
    for apply_outage in fleet.random.sample(OUTAGES, len(OUTAGES)):
        await repeat_until_effective(fleet, partial(interrupt_slow_upload, fleet, apply_outage, slow_peers))
    require_condition(fleet.network.has_delayed_packets(), "no packet was delayed")
