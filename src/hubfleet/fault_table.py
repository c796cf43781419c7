"""The peers that this peer has found to compute or read wrongly, which may include itself."""

import logging
import math
from collections.abc import Callable

from hubfleet.ledger.ledger import Ledger
from hubfleet.runtime.tasks import Signal, get_time

logger = logging.getLogger(__name__)

FAULT_ROUND_COUNT = 10
"""For this many rounds after a fault, the peer is named in `status` and is no hub."""
QUARANTINE_TIMEOUT_FACTOR = 2
"""In failure timeouts. Senders repeat their offers every heartbeat, so all of them meet the refusal."""


class FaultTable:
    def __init__(
        self, peer_id: int, get_ledger: Callable[[], Ledger], get_failure_timeout: Callable[[], float]
    ) -> None:
        self.changed = Signal()
        self.own_fault_time = -math.inf
        self._peer_id = peer_id
        self._get_ledger = get_ledger
        self._get_failure_timeout = get_failure_timeout
        self._fault_rounds: dict[int, int] = {}

    def report_fault(self, peer_id: int, reason: object) -> None:
        """Remember a fault of peer_id. It is logged once per round."""
        ledger = self._get_ledger()
        if peer_id == self._peer_id:
            self.own_fault_time = get_time()
        if self._fault_rounds.get(peer_id) != ledger.round:
            self._fault_rounds[peer_id] = ledger.round
            name = ledger.roster.get_name(peer_id) if peer_id in ledger.roster.all_by_id else peer_id
            logger.warning("peer %s is faulty, check its memory and disk: %s", name, reason)
            self.changed.notify()

    def report_own_fault(self, reason: object) -> None:
        self.report_fault(self._peer_id, reason)

    def list_faulty_peers(self) -> tuple[int, ...]:
        oldest_round = self._get_ledger().round - FAULT_ROUND_COUNT
        return tuple(peer_id for peer_id, number in self._fault_rounds.items() if number > oldest_round)

    def is_quarantined(self) -> bool:
        """Return whether this peer must refuse the vectors of other peers, so that they take another route."""
        timeout = QUARANTINE_TIMEOUT_FACTOR * self._get_failure_timeout()
        return get_time() < self.own_fault_time + timeout
