"""Measures the work of each role in each round of a simulation."""

import asyncio
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Collection, Iterator
from contextlib import ExitStack, contextmanager
from typing import Any
from unittest import mock

import numpy as np

from hubfleet.consensus.follower import Follower
from hubfleet.consensus.messages import Heartbeat
from hubfleet.transport.channel import Channel
from simulator import Simulation
from simulator.keyring import SimulatedKeyring
from simulator.loop import VirtualLoop


class RoleMeter:
    """cpu_seconds includes the simulated network and disk, and lacks TLS and the curve arithmetic of signatures."""

    def __init__(self, simulation: Simulation) -> None:
        self._simulation = simulation
        self._totals: defaultdict[str, Counter[object]] = defaultdict(Counter)
        """By measure and event loop, since the last close_round."""
        self._coordinators: dict[int, int] = {}
        """By round, the last peer that has sent a heartbeat with a proposal."""

    @contextmanager
    def observe_peers(self) -> Iterator[None]:
        run_callbacks, send_heartbeat = VirtualLoop.run_ready_callbacks, Follower.send_heartbeat

        def run_timed_callbacks(loop: VirtualLoop) -> None:
            start_time = time.thread_time()
            run_callbacks(loop)
            self._totals["cpu_seconds"][loop] += time.thread_time() - start_time

        def send_observed_heartbeat(follower: Follower, heartbeat: Heartbeat) -> None:
            if heartbeat.proposal:
                self._coordinators[heartbeat.round] = heartbeat.coordinator
            send_heartbeat(follower, heartbeat)

        def count_calls(measure: str, function: Callable[..., Any]) -> Callable[..., Any]:
            def call_counted(*arguments: Any) -> Any:
                self._totals[measure][asyncio.get_running_loop()] += 1
                return function(*arguments)

            return call_counted

        with ExitStack() as stack:
            for owner, name, replacement in (
                (VirtualLoop, "run_ready_callbacks", run_timed_callbacks),
                (Follower, "send_heartbeat", send_observed_heartbeat),
                (Channel, "__init__", count_calls("handshake_count", Channel.__init__)),
                (
                    SimulatedKeyring,
                    "find_signer",
                    count_calls("signature_count", SimulatedKeyring.find_signer),
                ),
            ):
                stack.enter_context(mock.patch.object(owner, name, replacement))
            yield

    def close_round(
        self, round_number: int, hubs: Collection[str], message_counts: np.ndarray
    ) -> dict[str, dict[str, float]]:
        """Return the measures of each role since the last call. message_counts is by peer id."""
        hosts = self._simulation.hosts
        measures = {"message_count": message_counts} | {
            name: np.array([self._totals[name][host.loop] for host in hosts])
            for name in ("handshake_count", "signature_count", "cpu_seconds")
        }
        self._totals.clear()
        is_coordinator = np.array([host.id == self._coordinators.get(round_number) for host in hosts])
        is_hub = np.array([host.name in hubs for host in hosts]) & ~is_coordinator
        roles = {
            "coordinator": (is_coordinator, np.max),
            "busiest_hub": (is_hub, np.max),
            "busiest_other": (~is_coordinator & ~is_hub, np.max),
            "median_peer": (np.ones(len(hosts), bool), np.median),
        }
        return {
            role: {name: round(float(reduce(values[mask])), 3) for name, values in measures.items()}
            for role, (mask, reduce) in roles.items()
            if mask.any()
        }
