"""`--precision` changes while the fleet trains (docs/training.md)."""

from promise_check import faults
from promise_check.clients import wait_until
from promise_check.fleet import Fleet, require_condition
from promise_check.scenarios import MAX_ATTEMPT_COUNT, OUTAGES, hold_and_heal

PRECISIONS = ("exact", "compact")


async def defer_updates(fleet: Fleet, site: list[str]) -> None:
    """Cut off `site` while it has an acknowledged update."""
    for _ in range(MAX_ATTEMPT_COUNT):
        await wait_until(lambda: faults.list_update_ids(fleet, site), 60)
        await faults.partition_peers(fleet, site)
        await fleet.wait_for_progress()
        clients = fleet.clients
        if faults.list_update_ids(fleet, site) & clients.base_rounds.keys() - clients.rounds_by_id.keys():
            return
        await hold_and_heal(fleet, 0)
    require_condition(False, f"{site} hold no deferred update")


async def run_precision_switches(fleet: Fleet) -> None:
    """Each switch has updates of the other precision pending. A hub then fails, and the fleet restarts."""
    precision = fleet.settings.precision
    for apply_outage in (*fleet.random.sample(OUTAGES, len(OUTAGES)), faults.kill_peers):
        precision = PRECISIONS[1 - PRECISIONS.index(precision)]
        site = fleet.list_site_members(fleet.random.choice(["s1", "s2"]))
        await defer_updates(fleet, site)
        result = await fleet.run_command("members", "update", f"--precision={precision}")
        fleet.recorder.append("precision", round=result["round"], precision=precision)
        await apply_outage(fleet, [(await faults.find_role(fleet, "hub", 1))["peer"]])
        await hold_and_heal(fleet, 3)
        await faults.kill_peers(fleet, fleet.members)
        faults.heal_faults(fleet, expects_drops=False)
        await fleet.wait_for_progress()
