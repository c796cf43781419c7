"""`hubfleet upgrade` with faulty installations, lost stores, the other commands, and sites behind NAT."""

import asyncio
import shutil
from collections.abc import Iterable
from pathlib import Path

from promise_check import faults
from promise_check.clients import wait_until
from promise_check.feature_scenarios import recovery
from promise_check.feature_scenarios.controls import Operator, run_with_recovery
from promise_check.feature_scenarios.precision import defer_updates
from promise_check.feature_scenarios.upgrades import list_switched_peers, observe_releases, stage_everywhere
from promise_check.fleet import Fleet, require_condition
from promise_check.provisioning import format_addresses
from promise_check.releases import stage_release
from promise_check.scenarios import change_roster, extend_sample, get_minority_size, hold_and_heal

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

    def list_failing_members() -> list[str]:
        """A removed peer that keeps running gets no release, but may learn of the upgrade."""
        return [peer for peer in fleet.list_reporting_peers("upgrade_error") if peer in fleet.members]

    async def list_named_peers() -> list[str]:
        problems = (await fleet.try_command(min(fleet.intact), "status"))["problems"]
        return [peer for peer in sorted(victims) if any("not upgraded" in p and peer in p for p in problems)]

    for _ in range(2):
        await fleet.observe_value("members with upgrade_error", sorted(victims), list_failing_members)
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
    fleet.record_conditions(f"upgrade to {version}")  # The switch closes the clients' connections.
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
    # The check `trainers` cannot tell that the last result of a removed peer's trainer was never acknowledged.
    hub = await faults.find_role(fleet, "hub", excluded_peers=fleet.clients.trainer_peers)
    await change_roster(fleet, "remove", hub["peer"])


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
        fleet.impaired.update(fleet.members)  # Every peer has restarted.
        fleet.record_conditions("restart for the upgrade")
        fleet.impaired = set(victims)
        fleet.record_conditions("end of the restart")
        await wait_until(lambda: fleet.intact <= set(fleet.clients.list_active_peers()), 60)
        await operator.run_commands(2)
        await operator.prune_rounds()
        await operator.heal_and_resume()
        await observe_releases(fleet, version)
        await run_with_recovery(fleet, operator)
        await operator.heal_and_resume()
        await observe_releases(fleet, version)
    await operator.finish_run()


async def run_unready_dialable_site(fleet: Fleet) -> None:
    """Over three quarters have staged the release, but they are behind NAT, and connected only through the others."""
    keep_first_command(fleet)
    command = stage_everywhere(fleet, version := "90.0.0", 1)
    dialable = [peer for peer in fleet.members if fleet.sites[peer] not in fleet.settings.nat_sites]
    uninstall_release(fleet, dialable, version)
    result = await fleet.try_command(fleet.members[-1], "upgrade", version)
    require_condition(result["exit_code"] == 1, f"upgrade without {dialable} returned {result}")
    await fleet.wait_for_progress()
    install_release(fleet, dialable, version)
    await upgrade_fleet(fleet, version, command)
    await fleet.wait_for_progress()


async def run_missing_releases(fleet: Fleet) -> None:
    """A box restarts without a committed patch release, and then without the one that has migrated its store."""
    keep_first_command(fleet)
    (victim,) = victims = extend_sample(fleet, [], 1)

    def get_state() -> list[str | None]:
        return [fleet.clients.statuses[victim].get(field) for field in ("release", "state")]

    await upgrade_fleet(fleet, "90.0.0", stage_everywhere(fleet, "90.0.0", 1, has_new_store=False))
    await fleet.wait_for_progress()
    command = stage_everywhere(fleet, "90.0.1", 1, has_new_store=False)
    uninstall_release(fleet, victims, "90.0.1")
    await upgrade_fleet(fleet, "90.0.1", command, victims)
    await fleet.observe_value("upgrade_error", victims, lambda: fleet.list_reporting_peers("upgrade_error"))
    await faults.kill_peers(fleet, victims)
    await wait_until(lambda: get_state() == [None, "down"], 30)
    fleet.start_peers(victims)
    await fleet.observe_value("a box that lacks the patch release", ["90.0.0", "active"], get_state, 60)
    install_release(fleet, victims, "90.0.1")
    await hold_and_heal(fleet, 0)

    await upgrade_fleet(fleet, "90.1.0", stage_everywhere(fleet, "90.1.0", 2))
    await fleet.wait_for_progress()
    stage_everywhere(fleet, "90.2.0", 3)
    await faults.kill_peers(fleet, victims)
    uninstall_release(fleet, victims, "90.1.0")
    fleet.impaired.add(victim)
    fleet.start_peers(victims)
    has_exited = await wait_until(lambda: faults.has_exited(fleet.processes[victim]), 30)
    fleet.record_value("peers in the uncommitted release", [], list_switched_peers(fleet, "90.2.0"))
    require_condition(has_exited, f"{victim} runs without the release of its store")
    fleet.stopped.add(victim)
    install_release(fleet, victims, "90.1.0")
    await hold_and_heal(fleet, 0)


async def run_upgrade_after_recovery(fleet: Fleet) -> None:
    """A cut-off minority is recovered and upgraded. The majority, which still commits, returns without the release."""
    keep_first_command(fleet)
    command = stage_everywhere(fleet, version := "90.0.0", 1)
    survivors = sorted(extend_sample(fleet, [], get_minority_size(fleet)))
    uninstall_release(fleet, lost := fleet.list_other_members(survivors), version)
    await recovery.exclude_from_history(fleet, lost)
    fleet.impaired.update(lost)
    await faults.partition_peers(fleet, survivors)
    result = await recovery.recover_fleet(fleet, lost)
    await fleet.wait_for_progress()
    await upgrade_fleet(fleet, version, command)
    await fleet.wait_for_progress()
    if result["missing_rounds"]:
        await recovery.restore_rounds(fleet, lost, result["missing_rounds"])
    await recovery.return_lost_peers(fleet, lost)
