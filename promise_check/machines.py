"""A fleet on separate machines. The operator starts the peers and injects the faults; this records and checks."""

import asyncio
import dataclasses
import json
from collections import Counter
from collections.abc import Iterator
from pathlib import Path

from promise_check.auditor import Auditor
from promise_check.clients import STATUS_TIMEOUT, Clients
from promise_check.provisioning import provision_fleet, start_record
from promise_check.settings import Settings, compute_quorum_size

LAYOUT_NAME = "layout.json"


def provision_machines(command: list[str], settings: Settings, hosts: list[str], directory: Path) -> None:
    """Give each host whole sites, and about the same number of peers."""
    sites, peer_counts, site_hosts = settings.assign_sites(), dict.fromkeys(hosts, 0), {}
    for site, size in Counter(sites.values()).most_common():
        site_hosts[site] = min(hosts, key=peer_counts.get)
        peer_counts[site_hosts[site]] += size
    peer_hosts = {peer: site_hosts[site] for peer, site in sites.items()}
    directory.mkdir(parents=True)
    provision_fleet(command, settings, peer_hosts, directory)
    (directory / LAYOUT_NAME).write_text(
        json.dumps({"settings": dataclasses.asdict(settings), "hosts": peer_hosts})
    )


async def record_load(provisioned_directory: Path, directory: Path, duration: float, seed: int) -> None:
    layout = json.loads((provisioned_directory / LAYOUT_NAME).read_text())
    settings = Settings(**layout["settings"])
    directory.mkdir(parents=True)
    clients = Clients(settings, start_record(directory, settings, seed), seed)
    clients.recorder.append("hosts", hosts=layout["hosts"])
    for peer in layout["hosts"]:
        clients.connect_peer(provisioned_directory / "fleet" / "peers" / peer)
    auditor = Auditor(clients)
    await asyncio.sleep(duration)
    await auditor.finish_run()


def convert_fault_log(events: list[dict], steps: list[dict]) -> Iterator[dict]:
    """Yield the conditions that `steps` caused, and an error for each fault that the record does not show.

    A step has an `action` (`power_loss`, `start`, `partition` or `heal`), `hosts`, and the Unix times `start` and
    `end` between which it took effect. The `hosts` of a partition are one of its two sides.
    """
    layout = next(event for event in events if event["kind"] == "hosts")
    statuses = [event for event in events if event["kind"] == "status"]
    members = set(layout["hosts"])
    stopped, side, intact, cut_off = set(), set(), members, set()
    yield {
        "kind": "condition",
        "time": layout["time"],
        "name": "start",
        "intact": sorted(members),
        "cut_off": [],
    }
    for index, step in enumerate(steps):
        action, name = step["action"], " ".join([step["action"], *step["hosts"]])
        peers = {peer for peer, host in layout["hosts"].items() if host in step["hosts"]}
        stopped = {"power_loss": stopped | peers, "start": stopped - peers}.get(action, stopped)
        side = {"partition": peers, "heal": set()}.get(action, side)
        largest = max(side - stopped, members - side - stopped, key=len)
        new_intact = largest if len(largest) >= compute_quorum_size(len(members)) else set()
        new_cut_off = members - stopped - new_intact
        condition = {"kind": "condition", "name": name}
        yield {
            **condition,
            "time": step["start"],
            "intact": intact & new_intact,
            "cut_off": cut_off & new_cut_off,
        }
        intact, cut_off = new_intact, new_cut_off
        yield {**condition, "time": step["end"], "intact": intact, "cut_off": cut_off}
        if action in ("power_loss", "partition"):
            victims, state, remedy = (
                (peers, "down", "start") if action == "power_loss" else (cut_off, "isolated", "heal")
            )
            end = next(later["end"] for later in steps[index:] if later["action"] == remedy)
            end = max(end, step["end"] + STATUS_TIMEOUT + 2)  # A power loss closes no connection.
            affected = {
                status["peer"]
                for status in statuses
                if status["state"] == state and step["start"] < status["time"] < end
            }
            if not victims or victims - affected:
                message = f"{len(victims & affected)} of {len(victims)} victims were {state} after {name}"
                yield {"kind": "error", "time": step["end"], "message": message}
