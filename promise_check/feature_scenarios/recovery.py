"""`hubfleet recover`, in each situation of docs/runbooks.md."""

import asyncio
import shutil
from collections.abc import Set
from pathlib import Path

from promise_check import faults
from promise_check.clients import wait_until
from promise_check.fleet import Fleet, require_condition
from promise_check.provisioning import INVENTORY_HEADER, format_addresses
from promise_check.scenarios import change_roster, extend_sample, get_minority_size, hold_and_heal


async def exclude_from_history(fleet: Fleet, peers: list[str]) -> None:
    """Record the answers of `peers` apart from now on, and wait until the others know all earlier ones."""
    clients = fleet.clients
    clients.lost_peers.update(peers)
    number, update_ids = clients.latest_round + 1, set(clients.base_rounds)
    is_settled = await wait_until(
        lambda: fleet.auditor.verified_round > number and update_ids <= clients.rounds_by_id.keys(), 60
    )
    require_condition(is_settled, f"the updates before round {number} were not included in 60 s")


async def recover_fleet(
    fleet: Fleet, lost: list[str], added: tuple[str, ...] = (), released_rounds: Set[int] = frozenset()
) -> dict:
    """Run the command without and with `--yes`, and compare its result with the survivors' disks."""
    survivors, arguments = fleet.list_other_members(lost), ["recover"]
    peer = fleet.random.choice(survivors)
    if added:
        rows = [INVENTORY_HEADER]
        for name in added:
            fleet.sites[name] = "added"
            fleet.old_release_peers |= {name} if peer in fleet.old_release_peers else set()
            rows.append(",".join([name, "added", *format_addresses(fleet.network.add_host(name), 0)]))
        (fleet.directory / "added.csv").write_text("\n".join(rows))
        arguments.append(f"--inventory={fleet.directory / 'added.csv'}")
    fenced_peers = fleet.list_reporting_peers("fence_reason")
    suspended_peers = fleet.list_reporting_peers("suspension_reason")
    plan = await fleet.try_command(peer, *arguments)
    fleet.record_value("is_recovered without --yes", False, plan.get("is_recovered", plan))
    fleet.record_value("fenced peers without --yes", fenced_peers, fleet.list_reporting_peers("fence_reason"))
    fleet.record_value(
        "suspended peers without --yes", suspended_peers, fleet.list_reporting_peers("suspension_reason")
    )
    held_update_ids = sorted(faults.list_update_ids(fleet, survivors))
    held_rounds = {  # The delta of a deleted round can stay for a later round or a catch-up, without its record.
        int(path.name[:10])
        for survivor in survivors
        for path in faults.list_model_files(fleet, [survivor], "*/0*")
        if path.suffix != ".delta" or faults.list_files(fleet, [survivor], f"*/{path.name[:10]}.record")
    }
    committed_round = fleet.clients.latest_round
    fleet.clients.lost_peers.update(lost)
    # A survivor that has lost its store accepts a delta without a hash only for a model that it has served again.
    fleet.clients.download_peers.update(fenced_peers)
    fleet.members, fleet.impaired = [*survivors, *added], set()
    fleet.stopped.update(added)
    fleet.cut_off = (
        set()
    )  # During the command, the survivors leave `isolated` and adopt rounds without a quorum.
    fleet.recorder.append("freeze")
    with fleet.change_conditions("recover", survivors):
        result = await fleet.try_command(peer, *arguments, "--yes")
    require_condition(result.get("is_recovered") and not result["exit_code"], f"recover returned {result}")
    fleet.recorder.append("recovery", **result, held_update_ids=held_update_ids)
    fleet.recorder.append("roster", round=result["round"], members=fleet.members, removed=lost)
    missing_rounds = set(range(committed_round)) - held_rounds - released_rounds
    expected = {"survivors": survivors, "removed": lost, "added": added, "missing_rounds": missing_rounds}
    for field, values in expected.items():
        fleet.record_value(f"{field} of recover", sorted(values), sorted(result[field]))
    fleet.record_value(
        f"committed_round >= {committed_round}", True, result["committed_round"] >= committed_round
    )
    return result


async def return_lost_peers(fleet: Fleet, lost: list[str]) -> None:
    """The lost peers reach the members, and stay suspended across a restart of every peer."""

    def list_suspended_peers() -> list[str]:
        return [
            peer
            for peer in fleet.list_reporting_peers("suspension_reason")
            if fleet.clients.get_round(peer) < 0
        ]

    faults.heal_faults(fleet)
    fleet.start_peers(fleet.stopped)
    await fleet.observe_value("suspended peers", sorted(lost), list_suspended_peers, 60)
    await fleet.wait_for_progress()
    await faults.kill_peers(fleet, fleet.members + lost)
    await wait_until(lambda: not list_suspended_peers(), 30)
    fleet.start_peers(lost)
    await fleet.observe_value("suspended peers after a restart", sorted(lost), list_suspended_peers)
    await hold_and_heal(fleet, 0)

    async def list_violations() -> object:
        result = await fleet.try_command(fleet.members[0], "audit", "--all")
        return result.get("violations", result)

    await fleet.observe_value("violations of audit", [], list_violations, 60)


def list_voted_models(fleet: Fleet, peer: str) -> list[Path]:
    """A peer stores a model before any record is proposed. Its vote then puts the SHA-256 into `data/state`."""
    state = (fleet.get_data_directory(peer) / "state").read_bytes()
    paths = faults.list_model_files(fleet, [peer], f"*/{fleet.clients.latest_round + 1:010}-*")
    hashes = {path.stem.split("-")[1]: path for path in paths}
    hashes.pop(fleet.clients.statuses[peer]["model_hash"], None)  # The state names the committed model too.
    return [path for model_hash, path in hashes.items() if bytes.fromhex(model_hash) in state]


async def run_kept_vote(fleet: Fleet) -> None:
    """The last peer of a bare quorum dies while the others wait for its vote."""
    result = await fleet.try_command(fleet.members[0], "recover", "--yes")
    fleet.record_value("exit code of recover with every peer", 1, result["exit_code"])
    *early_victims, last_victim = lost = extend_sample(fleet, [], get_minority_size(fleet) + 1)
    survivors = fleet.list_other_members(lost)
    await exclude_from_history(fleet, early_victims)
    await faults.kill_peers(fleet, early_victims)
    result = await fleet.try_command(survivors[0], "recover", "--yes")
    fleet.record_value("exit code of recover with a bare quorum", 1, result["exit_code"])
    await fleet.wait_for_progress()

    def list_candidates() -> list[Path]:
        return [path for peer in survivors for path in list_voted_models(fleet, peer)]

    async with faults.delay_fsyncs(fleet, [last_victim], 2), asyncio.timeout(120):
        candidates = []
        while len(candidates) < len(survivors) or candidates != list_candidates():
            candidates = list_candidates()
            await asyncio.sleep(0.7)
        await faults.kill_peers(fleet, [last_victim])
    result = await recover_fleet(fleet, lost)
    await fleet.wait_for_progress()
    if result["missing_rounds"]:  # The 5 lost peers were the holders of these rounds.
        await restore_rounds(fleet, lost, result["missing_rounds"])
    number, model_hash = candidates[0].stem.split("-")[:2]
    record = await fleet.auditor.fetch_round(int(number))
    fleet.record_value(
        "model_hash of the round that the survivors voted for", model_hash, record["model_hash"]
    )
    fleet.record_value("round of the recovery after the kept vote", int(number) + 1, result["round"])
    fleet.sites["added-p0"] = "added"
    address, api_address = format_addresses(fleet.network.add_host("added-p0"), 0)
    await change_roster(
        fleet, "add", "added-p0", "--site=added", f"--address={address}", f"--api-address={api_address}"
    )
    await return_lost_peers(fleet, lost)


async def restore_rounds(fleet: Fleet, lost: list[str], missing_rounds: list[int]) -> None:
    """Copy the rounds from the lost disks to one member. `archive` then requires their 5 holders."""
    for number in missing_rounds:
        holders = [peer for peer in lost if faults.list_model_files(fleet, [peer], f"*/{number:010}-*")]
        fleet.record_value(f"lost copies of the missing round {number}, up to 5", 5, min(5, len(holders)))
    member = fleet.members[0]
    for number in missing_rounds[:2]:
        code, _ = await fleet.clients.send_request(member, f"rounds/{number}/model")
        fleet.record_value(f"status code of the missing round {number}", 503, code)
    await faults.kill_peers(fleet, [member])
    for number in missing_rounds:
        for path in faults.list_files(fleet, lost, f"archive/{number:010}*"):
            shutil.copy(path, fleet.get_data_directory(member) / "archive")
    fleet.start_peers([member])
    await fleet.wait_for_progress()


async def run_abandoned_majority(fleet: Fleet) -> None:
    """A cut-off minority is recovered while the majority commits. The first command is interrupted."""
    survivors = sorted(extend_sample(fleet, [], get_minority_size(fleet)))
    lost = fleet.list_other_members(survivors)
    await exclude_from_history(fleet, lost)
    fleet.impaired.update(lost)
    await faults.partition_peers(fleet, survivors)
    fleet.recorder.append("freeze")
    command = await fleet.start_command(survivors[0], "recover", "--yes")
    await fleet.observe_value(
        "frozen peers", survivors, lambda: fleet.list_reporting_peers("suspension_reason")
    )
    command.kill()
    await command.wait()
    await faults.kill_peers(fleet, survivors[-1:])
    fleet.start_peers(survivors[-1:])
    await asyncio.sleep(1)
    await fleet.observe_value(
        "frozen peers after a restart", survivors, lambda: fleet.list_reporting_peers("suspension_reason")
    )
    result = await recover_fleet(fleet, lost)
    await fleet.wait_for_progress()
    lost_round = max(map(fleet.clients.get_round, lost))
    require_condition(lost_round > fleet.clients.latest_round, f"the majority is only at round {lost_round}")
    if result["missing_rounds"]:
        await restore_rounds(fleet, lost, result["missing_rounds"])
    await return_lost_peers(fleet, lost)


async def run_new_peers(fleet: Fleet) -> None:
    """Two peers survive, so that the recovery needs new peers and some rounds are missing."""
    await wait_until(lambda: fleet.clients.latest_round >= 40, 120)
    holders = [peer for peer in fleet.members if faults.list_model_files(fleet, [peer], f"*/{1:010}-*")]
    lost = extend_sample(fleet, holders, len(fleet.members) - 2)
    await exclude_from_history(fleet, lost)
    await asyncio.sleep(fleet.random.uniform(0, fleet.settings.round_period))
    await faults.kill_peers(fleet, lost[1:])
    await asyncio.sleep(20)  # The last lost peer gives its update's second copy to a survivor.
    await faults.kill_peers(fleet, lost[:1])
    result = await recover_fleet(fleet, lost, ("added-p0", "added-p1", "added-p2"))
    faults.heal_faults(fleet)

    async def run_start_command() -> int:
        return (await fleet.try_command(fleet.random.choice(fleet.members), "start"))["exit_code"]

    await fleet.observe_value("exit code of start", 0, run_start_command, 60)
    await hold_and_heal(fleet, 0)
    await restore_rounds(fleet, lost, result["missing_rounds"])
    await return_lost_peers(fleet, lost)


async def run_lost_stores(fleet: Fleet) -> None:
    """Half of the peers, rounded down, lose their stores. All stay members, and no round is lost."""
    for apply_loss in (faults.wipe_disk, faults.damage_disk, faults.wipe_disk):
        await asyncio.sleep(fleet.random.uniform(5, 8))
        victims = sorted(extend_sample(fleet, [], len(fleet.members) // 2))
        await faults.kill_peers(fleet, victims)
        for peer in victims[1:]:
            faults.wipe_disk(fleet, peer)
        apply_loss(fleet, victims[0])
        fleet.impaired.update(victims)
        await faults.start_fenced_peers(fleet, victims, victims)
        await asyncio.sleep(15)
        fleet.record_value(
            "fenced peers without a quorum", victims, fleet.list_reporting_peers("fence_reason")
        )
        result = await recover_fleet(fleet, [])
        fleet.record_value("is_history_complete", True, result["is_history_complete"])
        await fleet.wait_for_progress()
