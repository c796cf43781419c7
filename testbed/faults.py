"""Runs a scenario's fault schedule, and draws its random faults."""

import random
import threading
import time
from collections.abc import Callable
from contextlib import AbstractContextManager, nullcontext
from typing import get_args

from hubfleet.audit.checks import compute_quorum_size
from testbed.actions import DAMAGING_ACTIONS, Actions
from testbed.catch_up import CatchUpMeter
from testbed.history import FaultEvent
from testbed.run_state import RunState
from testbed.scenario import Fault, PartitionShape, RandomFaults, Scenario
from testbed.targets import RoleFinder, build_blocked_pairs

MAX_TRIGGER_ROUND_COUNT = 10
"""A fault whose phase or role is not seen in its round moves to the next, at most this often."""
BACKUP_AGE_ROUND_COUNT = 2
MAX_RANDOM_DAMAGED_PEERS = 2
"""Fewer than the copies of a saved round, so that every promise still applies."""


def draw_fault(options: RandomFaults, rng: random.Random) -> Fault:
    action = rng.choice(options.actions)
    if action in DAMAGING_ACTIONS:
        targets, weights = ["busiest_hub", "coordinator", "random_peers"], [1, 1, 1]
    elif action == "partition":
        targets, weights = ["half_of_hubs", "sites", "coordinator"], [1, 2, 1]
    else:
        targets = ["busiest_hub", "coordinator", "relay", "all_hubs", "sites", "random_peers", "all_peers"]
        weights = [3, 3, 2, 3, 3, 3, 0.5]
    return Fault(
        action=action,
        target=rng.choices(targets, weights)[0],
        share=rng.choice([0.1, 0.3, 0.49, 0.5]),
        time=0.0,
        duration=rng.uniform(0, options.max_fault_duration),
        shape=rng.choice(get_args(PartitionShape)),
        flap_interval=rng.uniform(0.5, 4) if rng.random() < 0.25 else None,
        file_pattern=rng.choice(["state", "rounds/*", "updates/*"]),
    )


class FaultRunner:
    def __init__(self, state: RunState, scenario: Scenario) -> None:
        self._state, self._scenario = state, scenario
        self._actions, self._roles = Actions(state), RoleFinder(state)
        self._claimed: set[str] = set()
        self._threads: list[threading.Thread] = []

    def start(self) -> None:
        """Times in the schedule count from now."""
        for index, fault in enumerate(self._scenario.faults):
            self._start_thread(self._run_scheduled, fault, random.Random(f"{self._scenario.seed} {index}"))
        if self._scenario.random_faults:
            self._start_thread(self._run_random, self._scenario.random_faults)

    def is_finished(self) -> bool:
        return not any(thread.is_alive() for thread in self._threads)

    def join(self) -> None:
        """Once the load has stopped, every fault is undone at once."""
        for thread in self._threads:
            thread.join()

    def _start_thread(self, function: Callable[..., None], *arguments: object) -> None:
        self._threads.append(self._state.start_thread(function, *arguments))

    def _run_random(self, options: RandomFaults) -> None:
        state, rng = self._state, random.Random(self._scenario.seed)
        peer_count = len(state.fleet.names)
        damage_limit = min(MAX_RANDOM_DAMAGED_PEERS, peer_count - compute_quorum_size(peer_count))
        damage_threads: list[threading.Thread] = []
        elapsed = 0.0
        while (
            elapsed := elapsed + (interval := rng.expovariate(1 / options.mean_interval))
        ) < options.duration:
            fault, fault_rng = draw_fault(options, rng), random.Random(rng.random())
            if state.load_stopped.wait(interval):
                return
            names = self._roles.select_peers(fault, fault_rng)
            if fault.action in DAMAGING_ACTIONS:
                damage_threads = [thread for thread in damage_threads if thread.is_alive()]
                has_room = len(damage_threads) + len(state.condition.damaged) < damage_limit
                names = names[:1] if has_room else []
            if names := self._claim_peers(fault, names):
                self._start_thread(self._apply_fault, fault, names, fault_rng)
                if fault.action in DAMAGING_ACTIONS:
                    damage_threads.append(self._threads[-1])

    def _run_scheduled(self, fault: Fault, rng: random.Random) -> None:
        state = self._state
        if fault.round is None:
            state.load_stopped.wait(fault.time)
        else:
            state.wait_during_load(lambda: state.latest_round >= fault.round - 1)
        last_round = state.latest_round + MAX_TRIGGER_ROUND_COUNT
        while state.latest_round < last_round and not state.load_stopped.is_set():
            is_due, held_update_count = self._observe_phase(fault)
            if is_due:
                state.load_stopped.wait(fault.delay)
                if names := self._claim_peers(fault, self._roles.select_peers(fault, rng)):
                    self._apply_fault(fault, names, rng, held_update_count, is_measured=True)
                    return
            state.load_stopped.wait(0.01)
        state.history.errors.append(f"no peer matched the phase and the target of {fault}")

    def _observe_phase(self, fault: Fault) -> tuple[bool, int | None]:
        """Return whether the open round is in the phase of fault, and the updates that its trigger holds."""
        if fault.phase == "open":
            return True, None
        plan = self._roles.fetch_plan()
        if plan is None:
            return False, None
        if fault.phase == "vote":
            stores = self._state.fleet.stores
            return any(stores[hub].has_candidate(self._state.latest_round + 1) for hub in plan.hubs), None
        busiest = self._roles.find_busiest(fault, plan)
        count = busiest.held_update_count if busiest and busiest.round == self._state.latest_round else 0
        return count >= fault.min_held_update_count, count

    def _claim_peers(self, fault: Fault, names: list[str]) -> list[str]:
        """Return those of names that no other fault is acting on."""
        if fault.action == "partition":
            return names
        with self._state.fault_lock:
            damaged = self._state.condition.damaged if fault.action in DAMAGING_ACTIONS else ()
            names = [name for name in names if name not in self._claimed and name not in damaged]
            self._claimed.update(names)
        return names

    def _apply_fault(
        self,
        fault: Fault,
        names: list[str],
        rng: random.Random,
        held_update_count: int | None = None,
        is_measured: bool = False,
    ) -> None:
        state, site_by_peer = self._state, self._state.fleet.site_by_peer
        pairs = set()
        if fault.action == "partition":
            side = {site_by_peer[name] for name in names}
            names = [name for name, site in site_by_peer.items() if site in side]
            pairs = build_blocked_pairs(fault.shape, side, site_by_peer.values(), rng)
        elif fault.action == "restore":
            self._actions.back_up_stores(names)
            stale_round = state.latest_round + BACKUP_AGE_ROUND_COUNT
            state.wait_during_load(lambda: state.latest_round >= stale_round)

        event = FaultEvent(fault.action, fault.target, names, state.latest_round + 1, time.monotonic())
        event.held_update_count = held_update_count
        description = f"{fault.action} of {fault.target} ({len(names)} peers, first {names[0]})"

        def is_over() -> bool:
            committed_count = state.latest_round + 1 - event.open_round
            is_long_enough = time.monotonic() >= event.start_time + fault.duration
            return is_long_enough and committed_count >= fault.duration_round_count

        is_flapping = fault.action == "partition" and fault.flap_interval is not None
        with nullcontext() if is_flapping else self._enter_action(fault, names, pairs, rng):
            state.history.faults.append(event)
            state.log(f"start of {description}")
            meter = CatchUpMeter(state, self._roles, names) if is_measured else None
            while is_flapping and not is_over() and not state.load_stopped.is_set():
                with self._actions.block_pairs(pairs):
                    state.load_stopped.wait(fault.flap_interval)
                state.load_stopped.wait(fault.flap_interval)
            if not state.wait_during_load(is_over):
                state.history.errors.append(f"the load stopped before the end of the {description}")
            if meter:
                meter.start()
            event.end_time = time.monotonic()
        state.log(f"end of {description}")
        if fault.action != "partition":
            with state.fault_lock:
                self._claimed.difference_update(names)
        if meter:
            event.catch_up = meter.wait_for_result(2 * self._scenario.deadlines.catch_up)

    def _enter_action(
        self, fault: Fault, names: list[str], pairs: set[tuple[str, str]], rng: random.Random
    ) -> AbstractContextManager[None]:
        match fault.action:
            case "partition":
                return self._actions.block_pairs(pairs)
            case "pause":
                return self._actions.pause_peers(names)
            case "starve":
                return self._actions.starve_peers(names, fault.factor, fault.flap_interval or 1.0)
            case "throttle":
                sites = {self._state.fleet.site_by_peer[name] for name in names}
                return self._actions.throttle_sites(sites, fault.factor)
            case "kill":
                return self._actions.kill_peers(names)
        return self._actions.damage_stores(fault, names, rng)
