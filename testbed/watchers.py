"""Observes running peers from outside, on one machine or on each of several. Each iterator needs a thread."""

import http.client
import random
import threading
import time
from collections import deque
from collections.abc import Callable, Iterator, Sequence
from contextlib import closing, suppress

import msgspec

from hubfleet import Client
from hubfleet.errors import UnavailableError
from testbed.network.provider import NetworkProvider, Site

LONG_POLL_SECONDS = 10
RETRY_SECONDS = 0.1
SAMPLE_SECONDS = 0.5
HUB_CONFIRMATION_COUNT = 4
"""A peer names its own candidates while the election converges, so one status does not prove a plan."""
SLOW_UPLINK_FACTOR = 2
BUSY_UTILIZATION = 0.5


class RoundReport(msgspec.Struct):
    round: int | None
    model_hash: str | None
    coordinator: str | None = None


def iterate_reports(
    api_address: str, stopped: threading.Event, is_down: Callable[[], bool] = lambda: False
) -> Iterator[RoundReport]:
    """Yield each change of a peer's round, with one long poll per round. None: recovering or no answer."""
    # Client.wait_for_round would hide a restart, and with it a lower round that is reported afterwards.
    previous = unavailable = RoundReport(None, None)
    with closing(http.client.HTTPConnection(api_address, timeout=120)) as connection:
        while not stopped.is_set():
            min_round = 0 if previous.round is None else previous.round + 1
            try:
                if is_down():
                    raise ConnectionRefusedError
                connection.request("GET", f"/v1/status?min_round={min_round}&wait={LONG_POLL_SECONDS}")
                report = msgspec.json.decode(connection.getresponse().read(), type=RoundReport)
            except (OSError, http.client.HTTPException):
                connection.close()
                report = unavailable
            is_new = (report.round, report.model_hash) != (previous.round, previous.model_hash)
            if is_new and not stopped.is_set():
                yield report
            previous = report
            if report is unavailable:
                time.sleep(RETRY_SECONDS)


def iterate_planned_hubs(clients: Sequence[Client], stopped: threading.Event) -> Iterator[tuple[int, str]]:
    """Yield a round and a hub, once the last HUB_CONFIRMATION_COUNT peers asked have all named that pair."""
    rng, seen = random.Random(0), set()
    recent: deque[set[tuple[int, str]]] = deque([set()] * HUB_CONFIRMATION_COUNT, HUB_CONFIRMATION_COUNT)
    open_round = 0
    while True:
        for client in rng.sample(clients, len(clients)):
            if stopped.wait(SAMPLE_SECONDS):
                return
            with suppress(UnavailableError):
                status = client.get_status()
                if status.state == "active" and status.round + 1 >= open_round:
                    open_round = status.round + 1
                    recent.append({(open_round, hub) for hub in status.hubs})
            confirmed = set.intersection(*recent) - seen
            seen |= confirmed
            yield from sorted(confirmed)


def select_slow_sites(sites: Sequence[Site]) -> list[Site]:
    """Return the sites whose uplink is within SLOW_UPLINK_FACTOR of the slowest."""
    shaped = [site for site in sites if site.uplink_mbit]
    return [s for s in shaped if s.uplink_mbit <= SLOW_UPLINK_FACTOR * min(o.uplink_mbit for o in shaped)]


def iterate_busy_seconds(
    network: NetworkProvider, sites: Sequence[Site], stopped: threading.Event
) -> Iterator[float]:
    """Yield the length of each sample interval that just ended, if it filled an uplink to BUSY_UTILIZATION."""
    previous: dict[Site, tuple[float, int]] = {}
    while sites and not stopped.wait(SAMPLE_SECONDS):
        busy_seconds = 0.0
        for site in sites:
            if (byte_count := network.read_byte_count(site.name)) is None:
                continue
            now = time.monotonic()
            previous_time, previous_bytes = previous.get(site, (now, byte_count.up))
            previous[site] = now, byte_count.up
            capacity_bytes = (now - previous_time) * site.uplink_mbit * 125_000
            if byte_count.up - previous_bytes > BUSY_UTILIZATION * capacity_bytes:
                busy_seconds = now - previous_time
        if busy_seconds:
            yield busy_seconds
