"""The destruction of a site under `--acknowledgement remote`, and of all holders of a round (docs/guarantees.md)."""

import asyncio

from promise_check import faults
from promise_check.clients import wait_until
from promise_check.feature_scenarios.archive import list_holders
from promise_check.fleet import Fleet, require_condition
from promise_check.record import load_events
from promise_check.scenarios import OUTAGES, get_minority_size, hold_and_heal

SYMBOL_ROUND_COUNT = 20


async def destroy_peers(fleet: Fleet, peers: list[str]) -> None:
    await faults.kill_peers(fleet, peers)
    for peer in peers:
        faults.wipe_disk(fleet, peer)


async def wait_for_archive_repair(fleet: Fleet) -> None:
    """A wiped peer counts towards the destroyed minority of P2 until it has its archive copies again."""
    numbers = range(fleet.clients.latest_round)
    await fleet.observe_value(
        "rounds with fewer than 5 copies",
        [],
        lambda: [number for number in numbers if len(list_holders(fleet, number)) < 5],
        60,
    )


async def run_remote_acknowledgement(fleet: Fleet) -> None:
    """A site is destroyed while it has an acknowledged update, six times. No update is exempt from inclusion."""
    clients = fleet.clients
    await fleet.run_command("members", "update", "--acknowledgement=remote")
    await fleet.wait_for_progress()

    def list_deferred_ids(peers: list[str]) -> set[str]:
        return faults.list_update_ids(fleet, peers) & clients.base_rounds.keys() - clients.rounds_by_id.keys()

    for apply_outage in OUTAGES * 2:
        site = fleet.list_site_members(fleet.random.choice(["s0", "s1", "s2"]))
        has_update = await wait_until(lambda site=site: list_deferred_ids(site), 60)
        require_condition(has_update, f"{site} held no acknowledged update in 60 s")
        if apply_outage is not faults.kill_peers:
            await apply_outage(fleet, site)
            await fleet.wait_for_progress()
        fleet.paused.clear()
        await destroy_peers(fleet, site)
        await hold_and_heal(fleet, 0)
        await wait_for_archive_repair(fleet)

    site = fleet.list_site_members("s0")
    for peer in site:  # An update for the latest round would be a repetition.
        clients.lateness[peer] = 10
    await asyncio.sleep(5)
    await faults.partition_peers(fleet, site)
    event_count = len(load_events(fleet.directory))
    clients.lateness.clear()

    def list_codes() -> list[int]:
        answers = [event for event in load_events(fleet.directory)[event_count:] if event["kind"] == "answer"]
        return sorted({answer["code"] for answer in answers if answer["peer"] in site and answer["code"]})

    await asyncio.sleep(30)
    fleet.record_value("status codes of a cut-off site", [503], list_codes())
    await hold_and_heal(fleet, 0)
    await fleet.observe_value(
        "acknowledged updates in no round",
        [],
        lambda ids=frozenset(clients.base_rounds): sorted(ids - clients.rounds_by_id.keys()),
        60,
    )


async def wait_for_symbols(fleet: Fleet) -> None:
    async def has_margin() -> object:
        result = await fleet.try_command(fleet.random.choice(fleet.members), "audit", "--all")
        return (result.get("symbol_margin") or 0) > 0 or result

    await fleet.observe_value("symbol_margin is above 0", True, has_margin, 120)


async def run_symbols(fleet: Fleet) -> None:
    """A minority with every holder of a round is destroyed, twice. `archive` requires the decoded rounds."""
    await wait_until(lambda: fleet.clients.latest_round > SYMBOL_ROUND_COUNT, 120)
    for number in fleet.random.sample(range(1, SYMBOL_ROUND_COUNT // 2), 2):
        await wait_for_symbols(fleet)
        await fleet.observe_value(
            f"holders of round {number}", 5, lambda number=number: len(list_holders(fleet, number)), 90
        )
        victims = list_holders(fleet, number)
        require_condition(len(victims) == get_minority_size(fleet), f"{victims} are not the largest minority")
        await destroy_peers(fleet, victims)
        await fleet.wait_for_progress()
        peer = fleet.random.choice(sorted(fleet.intact))
        code, _ = await fleet.clients.send_request(peer, f"rounds/{number}/model")
        fleet.record_value(f"status code of round {number} without holders", 503, code)
        result = await fleet.try_command(peer, "restore-round", str(number), "--timeout=60")
        fleet.record_value(
            f"exit code and is_restored of restore-round {number} ({result['stderr'].strip()})",
            [0, True],
            [result["exit_code"], result.get("is_restored")],
        )
        result = await fleet.try_command(peer, "restore-round", f"0-{fleet.clients.latest_round}")
        fleet.record_value(f"exit code of restore-round ({result['stderr'].strip()})", 0, result["exit_code"])
        await faults.start_fenced_peers(fleet, victims, victims)
        await fleet.wait_for_progress()
