"""Times the dashboard on generated data of the reference fleet: python -m benchmarks.dashboard

The records, the overview, the HTTP server and the browser are real. No peer runs.
"""

import asyncio
import json
import random
import statistics
import threading
import time
from collections.abc import Iterator
from contextlib import AsyncExitStack, contextmanager
from pathlib import Path
from types import SimpleNamespace

from benchmarks.browser import open_browser
from hubfleet.api.monitoring.access import build_dashboard_url
from hubfleet.api.monitoring.diagnosis import Observation
from hubfleet.api.monitoring.fleet_status import FleetStatus
from hubfleet.api.monitoring.overview import build_overview
from hubfleet.api.monitoring.round_log import RECENT_ROUND_COUNT, RoundLog
from hubfleet.api.monitoring.routes import list_monitoring_routes
from hubfleet.api.monitoring.views import Overview
from hubfleet.api.schema import Status
from hubfleet.api.server import serve_api
from hubfleet.consensus.messages import Condition
from hubfleet.coordinator.round_recorder import RoundRecorder
from hubfleet.ledger.bitmap import encode_bitmap, has_bit, make_bitmap
from hubfleet.ledger.genesis import Genesis
from hubfleet.ledger.ledger import Ledger
from hubfleet.ledger.record import Batch, Commit, EncodedRecord, Rejection, Update
from hubfleet.ledger.roster import Member, Roster, Settings
from hubfleet.ledger.round_report import RoundReport
from hubfleet.runtime.tasks import Signal
from testbed.scenario import FleetTable, build_sites

SITES_PATH = Path(__file__).parent / "fleets" / "sites-4000.csv"
API_TOKEN = "generated"
SAMPLE_COUNT = 7
TRAFFIC_REPORT_COUNT = (
    20  # The responses with a site's total in a round, most of them during the dissemination.
)


class GeneratedMonitor:
    """Stands in for FleetMonitor. Site i is down for the last i rounds if i is a multiple of 10 up to 200.

    Each round rejects 3 updates, and every 7th peer has a deferred update. Site 33 is slow, site 77 has a high
    loss, and site 111 a large bill. text is appended to every name, metric name and reason.
    """

    def __init__(self, round_count: int, text: str = "") -> None:
        self.build_seconds: list[float] = []
        self.recorder_seconds: list[float] = []
        self._text = text
        self._rng = random.Random(0)
        sites = [site.name + text for site in build_sites(FleetTable(sites_file=str(SITES_PATH)))
                 for _ in range(site.peer_count)]  # fmt: skip
        members = tuple(Member(index, f"p{index}{text}", site, "") for index, site in enumerate(sites))
        genesis = Genesis.create(b"fleet id", Roster(members, Settings()), bytes(64))
        ledger = Ledger.from_genesis(genesis)
        self.context = SimpleNamespace(
            genesis=genesis, ledger=ledger, roster=ledger.roster, ledger_changed=Signal()
        )
        self._round_log = RoundLog(
            SimpleNamespace(
                context=self.context,
                catch_up=SimpleNamespace(has_read_quorum=True),
                follower=SimpleNamespace(accept_seconds=1.0),
            )
        )
        self._time = time.time() - 300 * round_count
        for rounds_left in range(round_count, 0, -1):
            self._commit_round(rounds_left)

    def _commit_round(self, rounds_left: int) -> None:
        ledger = self.context.ledger
        live_peers = [
            peer_id
            for index, peer_ids in enumerate(ledger.roster.by_site.values())
            if index % 10 or not rounds_left <= index <= 200
            for peer_id in peer_ids
        ]
        updates = [
            Update(peer, ledger.round, 10, bytes(16)) for peer in live_peers if peer % 7 or rounds_left > 1
        ]
        self._rng.shuffle(updates)
        record = ledger.build_record(
            ledger.record.body.model,
            batches=[Batch(tuple(updates[3:]))],
            rejections=[Rejection(update, f"outlier{self._text}") for update in updates[:3]],
            metrics={
                f"loss{self._text}": 2 / (1 + ledger.round / 20),
                "accuracy": 1 - 1 / (2 + ledger.round),
            },
            live_peers=make_bitmap(live_peers),
        )
        record = self._attach_report(record)
        self.context.ledger = ledger.advance(Commit(record, record.live_peers))
        self.context.ledger_changed.notify()

    def _attach_report(self, record: EncodedRecord) -> EncodedRecord:
        ledger, rng, open_time = self.context.ledger, self._rng, self._time + 240
        arrivals, traffic = [], []
        for index, (site, peer_ids) in enumerate(ledger.roster.by_site.items()):
            size = round(record.round * (9e8 if index == 111 else 8e7 + 1e4 * index))
            traffic.append((site, size, size))
            if has_bit(record.live_peers, peer_ids[0]):
                factor = 3.0 if index == 77 else rng.uniform(0.9, 1.1)
                metrics = {name: (factor * value, 10) for name, value in record.body.metrics.items()}
                request = SimpleNamespace(manifest=SimpleNamespace(id=site), site_metrics={site: metrics})
                arrivals.append((open_time + rng.uniform(-20, 60 if index == 33 else 5), request))
        close_time = max(arrival_time for arrival_time, _ in arrivals)
        inputs = SimpleNamespace(submitted_ids=tuple(ledger.roster.by_site), metrics=record.body.metrics)
        start_time = time.process_time()
        timing = SimpleNamespace(
            ledger=ledger,
            settings=Settings(),
            commit_time=self._time,
            open_time=open_time,
            outage_seconds=0.0,
            parent_known_time=self._time,
        )
        recorder = RoundRecorder(timing, None, self._time)
        recorder.parent_accept_seconds = 1.0
        recorder.record_phase("collect", self._time + 1)
        for arrival_time, request in arrivals:
            recorder.record_submission(request, arrival_time)
        recorder.record_phase("reduce", close_time)
        recorder.record_phase("disseminate", close_time + 2)
        for _ in range(TRAFFIC_REPORT_COUNT):
            recorder.record_traffic(traffic)
        recorder.last_peers["disseminate"] = [rng.choice(record.updates).peer]
        self._time = close_time + rng.uniform(10, 20)
        record = recorder.attach_report(record, inputs, record.live_peers, self._time - 1)
        self.recorder_seconds.append(time.process_time() - start_time)
        return record

    async def fetch_overview(self) -> Overview:
        ledger = self.context.ledger
        roster, live_peers = ledger.roster, encode_bitmap(ledger.record.live_peers)
        hubs = [member.name for member in roster.members[::200]]
        status = Status(
            hubs[0], roster.members[0].site, "active", True, ledger.round, "", hubs, hubs[0], [], 0, None, None,
            len(roster.members), roster.quorum_size, 0, trainer_error=None,
        )  # fmt: skip
        notices = [(peer_id, Condition.DEFERRED_UPDATE, ledger.round - 1) for peer_id in range(0, 4000, 7)]
        notices += [(peer_id, Condition.TRAINER_ERROR, 0) for peer_id in range(1, 4000, 150)]
        fleet_status = FleetStatus(ledger.round + 1, live_peers, live_peers, tuple(notices))
        start_time = time.perf_counter()
        recent_rounds = self._round_log.list_entries(RECENT_ROUND_COUNT)
        report = RoundReport.decode(ledger.record.body.report)
        observation = Observation(
            status, ledger, fleet_status, None, 0.0, 0.0, recent_rounds=recent_rounds, outage_report=report
        )
        overview = build_overview(observation, self._round_log, ())
        self.build_seconds.append(time.perf_counter() - start_time)
        return overview


@contextmanager
def serve_generated_dashboard(round_count: int, text: str = "") -> Iterator[tuple[str, GeneratedMonitor]]:
    """Yield the link of a dashboard that a thread serves on loopback."""
    loop, resources = asyncio.new_event_loop(), AsyncExitStack()

    async def start_server() -> tuple[str, GeneratedMonitor]:
        monitor = GeneratedMonitor(round_count, text)
        server = serve_api(list_monitoring_routes(monitor), API_TOKEN, "127.0.0.1", 0)
        port = await resources.enter_async_context(server)
        return build_dashboard_url(f"127.0.0.1:{port}", API_TOKEN), monitor

    thread = threading.Thread(target=loop.run_forever)
    thread.start()
    try:
        yield asyncio.run_coroutine_threadsafe(start_server(), loop).result()
    finally:
        asyncio.run_coroutine_threadsafe(resources.aclose(), loop).result()
        loop.call_soon_threadsafe(loop.stop)
        thread.join()
        loop.close()


_MEASURE_SCRIPT = """
const done = arguments[0];
new PerformanceObserver((list) => requestAnimationFrame(() => setTimeout(() => {
  const render = list.getEntries()[0];
  const request = performance.getEntriesByType("resource").find((entry) => entry.name.endsWith("overview"));
  done({
    first_render_ms: render.duration, request_ms: request.duration, load_to_data_ms: render.startTime + render.duration,
    compressed_bytes: request.encodedBodySize, json_bytes: request.decodedBodySize,
    site_count: document.querySelectorAll("#sites button").length,
  });
}))).observe({type: "measure", buffered: true});
"""


def main() -> None:
    with serve_generated_dashboard(round_count=300) as (url, monitor), open_browser() as browser:
        samples = []
        for _ in range(SAMPLE_COUNT):
            browser.get("about:blank")
            browser.get(url)
            samples.append(browser.execute_async_script(_MEASURE_SCRIPT))
    assert {sample["site_count"] for sample in samples} == {300}
    series = {name: [sample[name] for sample in samples] for name in samples[0]}
    series["build_overview_ms"] = [1000 * seconds for seconds in monitor.build_seconds]
    series["coordinator_cpu_ms"] = [1000 * seconds for seconds in monitor.recorder_seconds]
    record = monitor.context.ledger.record
    series |= {"record_bytes": [len(record.data)], "report_bytes": [len(record.body.report)]}
    print(
        json.dumps({name: {"p50": statistics.median(row), "max": max(row)} for name, row in series.items()})
    )


if __name__ == "__main__":
    main()
