"""`hubfleet upgrade` into builds with higher wire and store versions, while a site is off."""

import asyncio
import fcntl
import os
from collections.abc import Callable
from pathlib import Path

from promise_check import faults
from promise_check.clients import wait_until
from promise_check.fleet import Fleet, require_condition
from promise_check.releases import build_release, find_package, stage_release
from promise_check.scenarios import hold_and_heal
from promise_check.settings import compute_quorum_size

SWITCH_MESSAGE = b'"message": "switching to release '
DECISION_ROSTER_VERSION = 4
"""It follows both changes of the first upgrade, and that of the round period."""
HELD_ROUND_PERIOD = 20  # Seconds, in which the coordinator does not change.


def stage_everywhere(
    fleet: Fleet, version: str, format_increment: int, has_new_store: bool = True
) -> list[str]:
    """Return the command of the new release."""
    directory = fleet.directory / "fleet" / version
    command = build_release(find_package(fleet.old_command), directory, format_increment, has_new_store)
    for peer in fleet.members:
        stage_release(directory, fleet.get_peer_directory(peer))
    return command


def list_switched_peers(fleet: Fleet, version: str) -> list[str]:
    message = SWITCH_MESSAGE + version.encode()
    return [peer for peer in fleet.members if message in fleet.get_log_path(peer).read_bytes()]


async def observe_releases(fleet: Fleet, version: str) -> None:
    def list_other_peers() -> list[str]:
        return sorted(peer for peer in fleet.intact if fleet.clients.statuses[peer].get("release") != version)

    await fleet.observe_value(f"intact peers that do not run {version}", [], list_other_peers, 60)


async def cut_power_during_switch(fleet: Fleet, version: str) -> None:
    command = stage_everywhere(fleet, version, 1)
    victims = fleet.random.sample(sorted(fleet.intact), len(fleet.members) // 4)
    via = fleet.random.choice(sorted(fleet.intact.difference(victims)))
    fleet.record_value("peers that switch before the command", [], list_switched_peers(fleet, version))
    upgrade = asyncio.create_task(fleet.try_command(via, "upgrade", version))
    await wait_until(lambda: list_switched_peers(fleet, version), 120)
    await faults.kill_peers(fleet, victims)
    fleet.start_peers(victims)
    result = await upgrade
    fleet.record_value("members that upgrade names", sorted(fleet.stopped), result.get("unready", result))
    fleet.command = command
    await observe_releases(fleet, version)
    await fleet.wait_for_progress()


async def start_held_upgrade(
    fleet: Fleet, via: str, version: str
) -> tuple[asyncio.subprocess.Process, Callable]:
    """Return the command and the function that resumes it.

    A full stderr holds it at its warning of the absent site, which precedes the order.
    """
    read_end, write_end = os.pipe()
    os.write(write_end, bytes(pipe_size := fcntl.fcntl(write_end, fcntl.F_GETPIPE_SZ)))
    process = await fleet.start_command(via, "upgrade", version, stderr=write_end)
    is_held = await wait_until(lambda: "pipe_write" in Path(f"/proc/{process.pid}/wchan").read_text(), 120)
    require_condition(is_held, "the command printed no warning")
    return process, lambda: os.read(read_end, pipe_size)


async def commit_on_one_peer(fleet: Fleet, version: str) -> None:
    """The coordinator's own, slow vote completes a bare quorum after the other voters have died.

    Without it they are no quorum, so only its proof can bring them into the new release.
    """

    def has_roster(peer: str, roster_version: int) -> bool:
        return bool(fleet.read_log_entries(peer, event="roster", roster_version=roster_version))

    command = stage_everywhere(fleet, version, 2)
    await fleet.run_command("members", "update", f"--round-period={HELD_ROUND_PERIOD}")
    via, *others = fleet.random.sample(sorted(fleet.intact), len(fleet.intact))
    process, resume_command = await start_held_upgrade(fleet, via, version)
    is_decided = await wait_until(lambda: has_roster(via, DECISION_ROSTER_VERSION), 60)
    require_condition(is_decided, "the decision has not committed")
    await faults.kill_peers(fleet, others[compute_quorum_size(len(fleet.members)) - 1 :])
    round_number = fleet.clients.latest_round + 1
    await wait_until(lambda: fleet.clients.latest_round >= round_number, 60)
    await asyncio.sleep(fleet.settings.heartbeat_interval)
    coordinator = (await faults.find_role(fleet, "coordinator", min_round=round_number))["peer"]
    voters = sorted(fleet.intact - {coordinator})

    def has_voted(peer: str) -> bool:
        return b"upgrade" in (fleet.get_data_directory(peer) / "state").read_bytes()

    async with faults.delay_fsyncs(fleet, [coordinator], 2):
        resume_command()
        require_condition(await wait_until(lambda: all(map(has_voted, voters)), 60), "a vote is missing")
        await asyncio.sleep(fleet.settings.heartbeat_interval / 2)  # The votes travel to the coordinator.
        await faults.kill_peers(fleet, voters)
    process.kill()
    await wait_until(lambda: fleet.clients.statuses[coordinator].get("release") == version, 60)
    informed = [peer for peer in fleet.members if has_roster(peer, DECISION_ROSTER_VERSION + 1)]
    require_condition(informed == [coordinator], f"{informed} have learnt of the commit, not {coordinator}")
    fleet.start_peers(voters)
    fleet.command = command
    await observe_releases(fleet, version)
    await wait_until(lambda: fleet.intact.issubset(fleet.clients.list_active_peers()), 60)
    await fleet.run_command("members", "update", f"--round-period={fleet.settings.round_period}")


async def run_fleet_upgrades(fleet: Fleet) -> None:
    """Every start uses the command line of the first release. The absent site misses both upgrades."""
    fleet.old_command, fleet.old_release_peers = fleet.command, set(fleet.members)
    await faults.kill_peers(fleet, fleet.list_site_members("s2"))
    await fleet.wait_for_progress()
    await cut_power_during_switch(fleet, "90.0.0")
    await commit_on_one_peer(fleet, "90.1.0")
    await hold_and_heal(fleet, 0)
    await observe_releases(fleet, "90.1.0")
