"""Faults while relays and hubs hold running sums, and while peers add a delta in place (docs/internals.md).

The peers verify their own arithmetic and discard a wrong result, so a mistake may show only in their logs.
"""

import asyncio
import contextlib
import errno
import hashlib
import math
from functools import partial

import aiohttp

from promise_check import faults
from promise_check.clients import wait_until
from promise_check.feature_scenarios.data_path import TRIGGER_TIMEOUT, repeat_until_effective
from promise_check.feature_scenarios.precision import defer_updates
from promise_check.fleet import Fleet, require_condition
from promise_check.record import load_events
from promise_check.scenarios import OUTAGES, hold_and_heal
from promise_check.workload import MAX_SAMPLE_COUNT, SAMPLE_COUNTS_BY_SCALE

MIN_INPUT_COUNT = 3  # A relay with fewer keeps no running sum.
IO_ERROR_DURATION = 12
WAN_RATE_KBIT = 8000
EXPORT_RATE_KBIT, EXPORT_DURATION = 1500, 1.5  # A hub sends one or two of its four chunks before it fails.


def add_irregular_updates(fleet: Fleet) -> None:
    """A running sum must subtract a stale, clipped, capped or rejected input again."""
    mistakes = (None, SAMPLE_COUNTS_BY_SCALE[300], MAX_SAMPLE_COUNT, SAMPLE_COUNTS_BY_SCALE[1e30], None)
    mistaken_peers = (fleet.random.choice(fleet.list_site_members("s0")), fleet.members[-1])
    fleet.clients.lateness[fleet.random.choice(fleet.list_site_members("s1"))] = 2
    fleet.clients.override_sample_count = lambda peer, base_round: (
        mistakes[(base_round + 2 * mistaken_peers.index(peer)) % len(mistakes)]
        if peer in mistaken_peers
        else None
    )


def record_arithmetic_faults(fleet: Fleet) -> None:
    """No fault of these scenarios changes a byte, so every sum must pass its verification."""
    messages = {
        f"{peer}: {entry['message']}"
        for peer in fleet.members
        for entry in fleet.read_log_entries(peer, level="warning")
        if "is faulty" in entry["message"] and f"[Errno {errno.EIO}]" not in entry["message"]
    }
    fleet.record_value("wrong sums in the logs", [], sorted(messages))


async def find_summing_peers(fleet: Fleet) -> list[str]:
    """Return a hub and a relay, each of which holds at least `MIN_INPUT_COUNT` updates of other peers."""

    def list_relays() -> list[str]:
        peers = sorted(fleet.intact)
        return [peer for peer in peers if len(faults.list_update_ids(fleet, [peer])) > MIN_INPUT_COUNT]

    async with asyncio.timeout(TRIGGER_TIMEOUT):
        while True:
            hub = (await faults.find_role(fleet, "hub", MIN_INPUT_COUNT + 1))["peer"]
            if relays := [peer for peer in list_relays() if peer != hub]:
                return [hub, fleet.clients.random.choice(relays)]
            await asyncio.sleep(0.05)


async def run_sum_outages(fleet: Fleet) -> None:
    """A hub and a relay fail with their sums. A short pause lets them continue those sums."""

    async def fail_peers(apply_outage, peers: list[str]) -> None:
        await apply_outage(fleet, peers)
        await fleet.wait_for_progress()

    async def interrupt_peers(apply_outage, peers: list[str]) -> None:
        await apply_outage(fleet, peers)
        await asyncio.sleep(fleet.random.uniform(0.5, 3))

    async def fail_disks(mode: str, peers: list[str]) -> None:
        async with faults.fail_disks(fleet, peers, mode):
            await fleet.wait_for_progress()

    add_irregular_updates(fleet)
    steps = [partial(run, outage) for run in (fail_peers, interrupt_peers) for outage in OUTAGES]
    steps += [partial(fail_disks, mode) for mode in ("hang", "fill")]
    for run_step in fleet.random.sample(steps, len(steps)):
        await run_step(await find_summing_peers(fleet))
        faults.heal_faults(fleet)
        await fleet.wait_for_progress()
    record_arithmetic_faults(fleet)


async def run_io_errors(fleet: Fleet) -> None:
    """Some reads, writes or fsyncs of a hub and a relay fail, for several rounds."""
    add_irregular_updates(fleet)
    errors = [(calls, "EIO") for calls in (faults.READ_CALLS, faults.WRITE_CALLS, faults.SYNC_CALLS)]
    steps = [(*error, interval) for error in [*errors, (faults.WRITE_CALLS, "ENOSPC")] for interval in (2, 7)]
    for step in fleet.random.sample(steps, len(steps)):
        async with faults.fail_calls(fleet, await find_summing_peers(fleet), *step):
            await asyncio.gather(asyncio.sleep(IO_ERROR_DURATION), fleet.wait_for_progress())
        await hold_and_heal(fleet, 0)
    record_arithmetic_faults(fleet)


async def run_fleet_io_errors(fleet: Fleet) -> None:
    """Every copy of every file seems damaged for a while, and the fleet restarts during two of the faults."""
    add_irregular_updates(fleet)
    await asyncio.sleep(IO_ERROR_DURATION)
    all_calls = (faults.READ_CALLS, faults.WRITE_CALLS, faults.SYNC_CALLS)
    steps = [(calls, "EIO", interval) for calls in all_calls for interval in (1, 5)]
    for index, step in enumerate(fleet.random.sample(steps, len(steps))):
        async with faults.fail_calls(fleet, fleet.members, *step):
            await asyncio.sleep(IO_ERROR_DURATION)
            if index % 3 == 1:
                await faults.kill_peers(fleet, fleet.members)
        await hold_and_heal(fleet, 0)
    record_arithmetic_faults(fleet)


async def wait_for_close(fleet: Fleet, coordinator: str, number: int) -> None:
    """`GET /v1/health` can lag by a second."""
    async with asyncio.timeout(TRIGGER_TIMEOUT):
        while True:
            code, health = await fleet.clients.send_request(coordinator, "health")
            if code == 200 and (health["phase"] in ("combining", "voting") or health["round"] >= number):
                return
            await asyncio.sleep(0.05)


async def replace_delta(fleet: Fleet, apply_outage) -> bool:
    """Fail the hubs during the dissemination, and reconnect a site. Return whether the round has its updates."""
    await defer_updates(fleet, site := fleet.list_site_members("s0"))
    status = await faults.find_role(
        fleet, "coordinator", len(fleet.intact) - 1, fleet.clients.latest_round + 1
    )
    hubs, number = status["hubs"], status["round"] + 1
    for hub in hubs:
        fleet.network.change_uplink_rate(hub, EXPORT_RATE_KBIT)
    await wait_for_close(fleet, status["peer"], number)
    faults.heal_faults(fleet)
    await asyncio.sleep(EXPORT_DURATION)
    await apply_outage(fleet, sorted(set(hubs) - set(site)))
    for hub in hubs:
        fleet.network.change_uplink_rate(hub, WAN_RATE_KBIT)
    return any(update["peer"] in site for update in (await fleet.auditor.fetch_round(number))["updates"])


async def download_slowly(fleet: Fleet, peer: str) -> None:
    """Pause each download of the latest model until `peer` holds the next. `agreement` checks the hash."""
    clients, (address, token) = fleet.clients, fleet.clients.endpoints[peer]
    while True:
        await wait_until(lambda: clients.get_round(peer) >= 0, math.inf)
        number = clients.get_round(peer)
        url, headers = f"http://{address}/v1/rounds/{number}/model", {"Authorization": f"Bearer {token}"}
        with contextlib.suppress(aiohttp.ClientError, OSError):
            async with clients.session.get(url, headers=headers, raise_for_status=True) as response:
                await wait_until(lambda number=number: clients.get_round(peer) > number, 20)
                model_hash = hashlib.sha256(await response.read()).hexdigest()
                fleet.recorder.append("claim", peer=peer, round=number, model_hash=model_hash)
        await asyncio.sleep(clients.random.uniform(0, 2))


async def run_second_deltas(fleet: Fleet) -> None:
    """A peer that has added part of a delta to its model gets another delta for the same round."""
    fleet.network.disable_segmentation_offload()
    with fleet.change_conditions(f"limit to {WAN_RATE_KBIT} kbit/s", fleet.members):
        for peer in fleet.members:
            neighbours = fleet.list_site_members(fleet.sites[peer])
            fleet.network.limit_rate(peer, WAN_RATE_KBIT, queue_seconds=1, exempt_hosts=neighbours)
    for peer in fleet.members[::3]:
        fleet.clients.start_task(download_slowly(fleet, peer))
    for apply_outage in fleet.random.sample(OUTAGES, len(OUTAGES)):
        await repeat_until_effective(fleet, partial(replace_delta, fleet, apply_outage))
    has_download = any(event["kind"] == "claim" for event in load_events(fleet.directory))
    require_condition(has_download, "no slow download has finished")
    record_arithmetic_faults(fleet)
