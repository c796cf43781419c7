"""The operator's commands and mistakes in the middle of other faults (docs/operations.md)."""

import asyncio
import contextlib
import hashlib
import signal

from promise_check import faults
from promise_check.clients import wait_until
from promise_check.feature_scenarios import restores
from promise_check.feature_scenarios.archive import list_holders, prune_rounds
from promise_check.feature_scenarios.odd_training import run_with_odd_training
from promise_check.fleet import Fleet, require_condition
from promise_check.scenarios import OUTAGES, extend_sample, hold_and_heal

CHANGE_LIFETIME = 600  # Seconds, counted in round periods.


async def remove_peers(fleet: Fleet, peers: list[str], *options: str, source: str | None = None) -> dict:
    """Run `members remove`, and return its result. A peer that runs keeps running, and its client submitting."""
    source = source or fleet.random.choice(sorted(fleet.intact - set(peers)))
    fleet.impaired.update(peers)  # A leaving peer answers new updates with 503.
    fleet.record_conditions("members remove", peers)
    result = await fleet.try_command(source, "members", "remove", *peers, *options, "--timeout=90")
    if not result["exit_code"]:
        fleet.members = fleet.list_other_members(peers)
        fleet.recorder.append("roster", round=result["round"], members=fleet.members, removed=peers)
        fleet.record_conditions("removed", peers)
    return result


async def observe_removal(fleet: Fleet, peers: list[str], *options: str, refusal: str | None = None) -> None:
    """Require the removal to commit, or else to be refused with `refusal` in its error."""
    result = await remove_peers(fleet, peers, *options)
    fleet.record_value(
        f"exit code and cause of the removal of {peers} ({result['stderr'].strip()[-400:]})",
        [1 if refusal else 0, True],
        [result["exit_code"], (refusal or "") in result["stderr"]],
    )


async def run_site_removals(fleet: Fleet) -> None:
    """A healthy site leaves during an outage. A cut-off one with acknowledged updates cannot, until it returns."""
    first_site, second_site = map(fleet.list_site_members, fleet.random.sample(["s0", "s1", "s2", "s3"], 2))
    victim = fleet.random.choice(fleet.list_other_members(first_site))
    await fleet.random.choice(OUTAGES)(fleet, [victim])
    await observe_removal(fleet, first_site)
    await hold_and_heal(fleet, 0)
    await faults.partition_peers(fleet, second_site)
    await fleet.wait_for_progress()
    result = await remove_peers(fleet, second_site)
    named_peers = set(result["stderr"].partition("--accept-update-loss")[2].strip().split(","))
    fleet.record_value(
        "exit code and peers of the refusal",
        [1, sorted(second_site)],
        [result["exit_code"], sorted(named_peers)],
    )
    await faults.kill_peers(fleet, second_site)
    await observe_removal(fleet, second_site, refusal="--accept-update-loss")
    faults.heal_faults(fleet)
    await wait_until(lambda: set(second_site) <= set(fleet.clients.list_active_peers()), 60)
    await observe_removal(fleet, second_site)
    await hold_and_heal(fleet, 0)


async def run_interrupted_removals(fleet: Fleet) -> None:
    """A site's removal meets an outage of that site, or of the coordinator. It commits, or is refused for its loss."""
    for site in fleet.random.sample(["s1", "s2", "s3", "s4", "s5"], 5):
        peers, source = fleet.list_site_members(site), fleet.random.choice(fleet.list_site_members("s0"))
        coordinator = (await faults.find_role(fleet, "coordinator"))["peer"]
        candidates = [peers, peers, peers[:1], *([[coordinator]] if coordinator != source else [])]
        removal = asyncio.create_task(remove_peers(fleet, peers, source=source))
        await asyncio.sleep(fleet.random.uniform(0.5, 4))
        await fleet.random.choice(OUTAGES)(fleet, fleet.random.choice(candidates))
        result = await removal
        is_refused = bool(result["exit_code"])
        fleet.record_value(f"{result} names a loss", is_refused, "would lose data" in result["stderr"])
        await fleet.wait_for_progress()
        faults.heal_faults(fleet, expects_drops=is_refused)
        fleet.recorder.append("interrupted_removal", peers=peers)
        await fleet.wait_for_progress()


async def remove_last_intact_holder(fleet: Fleet, number: int, holder: str) -> None:
    """Every other copy of the round is damaged. `holder` can leave only once it runs again."""
    await faults.kill_peers(fleet, [holder])
    for path in faults.list_model_files(fleet, fleet.list_other_members([holder]), f"*/{number:010}-*"):
        with path.open("r+b") as file:
            file.seek(1000)
            file.write(b"damaged")
    await observe_removal(fleet, [holder], refusal=f"--accept-round-loss {number}")
    require_condition(
        holder in fleet.members, f"{holder} was removed with the last intact copy of round {number}"
    )
    faults.heal_faults(fleet)
    await wait_until(lambda: holder in fleet.clients.list_active_peers(), 60)
    await observe_removal(fleet, [holder])
    await hold_and_heal(fleet, 0)


async def wait_for_holders(fleet: Fleet, number: int) -> list[str]:
    await wait_until(lambda: fleet.clients.latest_round > number, 60)
    await fleet.observe_value(f"holders of round {number}", 5, lambda: len(list_holders(fleet, number)), 60)
    return list_holders(fleet, number)


async def run_holder_removals(fleet: Fleet) -> None:
    """A round's 5 holders cannot leave while they are off, and neither can its last intact holder."""
    await remove_last_intact_holder(fleet, 2, fleet.random.choice(await wait_for_holders(fleet, 2)))
    holders = await wait_for_holders(fleet, 1)
    await faults.kill_peers(fleet, holders)
    await observe_removal(fleet, holders, refusal="would lose data")
    acceptance = f"--accept-update-loss={','.join(holders)}"
    await observe_removal(fleet, holders, acceptance, refusal="--accept-round-loss")
    await hold_and_heal(fleet, 0)
    await observe_removal(fleet, holders)
    await hold_and_heal(fleet, 0)


async def run_substitute_removal(fleet: Fleet) -> None:
    """The last intact copy is on a substitute, which fetched it during an outage of three holders."""
    holders = await wait_for_holders(fleet, 2)
    await faults.kill_peers(fleet, holders[:3])
    await fleet.observe_value("round 2 has a substitute", True, lambda: len(list_holders(fleet, 2)) > 5)
    await fleet.wait_for_progress()
    substitute = fleet.random.choice(sorted(set(list_holders(fleet, 2)) - set(holders)))
    await faults.pause_peers(fleet, [substitute])  # It would delete its copy once the holders are back.
    fleet.start_peers(holders[:3])
    await fleet.wait_for_progress()
    fleet.paused.clear()
    await remove_last_intact_holder(fleet, 2, substitute)


async def run_expired_removal(fleet: Fleet) -> None:
    """The copies that a refused removal has made stay while its signed change can commit, and no longer."""
    victims = (await wait_for_holders(fleet, 1))[:4]  # With 3 sites, two of them share one.
    await faults.kill_peers(fleet, victims)
    last_round = fleet.clients.latest_round + round(CHANGE_LIFETIME / fleet.settings.round_period)
    await observe_removal(fleet, victims, refusal="--accept-update-loss")
    await hold_and_heal(fleet, 0)
    await wait_until(lambda: fleet.clients.latest_round >= last_round - 1, 2 * CHANGE_LIFETIME)
    copy_count = len(set(list_holders(fleet, 1)) - set(victims))
    fleet.record_value("round 1 has 3 staying holders before the expiry", True, copy_count >= 3)
    await fleet.observe_value(
        "copies of round 1 after the expiry", 5, lambda: len(list_holders(fleet, 1)), 60
    )


async def overwrite_stable_paths(fleet: Fleet) -> None:
    """Write into every box's stable path while the peers run, and again while all of them are stopped."""

    def overwrite_files() -> None:
        for path in faults.list_files(fleet, fleet.members, "model.safetensors"):
            path.write_bytes((fleet.directory / "initial.safetensors").read_bytes()[:-4] + b"mine")

    async def list_stale_peers() -> list[str]:
        def hash_model(peer: str) -> str | None:
            with contextlib.suppress(FileNotFoundError):
                content = (fleet.get_data_directory(peer) / "model.safetensors").read_bytes()
                return hashlib.sha256(content).hexdigest()

        statuses = fleet.clients.statuses
        return [peer for peer in fleet.members if hash_model(peer) != statuses[peer]["model_hash"]]

    for _ in range(20):
        overwrite_files()
        await asyncio.sleep(0.1)
    await faults.kill_peers(fleet, sorted(set(fleet.members) - fleet.stopped - fleet.paused))
    overwrite_files()
    await hold_and_heal(fleet, 0)
    await fleet.observe_value("peers whose stable path lacks their round", [], list_stale_peers)


async def restore_peer(fleet: Fleet) -> None:
    peer = fleet.random.choice(sorted(fleet.intact))
    method = fleet.random.choice(list(restores.RESTORE_METHODS))
    await restores.back_up_store(fleet, peer, method)
    await fleet.wait_for_progress()
    await faults.kill_peers(fleet, [peer], fleet.random.choice([signal.SIGKILL, signal.SIGTERM]))
    restores.restore_store(fleet, peer, method)
    await faults.start_fenced_peers(fleet, [peer], [peer])


async def repeat_start(fleet: Fleet) -> None:
    await restores.observe_start(fleet, fleet.random.choice(sorted(fleet.intact)), 0, False)


async def prune_history(fleet: Fleet) -> None:
    await prune_rounds(fleet, fleet.random.choice(sorted(fleet.intact)))


async def remove_hub(fleet: Fleet) -> None:
    await observe_removal(fleet, [(await faults.find_role(fleet, "hub"))["peer"]])


async def fill_disk(fleet: Fleet) -> None:
    """Another program fills a disk, and the operator prunes instead of deleting that program's file."""
    async with faults.fail_disks(fleet, [fleet.random.choice(sorted(fleet.intact))], "fill"):
        await prune_history(fleet)
        await fleet.wait_for_progress()


async def make_mistakes(fleet: Fleet) -> None:
    steps = [overwrite_stable_paths, repeat_start, remove_hub, remove_hub]
    steps += [fill_disk] * 2 if fleet.settings.has_own_disks else [restore_peer] * 3
    steps = fleet.random.sample(steps, len(steps))
    steps.insert(
        fleet.random.randrange(3), prune_history
    )  # Early, so that most rounds are audited at the end.
    for run_step in steps:
        require_condition(len(fleet.intact) == len(fleet.members), "a step began with a faulty peer")
        victims = extend_sample(
            fleet, [(await faults.find_role(fleet, "hub"))["peer"]], fleet.random.randint(1, 2)
        )
        await fleet.random.choice(OUTAGES)(fleet, victims)
        await asyncio.sleep(fleet.random.uniform(0, 3))
        await run_step(fleet)
        await hold_and_heal(fleet, 0)


async def run_mistakes(fleet: Fleet) -> None:
    """Each step happens during an outage that includes a hub, and during random odd training."""
    if not fleet.settings.has_own_disks:
        restores.save_images(fleet)
    await run_with_odd_training(fleet, make_mistakes)
