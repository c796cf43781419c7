"""The archive's repair rules, a full archive and pruning (docs/internals.md)."""

import asyncio
import itertools

from promise_check import faults
from promise_check.clients import wait_until
from promise_check.fleet import Fleet, require_condition
from promise_check.scenarios import extend_sample, hold_and_heal

OUTAGE_PERIOD_COUNT = 45  # Of `round_period` + `collect_timeout`, before substitutes take old rounds.
OLD_ROUND_COUNT = 15


def list_holders(fleet: Fleet, number: int) -> list[str]:
    """Return the members that have a file of the round's model, also the stopped ones."""
    return [peer for peer in fleet.members if faults.list_model_files(fleet, [peer], f"*/{number:010}-*")]


async def prune_rounds(fleet: Fleet, peer: str) -> None:
    """Prune every round that the auditor has read but the last, which includes the staleness window."""
    oldest_round = fleet.auditor.verified_round
    result = await fleet.try_command(peer, "prune", f"--before={oldest_round}", "--yes", "--timeout=90")
    require_condition(not result["exit_code"], f"prune through {peer} returned {result}")
    fleet.recorder.append("prune", oldest_round=result["oldest_round"], round=result["round"])
    fleet.record_value("oldest_round of prune", oldest_round, result["oldest_round"])


async def run_archive_repair(fleet: Fleet) -> None:
    """Old rounds move only if fewer than 3 copies can be reached, or after a long outage."""

    def list_copies() -> set[tuple[int, str]]:
        return {(number, peer) for number in range(OLD_ROUND_COUNT) for peer in list_holders(fleet, number)}

    def list_underreplicated_rounds(copy_count: int) -> list[int]:
        return [
            number
            for number in range(OLD_ROUND_COUNT)
            if len(set(list_holders(fleet, number)) - fleet.stopped) < copy_count
        ]

    async def observe_no_repair(subject: str) -> None:
        await wait_until(lambda: list_copies() - copies, 30)
        fleet.record_value(f"new copies of old rounds {subject}", [], sorted(list_copies() - copies))

    async def observe_five_copies() -> None:
        await fleet.observe_value(
            "copies of the old rounds", 5 * OLD_ROUND_COUNT, lambda: len(list_copies()), 90
        )

    await wait_until(lambda: fleet.clients.latest_round > OLD_ROUND_COUNT, 120)
    await observe_five_copies()
    copies = list_copies()
    pairs = itertools.combinations(fleet.members, 2)
    faults.cut_links(
        fleet, [pair for pair in pairs if len({*map(fleet.sites.get, pair)}) == 2], "cut the WAN"
    )
    await observe_no_repair("without a quorum")
    await hold_and_heal(fleet, 0)
    victims = fleet.random.sample(list_holders(fleet, 1), 3)
    await faults.kill_peers(fleet, victims[:2])
    await observe_no_repair("while 3 can be reached")
    await faults.kill_peers(fleet, victims[2:])
    await fleet.observe_value(
        "old rounds with fewer than 3 copies", [], lambda: list_underreplicated_rounds(3)
    )
    outage_duration = OUTAGE_PERIOD_COUNT * (fleet.settings.round_period + fleet.settings.collect_timeout)
    await fleet.observe_value(
        "old rounds with fewer than 5 copies",
        [],
        lambda: list_underreplicated_rounds(5),
        outage_duration + 30,
    )
    await hold_and_heal(fleet, 0)
    await observe_five_copies()


async def run_full_archive(fleet: Fleet) -> None:
    """The archive fills every disk twice. The second time, another program also takes the working space."""

    async def get_phase() -> str:
        return (await fleet.clients.send_request(peer, "health"))[1].get("phase")

    for is_exhausted in (False, True):
        peer, victim = extend_sample(fleet, [], 2)
        faults.set_free_space(fleet, fleet.members, 130)  # The working space of 16 rounds is 61 MiB.
        await fleet.observe_value("phase with full disks", "archive_full", get_phase, 120)
        fleet.impaired.update(fleet.members)
        await faults.kill_peers(fleet, fleet.members)
        if is_exhausted:
            faults.set_free_space(fleet, fleet.members, 1)
        fleet.start_peers(fleet.list_other_members([victim]))
        await asyncio.sleep(15)
        await prune_rounds(fleet, peer)
        if is_exhausted:  # The pruned rounds freed about the working space, and no more.
            faults.set_free_space(fleet, fleet.members, 400)
        faults.heal_faults(fleet)
        await fleet.wait_for_progress()
