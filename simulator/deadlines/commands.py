"""An operator who runs random commands one after another, through the slowest site or beside it."""

import random
from contextlib import suppress

from hubfleet.ledger.roster import ALL_SITES
from simulator.deadlines.fleets import list_warnings
from simulator.faults.replacements import create_model
from simulator.host import Host
from simulator.operator import CHANGE_TIMEOUT_SECONDS, Request
from simulator.simulation import Simulation

COMMAND_NAMES = (
    "pin",
    "config set",
    "model set",
    "model set --file",
    "pause",
    "members add",
    "members remove",
)
COMMAND_TIMEOUT_SECONDS = CHANGE_TIMEOUT_SECONDS + 60.0
"""A change waits for up to 60 s for a slow catch-up (promise P4)."""
REMOVAL_TIMEOUT_SECONDS = 600.0
"""The default --timeout. The hand-over of a removal sends whole models over the slow links."""


class CommandSeries:
    def __init__(self, simulation: Simulation, rng: random.Random, start_time: float) -> None:
        self.names = rng.choices(COMMAND_NAMES, k=rng.choice((0, 1, 1, 2, 3, 6)))
        if "pause" in self.names:
            self.names.append("resume")
        self._remaining_names = list(self.names)
        self._simulation = simulation
        self._rng = rng
        self._next_time = start_time
        self._slow_site = simulation.hosts[0].site
        simulation.operator.commit_callbacks.append(self._apply_roster_change)

    @property
    def is_finished(self) -> bool:
        return not self._remaining_names and not self._simulation.operator.has_pending_request()

    def start_due_command(self) -> None:
        simulation, rng = self._simulation, self._rng
        if simulation.operator.has_pending_request():
            self._next_time = simulation.now + rng.uniform(0, 20)
        elif self._remaining_names and simulation.now >= self._next_time:
            hosts = simulation.operator.list_current_hosts()
            slow_hosts = [host for host in hosts if host.site == self._slow_site]
            if hosts := (slow_hosts if slow_hosts and rng.random() < 0.3 else hosts):
                with suppress(ValueError):  # The command refuses the change.
                    self._run_command(self._remaining_names.pop(0), rng.choice(hosts))

    def _run_command(self, name: str, via: Host) -> Request | None:
        simulation, operator, rng = self._simulation, self._simulation.operator, self._rng
        old_round = rng.choice([number for number in simulation.history.models if number <= via.ledger.round])
        site = rng.choice((ALL_SITES, self._slow_site))
        operator.change_timeout = (
            REMOVAL_TIMEOUT_SECONDS if name == "members remove" else COMMAND_TIMEOUT_SECONDS
        )
        match name:
            case "model set":
                return operator.set_model(via, simulation.history.models[old_round], old_round)
            case "model set --file":
                return operator.set_model(via, create_model(simulation, rng.randrange(1, 8) / 8, 0))
            case "pin":
                signed = operator.sign_change(via, pins={site: old_round})
            case "config set":
                signed = operator.sign_change(via, config_patch={site: {"rate": rng.random()}})
            case "pause" | "resume":
                signed = operator.sign_change(via, is_paused=name == "pause")
            case "members add":
                if not (spares := operator.list_spares()) or self._has_warning(
                    [*simulation.hosts, spares[0]]
                ):
                    return None
                signed = operator.sign_change(via, added_count=1)
            case _:
                removed = rng.choice(simulation.list_other_hosts([via]))
                if len(simulation.hosts) <= 5 or self._has_warning(simulation.list_other_hosts([removed])):
                    return None
                signed = operator.sign_change(via, removed=[removed])
        return operator.submit(via, signed)

    def _has_warning(self, hosts: list[Host]) -> bool:
        return bool(list_warnings(self._simulation.config, {host.id for host in hosts}))

    def _apply_roster_change(self, added: list[Host], removed: list[Host]) -> None:
        for host in added:
            host.start()
