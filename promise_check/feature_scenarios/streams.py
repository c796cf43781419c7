"""Faults of owners, relays, site roots and hubs while a site's batch is streamed (docs/internals.md).

The roles follow from the kernel's byte counts. A fault counts only if, once it is in effect, the site's root has sent
part of its batch to a hub, and an input of that batch is still incomplete.
"""

import asyncio
import contextlib
import math
import statistics
from collections import Counter
from collections.abc import AsyncIterator, Callable
from dataclasses import dataclass

from promise_check import faults
from promise_check.clients import wait_until
from promise_check.feature_scenarios.data_path import TRIGGER_TIMEOUT
from promise_check.feature_scenarios.sums import add_irregular_updates, record_arithmetic_faults
from promise_check.fleet import Fleet, ScenarioError, require_condition
from promise_check.scenarios import OUTAGES

SITE_SIZES = (11, 4, 1, 1)  # With a fan-in of 8, s0 has two levels of relays, and s1 has one.
# A request inside a site has up to 1 MiB, and an update must need several of them.
PARAMETER_COUNTS = {"exact": 2_000_000, "compact": 6_000_000}
STREAMING_SITES = ("s0", "s1")
MAX_ATTEMPT_COUNT = 10  # The flows show a stream in only about half of the rounds.
TARGETS = ("owner", "relay", "root", "hub", "several")
UPDATE_SECONDS = 5  # For one update on a limited uplink.
RELAY_RATE_FACTOR = 6  # A relay or root sends its own update first, and must then catch up with its inputs.
FAST_RATE_KBIT = 1_000_000
QUEUE_BYTES = 128 << 10
MIN_VECTOR_SHARE = 0.06  # Of an update's size. Control messages stay below it.
MIN_INPUT_SHARE = 0.3  # The owner fails near the middle of its update.
LEADING_SHARE = (
    0.68  # An owner that has sent more is slowed down further, until the stream has reached a hub.
)
MAX_INPUT_SHARE = 0.9  # Packet headers count too, so an input with fewer bytes is incomplete.
BRIEF_SECONDS = (0.3, 3)  # On both sides of the suspicion timeout.
PLAN_SECONDS = 0.5  # From a commit until the status has the next hubs.
SUBSTITUTE_SECONDS = (1.5, 5)

Traffic = Counter[tuple[str, str]]  # Bytes by sender and receiver.
Fault = Callable[[Fleet, list[str]], contextlib.AbstractAsyncContextManager]


@dataclass(frozen=True)
class Stream:
    """The path of an incomplete input. `relay` is the peer between an owner and `root`."""

    owner: str
    receiver: str
    relay: str
    root: str
    hubs: tuple[str, ...]

    def list_victims(self, target: str, all_hubs: list[str]) -> list[str]:
        if target == "several":
            return sorted({self.owner, self.relay, self.root, *all_hubs})
        return [{"owner": self.owner, "relay": self.relay, "root": self.root, "hub": self.hubs[0]}[target]]


def list_flows(traffic: Traffic, update_size: int) -> list[tuple[str, str]]:
    return [pair for pair, size in sorted(traffic.items()) if size > MIN_VECTOR_SHARE * update_size]


def find_stream(traffic: Traffic, site: list[str], hubs: list[str], update_size: int) -> Stream | None:
    """Return a stream of `site` that has reached a hub in another site, although one of its inputs is incomplete."""
    flows = list_flows(traffic, update_size)
    local_flows = [pair for pair in flows if pair[0] in site and pair[1] in site]
    # A hub also uploads the updates of the peers that are alone in their sites.
    uploads = [(root, hub) for root, hub in flows if root in {*site} - {*hubs} and hub in {*hubs} - {*site}]
    if len({root for root, _ in uploads}) != 1:
        return None
    root = uploads[0][0]
    local_flows = [
        (sender, receiver) for sender, receiver in local_flows if sender != root or receiver not in hubs
    ]
    receivers = {receiver for _, receiver in local_flows}
    relays = [sender for sender, receiver in local_flows if receiver == root and sender in receivers]
    sent_bytes = Counter()
    for pair in flows:
        sent_bytes[pair[0]] += traffic[pair]
    inputs = [
        (sender, receiver)
        for sender, receiver in local_flows
        if sender not in receivers
        and receiver in (root, *relays)
        and MIN_INPUT_SHARE < traffic[sender, receiver] / update_size < MAX_INPUT_SHARE
        and sent_bytes[sender] < update_size
        and sum(map(traffic.get, uploads)) <= traffic[sender, receiver]  # No stream overtakes its input.
    ]
    if not (relays and inputs):
        return None
    owner, receiver = min(inputs, key=lambda pair: pair[1] == root)  # The lowest level first.
    relay = relays[0] if receiver == root else receiver
    return Stream(owner, receiver, relay, root, tuple(hub for _, hub in uploads))


@contextlib.asynccontextmanager
async def kill_peers(fleet: Fleet, peers: list[str]) -> AsyncIterator[None]:
    await faults.kill_peers(fleet, peers)
    yield


@contextlib.asynccontextmanager
async def pause_peers(fleet: Fleet, peers: list[str]) -> AsyncIterator[None]:
    await faults.pause_peers(fleet, peers)
    yield


@contextlib.asynccontextmanager
async def partition_peers(fleet: Fleet, peers: list[str]) -> AsyncIterator[None]:
    await faults.partition_peers(fleet, peers)
    yield


@contextlib.asynccontextmanager
async def fail_peers_and_substitute(fleet: Fleet, peers: list[str]) -> AsyncIterator[None]:
    """Give each of `peers` a random outage. While the site works around them, its busiest peer fails too."""

    async def fail_substitute(delay: float, apply_outage: Callable) -> None:
        baseline = await asyncio.to_thread(fleet.network.read_pair_counters)
        await asyncio.sleep(delay)
        totals = Counter()
        for pair, size in (await asyncio.to_thread(fleet.network.read_pair_counters) - baseline).items():
            totals.update(dict.fromkeys(fleet.intact.intersection(pair), size))
        await apply_outage(fleet, [max(totals, key=totals.get)])
        await asyncio.sleep(1)

    outages = {peer: fleet.random.choice(OUTAGES) for peer in peers}
    for apply_outage in OUTAGES:
        if victims := [peer for peer in peers if outages[peer] is apply_outage]:
            await apply_outage(fleet, victims)
    delay, apply_outage = fleet.random.uniform(*SUBSTITUTE_SECONDS), fleet.random.choice(OUTAGES)
    task = fleet.clients.start_task(fail_substitute(delay, apply_outage))
    try:
        yield
    finally:
        await task


FAULTS: dict[str, Fault] = {
    "cascades": fail_peers_and_substitute,
    "kills": kill_peers,
    "pauses": pause_peers,
    "cuts": partition_peers,
    "hung_disks": faults.hang_disks,
}


async def measure_update_size(fleet: Fleet) -> int:
    """Return the allocated bytes of a complete file in `updates/`. In `compact`, it has a hole."""
    sizes = {}
    async with asyncio.timeout(TRIGGER_TIMEOUT):
        while len(sizes) < len(fleet.members):
            for path in faults.list_files(fleet, fleet.members, "updates/*-*"):
                with contextlib.suppress(FileNotFoundError):
                    sizes[path] = path.stat().st_blocks * 512
            await asyncio.sleep(0.05)
    return statistics.median_high(
        sizes.values()
    )  # The update of a peer that is alone in its site is smaller.


async def set_uplink_rates(fleet: Fleet, peers: list[str], rate_kbit: int) -> None:
    change_rate = fleet.network.change_uplink_rate
    await asyncio.gather(*(asyncio.to_thread(change_rate, peer, rate_kbit) for peer in peers))


async def wait_for_idle_links(fleet: Fleet) -> int:
    """Hold back the updates for the next round, and return that round once every peer has it."""
    clients = fleet.clients
    clients.max_base_round = clients.latest_round

    def has_same_round() -> bool:
        return len(clients.list_active_peers(clients.latest_round)) == len(fleet.members)

    is_idle = await wait_until(
        lambda: clients.latest_round > clients.max_base_round and has_same_round(), TRIGGER_TIMEOUT
    )
    require_condition(is_idle, f"not every peer had a round after {clients.max_base_round}")
    return clients.latest_round


async def interrupt_stream(
    fleet: Fleet, apply_fault: Fault, site_name: str, target: str, is_brief: bool, update_size: int
) -> bool:
    """Return whether the fault took effect in mid-stream. The uplinks stay slow while the site works around it."""
    clients, site = fleet.clients, fleet.list_site_members(site_name)

    async def read_traffic() -> Traffic:
        return await asyncio.to_thread(fleet.network.read_pair_counters) - baseline

    async def restore_rates() -> None:
        await asyncio.sleep(2 * UPDATE_SECONDS)
        await set_uplink_rates(fleet, site, FAST_RATE_KBIT)

    for _ in range(MAX_ATTEMPT_COUNT):  # The flows of a hub in the site would hide the roles.
        number = await wait_for_idle_links(fleet)
        await asyncio.sleep(PLAN_SECONDS)
        if set(site).isdisjoint((await faults.get_status(fleet, site[0]))["hubs"]):
            break
    rate_kbit, relays, slowed = update_size // 125 // UPDATE_SECONDS, set(), set()
    await set_uplink_rates(fleet, site, rate_kbit)
    baseline = await asyncio.to_thread(fleet.network.read_pair_counters)
    clients.max_base_round = math.inf
    restoration, stream, is_effective = clients.start_task(restore_rates()), None, False
    while not (stream or restoration.done() or clients.latest_round > number):
        await asyncio.sleep(0.1)
        hubs = clients.statuses[site[0]].get("hubs", [])
        traffic = await read_traffic()
        receivers = {pair[1] for pair in list_flows(traffic, update_size) if set(pair) <= set(site)}
        await set_uplink_rates(fleet, sorted(receivers - relays), RELAY_RATE_FACTOR * rate_kbit)
        relays |= receivers
        leading = {pair[0] for pair, size in traffic.items() if size > LEADING_SHARE * update_size}
        await set_uplink_rates(fleet, sorted(leading.intersection(site) - relays - slowed), rate_kbit // 3)
        slowed |= leading
        stream = find_stream(traffic, site, hubs, update_size)
    if stream:
        victims = stream.list_victims(target, hubs)
        async with apply_fault(fleet, victims):
            traffic = await read_traffic()
            input_share = traffic[stream.owner, stream.receiver] / update_size
            uploaded_bytes = sum(traffic[stream.root, hub] for hub in stream.hubs)
            is_effective = input_share < MAX_INPUT_SHARE and clients.latest_round == number
            fleet.recorder.append(
                "stream_fault",
                round=number + 1,
                target=target,
                victims=victims,
                is_brief=is_brief,
                is_effective=is_effective,
                level_count=1 if stream.receiver == stream.root else 2,
                input_share=input_share,
                uploaded_share=uploaded_bytes / update_size,
            )
            if is_brief:
                await asyncio.sleep(fleet.random.uniform(*BRIEF_SECONDS))
            else:
                await fleet.wait_for_progress()
        faults.heal_faults(fleet)
    await asyncio.gather(restoration, fleet.wait_for_progress())
    return is_effective


async def run_stream_faults(fleet: Fleet, apply_fault: Fault) -> None:
    """Each target fails once briefly, and once until the others have made progress, each time in another site."""
    fleet.network.add_pair_counters()
    for peer in (peer for site in STREAMING_SITES for peer in fleet.list_site_members(site)):
        fleet.network.add_uplink_limit(peer, FAST_RATE_KBIT, QUEUE_BYTES)
    update_size = await measure_update_size(fleet)
    if apply_fault is fail_peers_and_substitute:
        add_irregular_updates(fleet)
        fleet.clients.lateness.clear()  # Another base round has another root, whose flows would hide the roles.
    steps = [
        (site, target, is_brief)
        for target in TARGETS
        for site, is_brief in zip(STREAMING_SITES, fleet.random.sample((False, True), 2), strict=True)
    ]
    for step in fleet.random.sample(steps, len(steps)):
        for _ in range(MAX_ATTEMPT_COUNT):
            if await interrupt_stream(fleet, apply_fault, *step, update_size):
                break
        else:
            raise ScenarioError(f"the fault {step} missed the stream {MAX_ATTEMPT_COUNT} times")
    record_arithmetic_faults(fleet)
