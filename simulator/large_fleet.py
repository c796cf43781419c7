"""What a simulation of thousands of peers with a scaled model needs besides the production code."""

import dataclasses
import gc
import logging
import sys
from collections import Counter
from collections.abc import Callable, Iterable, Iterator
from contextlib import ExitStack, contextmanager
from functools import lru_cache
from typing import Any, Self, TextIO
from unittest import mock

from hubfleet.aggregation import manifest, transfer, weighted_sum
from hubfleet.archive.placement import ReplicaPlacement
from hubfleet.coordinator import round_timing
from hubfleet.ledger import ranking
from hubfleet.ledger.ledger import Ledger
from hubfleet.ledger.record import Commit, EncodedRecord
from hubfleet.ledger.roster import Roster
from hubfleet.transport import pacer
from simulator.config import FleetConfig
from simulator.simulation import Simulation
from simulator.violation import Violation

BLOCK_BYTES = 128 * 2**10
"""Four production blocks, since each block of each copy of an update costs a digest."""
SHARED_RECORD_COUNT = 32
YOUNG_COLLECTION_SECONDS = 10.0
YOUNG_COLLECTIONS_PER_FULL = 150
MAX_KEPT_VIOLATION_COUNT = 20
MAX_VIOLATION_CHARACTERS = 500

_SCALED_CONSTANTS = {
    pacer: (
        "MIN_WINDOW_BYTES",
        "MIN_SMALL_MODEL_WINDOW_BYTES",
        "MAX_WINDOW_BYTES",
        "MAX_REQUEST_BYTES",
        "MIN_BYTES_PER_SECOND",
        "INITIAL_BYTES_PER_SECOND",
    ),
    round_timing: ("DEGRADED_BYTES_PER_SECOND",),
    transfer: ("LAN_BYTES_PER_SECOND",),
    weighted_sum: ("MIN_SEGMENT_BYTES", "MAX_SEGMENT_BYTES"),
}


def _replace_global(stack: ExitStack, owner: object, name: str, replacement: object) -> None:
    """Replace owner.name, also in the hubfleet modules that imported it by name."""
    original = getattr(owner, name)
    for module_name, module in list(sys.modules.items()):
        if module_name.startswith("hubfleet.") and vars(module).get(name) is original:
            stack.enter_context(mock.patch.object(module, name, replacement))


@contextmanager
def scale_flow_control(byte_scale: float, request_factor: int = 1) -> Iterator[None]:
    """Divide the peers' window, piece and rate constants by byte_scale, so that they have their true size on links.

    request_factor multiplies the block size and the largest window and piece, and so divides the number of requests.
    """
    with ExitStack() as stack:
        for module, names in _SCALED_CONSTANTS.items():
            for name in names:
                value = getattr(module, name) * (request_factor if name.startswith("MAX_") else 1)
                _replace_global(stack, module, name, type(value)(value / byte_scale))
        block_size = 8 * max(1, round(request_factor * BLOCK_BYTES / byte_scale / 8))
        _replace_global(stack, manifest, "MAX_BLOCK_BYTES", block_size)
        min_chunk_bytes = block_size * manifest.MIN_CHUNK_BYTES // BLOCK_BYTES
        stack.enter_context(mock.patch.object(manifest, "MIN_CHUNK_BYTES", min_chunk_bytes))
        yield


@contextmanager
def share_immutable_values() -> Iterator[None]:
    """Compute once, for all peers, the pure functions whose cost and result are O(peers)."""
    shuffle_tuple = lru_cache(maxsize=4096)(ranking.shuffle_peers)
    decode = lru_cache(maxsize=SHARED_RECORD_COUNT)(EncodedRecord.decode)
    advance, set_roster = Ledger.advance, ReplicaPlacement.set_roster
    ledgers: dict[tuple[bytes, bytes], Ledger] = {}
    placements: dict[bytes, dict[str, Any]] = {}

    def shuffle_peers(peer_ids: Iterable[int], seed: int) -> list[int]:
        return shuffle_tuple(tuple(peer_ids), seed)

    def advance_once(ledger: Ledger, commit: Commit) -> Ledger:
        key = ledger.record.hash, commit.record.hash
        if key not in ledgers:
            ledgers[key] = advance(ledger, commit)
            if len(ledgers) > SHARED_RECORD_COUNT:
                del ledgers[next(iter(ledgers))]
        return dataclasses.replace(ledgers[key], commit=commit)

    def set_roster_once(placement: ReplicaPlacement, roster: Roster) -> None:
        if roster.digest not in placements:
            set_roster(placement, roster)
            placements[roster.digest] = dict(vars(placement))
            del placements[roster.digest]["get_sharing_round"]  # It reads the ledger of one peer.
        vars(placement).update(placements[roster.digest])

    with ExitStack() as stack:
        _replace_global(stack, ranking, "shuffle_peers", shuffle_peers)
        stack.enter_context(mock.patch.object(EncodedRecord, "decode", staticmethod(decode)))
        stack.enter_context(mock.patch.object(Ledger, "advance", advance_once))
        stack.enter_context(mock.patch.object(ReplicaPlacement, "set_roster", set_roster_once))
        yield


class LargeSimulation(Simulation):
    """Counts violations and continues, since a run takes too long to end at the first one."""

    def __init__(
        self, config: FleetConfig, seed: int = 0, timeline: TextIO | None = None, request_factor: int = 1
    ) -> None:
        super().__init__(config, seed, timeline)
        self.violation_counts: Counter[str] = Counter()
        """By checker. A condition that lasts is counted at each sample."""
        self.violations: list[str] = []
        """The first ones of each checker."""
        self._log_level = logging.INFO
        self._request_factor = request_factor
        self._collection_count = 0

    def __enter__(self) -> Self:
        self._exit_stack.enter_context(scale_flow_control(self.config.byte_scale, self._request_factor))
        self._exit_stack.enter_context(share_immutable_values())
        return super().__enter__()

    def start_all(self) -> None:
        self.apply_to_hosts(lambda host: host.start(), self.hosts)

    def heal_all(self) -> None:
        with self.network.batch_changes():
            super().heal_all()

    def apply_to_hosts(self, action: Callable[[Any], None], hosts: Iterable[object]) -> None:
        """Call action(host) for each of hosts, and compute the fleet's connectivity once."""
        with self.network.batch_changes():
            for host in hosts:
                action(host)

    def record_violation(self, violation: Violation) -> None:
        self.violation_counts[violation.checker] += 1
        self.monitor.progress.longest_gap = 0.0  # Otherwise one long gap would be reported for ever.
        if self.violation_counts[violation.checker] <= MAX_KEPT_VIOLATION_COUNT:
            self.violations.append(str(violation)[:MAX_VIOLATION_CHARACTERS])
            self.write_line("checker", self.violations[-1])

    def run_for(self, seconds: float) -> None:
        deadline = self.now + seconds
        while self.now < deadline:
            collection_time = (self._collection_count + 1) * YOUNG_COLLECTION_SECONDS
            try:
                self.scheduler.run_until(min(deadline, collection_time))
            except Violation as violation:
                self.record_violation(violation)
                self.scheduler.violation = None
            if self.now >= collection_time:
                self._collection_count += 1
                gc.collect(0 if self._collection_count % YOUNG_COLLECTIONS_PER_FULL else 2)
