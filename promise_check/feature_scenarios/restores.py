"""Founding, file-level restores, re-imaged boxes and the upgrade (docs/guarantees.md, docs/deployment.md)."""

import asyncio
import shutil
import signal
import subprocess

from promise_check import faults
from promise_check.clients import DOWN_STATUS, wait_until
from promise_check.feature_scenarios.recovery import recover_fleet
from promise_check.fleet import Fleet, ScenarioError, require_condition
from promise_check.scenarios import extend_sample, hold_and_heal, run_random_faults

# The commands that back up and restore `data`, in the peer's directory. `image` is the `data` from `init`.
RESTORE_METHODS = {
    "hard links": ("cp -al data backup", "rm -r data && mv backup data"),
    "copy": ("cp -a data backup", "rm -r data && mv backup data"),
    "overwrite": ("cp -a data backup", "cp -a backup/. data"),
    "tar": ("tar -cf backup data", "tar -xf backup"),
    "re-image": ("true", "rm -r data && cp -a image data"),
}
SILENCE_DURATION = 15  # Seconds in which peers that must not commit are watched.


def save_images(fleet: Fleet) -> None:
    for peer in fleet.members:
        shutil.copytree(fleet.get_data_directory(peer), fleet.get_peer_directory(peer) / "image")


async def back_up_store(fleet: Fleet, peer: str, method: str) -> None:
    """The peer keeps running, so the command may fail for a file that vanishes."""
    script = f"rm -rf backup; {RESTORE_METHODS[method][0]}"
    await asyncio.to_thread(
        subprocess.run, ["sh", "-c", script], cwd=fleet.get_peer_directory(peer), capture_output=True
    )


def restore_store(fleet: Fleet, peer: str, method: str) -> None:
    faults.record_disk_loss(fleet, peer)
    subprocess.run(["sh", "-c", RESTORE_METHODS[method][1]], cwd=fleet.get_peer_directory(peer), check=True)


async def observe_silence(fleet: Fleet, peers: list[str], is_unused: bool) -> None:
    """Require that `peers` report no round and do not vote, and that unused ones publish no model."""
    statuses = fleet.clients.statuses
    is_running = await wait_until(lambda: all(statuses[peer]["state"] != "down" for peer in peers), 60)
    require_condition(is_running, f"not all of {peers} answered in 60 s")

    def list_premature_peers() -> list[str]:
        return [
            peer
            for peer in peers
            if statuses[peer]["round"] is not None
            or statuses[peer]["is_voter"]
            or (is_unused and faults.list_files(fleet, [peer], "model.safetensors"))
        ]

    await wait_until(list_premature_peers, SILENCE_DURATION)
    fleet.record_value("peers that report, vote or publish without a quorum", [], list_premature_peers())


async def observe_start(fleet: Fleet, peer: str, exit_code: int, is_changed: bool | None) -> None:
    result = await fleet.try_command(peer, "start")
    fleet.record_value(
        f"exit code and is_changed of start through {peer} ({result['stderr'].strip()})",
        [exit_code, is_changed],
        [result["exit_code"], result.get("is_changed")],
    )


def list_stored_rounds(fleet: Fleet, peers: list[str]) -> set[int]:
    return {int(path.name[:10]) for path in faults.list_model_files(fleet, peers, "*/0*")}


async def kill_fleet_after_repair(fleet: Fleet, victims: list[str]) -> None:
    """Kill every peer, with no round stored only on `victims`: P2 needs one copy to outlive the repair."""
    rounds = set(range(fleet.clients.latest_round + 1))
    await fleet.observe_value(
        f"peers that lack one of the first {len(rounds)} rounds",
        [],
        lambda: [peer for peer in fleet.members if rounds - list_stored_rounds(fleet, [peer])],
    )
    for _ in range(5):  # `victims` are a quorum, so a round in progress may be stored on them alone.
        await faults.kill_peers(fleet, fleet.members)
        if list_stored_rounds(fleet, victims) <= list_stored_rounds(fleet, fleet.list_other_members(victims)):
            return
        await hold_and_heal(fleet, 0)
    raise ScenarioError(f"a round was stored only on {victims} after each of 5 kills")


async def run_founding(fleet: Fleet) -> None:
    """Three of five peers found the fleet by `hubfleet start`. Later three are re-imaged while two are off."""
    save_images(fleet)
    founders = extend_sample(fleet, [], 3)
    fleet.impaired.update(founders)
    fleet.start_peers(founders[:2])
    await observe_silence(fleet, founders[:2], is_unused=True)
    await observe_start(fleet, founders[0], 1, None)
    fleet.start_peers(founders[2:])
    await observe_silence(fleet, founders, is_unused=True)
    _, health = await fleet.clients.send_request(founders[0], "health")
    fleet.record_value("phase without two peers", "waiting_for_start", health["phase"])
    await observe_start(fleet, founders[0], 0, True)
    fleet.impaired.clear()
    fleet.record_conditions("hubfleet start")
    await hold_and_heal(fleet, 0)
    await observe_start(fleet, fleet.random.choice(fleet.members), 0, False)
    victims = sorted(extend_sample(fleet, [], 3))
    await kill_fleet_after_repair(fleet, victims)
    for peer in victims:
        restore_store(fleet, peer, "re-image")
    await wait_until(lambda: not fleet.clients.list_active_peers(), 30)
    fleet.impaired.update(victims)
    fleet.start_peers(victims)
    await observe_silence(fleet, victims, is_unused=True)
    fleet.start_peers(fleet.list_other_members(victims))
    await observe_silence(fleet, victims, is_unused=True)
    await observe_start(fleet, victims[0], 1, None)
    result = await recover_fleet(fleet, [])
    fleet.record_value("rounds lost with the re-imaged peers", [], result["missing_rounds"])
    await fleet.wait_for_progress()


async def run_founding_window(fleet: Fleet) -> None:
    """A day after `init`, neither the first start of every box nor their re-imaging founds the fleet."""

    async def swap_stores(stored_name: str, restored_name: str) -> None:
        await faults.kill_peers(fleet, fleet.members)
        await wait_until(lambda: all(status is DOWN_STATUS for status in fleet.clients.statuses.values()), 30)
        for directory in map(fleet.get_peer_directory, fleet.members):
            (directory / "data").rename(directory / stored_name)
            (directory / restored_name).rename(directory / "data")

    async def start_unused_stores() -> None:
        fleet.impaired.update(fleet.members)
        fleet.start_peers(fleet.members)
        await observe_silence(fleet, fleet.members, is_unused=True)

    save_images(fleet)
    await start_unused_stores()
    for is_changed in (True, False):
        await observe_start(fleet, fleet.random.choice(fleet.members), 0, is_changed)
        faults.heal_faults(fleet)
        await fleet.wait_for_progress()
    await swap_stores("original", "image")
    await start_unused_stores()
    await observe_start(fleet, fleet.random.choice(fleet.members), 1, None)
    await swap_stores("image", "original")
    faults.heal_faults(fleet)
    await fleet.wait_for_progress()


async def run_restores(fleet: Fleet) -> None:
    """A restored peer meets only the peers that missed its later rounds. Together they would be a quorum."""
    save_images(fleet)
    fleet.start_peers(fleet.members)
    await fleet.wait_for_progress()
    for method in fleet.random.sample(list(RESTORE_METHODS), len(RESTORE_METHODS)):
        victim, *others = extend_sample(fleet, [], len(fleet.members))
        await faults.kill_peers(fleet, others[:2])
        await back_up_store(fleet, victim, method)
        await fleet.wait_for_progress()
        await faults.kill_peers(fleet, [victim, *others[2:]])
        restore_store(fleet, victim, method)
        await wait_until(lambda: not fleet.clients.list_active_peers(), 30)
        fleet.impaired.add(victim)
        fleet.start_peers([victim, *others[:2]])
        await observe_silence(fleet, [victim], is_unused=method == "re-image")
        await observe_start(fleet, victim, 1, None)
        await hold_and_heal(fleet, 0)


async def run_upgrade(fleet: Fleet) -> None:
    """Every peer stops, a cut-off site with deferred updates among them. One peer is upgraded late."""
    cut_peers = fleet.list_site_members(fleet.random.choice(["s0", "s1", "s2"]))
    while not faults.list_update_ids(fleet, cut_peers) - fleet.clients.rounds_by_id.keys():
        await asyncio.sleep(0.01)
    await faults.partition_peers(fleet, cut_peers)
    await fleet.wait_for_progress()
    await faults.kill_peers(fleet, cut_peers)
    await faults.kill_peers(fleet, fleet.list_other_members(cut_peers), signal.SIGTERM)
    require_condition(faults.list_update_ids(fleet, fleet.members), "no update is pending at the upgrade")
    fleet.recorder.append("upgrade", round=fleet.clients.latest_round + 1)
    late_peer, upgraded_peer = extend_sample(fleet, [], 2)
    fleet.old_release_peers = {late_peer}
    fleet.network.remove_rules()
    fleet.blocked_host_pairs, fleet.impaired = set(), {late_peer}
    fleet.start_peers(fleet.members)
    await fleet.wait_for_progress()
    await faults.kill_peers(fleet, [late_peer, upgraded_peer], signal.SIGTERM)
    fleet.old_release_peers.clear()
    arguments = [*fleet.old_command, "run", fleet.get_peer_directory(upgraded_peer)]
    prefix = fleet.network.get_command_prefix(upgraded_peer)
    result = await asyncio.to_thread(subprocess.run, prefix + arguments, capture_output=True, timeout=60)
    fleet.record_value("exit code of the old release on a migrated store", 1, result.returncode)
    await hold_and_heal(fleet, 0)
    for number in range(fleet.auditor.verified_round):  # `agreement` compares them with the old release's.
        fleet.recorder.append("round", **await fleet.auditor.fetch_round(number))
    await run_random_faults(fleet)
