"""The output of `cluster up`: JSON lines, plain lines, or lines above a live status on a terminal."""

import shlex
import statistics
import time
from collections import deque

from rich.console import Console
from rich.progress import BarColumn, Progress, SpinnerColumn, TextColumn, TimeElapsedColumn

from hubfleet.api.monitoring.access import build_dashboard_url
from hubfleet.cli.common import escape_text, format_metrics, print_diagnostic, print_json, print_table
from hubfleet.cluster.local_fleet import LocalFleet
from hubfleet.provisioning.peer_directory import PeerDirectory
from hubfleet.views import RoundView

_MAX_LISTED_HUBS = 4
_MAX_DURATION_SAMPLES = 10_000


class JsonReporter:
    def __init__(self) -> None:
        self._start_time = time.monotonic()

    def on_progress(self, round_number: int, holder_count: int, running_count: int) -> None:
        pass

    def on_round(self, view: RoundView) -> None:
        print_json(
            {
                "round": view.round,
                "model_hash": view.model_hash,
                "update_count": len(view.updates),
                "metrics": view.metrics,
                "hubs": view.hubs,
                "elapsed_seconds": round(time.monotonic() - self._start_time, 3),
            }
        )

    def on_warning(self, message: str) -> None:
        print_diagnostic(f"warning: {escape_text(message)}")

    def start(self) -> None:
        pass

    def finish(self) -> None:
        pass


class TextReporter(JsonReporter):
    def __init__(self, fleet: LocalFleet, is_temporary: bool) -> None:
        super().__init__()
        self._fleet = fleet
        self._is_temporary = is_temporary
        self._console = Console(markup=False, highlight=False, emoji=False, soft_wrap=True)
        self._progress = Progress(
            SpinnerColumn(),
            TextColumn("{task.description}"),
            BarColumn(),
            TimeElapsedColumn(),
            console=self._console,
            transient=True,
            refresh_per_second=4,
            disable=not self._console.is_terminal,
        )
        self._task_id = self._progress.add_task("waiting for a quorum", total=None)
        self._first_view: RoundView | None = None
        self._last_view: RoundView | None = None
        self._last_round_time = self._start_time
        self._durations: deque[float] = deque(maxlen=_MAX_DURATION_SAMPLES)
        self._round_count = 0
        self._update_count = 0
        self._hubs: set[str] = set()
        options, verb = fleet.options, "Resuming" if fleet.is_resumed else "Starting"
        self._console.print(
            f"{verb} {options.peers} peers in {options.sites} sites "
            f"with the {options.trainer} trainer in {fleet.directory}"
        )
        directory = PeerDirectory(next(iter(fleet.peer_directories.values())))
        url = build_dashboard_url(directory.config.api_address, directory.read_token())
        self._console.print(f"Dashboard: {url}")

    def start(self) -> None:
        """Start the live status. It has a thread, so the peers must be forked before this call."""
        self._progress.start()

    def on_progress(self, round_number: int, holder_count: int, running_count: int) -> None:
        description = f"round {round_number}: held by {holder_count} of {running_count} peers"
        self._progress.update(
            self._task_id, description=description, completed=holder_count, total=running_count
        )

    def on_round(self, view: RoundView) -> None:
        now = time.monotonic()
        duration, self._last_round_time = now - self._last_round_time, now
        if self._first_view is None:
            self._first_view = view
        else:
            self._durations.append(duration)
        self._last_view = view
        self._round_count += 1
        self._update_count += len(view.updates)
        self._hubs.update(view.hubs)
        hubs = " ".join(view.hubs[:_MAX_LISTED_HUBS]) or "-"
        if len(view.hubs) > _MAX_LISTED_HUBS:
            hubs += f" +{len(view.hubs) - _MAX_LISTED_HUBS}"
        updates = f"{len(view.updates)}/{self._fleet.options.peers}"
        self._progress.reset(self._task_id)
        self._console.print(
            f"round {view.round:<3} {duration:5.1f} s  hubs {hubs}  "
            f"updates {updates}  {format_metrics(view.metrics)}".rstrip()
        )

    def finish(self) -> None:
        if self._console.is_terminal:
            self._progress.stop()
        first_view, last_view = self._first_view, self._last_view
        if first_view is None or last_view is None:
            self._console.print("No round was committed.")
            return
        timing = f"{self._last_round_time - self._start_time:.1f} s"
        if self._durations:
            timing += f", median {statistics.median(self._durations):.2f} s per round after the first"
        rows = [
            ("rounds", f"{first_view.round} to {last_view.round} in {timing}"),
            ("updates", f"{self._update_count} of {self._round_count * self._fleet.options.peers} included"),
            ("hubs", f"{len(self._hubs)} different peers"),
            *(
                (escape_text(name), f"{first_view.metrics[name]:.4f} -> {last_view.metrics[name]:.4f}")
                for name in sorted(first_view.metrics.keys() & last_view.metrics.keys())
            ),
            ("model", f"SHA-256 {last_view.model_hash}"),
        ]
        if not self._is_temporary:
            rows.append(
                ("resume", f"hubfleet cluster up --directory {shlex.quote(str(self._fleet.directory))}")
            )
        self._console.print("\nSummary", style="bold")
        print_table((f"  {label}", text) for label, text in rows)
