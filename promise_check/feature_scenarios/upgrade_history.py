"""The changelog's steps from release 0.3.0, for a fleet that has an archive, roster changes and a recovery."""

import asyncio
import hashlib
import signal

from promise_check import faults
from promise_check.clients import wait_until
from promise_check.feature_scenarios.archive import list_holders
from promise_check.feature_scenarios.destruction import destroy_peers, wait_for_symbols
from promise_check.feature_scenarios.precision import defer_updates
from promise_check.feature_scenarios.recovery import exclude_from_history, recover_fleet, return_lost_peers
from promise_check.fleet import Fleet, require_condition
from promise_check.provisioning import format_addresses
from promise_check.scenarios import change_roster, extend_sample, hold_and_heal

ARCHIVED_ROUND_COUNT = 12
EXPORT_CONCURRENCY = 4


async def export_rounds(fleet: Fleet, round_count: int) -> list[str]:
    """Return the SHA-256 of each file of `hubfleet export`, or the command's error."""
    semaphore, path = asyncio.Semaphore(EXPORT_CONCURRENCY), fleet.directory / "fleet" / "export"

    async def export_round(number: int) -> str:
        output_path = path.with_suffix(f".{number}")
        async with semaphore:
            peer = fleet.clients.random.choice(sorted(fleet.intact))
            result = await fleet.try_command(peer, "export", f"--round={number}", f"--output={output_path}")
        if result["exit_code"]:
            return result["stderr"]
        model_hash = hashlib.sha256(output_path.read_bytes()).hexdigest()
        output_path.unlink()
        fleet.recorder.append("claim", peer=peer, round=number, model_hash=model_hash)
        return model_hash

    return await asyncio.gather(*map(export_round, range(round_count)))


async def add_peer(fleet: Fleet, peer: str, site: str) -> None:
    address, api_address = format_addresses(fleet.network.add_host(peer), 0)
    fleet.sites[peer] = site
    fleet.old_release_peers |= {peer} if fleet.old_release_peers else set()
    await change_roster(
        fleet, "add", peer, f"--site={site}", f"--address={address}", f"--api-address={api_address}"
    )
    await hold_and_heal(fleet, 0)


async def create_history(fleet: Fleet) -> list[str]:
    """Run the old release's commands, and return the peers that its recovery has removed."""
    await wait_until(lambda: fleet.clients.latest_round > ARCHIVED_ROUND_COUNT, 120)
    await change_roster(fleet, "remove", removed_peer := fleet.random.choice(fleet.members))
    await fleet.wait_for_progress()
    await faults.kill_peers(fleet, [removed_peer])
    fleet.stopped.remove(removed_peer)  # It never starts again.
    await asyncio.sleep(5)
    while True:  # The survivors must have every round.
        lost = extend_sample(fleet, [], len(fleet.members) // 2)
        paths = faults.list_model_files(fleet, fleet.list_other_members(lost), "*/0*")
        if {int(path.name[:10]) for path in paths} >= set(range(fleet.clients.latest_round)):
            break
    await exclude_from_history(fleet, lost)
    await faults.kill_peers(fleet, lost)
    result = await recover_fleet(fleet, lost, tuple(f"added-p{index}" for index in range(4)))
    require_condition(not result["missing_rounds"], f"the lost peers had all of {result['missing_rounds']}")
    await hold_and_heal(fleet, 0)
    await add_peer(fleet, "added-p4", "s0")
    await add_peer(fleet, "added-p5", "added")
    return lost


async def interrupt_migration(fleet: Fleet, peer: str) -> None:
    """Kill `peer` soon after the new release has first changed its `data/`."""
    data_directory = fleet.get_data_directory(peer)
    modification_time = data_directory.stat().st_mtime_ns
    fleet.start_peers([peer])
    async with asyncio.timeout(60):
        while data_directory.stat().st_mtime_ns == modification_time:
            await asyncio.sleep(0.001)
    await asyncio.sleep(fleet.random.choice([0, 0.003, 0.01, 0.1]))
    await faults.kill_peers(fleet, [peer])


async def run_upgrade_with_history(fleet: Fleet) -> None:
    """The old release's clients send no `base_record_hash`, and one of its sites has deferred updates."""
    clients, lost = fleet.clients, await create_history(fleet)
    old_hashes = await export_rounds(fleet, clients.latest_round)
    await defer_updates(fleet, fleet.list_site_members("added"))

    def list_pending_ids(peers: set[str]) -> set[str]:
        return faults.list_update_ids(fleet, peers) & clients.base_rounds.keys() - clients.rounds_by_id.keys()

    await wait_until(lambda: list_pending_ids(fleet.intact), 60)
    await faults.kill_peers(fleet, fleet.members, signal.SIGTERM)
    require_condition(pending_ids := list_pending_ids(set(fleet.members)), "no update is pending")
    old_round_count = clients.latest_round + 1
    fleet.recorder.append("upgrade", round=old_round_count)
    fleet.old_release_peers.clear()
    clients.sends_base_record_hash = True
    await asyncio.gather(*(interrupt_migration(fleet, peer) for peer in fleet.members[::2]))
    await hold_and_heal(fleet, 0)
    result = await fleet.try_command(fleet.random.choice(fleet.members), "start")
    fleet.record_value(f"exit code of start ({result['stderr'].strip()})", 0, result["exit_code"])
    await wait_for_symbols(fleet)
    await fleet.observe_value(
        "pending updates in no round", [], lambda: sorted(pending_ids - clients.rounds_by_id.keys())
    )
    for number in range(old_round_count):  # `agreement` compares them with the old release's.
        fleet.recorder.append("round", **await fleet.auditor.fetch_round(number))
    new_hashes = await export_rounds(fleet, old_round_count)
    fleet.record_value("exports of the old rounds", old_hashes, new_hashes[: len(old_hashes)])
    fleet.record_value("failed exports", [], [item for item in new_hashes if len(item) != 64])

    result = await fleet.run_command("members", "update", "--precision=compact")
    fleet.recorder.append("precision", round=result["round"], precision="compact")
    await return_lost_peers(fleet, lost)
    await restore_old_round(fleet, fleet.random.randrange(1, ARCHIVED_ROUND_COUNT))
    await add_peer(fleet, "added-p6", "s1")


async def restore_old_round(fleet: Fleet, number: int) -> None:
    """Only the symbols that the new release has added can rebuild a round of the old one."""
    await wait_for_symbols(fleet)
    await fleet.observe_value(f"holders of round {number}", 5, lambda: len(list_holders(fleet, number)), 90)
    await destroy_peers(fleet, victims := list_holders(fleet, number))
    await fleet.wait_for_progress()
    peer, rounds = fleet.random.choice(sorted(fleet.intact)), f"0-{fleet.clients.latest_round}"
    result = await fleet.try_command(peer, "restore-round", rounds)
    fleet.record_value(f"exit code of restore-round ({result['stderr'].strip()})", 0, result["exit_code"])
    await faults.start_fenced_peers(fleet, victims, victims)
    await fleet.wait_for_progress()
