"""The faults of a run: frequent small outages at random times, and the failures F1, F2 and F3."""

import math
from collections.abc import Callable, Sequence

from benchmarks.scale.results import Outage
from simulator import Host
from simulator.bandwidth import BYTES_PER_MBIT
from simulator.checkers.p4_catch_up import CATCH_UP_TIMEOUT_SECONDS
from simulator.faults.context import Steps
from simulator.large_fleet import LargeSimulation

SECONDS_PER_DAY = 86_400
DAILY_OUTAGES = {"site power": (0.1, 600.0), "link drop": (0.5, 60.0), "box power": (1.0, 90.0)}
"""The outages per site and day, and their median duration in seconds. Assumed, not measured in a fleet."""
DURATION_SIGMA = 1.0
DENSE_OUTAGE_SECONDS = ((1.0, 15.0), (10.0, 60.0), (90.0, 200.0))
"""Around the timeouts, past a commit, and past the following one."""
DENSE_POWER_SHARE = 0.25
MAX_DENSE_DELAY_SECONDS = 8.0
MINORITY_SHARE = 0.45
REBOOT_SHARE = 0.3
POLL_SECONDS = 0.5
FAULT_NAMES = ("F1", "F2", "F3")


class Outages:
    def __init__(self, simulation: LargeSimulation) -> None:
        self.log: list[Outage] = []
        self.latest_kinds: dict[Host, str] = {}
        self.is_active = True
        """Once False, no outage starts or ends any more, and the simulation's heal_all ends them."""
        self._simulation = simulation
        self._rng = simulation.create_rng("outages")
        self._sites: dict[str, list[Host]] = {}
        for host in simulation.hosts:
            self._sites.setdefault(host.site, []).append(host)

    def start_daily_outages(self) -> None:
        for kind in DAILY_OUTAGES:
            self._run_steps(self._repeat_outage(kind))

    def start_dense_outages(self) -> None:
        """Interrupt the downloads of every site with the slowest downlink, and let it catch up in between."""
        sites = self._simulation.config.sites
        min_rate = min(site.downlink_mbit or math.inf for site in sites)
        for index, (site, hosts) in enumerate(zip(sites, self._sites.values(), strict=True)):
            if site.downlink_mbit == min_rate:
                self._run_steps(self._interrupt_downloads(index, hosts, min_rate))

    def start_faults(self, names: Sequence[str], round_count: int) -> None:
        """Spread the named faults evenly over round_count rounds, one after the other."""
        faults: dict[str, Callable[[], Steps]] = {
            "F1": self._stop_hub,
            "F2": self._split_hubs,
            "F3": self._reboot_sites,
        }

        def run_faults() -> Steps:
            for index, name in enumerate(names):
                yield from self._wait_for_round(1 + round_count * (2 * index + 1) // (2 * len(names) + 1))
                yield from faults[name]()

        self._run_steps(run_faults())

    def _run_steps(self, steps: Steps) -> None:
        if self.is_active and (delay := next(steps, None)) is not None:
            self._simulation.scheduler.call_later(delay, self._run_steps, steps)

    def _repeat_outage(self, kind: str) -> Steps:
        rng, sites = self._rng, list(self._sites.values())
        daily_count, median_duration = DAILY_OUTAGES[kind]
        while True:
            yield rng.expovariate(daily_count * len(sites) / SECONDS_PER_DAY)
            hosts = [rng.choice(self._simulation.hosts)] if kind == "box power" else rng.choice(sites)
            duration = iter([rng.lognormvariate(math.log(median_duration), DURATION_SIGMA)])
            self._run_steps(
                (self._cut_off if kind == "link drop" else self._cut_power)(kind, hosts, duration)
            )

    def _interrupt_downloads(self, site_index: int, hosts: list[Host], rate_mbit: float) -> Steps:
        rng, received = self._rng, self._simulation.network.site_ports[site_index].received
        while True:
            byte_count = received.byte_count
            yield POLL_SECONDS
            if received.byte_count - byte_count < POLL_SECONDS * rate_mbit * BYTES_PER_MBIT / 2:
                continue
            yield rng.uniform(0, MAX_DENSE_DELAY_SECONDS)
            duration = iter([rng.uniform(*rng.choice(DENSE_OUTAGE_SECONDS))])
            if rng.random() < DENSE_POWER_SHARE:
                yield from self._cut_power("site power", hosts, duration)
            else:
                yield from self._cut_off("link drop", hosts, duration)
            yield (
                CATCH_UP_TIMEOUT_SECONDS + POLL_SECONDS
            )  # A late catch-up must reach the checker's deadline.

    def _stop_hub(self) -> Steps:
        """A hub, in half of the cases the coordinator, loses power while it receives slices."""
        yield self._simulation.config.training_time * self._rng.uniform(2, 3)
        while not (hubs := self._list_hubs()):
            yield POLL_SECONDS
        hub = hubs[0] if self._rng.random() < 0.5 else hubs[-1]
        self._run_steps(self._cut_power("F1", [hub], self._wait_for_commits(1)))

    def _split_hubs(self) -> Steps:
        """The coordinator and half of the hubs are in a minority until the majority has committed a round."""
        yield self._simulation.config.training_time * self._rng.uniform(2, 3)
        while not (hubs := self._list_hubs()):
            yield POLL_SECONDS
        hub_sites = list(dict.fromkeys(hub.site for hub in hubs))
        minority = self._select_sites(MINORITY_SHARE, hub_sites[::2], hub_sites[1::2])
        yield from self._cut_off("F2", minority, self._wait_for_commits(1, extra_seconds=30.0))

    def _reboot_sites(self) -> Steps:
        """Whole sites lose power at a random point of a round, and return as the hubs rotate."""
        yield self._rng.uniform(0, self._simulation.settings.collect_timeout)
        yield from self._cut_power("F3", self._select_sites(REBOOT_SHARE), self._wait_for_commits(1))

    def _list_hubs(self) -> list[Host]:
        """Return the hubs, the coordinator first, as a random running peer sees them."""
        simulation = self._simulation
        status = self._rng.choice([host for host in simulation.hosts if host.is_running]).get_status()
        names = sorted(status.hubs, key=lambda name: name != status.coordinator)
        return [simulation.hosts_by_name[name] for name in names if status.state == "active"]

    def _select_sites(
        self, share: float, included: Sequence[str] = (), excluded: Sequence[str] = ()
    ) -> list[Host]:
        """Return the hosts of the included sites, and of random ones up to share of the fleet."""
        hosts = [host for site in included for host in self._sites[site]]
        others = [site for site in self._sites if site not in included and site not in excluded]
        for site in self._rng.sample(others, len(others)):
            if len(hosts) + len(self._sites[site]) <= share * len(self._simulation.hosts):
                hosts += self._sites[site]
        return hosts

    def _wait_for_round(self, round_number: int) -> Steps:
        while self._simulation.history.latest_round < round_number:
            yield POLL_SECONDS

    def _wait_for_commits(self, count: int, extra_seconds: float = 0.0) -> Steps:
        yield from self._wait_for_round(self._simulation.history.latest_round + count)
        yield extra_seconds

    def _cut_power(self, kind: str, hosts: list[Host], duration: Steps) -> Steps:
        hosts = [host for host in hosts if host.is_running]
        self._simulation.apply_to_hosts(Host.lose_power, hosts)
        yield from self._log_outage(kind, hosts, duration)
        self._simulation.apply_to_hosts(Host.start, hosts)

    def _cut_off(self, kind: str, hosts: list[Host], duration: Steps) -> Steps:
        cut_id = self._simulation.partition(hosts, self._simulation.list_other_hosts(hosts))
        yield from self._log_outage(kind, hosts, duration)
        self._simulation.heal_partition(cut_id)

    def _log_outage(self, kind: str, hosts: list[Host], duration: Steps) -> Steps:
        outage = Outage(kind, self._simulation.now, len(hosts))
        self.log.append(outage)
        self._simulation.record_event("outage", f"{kind} of {len(hosts)} peers begins")
        self.latest_kinds.update(dict.fromkeys(hosts, kind))
        yield from duration
        outage.end_time = self._simulation.now
        self._simulation.record_event("outage", f"{kind} of {len(hosts)} peers ends")
