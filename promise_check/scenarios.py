"""The scenarios. Each starts with a fleet that commits rounds under load, and heals its faults."""

import asyncio
import itertools
import signal
from functools import partial

from promise_check import faults
from promise_check.clients import wait_until
from promise_check.fleet import Fleet, ScenarioError, require_condition
from promise_check.liveness import BLACK_HOLE_FAULT
from promise_check.network import LARGE_PACKET_MATCH, RANDOM_QUARTER_MATCH
from promise_check.provisioning import format_addresses
from promise_check.settings import Settings, compute_quorum_size, create_large_settings

LINK_FAULT_DURATION = 120
ABSENT_ROUND_COUNT = 30
MAX_ATTEMPT_COUNT = 5  # For a fault that a commit can precede. Every check applies to each attempt.
BOTH_DIRECTIONS = ("inbound", "outbound")
OUTAGES = (faults.kill_peers, faults.pause_peers, faults.partition_peers)


def get_minority_size(fleet: Fleet) -> int:
    return len(fleet.members) - compute_quorum_size(len(fleet.members))


def extend_sample(fleet: Fleet, peers: list[str], size: int) -> list[str]:
    """Return `peers` and random other members, `size` in all."""
    return [*peers, *fleet.random.sample(fleet.list_other_members(peers), size - len(peers))]


async def hold_and_heal(fleet: Fleet, duration: float) -> None:
    """Keep the faults for `duration` seconds and until any intact peers make progress, then heal them."""
    await asyncio.gather(asyncio.sleep(duration), fleet.wait_for_progress())
    faults.heal_faults(fleet)
    await fleet.wait_for_progress()


async def impair_coordinator(fleet: Fleet, apply_fault) -> None:
    """Apply a network fault to the coordinator, again if the role moved before the fault was in effect."""
    for _ in range(10):
        coordinator = (await faults.find_role(fleet, "coordinator"))["peer"]
        await apply_fault(coordinator)
        if "coordinator" in (await faults.get_status(fleet, coordinator))["roles"]:
            return
        faults.heal_faults(fleet, expects_drops=False)
        await fleet.wait_for_progress()
    raise ScenarioError("the fault missed the coordinator 10 times")


async def run_black_hole_peers(fleet: Fleet, directions: tuple[str, ...] = BOTH_DIRECTIONS) -> None:
    victims = [
        f"s{site_index}-p{fleet.random.randrange(3)}" for site_index in fleet.random.sample(range(3), 2)
    ]
    faults.add_black_holes(fleet, [[peer] for peer in victims], directions)
    await hold_and_heal(fleet, LINK_FAULT_DURATION)


async def run_black_hole_coordinator(fleet: Fleet) -> None:
    async def apply_fault(directions: tuple[str, ...], coordinator: str) -> None:
        faults.add_black_holes(fleet, [[coordinator]], directions)

    for directions in (BOTH_DIRECTIONS, ("inbound",), ("outbound",)):
        await impair_coordinator(fleet, partial(apply_fault, directions))
        await hold_and_heal(fleet, LINK_FAULT_DURATION / 2)


async def run_black_hole_site(fleet: Fleet) -> None:
    site = (await faults.find_role(fleet, "hub"))["site"]
    faults.add_black_holes(fleet, [fleet.list_site_members(site)], BOTH_DIRECTIONS)
    await hold_and_heal(fleet, LINK_FAULT_DURATION)


async def run_degraded_link(fleet: Fleet, action: str, match: str, remote_site_count: int) -> None:
    """Drop some packets between one site and others. Every peer stays connected, and so counts as intact."""
    local, *remote = map(
        fleet.list_site_members, fleet.random.sample(["s0", "s1", "s2"], 1 + remote_site_count)
    )
    pairs = list(itertools.product(local, itertools.chain(*remote)))
    fleet.network.disable_segmentation_offload()
    remote_sites = "+".join(fleet.sites[peers[0]] for peers in remote)
    with fleet.change_conditions(f"{action} between {fleet.sites[local[0]]} and {remote_sites}"):
        fleet.network.drop_packets(pairs + [pair[::-1] for pair in pairs], match)
    await hold_and_heal(fleet, LINK_FAULT_DURATION)


async def run_slow_link(fleet: Fleet, rate_kbit: int = 128) -> None:
    """The link of a site with one peer has no stated rate, and needs more than a request timeout per model."""
    fleet.network.disable_segmentation_offload()
    fleet.recorder.append("slow_link", peer=fleet.members[-1])
    with fleet.change_conditions(f"limit to {rate_kbit} kbit/s", fleet.members[-1:]):
        fleet.network.limit_rate(fleet.members[-1], rate_kbit)  # Until the end of the run.
    await hold_and_heal(fleet, LINK_FAULT_DURATION)
    require_condition(fleet.network.has_delayed_packets(), "no packet was delayed")


async def run_slow_reconnect(fleet: Fleet) -> None:
    """A peer that was cut off must not fill its own slow link with handshakes once the path works again."""
    victims = fleet.members[-1:]
    fleet.network.limit_rate(victims[0], 128, queue_seconds=4)
    await faults.partition_peers(fleet, victims)
    await hold_and_heal(fleet, 20)
    faults.add_black_holes(fleet, [victims], BOTH_DIRECTIONS)
    await hold_and_heal(fleet, 20)
    require_condition(fleet.network.has_delayed_packets(), "no packet was delayed")


async def limit_hub_rate(fleet: Fleet, role: str) -> str:
    """Limit the link of a peer with `role` and return that peer. Try again if the role moved first."""
    for _ in range(MAX_ATTEMPT_COUNT):
        victim = (await faults.find_role(fleet, role, 1))["peer"]
        fleet.impaired.add(victim)
        with fleet.change_conditions("limit to 500 kbit/s", [victim]):
            fleet.network.limit_rate(victim, 500)
        if role in (await faults.get_status(fleet, victim))["roles"]:
            return victim
        fleet.network.remove_rate_limit(victim)
        await hold_and_heal(fleet, 0)
    raise ScenarioError(f"the fault missed the {role} {MAX_ATTEMPT_COUNT} times")


async def run_slow_hub(fleet: Fleet, role: str = "hub") -> None:
    """In mid-round, the link of a hub drops to a rate at which one model needs 64 s."""
    fleet.network.disable_segmentation_offload()
    for _ in range(2):
        victim = await limit_hub_rate(fleet, role)
        await asyncio.gather(asyncio.sleep(90), fleet.wait_for_progress())
        require_condition(fleet.network.has_delayed_packets(), "no packet was delayed")
        fleet.network.remove_rate_limit(victim)
        await hold_and_heal(fleet, 0)


async def run_isolation(fleet: Fleet) -> None:
    async def apply_fault(side_size: int, coordinator: str) -> None:
        await faults.partition_peers(fleet, extend_sample(fleet, [coordinator], side_size))

    for side_size in (4, 5, 1, 4, 2):  # Of 9 peers, on the coordinator's side.
        await asyncio.sleep(fleet.random.uniform(0, fleet.settings.round_period))
        await impair_coordinator(fleet, partial(apply_fault, side_size))
        await hold_and_heal(fleet, 24)


async def interrupt_round(fleet: Fleet, apply_outage, duration: float) -> None:
    """Repeat an outage of hubs until the record of their round shows that it preceded the end of their work.

    `apply_outage(fleet)` returns the status from which it chose the hubs.
    """
    for _ in range(MAX_ATTEMPT_COUNT):
        status = await apply_outage(fleet)
        lost_hubs = set(status["hubs"]) - fleet.intact
        require_condition(lost_hubs, f"the outage affects none of the hubs {status['hubs']}")
        await hold_and_heal(fleet, duration)
        record = await fleet.auditor.fetch_round(status["round"] + 1)
        if not record["updates"]:  # An empty round needs no sum, so only its coordinator must be replaced.
            lost_hubs &= {status["coordinator"]}
        if lost_hubs.isdisjoint(record["hubs"]):
            return
    raise ScenarioError(
        f"{MAX_ATTEMPT_COUNT} rounds kept their lost hubs. Round {record['round']} lost {sorted(lost_hubs)}, "
        f"and has the hubs {record['hubs']} and {len(record['updates'])} updates"
    )


async def kill_hub(fleet: Fleet, role: str, excluded_role: str | None) -> dict:
    status = await faults.find_role(
        fleet, role, max(2, len(fleet.members) // 5), fleet.clients.latest_round + 1, excluded_role
    )
    await faults.kill_peers(fleet, [status["peer"]])
    return status


async def run_f1(fleet: Fleet) -> None:
    """The coordinator, and then another hub, dies while it holds the updates of a fifth of the peers."""
    for role, excluded_role in (("coordinator", None), ("hub", "coordinator")):
        await interrupt_round(fleet, partial(kill_hub, role=role, excluded_role=excluded_role), 5)


async def split_hubs(fleet: Fleet) -> dict:
    status = await faults.find_role(fleet, "coordinator", 1, fleet.clients.latest_round + 1)
    hub_sites = [fleet.sites[hub] for hub in status["hubs"]]
    other_sites = sorted(set(fleet.sites.values()) - set(hub_sites))
    side = []
    for site in hub_sites[: len(hub_sites) // 2] + fleet.random.sample(other_sites, len(other_sites)):
        peers = fleet.list_site_members(site)
        if len(side) + len(peers) <= 0.45 * len(fleet.members):
            side += peers
    cut_hub_count = len({fleet.sites[peer] for peer in side}.intersection(hub_sites))
    require_condition(0 < cut_hub_count < len(set(hub_sites)), f"no partition splits the hubs in {hub_sites}")
    await faults.partition_peers(fleet, side)
    return status


async def run_f2(fleet: Fleet) -> None:
    """A partition cuts off whole sites with up to 45% of the peers, among them some hubs but not all."""
    await interrupt_round(fleet, split_hubs, 30)


async def run_f3(fleet: Fleet) -> None:
    """30% of the peers restart at once after missing rounds, some with wiped disks."""
    victims = extend_sample(
        fleet, [(await faults.find_role(fleet, "hub", 1))["peer"]], len(fleet.members) * 3 // 10
    )
    await faults.kill_peers(fleet, victims)
    wiped = victims[: 1 + len(victims) // 100]
    for peer in wiped:
        faults.wipe_disk(fleet, peer)
    await fleet.wait_for_progress()
    await faults.start_fenced_peers(fleet, victims, wiped)
    await fleet.wait_for_progress()


async def run_defining_failures(fleet: Fleet, repetition_count: int = 1) -> None:
    for run_failure in (run_f1, run_f2, run_f3) * repetition_count:
        await run_failure(fleet)


async def run_all_hubs(fleet: Fleet) -> None:
    async def fail_all_hubs(apply_outage, fleet: Fleet) -> dict:
        status = await faults.find_role(fleet, "hub", 2)
        await apply_outage(fleet, status["hubs"])
        return status

    for apply_outage in OUTAGES * 2:
        await interrupt_round(fleet, partial(fail_all_hubs, apply_outage), 5)


async def run_fleet_restart(fleet: Fleet) -> None:
    for signal_number in (signal.SIGKILL, signal.SIGKILL, signal.SIGTERM) * 2:
        await asyncio.sleep(fleet.random.uniform(0, 2))
        await faults.kill_peers(fleet, fleet.members, signal_number)
        await hold_and_heal(fleet, 1)


async def lose_store(fleet: Fleet, apply_loss) -> None:
    """One peer loses its store, and returns while as many others are out as the quorum allows."""
    victim, *others = extend_sample(fleet, [], get_minority_size(fleet))
    if apply_loss is faults.restore_disk:
        await faults.kill_peers(fleet, [victim])
        faults.back_up_disk(fleet, victim)
        await hold_and_heal(fleet, 0)
    await faults.kill_peers(fleet, [victim])
    apply_loss(fleet, victim)
    await fleet.random.choice(OUTAGES)(fleet, others)
    await faults.start_fenced_peers(fleet, [victim], [victim])
    await hold_and_heal(fleet, 5)


async def overlap_outages(fleet: Fleet, is_brief: bool) -> None:
    """Two outages hit a minority with the coordinator. Brief ones end around the failure timeout."""
    victims = extend_sample(
        fleet, [(await faults.find_role(fleet, "coordinator"))["peer"]], get_minority_size(fleet)
    )
    split_index = fleet.random.randrange(1, len(victims))
    for group in (victims[:split_index], victims[split_index:]):
        await fleet.random.choice(OUTAGES)(fleet, group)
        await asyncio.sleep(fleet.random.uniform(2.5, 5))
    if is_brief:
        faults.heal_faults(fleet)
    await hold_and_heal(fleet, 0)


async def lose_majority(fleet: Fleet) -> None:
    """Three groups fail separately, so that no quorum is left."""
    victims = extend_sample(fleet, [], compute_quorum_size(len(fleet.members)))
    for index in range(3):
        await fleet.random.choice(OUTAGES)(fleet, victims[index::3])
    await hold_and_heal(fleet, fleet.random.uniform(5, 22))


async def cut_partial_links(fleet: Fleet, has_bridge: bool) -> None:
    """Cut the links between two halves that one peer still joins, or else half of all links."""
    bridge, *others = extend_sample(fleet, [], len(fleet.members))
    if has_bridge:
        faults.cut_links(
            fleet, itertools.product(others[::2], others[1::2]), "join two halves through", [bridge]
        )
    else:
        pairs = list(itertools.combinations(fleet.members, 2))
        faults.cut_links(fleet, fleet.random.sample(pairs, len(pairs) // 2), "cut half of all links")
    await hold_and_heal(fleet, 15)


RANDOM_STEPS = [
    *(
        partial(lose_store, apply_loss=loss)
        for loss in (faults.wipe_disk, faults.restore_disk, faults.damage_disk)
    ),
    *(partial(overlap_outages, is_brief=is_brief) for is_brief in (False, True)),
    *(partial(cut_partial_links, has_bridge=has_bridge) for has_bridge in (False, True)),
    lose_majority,
]


async def run_random_faults(fleet: Fleet) -> None:
    for run_step in fleet.random.sample(RANDOM_STEPS, len(RANDOM_STEPS)):
        await asyncio.sleep(fleet.random.uniform(0, 2))
        await run_step(fleet)


async def change_roster(fleet: Fleet, action: str, peer: str, *options: str) -> None:
    """Run `members ACTION PEER`. A removed peer keeps running and submitting, and a new one stays stopped."""
    if action == "remove":
        fleet.members.remove(peer)
    with fleet.change_conditions(f"members {action}", [peer]):
        result = await fleet.run_command("members", action, peer, *options)
    require_condition(result["round"] is not None, f"members {action} {peer} changed nothing")
    if action == "add":
        fleet.members.append(peer)
        fleet.stopped.add(peer)
    removed = [] if action == "add" else [peer]
    fleet.recorder.append("roster", round=result["round"], members=fleet.members, removed=removed)


async def run_roster_changes(fleet: Fleet) -> None:
    for index, apply_outage in enumerate(fleet.random.sample(OUTAGES, len(OUTAGES))):
        peer, site = f"added-p{index}", fleet.random.choice(["s0", "added"])
        address, api_address = format_addresses(fleet.network.add_host(peer), len(fleet.sites))
        fleet.sites[peer] = site
        await apply_outage(fleet, [(await faults.find_role(fleet, "coordinator"))["peer"]])
        await change_roster(
            fleet, "add", peer, f"--site={site}", f"--address={address}", f"--api-address={api_address}"
        )
        fleet.start_peers([peer])
        await fleet.wait_for_progress()
        await change_roster(fleet, "remove", (await faults.find_role(fleet, "hub"))["peer"])
        await hold_and_heal(fleet, 5)
    victim = fleet.random.choice(fleet.members)
    await faults.kill_peers(fleet, [victim])
    await change_roster(fleet, "replace", victim, f"--accept-update-loss={victim}")
    await hold_and_heal(fleet, 0)
    result = await fleet.run_command("certificates", "renew", "--older-than=0")
    require_condition(set(result["renewed"]) == set(fleet.members), f"certificates renew printed {result}")
    await faults.kill_peers(fleet, fleet.members)
    await hold_and_heal(fleet, 1)


async def run_prune(fleet: Fleet) -> None:
    """Prune past the latest round of peers that are out."""
    keep_count = fleet.settings.max_staleness + 2
    for apply_outage in OUTAGES:
        await apply_outage(fleet, extend_sample(fleet, [], 2))
        number = fleet.clients.latest_round
        await wait_until(
            lambda last_round=number + keep_count + 2: fleet.auditor.verified_round > last_round, 180
        )
        result = await fleet.run_command("prune", f"--keep={keep_count}", "--yes")
        oldest_round = result["oldest_round"]
        fleet.recorder.append("prune", oldest_round=oldest_round, round=result["round"])
        require_condition(oldest_round > number, f"oldest_round {oldest_round} is not past round {number}")
        await hold_and_heal(fleet, 0)
        reported = {status.get("oldest_round") for status in fleet.clients.statuses.values()}
        require_condition(reported == {oldest_round}, f"oldest_round is {reported}, expected {oldest_round}")


async def run_long_absence(fleet: Fleet) -> None:
    """A site acknowledges updates while it is cut off, and stays away for many staleness windows."""
    for is_killed in (False, True):
        site = fleet.list_site_members(fleet.random.choice(["s0", "s1", "s2"]))
        for _ in range(MAX_ATTEMPT_COUNT):
            await wait_until(lambda site=site: faults.list_update_ids(fleet, site), 60)
            await faults.partition_peers(fleet, site)
            await fleet.wait_for_progress()
            if update_ids := faults.list_update_ids(fleet, site) - fleet.clients.rounds_by_id.keys():
                break
            await hold_and_heal(fleet, 0)
        require_condition(update_ids, f"{site} hold no deferred update")
        if is_killed:
            await faults.kill_peers(fleet, site)
        last_round = fleet.clients.latest_round + ABSENT_ROUND_COUNT
        await wait_until(lambda last_round=last_round: fleet.clients.latest_round >= last_round, 120)
        await hold_and_heal(fleet, 0)


async def run_failing_disks(fleet: Fleet, mode: str) -> None:
    for role in ("coordinator", "hub"):
        victims = extend_sample(fleet, [(await faults.find_role(fleet, role))["peer"]], 2)
        async with faults.fail_disks(fleet, victims, mode):
            await asyncio.gather(asyncio.sleep(40), fleet.wait_for_progress())
        faults.heal_faults(fleet)
        await fleet.wait_for_progress()


create_4_mb_settings = partial(Settings, parameter_count=1_000_000, round_period=5, collect_timeout=5)

SCENARIOS = {
    "random_5": (run_random_faults, Settings((1,) * 5, 1000, round_period=0, collect_timeout=0.5)),
    "random_7": (run_random_faults, Settings((4, 2, 1), 1_000_000, round_period=3, collect_timeout=5)),
    "random_16": (run_random_faults, Settings((10, 3, 2, 1))),
    "random_staleness": (run_random_faults, Settings((5,), max_staleness=2)),
    "long_absence": (run_long_absence, Settings(max_staleness=2)),
    "trainers": (run_random_faults, Settings(has_trainers=True)),
    "slow_hub": (run_slow_hub, create_4_mb_settings()),
    "slow_staleness": (run_slow_hub, create_4_mb_settings(max_staleness=2)),
    "slow_coordinator": (partial(run_slow_hub, role="coordinator"), create_4_mb_settings((1,) * 7)),
    "black_hole_coordinator": (run_black_hole_coordinator, Settings()),
    "black_hole_peers": (run_black_hole_peers, Settings()),
    "black_hole_inbound": (partial(run_black_hole_peers, directions=("inbound",)), Settings()),
    "black_hole_outbound": (partial(run_black_hole_peers, directions=("outbound",)), Settings()),
    "black_hole_site": (run_black_hole_site, Settings()),
    "black_hole_staleness": (run_black_hole_peers, Settings(max_staleness=2)),
    "black_hole_link": (
        partial(run_degraded_link, action=BLACK_HOLE_FAULT, match=LARGE_PACKET_MATCH, remote_site_count=1),
        Settings(),
    ),
    "lossy_link": (
        partial(run_degraded_link, action="lose 25%", match=RANDOM_QUARTER_MATCH, remote_site_count=2),
        Settings(parameter_count=2500),
    ),
    "slow_link": (run_slow_link, Settings((3, 3, 1))),
    "slow_link_long_rounds": (run_slow_link, Settings((3, 3, 1), round_period=20, collect_timeout=15)),
    "slow_reconnect": (
        run_slow_reconnect,
        Settings((2, 2, 1), 500, round_period=5, collect_timeout=4, heartbeat_interval=0.25),
    ),
    "slow_link_1mbit": (partial(run_slow_link, rate_kbit=1000), Settings((3, 3, 1), 200_000)),
    "slow_link_large_model": (
        partial(run_slow_link, rate_kbit=1000),
        Settings((3, 3, 1), 600_000, round_period=5, collect_timeout=4),
    ),
    "slow_link_1mbit_long_rounds": (
        partial(run_slow_link, rate_kbit=1000),
        Settings((3, 3, 1), 200_000, round_period=20, collect_timeout=15),
    ),
    "isolation": (run_isolation, Settings(round_period=5)),
    "hung_disks": (partial(run_failing_disks, mode="hang"), Settings(has_own_disks=True, inclusion_limit=90)),
    "full_disks": (partial(run_failing_disks, mode="fill"), Settings(has_own_disks=True)),
    "prune": (run_prune, Settings(max_staleness=8)),
    "roster_changes": (run_roster_changes, Settings((3, 2, 2))),
    "f1_f2_f3": (partial(run_defining_failures, repetition_count=2), Settings((5, 4, 3, 2, 1, 1))),
    "all_hubs": (run_all_hubs, Settings()),
    "fleet_restart": (run_fleet_restart, Settings((3, 2, 2), has_trainers=True)),
    "large": (run_defining_failures, create_large_settings(1000, 1_000_000, collect_timeout=20)),
}
