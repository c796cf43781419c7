"""`hubfleet upgrade` with faulty installations, lost stores, the other commands, and sites behind NAT."""

import asyncio
import shutil
from collections.abc import Iterable
from pathlib import Path

from promise_check import faults
from promise_check.clients import wait_until
from promise_check.feature_scenarios.controls import Operator, run_with_recovery
from promise_check.feature_scenarios.precision import defer_updates
from promise_check.feature_scenarios.upgrades import list_switched_peers, observe_releases, stage_everywhere
from promise_check.fleet import Fleet, require_condition
from promise_check.provisioning import format_addresses
from promise_check.releases import stage_release
from promise_check.scenarios import change_roster, extend_sample, hold_and_heal

MAX_SWITCH_DELAY = 3  # Seconds from the first switch, within which a kill interrupts some step of the others.


def keep_first_command(fleet: Fleet) -> None:
    """Every start uses the command line of the first release, as a service manager does."""
    fleet.old_command, fleet.old_release_peers = fleet.command, set(fleet.members)


def get_release_path(fleet: Fleet, peer: str, version: str) -> Path:
    return fleet.get_peer_directory(peer) / "releases" / version


def uninstall_release(fleet: Fleet, peers: Iterable[str], version: str) -> None:
    for peer in peers:
        path = get_release_path(fleet, peer, version)
        path.unlink() if path.is_symlink() else shutil.rmtree(path)


def install_release(fleet: Fleet, peers: Iterable[str], version: str) -> None:
    for peer in peers:
        stage_release(fleet.directory / "fleet" / version, fleet.get_peer_directory(peer))


async def upgrade_fleet(fleet: Fleet, version: str, command: list[str], unready: Iterable[str] = ()) -> None:
    unready = sorted(unready)
    fleet.impaired.update(unready)
    with fleet.change_conditions(f"upgrade to {version}", unready):
        result = await fleet.try_command(
            fleet.random.choice(sorted(fleet.intact - {*unready})), "upgrade", version
        )
    require_condition(not result["exit_code"], f"upgrade returned {result}")
    fleet.record_value(f"members that upgrade {version} names", unready, result["unready"])
    fleet.command = command
    await observe_releases(fleet, version)


async def upgrade_with_broken_releases(fleet: Fleet, version: str, command: list[str]) -> None:
    """One installation is unfinished, and one fails at its start. Both boxes restart before they are repaired."""
    _, failing = victims = extend_sample(fleet, [], 2)
    uninstall_release(fleet, victims, version)
    for peer in victims:
        (get_release_path(fleet, peer, version) / "bin").mkdir(parents=True)
    script = get_release_path(fleet, failing, version) / "bin" / "hubfleet"
    script.write_text("#!/bin/sh\necho 'ImportError: numpy' >&2\nexit 1\n")
    script.chmod(0o755)
    await upgrade_fleet(fleet, version, command, victims)

    async def list_named_peers() -> list[str]:
        problems = (await fleet.try_command(min(fleet.intact), "status"))["problems"]
        return [peer for peer in sorted(victims) if any("not upgraded" in p and peer in p for p in problems)]

    for _ in range(2):
        await fleet.observe_value(
            "peers with upgrade_error", sorted(victims), lambda: fleet.list_reporting_peers("upgrade_error")
        )
        await fleet.observe_value("peers that the others name", sorted(victims), list_named_peers)
        await faults.kill_peers(fleet, victims)
        fleet.start_peers(victims)
    uninstall_release(fleet, victims, version)
    install_release(fleet, victims, version)


async def upgrade_with_lost_stores(fleet: Fleet, version: str, command: list[str]) -> None:
    """Switched boxes return with an empty disk and with a backup of the previous release."""
    wiped, restored = victims = extend_sample(fleet, [], 2)
    await faults.kill_peers(fleet, [restored])
    faults.back_up_disk(fleet, restored)
    await hold_and_heal(fleet, 0)
    await upgrade_fleet(fleet, version, command)
    await fleet.wait_for_progress()
    await faults.kill_peers(fleet, victims)
    faults.wipe_disk(fleet, wiped)
    faults.restore_disk(fleet, restored)
    await faults.start_fenced_peers(fleet, victims, victims)


async def upgrade_with_power_cuts(fleet: Fleet, version: str, command: list[str]) -> None:
    """Every box is killed during the switch, and again during the start that follows."""
    upgrade = asyncio.create_task(fleet.try_command(fleet.members[0], "upgrade", version))
    require_condition(
        await wait_until(lambda: list_switched_peers(fleet, version), 90), "no peer has switched"
    )
    for _ in range(2):
        await asyncio.sleep(fleet.random.uniform(0, MAX_SWITCH_DELAY))
        await faults.kill_peers(fleet, fleet.members)
        fleet.start_peers(fleet.members)
    await upgrade
    fleet.command = command


async def upgrade_with_roster_changes(fleet: Fleet, version: str, command: list[str]) -> None:
    """A box is added before the upgrade and first starts after it, when another has been removed."""
    fleet.sites[peer := "added-p0"] = "added"
    address, api_address = format_addresses(fleet.network.add_host(peer), len(fleet.sites))
    await change_roster(
        fleet, "add", peer, "--site=added", f"--address={address}", f"--api-address={api_address}"
    )
    fleet.old_release_peers.add(peer)
    install_release(fleet, [peer], version)
    await upgrade_fleet(fleet, version, command, [peer])
    await fleet.wait_for_progress()
    await change_roster(fleet, "remove", (await faults.find_role(fleet, "hub"))["peer"])


async def upgrade_with_deferred_updates(fleet: Fleet, version: str, command: list[str]) -> None:
    """A cut-off site acknowledges updates in the previous release."""
    await defer_updates(fleet, site := fleet.list_site_members("s2"))
    await upgrade_fleet(fleet, version, command, site)
    await fleet.wait_for_progress()


STEPS = (
    upgrade_with_broken_releases,
    upgrade_with_lost_stores,
    upgrade_with_power_cuts,
    upgrade_with_roster_changes,
    upgrade_with_deferred_updates,
)


async def run_upgrade_faults(fleet: Fleet) -> None:
    keep_first_command(fleet)
    for index, run_step in enumerate(fleet.random.sample(STEPS, len(STEPS)), 1):
        version = f"90.{index}.0"
        await run_step(fleet, version, stage_everywhere(fleet, version, index))
        faults.heal_faults(fleet, expects_drops=False)
        await observe_releases(fleet, version)
        await fleet.wait_for_progress()


async def run_upgrades_with_controls(fleet: Fleet) -> None:
    """A box misses commands, a prune and an upgrade in a pause. A recovery and a further upgrade follow."""
    keep_first_command(fleet)
    operator = Operator(fleet)
    await operator.switch_momentum()
    for index in (1, 2):
        command = stage_everywhere(fleet, version := f"90.{index}.0", index)
        await faults.kill_peers(fleet, victims := extend_sample(fleet, [], 1))
        await operator.set_file()
        await operator.set_pause()
        await upgrade_fleet(fleet, version, command, victims)
        await wait_until(lambda: fleet.intact <= set(fleet.clients.list_active_peers()), 60)
        await operator.run_commands(2)
        await operator.prune_rounds()
        await operator.heal_and_resume()
        await observe_releases(fleet, version)
        await run_with_recovery(fleet, operator)
        await operator.heal_and_resume()
        await observe_releases(fleet, version)
    await operator.finish_run()
