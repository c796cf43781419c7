"""The figures of `sites` and `rounds` against the records, the clients' clock and the kernel's byte counts."""

import statistics
import time

from promise_check import faults
from promise_check.clients import wait_until
from promise_check.feature_scenarios.precision import defer_updates
from promise_check.fleet import Fleet, require_condition
from promise_check.scenarios import hold_and_heal
from promise_check.workload import create_metrics

OUTAGE_SECONDS = 20
MAX_DURATION_ERROR_SECONDS = 5
MAX_TRAFFIC_LAG_ROUNDS = 2  # docs/operations.md
MAX_OVERHEAD_SHARE = 0.1  # Of TLS, and of the frames in flight.


def compute_figures(records: list[dict], peers: list[str]) -> dict[str, float]:
    """Return the shares and the loss of a site by the rules of docs/operations.md."""
    included_count, late_count, losses = 0, 0, []
    for record in records:
        if updates := [update for update in record["updates"] if update["peer"] in peers]:
            included_count += len({update["peer"] for update in updates})
            late_count += len({item["peer"] for item in updates if item["base_round"] < record["round"] - 1})
            counts = [update["sample_count"] for update in updates]
            losses.append(statistics.fmean([create_metrics(count)["loss"] for count in counts], counts))
    expected_count = len(peers) * sum(bool(record["updates"]) for record in records)
    return {
        "included_share": included_count / expected_count,
        "late_share": late_count / expected_count,
        "loss": statistics.fmean(losses),
    }


async def observe_sites(fleet: Fleet) -> list[dict]:
    """Compare the sites of a random peer with all records, and return them."""
    code, sites = await fleet.clients.send_request(
        fleet.random.choice(sorted(fleet.intact)), "sites?last=1000"
    )
    require_condition(code == 200, f"GET /v1/sites returned {code}: {sites}")
    records = [await fleet.auditor.fetch_round(number + 1) for number in range(sites[0]["round_count"])]
    for site in sites:
        for name, expected in compute_figures(records, site["peers"]).items():
            actual = (site | site["metrics"])[name]
            fleet.record_value(
                f"{name} of {site['name']}, {actual}, is {expected}", True, abs(actual - expected) < 1e-4
            )
    return sites


async def run_site_figures(fleet: Fleet) -> None:
    clients, commit_times, byte_counts = fleet.clients, {}, {}
    fleet.network.add_site_counters({site: fleet.list_site_members(site) for site in fleet.sites.values()})
    record_copies = clients.on_new_round

    def record_commit(status: dict) -> None:
        commit_times[status["round"]] = time.monotonic()
        byte_counts[status["round"]] = fleet.network.read_site_counters()
        record_copies(status)

    clients.on_new_round = record_commit
    fleet.start_peers(fleet.members)
    await wait_until(lambda: clients.latest_round >= 12, 120)
    sites, latest_counts = await observe_sites(fleet), fleet.network.read_site_counters()
    earlier_round = max(
        item for item in byte_counts if item <= sites[0]["round_count"] - MAX_TRAFFIC_LAG_ROUNDS
    )
    for site in sites:
        for direction in ("sent", "received"):
            key, actual = f"{site['name']} {direction}", site[f"wan_{direction}_bytes"]
            limits = (1 - MAX_OVERHEAD_SHARE) * byte_counts[earlier_round][key], latest_counts[key]
            fleet.record_value(
                f"{key} {actual} bytes, within {limits}", True, limits[0] <= actual <= limits[1]
            )
    await defer_updates(fleet, fleet.list_site_members("s1"))
    await faults.kill_peers(fleet, [(await faults.find_role(fleet, "coordinator", 1))["peer"]])
    await hold_and_heal(fleet, 0)
    await faults.kill_peers(fleet, fleet.members)
    await hold_and_heal(fleet, OUTAGE_SECONDS)
    await observe_sites(fleet)
    for number in sorted(item for item in commit_times if item - 1 in commit_times):
        _, times = await clients.send_request(fleet.members[0], f"rounds/{number}/times")
        actual, expected = times["duration_seconds"], commit_times[number] - commit_times[number - 1]
        fleet.record_value(
            f"duration of round {number}, {actual} s, is about {expected:.1f} s",
            True,
            abs(actual - expected) < MAX_DURATION_ERROR_SECONDS,
        )
