"""Writes what the watchers observe on one machine to its record."""

import itertools
import threading
import time
from collections.abc import Callable, Mapping
from contextlib import suppress
from pathlib import Path

import psutil

from hubfleet.audit.checks import MIN_COPY_COUNT
from hubfleet.errors import UnavailableError
from testbed.client import CompatibleClient
from testbed.machines.record import (
    BytesCounted,
    CopiesFound,
    CoreSeconds,
    EventWriter,
    HubPlanned,
    MachineSampled,
    Reported,
    UplinkBusy,
)
from testbed.network.provider import NetworkProvider
from testbed.processes import PeerProcesses
from testbed.scenario import Scenario, build_sites
from testbed.stalls import run_stalls
from testbed.store import Store
from testbed.watchers import (
    SAMPLE_SECONDS,
    RoundReport,
    iterate_busy_seconds,
    iterate_planned_hubs,
    iterate_reports,
    select_slow_sites,
)


class MachineMonitor:
    def __init__(
        self,
        scenario: Scenario,
        share: Mapping[str, Path],
        site_by_peer: Mapping[str, str],
        network: NetworkProvider,
        processes: PeerProcesses,
        writer: EventWriter,
        stopped: threading.Event,
    ) -> None:
        self._scenario, self._share, self._site_by_peer = scenario, share, site_by_peer
        self._network, self._processes, self._writer, self._stopped = network, processes, writer, stopped
        self._lock = threading.Lock()
        self._site_rounds = dict.fromkeys(site_by_peer.values(), -1)
        self.latest_round = -1
        self.error: Exception | None = None
        """Of a thread that failed, which leaves the record incomplete."""

    def start(self) -> None:
        self.start_thread(self._watch_hubs)
        self.start_thread(self._watch_uplinks)
        self.start_thread(self._sample_machine)
        for name in self._share:
            self.start_thread(self._watch_peer, name)
            if self._scenario.boxes.stall_seconds:
                self.start_thread(run_stalls, self._processes, name, self._scenario, self._stopped)

    def start_thread(self, function: Callable[..., None], *arguments: object) -> None:
        def run_function() -> None:
            try:
                function(*arguments)
            except Exception as error:
                self.error = error

        threading.Thread(target=run_function, daemon=True).start()

    def _watch_hubs(self) -> None:
        clients = [
            CompatibleClient.from_peer_directory(path, SAMPLE_SECONDS) for path in self._share.values()
        ]
        for round_number, hub in iterate_planned_hubs(clients, self._stopped):
            self._writer.write(HubPlanned(round_number, hub))

    def _watch_uplinks(self) -> None:
        sites = select_slow_sites(build_sites(self._scenario.fleet))
        for seconds in iterate_busy_seconds(self._network, sites, self._stopped):
            self._writer.write(UplinkBusy(seconds))

    def _sample_machine(self) -> None:
        while not self._stopped.is_set():
            counts = {site: self._network.read_byte_count(site) for site in self._site_rounds}
            times = psutil.cpu_times()
            busy_seconds = times.user + times.nice + times.system + times.irq + times.softirq
            seconds = CoreSeconds(round(busy_seconds, 2), round(times.idle + times.iowait, 2), times.steal)
            self._writer.write(MachineSampled(seconds, {site: n for site, n in counts.items() if n}))
            self._stopped.wait(SAMPLE_SECONDS)

    def _watch_peer(self, name: str) -> None:
        client, served_bytes = CompatibleClient.from_peer_directory(self._share[name]), 0
        for report in iterate_reports(client.address, self._stopped):
            report_time, usage = time.time(), self._processes.read_usages(name).get(name)
            with suppress(UnavailableError):
                served_bytes = client.get_catch_up_served_bytes()
            self._writer.write(
                Reported(
                    name,
                    report.round,
                    report.model_hash,
                    usage,
                    served_bytes,
                    report.coordinator,
                    time=report_time,
                )
            )
            if report.round is not None:
                self._record_round(self._site_by_peer[name], report)

    def _record_round(self, site: str, report: RoundReport) -> None:
        with self._lock:
            is_new, is_new_in_site = report.round > self.latest_round, report.round > self._site_rounds[site]
            self.latest_round = max(self.latest_round, report.round)
            self._site_rounds[site] = max(self._site_rounds[site], report.round)
        if is_new:
            self._writer.write(CopiesFound(report.round, self._list_write_times(report)))
            print(f"{time.time():.2f} round {report.round}", flush=True)
        if is_new_in_site and (byte_count := self._network.read_byte_count(site)):
            self._writer.write(BytesCounted(site, report.round, byte_count))

    def _list_write_times(self, report: RoundReport) -> list[float]:
        """Return when the earliest files with the reported model were written."""
        stores = [Store(path) for path in self._share.values()]
        times = {store: store.get_write_time(report.round, report.model_hash) for store in stores}
        candidates = sorted((store for store in stores if times[store]), key=times.__getitem__)
        verified = (times[store] for store in candidates if store.has_model(report.round, report.model_hash))
        return list(itertools.islice(verified, MIN_COPY_COUNT))
