"""`hubfleet upgrade` from `--old-source` to `--source`, for a fleet that uses every control. Then F1, F2 and F3."""

import asyncio
import json
import tomllib

from promise_check import faults
from promise_check.clients import wait_until
from promise_check.feature_scenarios.archive import list_holders
from promise_check.feature_scenarios.controls import KEEP_ROUNDS, Operator, recover_lost_stores, restart_fleet
from promise_check.feature_scenarios.precision import defer_updates
from promise_check.feature_scenarios.upgrade_faults import install_release, uninstall_release
from promise_check.feature_scenarios.upgrades import list_switched_peers, observe_releases, start_held_upgrade
from promise_check.fleet import Fleet, require_condition
from promise_check.releases import build_release, find_package
from promise_check.scenarios import extend_sample, run_defining_failures
from promise_check.settings import compute_quorum_size

ABSENT_SITE = "s2"
VOTED_OPTION = "voted_option"


def build_source(fleet: Fleet, command: list[str]) -> tuple[str, list[str]]:
    """Return the version in the source tree of `command`, and a command that reports it, unlike `command`."""
    package = find_package(command)
    version = tomllib.loads((package.parents[1] / "pyproject.toml").read_text())["project"]["version"]
    directory = fleet.directory / "fleet" / version
    require_condition(not directory.exists(), f"--old-source and --source both have version {version}")
    return version, build_release(package, directory, 0)


def get_key_option(fleet: Fleet) -> str:
    return f"--signing-key={fleet.directory / 'fleet' / 'evaluator'}"


async def fetch_config(fleet: Fleet, peer: str) -> dict:
    stdout, _ = await (await fleet.start_command(peer, "config", "show")).communicate()
    return {row["key"]: row["value"] for row in map(json.loads, stdout.splitlines())}


async def create_history(fleet: Fleet, operator: Operator) -> None:
    """One site stays pinned to a round with the first layout."""
    await operator.switch_momentum()
    await operator.pin_site()
    await operator.set_file()
    await fleet.wait_for_progress()
    while True:  # The survivors must have every round.
        victims = extend_sample(fleet, [], len(fleet.members) // 2)
        if all({*list_holders(fleet, number)} - {*victims} for number in range(fleet.clients.latest_round)):
            break
    await recover_lost_stores(fleet, operator, sorted(victims))
    await fleet.wait_for_progress()
    key_option = get_key_option(fleet)
    await fleet.run_command("keys", "issue", "evaluator", key_option.replace("signing-key", "output"))
    await operator.set_config(key_option)
    await operator.pin_site("s0", key_option)
    await operator.switch_retention()
    number = fleet.clients.latest_round + KEEP_ROUNDS
    require_condition(await wait_until(lambda: fleet.auditor.verified_round >= number, 120), "no progress")
    await (
        operator.set_pause()
    )  # The releases count its rounds differently, for weights and for the retention.
    number = fleet.clients.latest_round + KEEP_ROUNDS // 2
    require_condition(await wait_until(lambda: fleet.auditor.verified_round >= number, 120), "no progress")
    await operator.set_pause(False)


async def list_unreadable_rounds(fleet: Fleet, operator: Operator) -> list[tuple[int, int | None]]:
    """Return the rounds and status codes of the models that are neither served nor released."""
    peer, unreadable_rounds = min(fleet.intact), []
    for number in reversed(range(fleet.clients.get_round(peer) + 1)):
        code, _ = await fleet.clients.send_request(peer, f"rounds/{number}/model")
        if code != 200 and (code != 410 or number not in operator.list_released_rounds(margin=2)):
            unreadable_rounds.append((number, code))
    return unreadable_rounds


async def switch_at_commit(fleet: Fleet, operator: Operator, version: str) -> None:
    fleet.record_conditions(f"upgrade to {version}")
    result = await fleet.try_command(fleet.random.choice(sorted(fleet.intact)), "upgrade", version)
    fleet.record_value("members that upgrade names", sorted(fleet.stopped), result.get("unready", result))
    require_condition(not result["exit_code"], f"upgrade returned {result}")


async def switch_with_voted_change(fleet: Fleet, operator: Operator, version: str) -> None:
    """The upgrade commits while no box has the release. One peer short of a quorum then votes for a change."""

    def has_voted(peer: str) -> bool:
        return VOTED_OPTION.encode() in (fleet.get_data_directory(peer) / "state").read_bytes()

    process, resume_command = await start_held_upgrade(fleet, min(fleet.intact), version)
    uninstall_release(fleet, fleet.members, version)
    resume_command()
    fleet.record_value("exit code of upgrade", 0, await process.wait())
    await fleet.wait_for_progress()
    victims = fleet.random.sample(
        sorted(fleet.intact), len(fleet.intact) - compute_quorum_size(len(fleet.members))
    )
    await faults.kill_peers(fleet, victims)
    await fleet.wait_for_progress()
    slow_voter, *voters = fleet.random.sample(sorted(fleet.intact), len(fleet.intact))
    async with faults.delay_fsyncs(fleet, [slow_voter], 2):
        arguments = "config", "set", f"{VOTED_OPTION}=1", get_key_option(fleet)
        process = await fleet.start_command(voters[0], *arguments)
        require_condition(await wait_until(lambda: all(map(has_voted, voters)), 90), "a vote is missing")
        await faults.kill_peers(fleet, [slow_voter])
    process.kill()
    await asyncio.sleep(fleet.settings.heartbeat_interval)
    config = await fetch_config(fleet, voters[0])
    require_condition(VOTED_OPTION not in config, "the change has committed in the old release")
    operator.record_control(fleet.clients.latest_round + 1, config=config | {VOTED_OPTION: 1})
    fleet.record_value("peers that switch without the release", [], list_switched_peers(fleet, version))
    install_release(fleet, fleet.members, version)
    fleet.start_peers([slow_voter, *victims])


async def run_live_upgrade(fleet: Fleet, has_voted_change: bool) -> None:
    """Every start uses the old release's command line. A site with deferred updates misses the upgrade."""
    clients, operator = fleet.clients, Operator(fleet)
    _, fleet.old_command = build_source(fleet, fleet.old_command)
    version, fleet.command = build_source(fleet, fleet.command)
    fleet.start_peers(fleet.members)
    await fleet.wait_for_progress()
    await create_history(fleet, operator)
    install_release(fleet, fleet.members, version)
    await defer_updates(fleet, site := fleet.list_site_members(ABSENT_SITE))
    await faults.kill_peers(fleet, site)
    deferred_ids = faults.list_update_ids(fleet, site) & clients.base_rounds.keys()
    await (switch_with_voted_change if has_voted_change else switch_at_commit)(fleet, operator, version)
    fleet.has_old_operator, fleet.impaired = False, set(fleet.members)
    fleet.record_conditions(
        "restart for the upgrade"
    )  # An exact fleet of the old release loses its momentum.
    fleet.impaired = set()
    fleet.record_conditions("end of the restart")
    await observe_releases(fleet, version)
    await fleet.wait_for_progress()
    fleet.record_value("unreadable rounds", [], await list_unreadable_rounds(fleet, operator))
    fleet.recorder.append("upgrade", round=clients.latest_round)
    config = await fetch_config(fleet, min(fleet.intact))
    fleet.record_value("config after the upgrade", operator.controls.config, config)

    await restart_fleet(fleet, [])
    await fleet.wait_for_progress()
    await operator.heal_and_resume()
    await observe_releases(fleet, version)
    await fleet.observe_value(
        "deferred updates in no round", [], lambda: sorted(deferred_ids - clients.rounds_by_id.keys())
    )
    for number in range(fleet.auditor.verified_round):  # `agreement` compares them with the old release's.
        fleet.recorder.append("round", **await fleet.auditor.fetch_round(number))
    await run_defining_failures(fleet)
    await observe_releases(fleet, version)
    await operator.set_config(get_key_option(fleet))
    await restart_fleet(fleet, [])
    await fleet.wait_for_progress()
    await operator.finish_run()
