"""Finds the peers that fail again and again, which the hub election avoids. No I/O. See journal/flapping-hubs.md."""

from hubfleet.ledger.bitmap import list_bits
from hubfleet.ledger.ledger import Ledger

HISTORY_ROUND_COUNT = 10


class OutageHistory:
    """An outage begins when a plan excludes a present peer, or when a record lacks it."""

    def __init__(self) -> None:
        self.unstable_peers = 0
        """Bitmap of the peers with two outages in HISTORY_ROUND_COUNT rounds, or 0 if the hubs need their links."""
        self._present_peers = 0
        self._outages: list[tuple[int, int]] = []
        """The latest round at the start of each outage, and the bitmap of its peers."""

    def add_plan(self, ledger: Ledger, hubs: int, excluded_peers: int) -> None:
        """hubs and excluded_peers are bitmaps from a heartbeat of the round after ledger."""
        if self._add_outage(ledger.round, (self._present_peers | hubs) & ~excluded_peers):
            self._update_unstable_peers(ledger)

    def add_commit(self, ledger: Ledger) -> None:
        self._outages = [item for item in self._outages if item[0] > ledger.round - HISTORY_ROUND_COUNT]
        if live_peers := ledger.record.live_peers:
            self._add_outage(ledger.round, live_peers)
        self._update_unstable_peers(ledger)

    def _add_outage(self, round_number: int, present_peers: int) -> bool:
        """Return whether any peer has become absent."""
        lost_peers, self._present_peers = self._present_peers & ~present_peers, present_peers
        if lost_peers:
            self._outages.append((round_number, lost_peers))
        return bool(lost_peers)

    def _update_unstable_peers(self, ledger: Ledger) -> None:
        failed_peers = unstable_peers = 0
        for _, peers in self._outages:
            unstable_peers |= failed_peers & peers
            failed_peers |= peers
        is_avoidable = unstable_peers and _has_hub_capacity(ledger, ledger.expected_peers & ~unstable_peers)
        self.unstable_peers = unstable_peers if is_avoidable else 0


def _has_hub_capacity(ledger: Ledger, peers: int) -> bool:
    """Return whether the best hubs among peers move a model for each site within half of the collect timeout."""
    roster = ledger.roster
    members = [
        roster.by_id[item] for item in list_bits(peers & roster.bitmap) if not roster.is_outbound_only(item)
    ]
    if len(members) < roster.hub_count:
        return False
    site_rates = {member.site: member.hub_bytes_per_second for member in members}
    rates = sorted(site_rates.values(), reverse=True)[: roster.hub_count]
    seconds = len(roster.by_site) * ledger.record.body.model.size / (len(rates) * rates[-1])
    return seconds <= roster.settings.collect_timeout / 2
