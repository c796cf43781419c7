"""The operator's controls (docs/operations.md) in seeded combinations, during outages and damage."""

import asyncio
import contextlib
import hashlib
import signal
from functools import partial

import safetensors.numpy

from promise_check import faults
from promise_check.clients import wait_until
from promise_check.controls import ALL_SITES, Controls, list_controls, list_released_rounds
from promise_check.feature_scenarios.precision import PRECISIONS, defer_updates
from promise_check.feature_scenarios.recovery import recover_fleet
from promise_check.fleet import Fleet, require_condition
from promise_check.scenarios import OUTAGES, change_roster, extend_sample, hold_and_heal
from promise_check.workload import create_delta

KEEP_ROUNDS = 10
MODEL_SUFFIXES = (".safetensors", ".checkpoint", ".delta")
SMALL_SITES = ("s1", "s2")


class Operator:
    """Runs each command through an intact peer, and records what it has committed."""

    def __init__(self, fleet: Fleet) -> None:
        self.fleet, self.random = fleet, fleet.random
        self.events: list[dict] = []
        self.precision, self.oldest_round = fleet.settings.precision, 0
        self._queue = []

    @property
    def controls(self) -> Controls:
        return list_controls(self.events, max((event["round"] for event in self.events), default=0))[-1]

    def list_released_rounds(self, margin: int = 0) -> set[int]:
        """With a `margin` of further rounds, return every round that may be released by then."""
        last_round = self.fleet.clients.latest_round + margin
        unchanged_rounds = set() if margin else self.fleet.auditor.unchanged_rounds
        return {*range(self.oldest_round), *list_released_rounds(self.events, last_round, unchanged_rounds)}

    async def _choose_round(self) -> int:
        """Return a round that cannot expire while a command runs."""

        def list_rounds() -> list[int]:
            return sorted(
                {*range(self.fleet.auditor.verified_round + 1)} - self.list_released_rounds(KEEP_ROUNDS)
            )

        await wait_until(list_rounds, 120)
        return self.random.choice(list_rounds())

    def record_control(self, number: int, **fields: object) -> None:
        self.events.append({"round": number, **fields})
        self.fleet.recorder.append("control", **self.events[-1])

    async def _commit(self, *arguments: str, **fields: object) -> None:
        if (number := (await self.fleet.run_command(*arguments))["round"]) is not None:
            self.record_control(number, **fields)
            await wait_until(lambda: self.fleet.auditor.verified_round >= number, 60)

    async def pin_round(self, *options: str) -> None:
        number = await self._choose_round()
        await self._commit("model", "pin", str(number), *options, pins={ALL_SITES: number})

    async def pin_site(self, site: str | None = None, *options: str) -> None:
        number, site = await self._choose_round(), site or self.random.choice(SMALL_SITES)
        await self._commit(
            "model", "pin", str(number), f"--site={site}", *options, pins=self.controls.pins | {site: number}
        )

    async def unpin_rounds(self) -> None:
        await self._commit("model", "unpin", pins={})

    async def set_config(self, *options: str) -> None:
        config = self.controls.config | {"epochs": len(self.events)}
        await self._commit("config", "set", f"epochs={config['epochs']}", *options, config=config)

    async def set_pause(self, is_paused: bool = True) -> None:
        await self._commit("pause" if is_paused else "resume", is_paused=is_paused)

    async def _update_settings(self, **fields: float) -> None:
        options = [f"--{name.replace('_', '-')}={value}" for name, value in fields.items()]
        await self._commit("members", "update", *options, **fields)

    async def switch_retention(self) -> None:
        keep_rounds, keep_every = (0, 0) if self.controls.keep_rounds else (KEEP_ROUNDS, 7)
        await self._update_settings(keep_rounds=keep_rounds, keep_every=keep_every)

    async def switch_momentum(self) -> None:
        momentum = self.random.choice(sorted({0, 0.5, 0.9} - {self.controls.server_momentum}))
        rate = self.random.choice([0.5, 1])
        await self._update_settings(server_learning_rate=rate, server_momentum=momentum)

    async def switch_precision(self) -> None:
        self.precision = PRECISIONS[1 - PRECISIONS.index(self.precision)]
        result = await self.fleet.run_command("members", "update", f"--precision={self.precision}")
        self.fleet.recorder.append("precision", round=result["round"], precision=self.precision)

    async def prune_rounds(self) -> None:
        number = min([self.fleet.auditor.verified_round - 1, *self.controls.pins.values()])
        if number > self.oldest_round:
            result = await self.fleet.run_command("prune", f"--before={number}", "--yes")
            self.oldest_round = result["oldest_round"]
            self.fleet.recorder.append("prune", oldest_round=self.oldest_round, round=result["round"])

    async def _set_model(self, option: str, model_hash: str, source_round: int | None) -> None:
        number = (await self.fleet.run_command("model", "set", option))["round"]
        self.fleet.recorder.append(
            "replacement", round=number, model_hash=model_hash, source_round=source_round
        )
        await wait_until(lambda: self.fleet.auditor.verified_round >= number, 60)

    async def roll_back(self) -> None:
        number = await self._choose_round()
        record = await self.fleet.auditor.fetch_round(number)
        await self._set_model(f"--round={number}", record["model_hash"], number)

    async def set_file(self) -> None:
        """The file has other shapes, which restart each peer."""
        number = self.fleet.clients.latest_round
        parameter_count = self.fleet.settings.parameter_count + 10 * number
        content = safetensors.numpy.save(create_delta(parameter_count, "operator", number, 0))
        (path := self.fleet.directory / "fleet" / "replacement.safetensors").write_bytes(content)
        await self._set_model(f"--file={path}", hashlib.sha256(content).hexdigest(), None)

    async def run_commands(self, count: int) -> None:
        """Run the next commands of a seeded order, in which each occurs before any is repeated."""
        commands = [self.pin_round, self.pin_site, self.unpin_rounds, self.set_config, self.set_pause]
        commands += [self.switch_retention, self.switch_momentum, self.switch_precision, self.prune_rounds]
        commands += [self.roll_back, self.set_file]
        for _ in range(count):
            self._queue = self._queue or self.random.sample(commands, len(commands))
            await self._queue.pop()()

    async def heal_and_resume(self) -> None:
        """The faults end before the pause does, so that late updates arrive during it."""
        faults.heal_faults(self.fleet, expects_drops=False)
        if self.controls.is_paused:
            number, clients = self.fleet.clients.latest_round + 2, self.fleet.clients
            await wait_until(lambda: self.fleet.intact <= set(clients.list_active_peers(number)), 60)
            await self.set_pause(False)
        await self.fleet.wait_for_progress()

    async def finish_run(self) -> None:
        """Stop the retention, so that the audit knows which rounds remain."""
        if self.controls.keep_rounds:
            await self.switch_retention()
        await self.fleet.wait_for_progress()
        result = await self.fleet.try_command(self.fleet.members[0], "audit", "--all")
        self.fleet.record_value("violations of audit", [], result.get("violations", result))


def damage_models(fleet: Fleet, peers: list[str]) -> None:
    """Delete or corrupt one checkpoint or delta of each of `peers`."""
    for peer in peers:
        faults.record_disk_loss(fleet, peer)
        paths = [path for path in faults.list_files(fleet, [peer], "*/0*-*") if path.suffix in MODEL_SUFFIXES]
        path = fleet.clients.random.choice(sorted(paths, key=lambda item: item.name)[-4:])
        with contextlib.suppress(FileNotFoundError), path.open("r+b") as file:  # A running peer may move it.
            if fleet.clients.random.random() < 0.5:
                path.unlink()
            else:
                file.seek(path.stat().st_size // 2)
                file.write(b"damage")


async def restart_fleet(fleet: Fleet, damaged_peers: list[str]) -> None:
    """Restart every intact peer. The other faults stay."""
    peers = sorted(fleet.intact)
    await faults.kill_peers(fleet, peers)
    damage_models(fleet, damaged_peers)
    fleet.start_peers(peers)


async def run_with_site_cut_off(fleet: Fleet, operator: Operator) -> None:
    await defer_updates(fleet, fleet.list_site_members(fleet.random.choice(SMALL_SITES)))
    await operator.run_commands(3)


async def run_with_site_off(fleet: Fleet, operator: Operator) -> None:
    """The site returns to a fleet that has just restarted."""
    await defer_updates(fleet, site := fleet.list_site_members(fleet.random.choice(SMALL_SITES)))
    await faults.kill_peers(fleet, site)
    await operator.run_commands(3)
    await restart_fleet(fleet, [])


async def run_with_hub_outage(fleet: Fleet, operator: Operator) -> None:
    await fleet.random.choice(OUTAGES)(fleet, [(await faults.find_role(fleet, "coordinator"))["peer"]])
    await operator.run_commands(2)
    await fleet.random.choice(OUTAGES)(fleet, fleet.random.sample(sorted(fleet.intact), 1))


async def run_with_lost_store(fleet: Fleet, operator: Operator) -> None:
    """The victim returns with an empty disk, or with the one from before the commands."""
    (victim,) = extend_sample(fleet, [], 1)
    await faults.kill_peers(fleet, [victim])
    faults.back_up_disk(fleet, victim)
    await hold_and_heal(fleet, 0)
    await operator.run_commands(2)
    await faults.kill_peers(fleet, [victim])
    fleet.random.choice([faults.wipe_disk, faults.restore_disk])(fleet, victim)


async def run_with_damaged_models(fleet: Fleet, operator: Operator) -> None:
    await operator.run_commands(2)
    await restart_fleet(fleet, extend_sample(fleet, [], 2))


async def run_with_missed_rollback(fleet: Fleet, operator: Operator) -> None:
    """A site holds a round that a pin has kept from it, and misses the rollback and the end of the pin."""
    await operator.pin_round()
    await fleet.wait_for_progress()
    await fleet.random.choice(OUTAGES)(fleet, fleet.list_site_members(fleet.random.choice(SMALL_SITES)))
    await operator.roll_back()
    await operator.unpin_rounds()


async def run_with_removal(fleet: Fleet, operator: Operator) -> None:
    """A running peer is removed during a pause, in which it cannot settle its updates."""
    await operator.run_commands(1)
    await operator.set_pause()
    await change_roster(fleet, "remove", "s0-p1")


async def run_with_interruptions(fleet: Fleet, operator: Operator) -> None:
    """The coordinator is frozen or cut off while a command runs."""

    async def interrupt_round() -> None:
        await asyncio.sleep(fleet.random.uniform(0.5, 3))
        apply_outage = fleet.random.choice([faults.pause_peers, faults.partition_peers])
        statuses = fleet.clients.statuses  # `find_role` fails while a peer restarts for other shapes.
        coordinators = [
            peer for peer in sorted(fleet.intact) if "coordinator" in statuses[peer].get("roles", ())
        ]
        await apply_outage(fleet, coordinators[:1] or extend_sample(fleet, [], 1))
        await asyncio.sleep(4)
        faults.heal_faults(fleet, expects_drops=False)

    for run_command in (operator.set_file, operator.roll_back, partial(operator.run_commands, 1)):
        await asyncio.gather(run_command(), interrupt_round())


async def run_with_undetected_damage(fleet: Fleet, operator: Operator) -> None:
    """Two running peers lose a file. They restart after rounds that build on it."""
    damage_models(fleet, extend_sample(fleet, [], 2))
    await operator.run_commands(2)
    await restart_fleet(fleet, [])


async def run_with_recovery(fleet: Fleet, operator: Operator) -> None:
    await operator.run_commands(3)
    await recover_lost_stores(fleet, operator, sorted(extend_sample(fleet, [], len(fleet.members) // 2)))


async def recover_lost_stores(fleet: Fleet, operator: Operator, victims: list[str]) -> None:
    await faults.kill_peers(fleet, victims)
    for peer in victims:
        faults.wipe_disk(fleet, peer)
    fleet.impaired.update(victims)
    await faults.start_fenced_peers(fleet, victims, victims)
    await asyncio.sleep(
        10
    )  # A victim that learns of other shapes restarts, which closes its API for a moment.
    await fleet.observe_value("fenced peers", victims, lambda: fleet.list_reporting_peers("fence_reason"))
    await recover_fleet(fleet, [], released_rounds=operator.list_released_rounds())


STEPS = (
    run_with_site_cut_off,
    run_with_site_off,
    run_with_hub_outage,
    run_with_lost_store,
    run_with_damaged_models,
    run_with_missed_rollback,
    run_with_removal,
    run_with_interruptions,
    run_with_undetected_damage,
)


async def run_steps(fleet: Fleet, operator: Operator, steps: tuple) -> None:
    await operator.switch_momentum()
    for run_step in fleet.random.sample(steps, len(steps)):
        await run_step(fleet, operator)
        await operator.heal_and_resume()
    await operator.finish_run()


async def run_controls(fleet: Fleet) -> None:
    await run_steps(fleet, Operator(fleet), STEPS)


async def run_controls_with_recoveries(fleet: Fleet) -> None:
    await run_steps(fleet, Operator(fleet), (run_with_recovery,) * 4)


async def run_controls_after_upgrade(fleet: Fleet) -> None:
    """A site of the old release holds deferred updates, and is upgraded once the fleet is compact."""
    await defer_updates(fleet, site := fleet.list_site_members(fleet.random.choice(SMALL_SITES)))
    await faults.kill_peers(fleet, site)
    others = fleet.list_other_members(site)
    await wait_until(lambda: faults.list_update_ids(fleet, others) - fleet.clients.rounds_by_id.keys(), 60)
    await faults.kill_peers(fleet, others, signal.SIGTERM)
    require_condition(faults.list_update_ids(fleet, others), "no update is pending at the upgrade")
    fleet.recorder.append("upgrade", round=fleet.clients.latest_round + 1)
    fleet.old_release_peers.clear()
    fleet.start_peers(others)
    await fleet.wait_for_progress()
    operator = Operator(fleet)
    await operator.switch_precision()
    await hold_and_heal(fleet, 0)
    for number in range(fleet.auditor.verified_round):  # `agreement` compares them with the old release's.
        fleet.recorder.append("round", **await fleet.auditor.fetch_round(number))
    await run_steps(fleet, operator, STEPS[1:4])


async def run_signing_keys(fleet: Fleet) -> None:
    """A key signs pins and config, and nothing once it is revoked, also through peers that missed that."""
    operator = Operator(fleet)
    for index, apply_outage in enumerate(fleet.random.sample(OUTAGES, len(OUTAGES))):
        name, site = f"evaluator{index}", fleet.list_site_members(SMALL_SITES[index % 2])
        key_option = f"--signing-key={fleet.directory / 'fleet' / name}"
        await fleet.run_command("keys", "issue", name, key_option.replace("signing-key", "output"))
        await operator.pin_round(key_option)
        await apply_outage(fleet, site)
        await operator.set_config(key_option)
        await fleet.run_command("keys", "revoke", name)
        await restart_fleet(fleet, [])
        faults.heal_faults(fleet, expects_drops=False)
        for peer in (site[0], "s0-p0"):  # `pins` and `pause_and_config` would show an effect.
            for arguments in (("model", "unpin"), ("config", "set", "epochs=-1")):
                result = await fleet.try_command(peer, *arguments, key_option, "--timeout=30")
                fleet.record_value(f"exit code of {arguments} with a revoked key", 1, result["exit_code"])
            await fleet.wait_for_progress()
        await operator.unpin_rounds()
    await operator.finish_run()
