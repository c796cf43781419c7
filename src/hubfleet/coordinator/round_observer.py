"""What this peer has observed outside its own ballot, and needs for that ballot's RoundReport. Sends nothing.

See journal/outage-times-under-skewed-clocks.md and journal/partition-named-no-site.md.
"""

from hubfleet.components import PeerComponents
from hubfleet.coordinator.outages import CLOCK_HISTORY_ROUND_COUNT, OutageStarts, list_clock_shifts
from hubfleet.coordinator.round_recorder import RoundRecorder
from hubfleet.ledger.bitmap import make_bitmap
from hubfleet.ledger.round_report import RoundReport
from hubfleet.runtime.tasks import get_time


class RoundObserver:
    def __init__(self, components: PeerComponents) -> None:
        self._outage_starts = OutageStarts()
        self._unheard_peers = 0
        """Bitmap of the peers beyond this peer's side of a partition, until a ballot of the open round has a quorum."""
        self._components = components
        self._context = components.context
        self._round = components.context.ledger.round
        components.context.ledger_changed.subscribe(self._on_ledger_changed)
        components.follower.heartbeat_received.subscribe(self._on_heartbeat)

    def start_ballot(self, recorder: RoundRecorder) -> None:
        recorder.outages.known_starts = self._outage_starts.times
        recorder.unheard_peers = self._unheard_peers
        recorder.previous_lost_peers = self._components.links.search.lost_peers
        if (
            not self._outage_starts.times
            and RoundReport.decode(self._context.ledger.record.body.report).outages
        ):
            self._context.tasks.spawn(self._read_clock_shifts(recorder))

    async def _read_clock_shifts(self, recorder: RoundRecorder) -> None:
        reports = []
        for round_number in range(self._round, 0, -1)[:CLOCK_HISTORY_ROUND_COUNT]:
            commit = await self._components.store.read_commit(round_number)
            reports.append(RoundReport.decode(commit.record.body.report if commit else b""))
        recorder.clock_shifts = list_clock_shifts(reports)

    def _on_ledger_changed(self) -> None:
        context, accept_seconds = self._context, self._components.follower.accept_seconds
        if accept_seconds is None or context.ledger.round != self._round + 1:
            self._outage_starts = OutageStarts()
        else:
            report = RoundReport.decode(context.ledger.record.body.report)
            self._outage_starts.add_report(report, get_time() - accept_seconds, context.settings)
        self._round, self._unheard_peers = context.ledger.round, 0

    def _on_heartbeat(self) -> None:
        follower, roster = self._components.follower, self._context.roster
        if (heartbeat := follower.heartbeat) is None or heartbeat.has_quorum:
            self._unheard_peers = 0
        elif heartbeat.is_stepping_down:
            neighbours = (channel.peer_id for channel in self._components.links.channels)
            self.record_side(
                make_bitmap([self._context.peer_id, heartbeat.coordinator, *neighbours]) & roster.bitmap,
                heartbeat.heard_peer_count,
            )

    def record_side(self, heard_peers: int, heard_peer_count: int) -> None:
        """A ballot has ended. Its side is known if the sites of heard_peers account for its heard_peer_count."""
        ledger = self._context.ledger
        sites = map(make_bitmap, ledger.roster.by_site.values())
        side = sum(peers for peers in sites if peers & heard_peers) & (ledger.expected_peers | heard_peers)
        if side.bit_count() >= heard_peer_count and not self._components.follower.is_connected():
            self._unheard_peers |= ledger.expected_peers & ~side
