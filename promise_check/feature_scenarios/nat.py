"""Outbound-only sites behind masquerading NAT (docs/deployment.md)."""

import asyncio
import hashlib

from promise_check import faults
from promise_check.clients import wait_until
from promise_check.feature_scenarios.archive import list_holders
from promise_check.feature_scenarios.recovery import exclude_from_history, recover_fleet, return_lost_peers
from promise_check.fleet import Fleet, require_condition
from promise_check.scenarios import OUTAGES, hold_and_heal

READER_RATE_KBIT = 2000
MIN_FORWARDED_BYTES = 100_000


async def run_forwarder_loss(fleet: Fleet) -> None:
    """A peer behind NAT downloads a round that only other such peers hold, and the peer between them fails."""
    clients = fleet.clients
    dialable = {peer for peer in fleet.members if fleet.sites[peer] not in fleet.settings.nat_sites}

    def find_round() -> int | None:
        holders = {number: list_holders(fleet, number) for number in range(1, clients.latest_round - 1)}
        return next(
            (number for number, peers in holders.items() if peers and dialable.isdisjoint(peers)), None
        )

    for apply_outage in OUTAGES:
        require_condition(await wait_until(find_round, 600), "every round has a dialable holder")
        number = find_round()
        model_hash = (await fleet.auditor.fetch_round(number))["model_hash"]
        await fleet.wait_for_progress()
        await asyncio.sleep(2)  # The round's own transfers end.
        holders = list_holders(fleet, number)
        require_condition(dialable.isdisjoint(holders), f"round {number} has moved to {holders}")
        reader = fleet.list_other_members([*dialable, *holders])[-1]
        fleet.network.limit_rate(reader, READER_RATE_KBIT)
        earlier_counts = fleet.network.read_received_bytes(reader)
        download = asyncio.create_task(clients.send_request(reader, f"rounds/{number}/model"))
        await asyncio.sleep(1.5)
        counts = fleet.network.read_received_bytes(reader) - earlier_counts
        forwarder = max(dialable, key=counts.__getitem__)
        is_in_transfer = counts[forwarder] > MIN_FORWARDED_BYTES and not download.done()
        require_condition(is_in_transfer, f"no peer is forwarding round {number} to {reader}: {counts}")
        await apply_outage(fleet, [forwarder])
        fleet.network.remove_rate_limit(reader)
        code, body = await download
        result = hashlib.sha256(body).hexdigest() if code == 200 else body
        fleet.record_value(f"round {number} after {apply_outage.__name__} of {forwarder}", model_hash, result)
        await hold_and_heal(fleet, 0)
    records = [await fleet.auditor.fetch_round(item) for item in range(1, clients.latest_round + 1)]
    fleet.record_value(
        "hubs behind NAT", [], sorted({hub for item in records for hub in item["hubs"]} - dialable)
    )
    fleet.record_value("dials to addresses behind NAT", 0, fleet.network.count_nat_dials())


async def run_recovery_behind_nat(fleet: Fleet) -> None:
    """Only a site behind NAT survives, so the returning majority can dial none of its peers."""
    lost = fleet.list_other_members(fleet.list_site_members(fleet.settings.nat_sites[0]))
    await exclude_from_history(fleet, lost)
    await faults.kill_peers(fleet, lost)
    await recover_fleet(fleet, lost)
    await fleet.wait_for_progress()
    await faults.kill_peers(fleet, fleet.members)
    await hold_and_heal(fleet, 0)
    await return_lost_peers(fleet, lost)
    fleet.record_value("dials to addresses behind NAT", 0, fleet.network.count_nat_dials())
