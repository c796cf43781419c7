"""Each failure of a trainer that docs/training.md lists, and the timing of the training."""

import asyncio

import psutil

from promise_check import faults
from promise_check.clients import wait_until
from promise_check.feature_scenarios.monitoring import observe_health
from promise_check.features import RESTART_FAILURES
from promise_check.fleet import Fleet, require_condition
from promise_check.scenarios import OUTAGES, hold_and_heal, overlap_outages

TRAINER_TABLE = "[trainer]\nfit_timeout = 4\nmemory_limit_mb = 300"


def set_failures(fleet: Fleet, modes: dict[str, str]) -> None:
    """Make each trainer of `modes` fail, and all others work. Their peers still count as intact."""
    with fleet.change_conditions("trainer failures", [f"{peer}:{mode}" for peer, mode in modes.items()]):
        for path in fleet.directory.glob("*.failure"):
            path.unlink()
        for peer, mode in modes.items():
            (fleet.directory / "failure.tmp").write_text(mode)
            (fleet.directory / "failure.tmp").rename(fleet.directory / f"{peer}.failure")


def list_trainer_children() -> list[psutil.Process]:
    """Return the running children of hung trainers. The scenario's PID namespace has no other `sleep`."""
    processes = psutil.process_iter(["name"])
    return [
        process for process in processes if process.info["name"] == "sleep" and not faults.has_exited(process)
    ]


async def fail_trainers(fleet: Fleet, modes: dict[str, str], healthy_peer: str) -> None:
    set_failures(fleet, modes)
    await fleet.observe_value(
        "peers with trainer_error", sorted(modes), lambda: fleet.list_reporting_peers("trainer_error")
    )
    for peer, mode in modes.items():
        error = fleet.clients.statuses[peer]["trainer_error"]
        if cause := {"nan": "bias", "raise": "injected failure"}.get(mode):
            fleet.record_value(f"{error!r} names {cause}", True, cause in str(error))
    number = fleet.clients.latest_round + 2
    await asyncio.gather(asyncio.sleep(10), observe_health(fleet, healthy_peer, "degraded", modes))
    await fleet.observe_value(
        f"voters at round {number}", len(fleet.members), lambda: len(fleet.clients.list_active_peers(number))
    )
    set_failures(fleet, {})
    await fleet.wait_for_progress()
    await fleet.observe_value(
        "peers with trainer_error", [], lambda: fleet.list_reporting_peers("trainer_error")
    )
    fleet.record_value("children of killed trainers", 0, len(list_trainer_children()))


async def run_failing_trainers(fleet: Fleet) -> None:
    """The trainers of a majority fail at once, so that every quorum needs one of their peers."""
    peers = sorted(fleet.clients.trainer_peers)
    await faults.kill_peers(fleet, peers)
    for path in (fleet.get_peer_directory(peer) / "peer.toml" for peer in peers):
        path.write_text(path.read_text().replace("[trainer]", TRAINER_TABLE))
    await hold_and_heal(fleet, 0)
    modes = fleet.random.sample([*RESTART_FAILURES, "nan", "hang"], 2 * len(peers))
    for group in (modes[::2], modes[1::2]):
        await fail_trainers(fleet, dict(zip(peers, group, strict=True)), fleet.list_other_members(peers)[0])

    set_failures(fleet, {peers[0]: "skip", peers[1]: "no_samples"})
    number = fleet.clients.latest_round + 5
    is_prompt = await wait_until(
        lambda: fleet.clients.latest_round >= number, 2 * fleet.settings.collect_timeout
    )
    fleet.record_value("5 rounds with skips took less than 2 collect timeouts", True, is_prompt)
    fleet.record_value(
        "peers with trainer_error after skips", [], fleet.list_reporting_peers("trainer_error")
    )

    set_failures(fleet, {peers[0]: "hang"})
    require_condition(await wait_until(list_trainer_children, 30), f"the trainer of {peers[0]} did not hang")
    trainer = list_trainer_children()[0].parent()
    await faults.kill_peers(fleet, peers[:1])
    await fleet.observe_value(
        "the trainer of a killed peer exited", True, lambda: faults.has_exited(trainer), 5
    )
    set_failures(fleet, {})
    await hold_and_heal(fleet, 0)


async def run_timed_training(fleet: Fleet) -> None:
    """One client is always a round late, so the rounds flush. With 16 hubs, the coordinator holds no shard."""
    fleet.clients.lateness[fleet.members[1]] = 1
    for hub_count in (3, 16):
        await fleet.run_command("members", "update", f"--hub-count={hub_count}")
        for apply_outage in OUTAGES:
            hub = (await faults.find_role(fleet, "hub", 1, excluded_role="coordinator"))["peer"]
            await apply_outage(fleet, [hub])
            await hold_and_heal(fleet, 0)
        await overlap_outages(fleet, is_brief=False)
