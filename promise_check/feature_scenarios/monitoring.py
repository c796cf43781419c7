"""The status line, the log events and the dashboard's token (docs/operations.md)."""

import re

from promise_check import faults
from promise_check.fleet import Fleet
from promise_check.scenarios import extend_sample, hold_and_heal


async def observe_health(fleet: Fleet, peer: str, level: str, named_peers=(), unreachable_sites=()) -> None:
    """Compare `hubfleet status` on `peer`, and the sites on its dashboard, with the injected faults."""

    async def get_diagnosis() -> list:
        health = await fleet.try_command(peer, "status")
        _, overview = await fleet.clients.send_request(peer, "overview")
        return [
            health["exit_code"],
            health["summary"].partition(":")[0],
            sorted(member for member in fleet.members if member in str(health["problems"])),
            sorted(health["unreachable_sites"]),
            sorted(site["name"] for site in overview["sites"] if site["state"] == "unreachable"),
        ]

    expected = [0, level, sorted(named_peers), sorted(unreachable_sites), sorted(unreachable_sites)]
    await fleet.observe_value(f"diagnosis of {peer}", expected, get_diagnosis)


async def open_dashboard(fleet: Fleet) -> None:
    peer, other_peer = extend_sample(fleet, [], 2)
    link_token = (await fleet.try_command(peer, "dashboard"))["url"].partition("#token=")[2]
    _, page = await fleet.clients.send_request(peer, "/dashboard", token="")
    files = re.findall(r'"(dashboard/[^"]+)"', page.decode())
    fleet.record_value("the dashboard has a script", True, any(name.endswith(".js") for name in files))
    cases = [(peer, f"/{name}", "", 200) for name in files]
    cases += [
        (peer, "overview", link_token, 200),
        (peer, "overview", "", 401),
        (other_peer, "overview", link_token, 401),
    ]
    cases += [(peer, path, link_token, 401) for path in ("health", "members", "updates", "rounds/0/model")]
    for target, path, token, expected_code in cases:
        code, _ = await fleet.clients.send_request(target, path, token=token)
        fleet.record_value(
            f"{path} on {target} with {f'the link of {peer}' if token else 'no token'}", expected_code, code
        )


async def run_monitoring(fleet: Fleet) -> None:
    await open_dashboard(fleet)
    sites = fleet.random.sample(["s0", "s1", "s2"], 3)
    (peer, *_), cut_peers, other_peers = map(fleet.list_site_members, sites)
    await observe_health(fleet, peer, "healthy")
    await faults.partition_peers(fleet, cut_peers)
    await observe_health(fleet, peer, "degraded", [], [sites[1]])
    await observe_health(fleet, cut_peers[0], "stalled", [], [sites[0], sites[2]])
    await faults.kill_peers(fleet, other_peers[:1])
    await observe_health(fleet, peer, "degraded", other_peers[:1], [sites[1]])
    await fleet.wait_for_progress()
    await faults.pause_peers(fleet, other_peers[1:2])
    await observe_health(fleet, peer, "stalled", other_peers[:2], [sites[1]])
    await hold_and_heal(fleet, 0)
    await observe_health(fleet, cut_peers[0], "healthy")
    record = await fleet.auditor.fetch_round(fleet.clients.get_round(peer))
    await fleet.wait_for_progress()
    commit = {
        "round": record["round"],
        "model_hash": record["model_hash"],
        "update_count": len(record["updates"]),
    }
    for source, fields in (
        (peer, {"event": "commit", **commit}),
        (peer, {"event": "sites_absent", "level": "warning", "sites": [sites[1]]}),
        (peer, {"event": "sites_returned", "level": "info", "sites": [sites[1]]}),
        (cut_peers[0], {"event": "state", "level": "warning", "state": "isolated"}),
    ):
        fleet.record_value(f"{source} logged {fields}", True, bool(fleet.read_log_entries(source, **fields)))
