"""Disks that work, but are slow or low on space (docs/runbooks.md)."""

import asyncio
import time
from collections import Counter

from promise_check import faults
from promise_check.feature_scenarios.monitoring import observe_health
from promise_check.fleet import Fleet
from promise_check.scenarios import extend_sample, hold_and_heal

FSYNC_DELAY = 2
RESERVE_MIB = 256


async def run_slow_fsync(fleet: Fleet) -> None:
    """First a minority with the coordinator is slow, and then every peer but one, while a hub dies."""
    victims = extend_sample(fleet, [(await faults.find_role(fleet, "coordinator"))["peer"]], 3)
    async with faults.delay_fsyncs(fleet, victims, FSYNC_DELAY):
        await asyncio.gather(asyncio.sleep(70), fleet.wait_for_progress())
    await hold_and_heal(fleet, 0)
    async with faults.delay_fsyncs(fleet, extend_sample(fleet, [], len(fleet.members) - 1), FSYNC_DELAY):
        start = time.monotonic()
        await asyncio.gather(asyncio.sleep(35), fleet.wait_for_progress())
        await faults.kill_peers(fleet, [(await faults.find_role(fleet, "hub", 1))["peer"]])
        await asyncio.gather(asyncio.sleep(35), fleet.wait_for_progress())
        fleet.recorder.append("slow_fsync", delay=FSYNC_DELAY, duration=time.monotonic() - start)
    await hold_and_heal(fleet, 0)


def count_archive_copies(fleet: Fleet, peers: list[str]) -> Counter:
    return Counter(int(path.name[:10]) for path in faults.list_files(fleet, peers, "archive/0*.safetensors"))


async def observe_low_disks(fleet: Fleet, peers: list[str]) -> None:
    """Require that exactly `peers` report a low disk, and that each round so far has 5 holders."""
    round_count = fleet.clients.latest_round

    async def list_underreplicated_rounds() -> list[int]:
        answers = [
            await fleet.clients.send_request(fleet.members[0], f"rounds/{number}/holders")
            for number in range(round_count)
        ]
        return [number for number, (_, body) in enumerate(answers) if len(body.get("holders", [])) < 5]

    await fleet.observe_value(
        "peers with is_disk_low", sorted(peers), lambda: fleet.list_reporting_peers("is_disk_low")
    )
    await fleet.observe_value("rounds with fewer than 5 holders", [], list_underreplicated_rounds)


async def run_low_disks(fleet: Fleet) -> None:
    await asyncio.sleep(15)
    victims = extend_sample(fleet, [(await faults.find_role(fleet, "hub"))["peer"]], 3)
    faults.set_free_space(fleet, victims, RESERVE_MIB + 30)
    await asyncio.sleep(10)
    await observe_low_disks(fleet, [])
    faults.set_free_space(fleet, victims, RESERVE_MIB - 30)  # No deletion restores 1.25 reserves.
    await observe_low_disks(fleet, victims)
    await observe_health(fleet, fleet.list_other_members(victims)[0], "degraded", victims)
    await fleet.observe_value(
        "rounds archived on low disks", [], lambda: sorted(count_archive_copies(fleet, victims)), 60
    )
    for peer in victims:
        warnings = fleet.read_log_entries(peer, level="warning")
        fleet.record_value(
            f"{peer} warned of its disk", True, any("disk" in entry["message"] for entry in warnings)
        )
    faults.set_free_space(fleet, victims, 2 * RESERVE_MIB - 30)
    await asyncio.sleep(15)
    fleet.record_value(
        "rounds archived below twice the reserve", [], sorted(count_archive_copies(fleet, victims))
    )
    await observe_low_disks(fleet, victims)
    faults.set_free_space(fleet, fleet.members, RESERVE_MIB - 30)
    await asyncio.gather(asyncio.sleep(30), fleet.wait_for_progress())
    await observe_low_disks(fleet, fleet.members)
    await fleet.wait_for_progress()
    faults.set_free_space(fleet, fleet.members, 2 * RESERVE_MIB + 30)
    await observe_low_disks(fleet, [])
    await fleet.wait_for_progress()
