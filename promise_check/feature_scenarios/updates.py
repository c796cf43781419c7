"""Invalid and mistaken updates, and the arithmetic of dtypes (docs/training.md)."""

import asyncio

import numpy as np
import safetensors.numpy

from promise_check import faults
from promise_check.clients import wait_until
from promise_check.fleet import Fleet, require_condition
from promise_check.liveness import DETECTION_TIME
from promise_check.observer import fetch_metrics
from promise_check.scenarios import OUTAGES, extend_sample, hold_and_heal
from promise_check.workload import (
    MAX_SAMPLE_COUNT,
    SAMPLE_COUNTS_BY_SCALE,
    create_delta,
)

MISTAKEN_SAMPLE_COUNTS = (SAMPLE_COUNTS_BY_SCALE[300], SAMPLE_COUNTS_BY_SCALE[1e30], MAX_SAMPLE_COUNT)


async def override_updates(fleet: Fleet, peers: list[str], sample_count: int, round_count: int = 6) -> int:
    """Have `peers` use `sample_count` for the same base rounds, and return the number of such updates."""
    first_round, update_count = fleet.clients.latest_round + 1, 0

    def override_sample_count(peer: str, base_round: int) -> int | None:
        nonlocal update_count
        if peer in peers and first_round <= base_round < first_round + round_count:
            update_count += 1
            return sample_count

    fleet.clients.override_sample_count = override_sample_count
    await wait_until(lambda: fleet.clients.latest_round >= first_round + round_count, 120)
    await fleet.wait_for_progress()
    require_condition(update_count, f"{peers} sent no update with sample_count {sample_count}")
    return update_count


async def submit_invalid_updates(fleet: Fleet) -> None:
    peer = fleet.random.choice(fleet.members)
    delta = create_delta(fleet.settings.parameter_count, peer, 0, 100)
    cases = [(np.full_like(delta["bias"], value), 100, "bias") for value in (np.nan, np.inf, -np.inf)]
    cases += [(delta["bias"][1:], 100, "bias"), (delta["bias"].astype(np.int32), 100, "bias")]
    cases += [(delta["bias"], count, str(count)) for count in (0, MAX_SAMPLE_COUNT + 1)]
    for index, (bias, sample_count, cause) in enumerate(cases):
        path = f"updates?base_round={fleet.clients.get_round(peer)}&sample_count={sample_count}"
        code, body = await fleet.clients.send_request(
            peer, path, safetensors.numpy.save({**delta, "bias": bias})
        )
        fleet.record_value(f"status code of invalid update {index}", 422, code)
        fleet.record_value(f"{body} names {cause}", True, cause in body.get("message", ""))


async def observe_limited_peers(fleet: Fleet, capped_peers: list[str], clipped_peers: list[str]) -> None:
    peer = fleet.random.choice(sorted(fleet.intact))

    async def list_limited_peers() -> list:
        _, health = await fleet.clients.send_request(peer, "health")
        return [sorted(health["capped_peers"]), sorted(health["clipped_peers"])]

    expected = [sorted(capped_peers), sorted(clipped_peers)]
    await fleet.observe_value(f"capped and clipped peers on {peer}", expected, list_limited_peers)


async def send_mistaken_updates(fleet: Fleet, peer: str, sample_count: int) -> None:
    """`peer` is named while it is capped or clipped, and reports a rejection for each outlier only."""

    async def count_rejections() -> list:
        counter = (await fetch_metrics(fleet.clients, peer))['rejected_updates_total{reason="other"}']
        return [counter, len(fleet.read_log_entries(peer, event="update_rejected", level="warning"))]

    is_capped, is_rejected = sample_count == MAX_SAMPLE_COUNT, sample_count == SAMPLE_COUNTS_BY_SCALE[1e30]
    if not is_rejected:
        fleet.clients.override_sample_count = lambda sender, _: sample_count if sender == peer else None
        await observe_limited_peers(fleet, [peer] if is_capped else [], [] if is_capped else [peer])
    update_count = await override_updates(fleet, [peer], sample_count)
    await fleet.observe_value(
        f"rejections in the metrics and log of {peer}", [update_count * is_rejected] * 2, count_rejections
    )
    await observe_limited_peers(fleet, [], [])


async def fail_hubs(fleet: Fleet) -> None:
    for apply_outage in fleet.random.sample(OUTAGES, len(OUTAGES)):
        await apply_outage(
            fleet, extend_sample(fleet, [(await faults.find_role(fleet, "hub", 1))["peer"]], 2)
        )
        await hold_and_heal(fleet, 3)


async def run_outliers(fleet: Fleet) -> None:
    await submit_invalid_updates(fleet)
    await asyncio.sleep(DETECTION_TIME)  # `check_outlier_sites` applies only after it.
    sites = fleet.random.sample(["s0", "s1", "s2"], 3)
    for site, sample_count in zip(sites, MISTAKEN_SAMPLE_COUNTS, strict=True):
        await send_mistaken_updates(fleet, fleet.random.choice(fleet.list_site_members(site)), sample_count)
    await override_updates(fleet, fleet.list_site_members("s1"), SAMPLE_COUNTS_BY_SCALE[1e30])
    sample_counts = dict(zip(extend_sample(fleet, [], 2), MISTAKEN_SAMPLE_COUNTS[1:], strict=True))
    fleet.clients.override_sample_count = lambda peer, base_round: (
        sample_counts.get(peer) if base_round % 3 else None
    )
    await fail_hubs(fleet)
    # None of the following is rejected. The end of the last step raises every norm 1,000-fold at once.
    await override_updates(fleet, extend_sample(fleet, [], 6), SAMPLE_COUNTS_BY_SCALE[0])
    await override_updates(fleet, extend_sample(fleet, [], 1), SAMPLE_COUNTS_BY_SCALE[150])
    await override_updates(fleet, fleet.members, SAMPLE_COUNTS_BY_SCALE[0.001], round_count=20)


async def run_arithmetic(fleet: Fleet) -> None:
    """Cause ties in the rounding, stale updates, and rounds without the site `s1`."""
    await override_updates(fleet, fleet.members, 98, round_count=10)
    await fail_hubs(fleet)
    await asyncio.sleep(fleet.random.uniform(0, fleet.settings.round_period))
    await faults.partition_peers(fleet, fleet.list_site_members("s1"))
    await hold_and_heal(fleet, 15)
