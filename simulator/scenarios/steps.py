"""The steps of a scenario: triggers, faults, changes of the workload, and limits."""

import abc
import itertools
from collections.abc import Callable
from typing import Literal

from hubfleet.coordinator.round import Phase
from simulator import store
from simulator.checkers.p4_catch_up import CATCH_UP_TIMEOUT_SECONDS, CatchUpChecker
from simulator.checkers.p5_progress import MAX_COMMIT_GAP_SECONDS
from simulator.host import Host
from simulator.scenarios.context import Context, Measurement, RoundNumber
from simulator.scenarios.hosts import ALL, RECEIVER, SENDER, Expression, Hosts, Variable, expression
from simulator.scenarios.metrics import Condition, RoundsBehind, select_some
from simulator.traffic import Transfer

OVERRUN_FACTOR = 3
"""ExpectWithin waits this multiple of its limit, so that a failure has a measured value."""


class Step(Expression, abc.ABC):
    @abc.abstractmethod
    def execute(self, context: Context) -> None: ...


# Triggers. One that times out fails the scenario.


@expression
class Sleep(Step):
    seconds: float

    def execute(self, context: Context) -> None:
        context.observer.interrupts_on_transfer = False
        context.simulation.run_for(self.seconds)


@expression
class WaitUntil(Step):
    condition: Condition
    timeout: float = 0.0
    """With 0, condition is a precondition that must already hold."""

    def execute(self, context: Context) -> None:
        context.wait_until(
            lambda: self.condition.evaluate(context).is_passed, self.timeout, str(self.condition)
        )


@expression
class WaitForRound(Step):
    """Wait until round_number is committed, and each of hosts reports it."""

    round_number: RoundNumber
    hosts: Hosts | None = None

    def execute(self, context: Context) -> None:
        round_count = max(1, context.resolve_round(self.round_number) - context.history.latest_round)
        timeout = round_count * (MAX_COMMIT_GAP_SECONDS + CATCH_UP_TIMEOUT_SECONDS)
        metric = RoundsBehind(self.round_number, self.hosts)
        context.wait_until(lambda: not metric.measure(context), timeout, str(self), follows_traffic=False)


@expression
class WaitForTransfer(Step):
    """Wait until one of sources passes payload for one of destinations to the network. Sets SENDER and RECEIVER."""

    sources: Hosts
    destinations: Hosts = ALL
    is_wan: bool = True
    is_after_close: bool = False
    """Only a transfer counts that starts once a coordinator has closed its round."""
    timeout: float = MAX_COMMIT_GAP_SECONDS

    def execute(self, context: Context) -> None:
        transfers = context.observer.transfers
        next_index = len(transfers)

        def is_closed() -> bool:
            hosts = context.simulation.find_hosts_with_role("coordinator")
            coordinators = filter(None, (host.peer.driver.coordinator for host in hosts))
            return any(coordinator.round.phase > Phase.COLLECT for coordinator in coordinators)

        def is_match(transfer: Transfer) -> bool:
            return (
                transfer.is_wan == self.is_wan
                and transfer.source in self.sources.select(context)
                and transfer.destination in self.destinations.select(context)
                and (not self.is_after_close or is_closed())
            )

        def find_match() -> bool:
            nonlocal next_index
            for transfer in transfers[next_index:]:
                if is_match(transfer):
                    context.variables[SENDER.name] = [transfer.source]
                    context.variables[RECEIVER.name] = [transfer.destination]
                    return True
            next_index = len(transfers)
            return False

        context.wait_until(find_match, self.timeout, str(self))


@expression
class WaitForStoredModel(Step):
    """Wait until any disk stores a model, committed or not, for round_number or a later round."""

    round_number: int

    def execute(self, context: Context) -> None:
        start_time, times = context.simulation.now, context.observer.last_store_times
        context.wait_until(
            lambda: any(number >= self.round_number and time > start_time for number, time in times.items()),
            MAX_COMMIT_GAP_SECONDS,
            str(self),
        )


@expression
class Select(Step):
    """Assign hosts to variable, once there are any, or exactly host_count if that is set."""

    variable: Variable
    hosts: Hosts
    timeout: float = 0.0
    host_count: int | None = None

    def execute(self, context: Context) -> None:
        def assign_hosts() -> bool:
            selected = self.hosts.select(context)
            if is_complete := bool(selected) and self.host_count in (None, len(selected)):
                context.variables[self.variable.name] = selected
                context.simulation.write_line("scenario", f"{self.variable} = {selected}")
            return is_complete

        context.wait_until(assign_hosts, self.timeout, str(self))


@expression
class Mark(Step):
    """Remember the time, the latest round and the traffic so far. Metrics count from "mark" by default."""

    name: str = "mark"

    def execute(self, context: Context) -> None:
        context.set_checkpoint(self.name)


# Faults.


@expression
class Apply(Step):
    """Call a method of Host, such as start, kill, lose_power or pause, on each of hosts."""

    method: Callable[[Host], None]
    hosts: Hosts = ALL

    def execute(self, context: Context) -> None:
        with context.simulation.network.batch_changes():
            for host in select_some(context, self.hosts):
                self.method(host)


@expression
class Stall(Step):
    """From now on, pause each of hosts for seconds at random times, on average mean_interval apart."""

    hosts: Hosts
    seconds: float
    mean_interval: float

    def execute(self, context: Context) -> None:
        scheduler, rng = context.simulation.scheduler, context.simulation.create_rng("stalls")

        def schedule_pause(host: Host) -> None:
            host.resume()
            delay = self.mean_interval * rng.uniform(0.2, 1.8)
            scheduler.call_later(delay, host.pause)
            scheduler.call_later(delay + self.seconds, schedule_pause, host)

        for host in select_some(context, self.hosts):
            schedule_pause(host)


@expression
class SetDiskLatency(Step):
    hosts: Hosts
    extra_seconds: float
    """The mean of an exponential distribution."""

    def execute(self, context: Context) -> None:
        for host in select_some(context, self.hosts):
            host.set_extra_disk_latency(self.extra_seconds)


@expression
class SetMinDiskLatency(Step):
    hosts: Hosts
    seconds: float

    def execute(self, context: Context) -> None:
        for host in select_some(context, self.hosts):
            host.disk.min_latency = self.seconds


@expression
class SetDiskRate(Step):
    """Limit the write rate. Models and vectors count with the scaled size, as on the links."""

    hosts: Hosts
    bytes_per_second: float

    def execute(self, context: Context) -> None:
        byte_scale = context.simulation.config.byte_scale

        def get_write_seconds(path: str, size: int) -> float:
            return size * (byte_scale if store.has_model_sized_content(path) else 1) / self.bytes_per_second

        for host in select_some(context, self.hosts):
            host.disk.get_write_seconds = get_write_seconds


@expression
class SetLinkRate(Step):
    """Change the true rate of the site links of hosts, or with is_lan of their ports. The roster keeps its rates."""

    hosts: Hosts
    direction: Literal["uplink", "downlink"]
    rate_mbit: float
    is_lan: bool = False

    def execute(self, context: Context) -> None:
        network, site_indexes = context.simulation.network, context.simulation.config.site_indexes
        for host in select_some(context, self.hosts):
            port = network.peer_ports[host.id] if self.is_lan else network.site_ports[site_indexes[host.id]]
            getattr(port, self.direction).set_rate(self.rate_mbit)


@expression
class SetPortDelay(Step):
    """Delay every frame that hosts send, as the queue of a congested port does."""

    hosts: Hosts
    seconds: float

    def execute(self, context: Context) -> None:
        for host in select_some(context, self.hosts):
            context.simulation.network.peer_ports[host.id].send_delay = self.seconds


@expression
class Partition(Step):
    """Drop the traffic between two sides, or with is_one_way only that from first to second."""

    first: Hosts
    second: Hosts
    is_one_way: bool = False
    is_black_hole: bool = False
    """Drop only large packets."""

    def execute(self, context: Context) -> None:
        sides = select_some(context, self.first), select_some(context, self.second)
        context.cut_ids.append(
            context.simulation.partition(*sides, is_one_way=self.is_one_way, is_black_hole=self.is_black_hole)
        )


@expression
class Heal(Step):
    """End the oldest Partition that is still in effect."""

    def execute(self, context: Context) -> None:
        context.simulation.heal_partition(context.cut_ids.pop(0))


@expression
class SetFirewall(Step):
    """Decide what happens to new connections from sources to destinations. Existing ones are not affected."""

    sources: Hosts
    destinations: Hosts
    policy: Literal["accept", "reject", "drop"]

    def execute(self, context: Context) -> None:
        network = context.simulation.network
        sides = (
            [host.id for host in select_some(context, side)] for side in (self.sources, self.destinations)
        )
        pairs = set(itertools.product(*sides))
        for policy, dials in (("reject", network.rejected_dials), ("drop", network.dropped_dials)):
            (dials.update if policy == self.policy else dials.difference_update)(pairs)


@expression
class ResetConnections(Step):
    first: Hosts
    second: Hosts

    def execute(self, context: Context) -> None:
        remote_ids = {host.id for host in select_some(context, self.second)}
        for host in select_some(context, self.first):
            for connection in list(context.simulation.network.interfaces[host.id].connections):
                if connection.peer_id in remote_ids:
                    connection.sever()
                    connection.remote.sever()


@expression
class UseLargeHandshakes(Step):
    """Let black holes drop handshakes too."""

    def execute(self, context: Context) -> None:
        context.simulation.network.has_large_handshakes = True


# The workload.


@expression
class SetTrainingTime(Step):
    """Takes effect with the next training of each host."""

    hosts: Hosts
    seconds: float

    def execute(self, context: Context) -> None:
        for host in select_some(context, self.hosts):
            context.simulation.workload.fixed_training_times[host] = self.seconds


@expression
class DelayNextUpdate(Step):
    hosts: Hosts
    seconds: float

    def execute(self, context: Context) -> None:
        for host in select_some(context, self.hosts):
            context.simulation.workload.submit_delays[host] = self.seconds


@expression
class UseEvenSampleCounts(Step):
    """Draw every sample_count from 1 to 200, so that none is near the cap of 100 medians."""

    def execute(self, context: Context) -> None:
        context.simulation.workload.sample_counts = [100] * len(context.simulation.all_hosts)


@expression
class UseClientLoops(Step):
    """Train on each new round, without waiting for the previous update to settle."""

    def execute(self, context: Context) -> None:
        context.simulation.workload.waits_for_settlement = False


@expression
class StopTraining(Step):
    def execute(self, context: Context) -> None:
        context.simulation.workload.is_submitting = False


# Limits. The scenario continues after one that fails.


@expression
class Expect(Step):
    condition: Condition
    label: str = ""

    def execute(self, context: Context) -> None:
        measurement = self.condition.evaluate(context)
        context.record_measurement(measurement._replace(label=self.label or measurement.label))


@expression
class ExpectWithin(Step):
    """condition must become true in less than seconds."""

    seconds: float
    condition: Condition
    label: str

    def execute(self, context: Context) -> None:
        value = context.poll(
            lambda: self.condition.evaluate(context).is_passed, OVERRUN_FACTOR * self.seconds
        )
        is_passed = value < self.seconds
        context.record_measurement(
            Measurement(f"seconds to {self.label}", value, "<", self.seconds, is_passed)
        )


@expression
class ExpectThroughout(Step):
    """condition must stay true for seconds."""

    seconds: float
    condition: Condition
    label: str

    def execute(self, context: Context) -> None:
        context.poll(lambda: not self.condition.evaluate(context).is_passed, self.seconds)
        Expect(self.condition, self.label).execute(context)


@expression
class SetCatchUpTimeout(Step):
    """For hosts whose downlink is outside the conditions of promise P4. Their rounds must still never decrease."""

    hosts: Hosts
    seconds: float

    def execute(self, context: Context) -> None:
        (checker,) = (
            item for item in context.simulation.monitor.checkers if isinstance(item, CatchUpChecker)
        )
        checker.timeouts.update(dict.fromkeys(select_some(context, self.hosts), self.seconds))


@expression
class HealAll(Step):
    """Start and resume every host, and end every Partition and SetDiskLatency. Other faults stay."""

    def execute(self, context: Context) -> None:
        context.simulation.heal_all()


@expression
class Finish(Step):
    """HealAll, require convergence, and audit that each update is in the weights exactly once."""

    def execute(self, context: Context) -> None:
        context.simulation.finish()
