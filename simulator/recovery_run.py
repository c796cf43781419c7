"""The phases of a random run in which the operator recovers the fleet, rightly or not."""

import dataclasses
import random
from collections.abc import Collection
from contextlib import suppress

import msgspec

from hubfleet.errors import HubfleetError, NotFoundError, UnavailableError
from hubfleet.transport.admission import DENIAL_SECONDS
from simulator.checkers.epochs import EpochChecker
from simulator.checkers.p5_progress import MAX_COMMIT_GAP_SECONDS
from simulator.config import FleetConfig, generate_config
from simulator.faults.context import FaultContext
from simulator.faults.injector import FaultInjector
from simulator.faults.recoveries import RECOVERY_FAULT_NAMES, RecoveryFaults
from simulator.host import Host
from simulator.operator import send_start_order
from simulator.recovery import RecoveryOperator
from simulator.simulation import Simulation
from simulator.violation import Violation

FIRST_RECOVERY_SEED = 800_000_000
"""From here on, a seed that ends in 9 has the faults and the checker of recoveries instead of the others."""
PEER_RANGE = 7, 11
SPARE_SITE_INDEXES = 0, 0
ROUND_PERIOD_HEARTBEATS = 0, 10, 10, 20
"""A run lasts a few hundred heartbeats, so most have few rounds, which cost the most."""
SETTLING_HEARTBEATS = 30
"""An absent member is dialled within this time, and a suspended one then rejoins."""


def has_recoveries(seed: int, fault_names: Collection[str]) -> bool:
    if fault_names:
        return not RECOVERY_FAULT_NAMES.isdisjoint(fault_names)
    return seed >= FIRST_RECOVERY_SEED and seed % 10 == 9


def generate_recovery_config(rng: random.Random) -> FleetConfig:
    config = generate_config(rng, *PEER_RANGE)
    round_period = rng.choice(ROUND_PERIOD_HEARTBEATS) * config.settings.heartbeat_interval
    settings = msgspec.structs.replace(config.settings, round_period=round_period)
    return dataclasses.replace(config, settings=settings, spare_site_indexes=SPARE_SITE_INDEXES)


class RecoveryRun:
    def __init__(self, simulation: Simulation, fault_names: Collection[str]) -> None:
        simulation.allow_several_histories()
        self._simulation = simulation
        self._checker = EpochChecker(simulation)
        simulation.monitor.checkers.append(self._checker)
        self._operator = RecoveryOperator(simulation, self._checker)
        self._context = FaultContext(simulation)
        weights = RecoveryFaults(self._operator).get_weights()
        self.injectors = [
            FaultInjector(self._context, weights, fault_names or [fault.__name__ for fault in weights])
        ]

    def run_phases(self) -> None:
        """Inject faults; then heal, and require that at most one more command leaves one working fleet."""
        simulation, context = self._simulation, self._context
        simulation.start_all()
        simulation.wait_for_round(2)
        duration = 6 * context.round_time + context.rng.uniform(100, 200) * context.heartbeat
        for injector in self.injectors:
            injector.start_faults(mean_interval=duration / context.rng.choice((5, 10, 20)))
        simulation.run_for(duration)
        for injector in self.injectors:
            injector.freeze()
        simulation.record_event("scenario", "the healed phase begins")
        simulation.heal_all()
        self._settle()
        newest = max(self._list_running(), key=lambda host: (host.ledger.epoch, host.ledger.round))
        if not self._is_working(newest):
            newest = self._recover_once()
        simulation.run_until(
            lambda: self._is_working(newest), MAX_COMMIT_GAP_SECONDS, f"the fleet of {newest}"
        )
        members, last_round = self._list_members(newest), newest.ledger.round + 2
        simulation.run_until(
            lambda: all((host.get_status().round or 0) >= last_round for host in members),
            3 * MAX_COMMIT_GAP_SECONDS,
            f"round {last_round} on {members}",
        )
        self._check_other_hosts(members)
        views = []
        for number in range(last_round + 1):
            with suppress(UnavailableError, NotFoundError):  # The lost peers may have had every copy.
                views.append(simulation.call_peer(newest, lambda peer: peer.get_round(number)))  # noqa: B023
        self._checker.check_history(newest.ledger, views)
        simulation.run_for(context.heartbeat)

    def _settle(self, extra_seconds: float = 0.0) -> None:
        self._simulation.run_for(extra_seconds + SETTLING_HEARTBEATS * self._context.heartbeat)

    def _list_running(self) -> list[Host]:
        return [host for host in self._simulation.all_hosts if host.is_running]

    def _list_members(self, host: Host) -> list[Host]:
        return [self._simulation.all_hosts[peer_id] for peer_id in host.ledger.roster.by_id]

    def _is_working(self, host: Host) -> bool:
        return all(
            member.is_running and member.get_status().is_voter and member.ledger.epoch == host.ledger.epoch
            for member in self._list_members(host)
        )

    def _recover_once(self) -> Host:
        """Ask the peers in turn, as the refusals say, and stop the boxes outside the asked peer's roster.

        Return the peer that has accepted the command, or whose fleet needs none.
        """
        simulation = self._simulation
        hosts = self._context.rng.sample(self._list_running(), len(self._list_running()))
        for stops_others in (False, True):
            for via in hosts:
                others = [host for host in hosts if stops_others and host not in self._list_members(via)]
                for host in others:
                    host.kill()
                if others:
                    self._settle(DENIAL_SECONDS)
                if via.is_running and self._run_command(via):
                    simulation.heal_all()
                    return via
                simulation.heal_all()
                if others:
                    self._settle()
        for via in hosts:
            if via.get_status().is_voter:
                return via
        raise Violation("epochs", "every peer refuses `hubfleet recover`, and none votes", simulation.now)

    def _run_command(self, via: Host) -> bool:
        simulation = self._simulation
        if via.get_status().is_fleet_unfounded and via.ledger.roster.timeline:
            with suppress(HubfleetError):
                simulation.call_peer(via, send_start_order)
                self._settle()
                if self._is_working(via):
                    return True
        command = self._operator.start_command(via, clock_offset=-3600.0)
        simulation.run_until(command.done, MAX_COMMIT_GAP_SECONDS, "the end of the command")
        return command.result()

    def _check_other_hosts(self, members: list[Host]) -> None:
        """A box that dials a member, or that a member dials, learns of its epoch, so it cannot go on in a lower one."""
        self._settle()
        epoch = members[0].ledger.epoch
        for host in self._list_running():
            is_known = host.id in members[0].ledger.roster.all_by_id
            is_connected = any(
                member in members and (is_known or self._simulation.network.can_dial(host.id, member.id))
                for member in self._list_members(host)
            )
            if is_connected and host.ledger.epoch < epoch and host.get_status().is_voter:
                self._checker.report_violation(f"{host} still votes in {host.ledger.epoch}, below {epoch}")
