"""A fork after a block-level snapshot is restored, its report and its recovery, and a mistaken recovery."""

from promise_check import faults
from promise_check.clients import wait_until
from promise_check.feature_scenarios.recovery import exclude_from_history
from promise_check.fleet import Fleet, require_condition
from promise_check.network import run_program
from promise_check.record import load_events
from promise_check.scenarios import extend_sample, get_minority_size, hold_and_heal


def copy_disk_image(fleet: Fleet, peer: str, source_name: str, target_name: str) -> None:
    directory = fleet.get_peer_directory(peer)
    run_program("umount", directory / "data")
    run_program("cp", "--sparse=always", directory / source_name, directory / target_name)
    run_program("mount", "-o", "loop,noatime", directory / "disk.img", directory / "data")


def get_last_lost_round(fleet: Fleet) -> int:
    return max(
        event["round"] or 0 for event in load_events(fleet.directory) if event["kind"] == "lost_status"
    )


async def wait_for_round(fleet: Fleet, peers: list[str], number: int) -> None:
    has_round = await wait_until(lambda: min(map(fleet.clients.get_round, peers)) >= number, 90)
    require_condition(has_round, f"not all of {peers} reported round {number} in 90 s")


async def rejoin_history(fleet: Fleet, peers: list[str], min_round: int) -> None:
    await wait_for_round(fleet, peers, min_round)
    fleet.clients.lost_peers -= set(peers)
    fleet.impaired -= set(peers)
    fleet.record_conditions("rejoin", peers)
    await fleet.wait_for_progress()


async def run_fork(fleet: Fleet) -> None:
    """The record follows the second branch. The answers of the first one are recorded as those of lost peers."""
    clients = fleet.clients
    victim, *others = extend_sample(fleet, [], len(fleet.members))
    abandoned_peers, kept_peers = sorted(others[:2]), others[2:]
    await exclude_from_history(fleet, [victim, *abandoned_peers])
    fleet.impaired.update(clients.lost_peers)
    await faults.kill_peers(fleet, [victim, *kept_peers])
    copy_disk_image(fleet, victim, "disk.img", "snapshot.img")
    first_round = clients.latest_round + 3  # The branches may share the two rounds before it.
    fleet.start_peers([victim])
    await wait_for_round(fleet, abandoned_peers, first_round + 2)
    await faults.kill_peers(fleet, [victim])
    await faults.kill_peers(fleet, abandoned_peers)
    await wait_until(lambda: max(map(clients.get_round, fleet.members)) < 0, 30)
    last_round = get_last_lost_round(fleet)
    copy_disk_image(fleet, victim, "snapshot.img", "disk.img")
    fleet.start_peers([victim, *kept_peers])
    await rejoin_history(fleet, [victim], last_round + 3)

    fleet.start_peers(abandoned_peers)
    await fleet.observe_value(
        "peers with a fork", sorted(fleet.members), lambda: fleet.list_reporting_peers("fork")
    )
    await fleet.wait_for_progress()
    for peer in fleet.members:
        status, is_abandoned = await faults.get_status(fleet, peer), peer in abandoned_peers
        fleet.record_value(f"is_stopped of {peer}", is_abandoned, status["fork"]["is_stopped"])
        fleet.record_value(f"{peer} keeps its branch", is_abandoned, (status["round"] or 0) <= last_round)
        audit = await fleet.try_command(peer, "audit")
        fleet.record_value(f"audit through {peer}", [1, True], [audit["exit_code"], "fork" in str(audit)])
    abandoned_ids = {
        event["update_id"]
        for event in load_events(fleet.directory)
        if event["kind"] == "lost_answer"
        and event["peer"] in abandoned_peers
        and event["base_round"] >= first_round
        and event["code"] == 202
    }
    require_condition(abandoned_ids, "the abandoned branch acknowledged no update")

    fleet.recorder.append("freeze")
    with fleet.change_conditions("recover"):
        result = await fleet.try_command(victim, "recover", "--yes")
    require_condition(result.get("is_recovered") and not result["exit_code"], f"recover returned {result}")
    fleet.recorder.append("recovery", **result, held_update_ids=[])
    await rejoin_history(fleet, abandoned_peers, result["round"] + 3)
    await hold_and_heal(fleet, 5)
    fleet.record_value("peers with a fork after recover", [], fleet.list_reporting_peers("fork"))
    fleet.record_value(
        "included updates that were based on the abandoned branch",
        [],
        sorted(abandoned_ids & clients.rounds_by_id.keys()),
    )
    for peer in abandoned_peers:
        paths = faults.list_model_files(fleet, [peer], f"abandoned/**/{first_round + 1:010}-*")
        fleet.record_value(f"{peer} keeps the abandoned round {first_round + 1}", True, bool(paths))


async def run_mistaken_recovery(fleet: Fleet) -> None:
    """A cut-off minority is recovered, and suspends the majority. The record follows the majority."""
    clients = fleet.clients
    minority = sorted(extend_sample(fleet, [], get_minority_size(fleet)))
    majority = fleet.list_other_members(minority)
    await exclude_from_history(fleet, minority)
    fleet.impaired.update(minority)
    await faults.partition_peers(fleet, minority)
    await fleet.wait_for_progress()
    fleet.recorder.append("freeze")
    mistake = await fleet.try_command(minority[0], "recover", "--yes")
    require_condition(mistake.get("is_recovered"), f"recover returned {mistake}")
    await wait_for_round(fleet, minority, mistake["round"] + 5)
    fleet.record_value("suspended peers before contact", [], fleet.list_reporting_peers("suspension_reason"))

    fleet.blocked_host_pairs.clear()
    fleet.impaired.update(majority)
    with fleet.change_conditions("heal"):
        fleet.network.remove_rules()
    await fleet.observe_value(
        "suspended peers", majority, lambda: fleet.list_reporting_peers("suspension_reason"), 60
    )
    last_round = clients.latest_round
    result = await fleet.try_command(majority[0], "recover", "--yes")
    fleet.record_value("exit code of recover without --abandon-newer-history", 1, result["exit_code"])
    fleet.recorder.append("freeze")
    result = await fleet.try_command(majority[0], "recover", "--yes", "--abandon-newer-history")
    require_condition(result.get("is_recovered") and not result["exit_code"], f"recover returned {result}")
    fleet.recorder.append("recovery", **result, held_update_ids=[])
    abandoned_round = get_last_lost_round(fleet)
    fleet.record_value("peers that recover removed", [], result["removed"])
    fleet.record_value(f"committed_round >= {last_round}", True, result["committed_round"] >= last_round)
    fleet.impaired -= set(majority)
    fleet.record_conditions("recover")
    await fleet.wait_for_progress()
    await rejoin_history(fleet, minority, max(abandoned_round, result["round"]) + 3)
    fleet.record_value("suspended peers at the end", [], fleet.list_reporting_peers("suspension_reason"))
