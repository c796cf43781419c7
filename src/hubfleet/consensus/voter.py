"""Promises and votes for the coordinator that this peer follows, and reports them once they are durable."""

import math
from collections.abc import Callable

from hubfleet.consensus.follower import Follower
from hubfleet.consensus.messages import FLAG_BIT_COUNT, Flag, Notice, Pulse, Report
from hubfleet.consensus.paxos import Acceptor, Ballot, Vote
from hubfleet.consensus.recovery import Recovery
from hubfleet.consensus.state import DurableState
from hubfleet.context import PeerContext
from hubfleet.distribution.archive import Archive
from hubfleet.distribution.records import RecordExchange
from hubfleet.distribution.round_store import RoundStore
from hubfleet.distribution.spread import ModelSpread
from hubfleet.ledger.record import EncodedRecord
from hubfleet.runtime.tasks import Signal, get_time


class Voter:
    def __init__(
        self,
        context: PeerContext,
        follower: Follower,
        state: DurableState,
        recovery: Recovery,
        records: RecordExchange,
        store: RoundStore,
        spread: ModelSpread,
        archive: Archive,
        *,
        is_site_slow: Callable[[], bool],
        list_lagging_hubs: Callable[[], tuple[int, ...]],
        list_owners: Callable[[int], tuple[int, ...]],
    ) -> None:
        self.is_contributing: Callable[[], bool] = lambda: False
        self.list_notices: Callable[[], tuple[Notice, ...]] = lambda: ()
        self._context = context
        self._follower = follower
        self._state = state
        self._recovery = recovery
        self._records = records
        self._store = store
        self._spread = spread
        self._archive = archive
        self._is_site_slow = is_site_slow
        self._list_lagging_hubs = list_lagging_hubs
        self._list_owners = list_owners
        self._released = Acceptor(0)
        """The only acceptor state that reports may show: durable, and past the delay of rule S8."""
        self._last_report: Report | None = None
        self._report_time = -math.inf
        self._abandoned_ballot: Ballot | None = None
        """The latest ballot whose plan a coordinator in this site has abandoned."""
        self._confirmed_hash: bytes | None = None
        self._changed = Signal(
            follower.pulsed,
            recovery.changed,
            records.changed,
            store.changed,
            spread.objected,
            context.faults.changed,
        )
        follower.pulsed.subscribe(self._on_pulse)
        archive.confirmed_changed.subscribe(self.report_changes)

    async def run(self) -> None:
        while True:
            pulse = self._follower.pulse
            candidate = self._records.find_candidate(pulse.candidate if pulse else None)
            if candidate:
                self._spread.set_candidate(candidate)
            proposal = candidate if pulse and pulse.proposal else None
            if pulse and self._may_accept(pulse) and not self._has_promised(pulse):
                await self._promise(pulse)
            elif pulse and proposal and self._may_vote(pulse, proposal) and not self._has_voted(pulse):
                await self._vote(pulse, proposal)
            else:
                self.report_changes()
                await self._changed.wait()

    def confirm_proposal(self, record_hash: bytes) -> None:
        """Note that another peer has verified this coordinator's proposal, and voted for it."""
        self._confirmed_hash = record_hash
        self._changed.notify()

    def _may_accept(self, pulse: Pulse) -> bool:
        acceptor = self._state.acceptor
        return self._recovery.is_voter and acceptor.round == pulse.round and acceptor.can_accept(pulse.ballot)

    def _may_vote(self, pulse: Pulse, proposal: EncodedRecord) -> bool:
        """Rule S3: the whole verified model is on this peer's own disk.

        A coordinator votes second. Its vote would bind every later ballot, even to a record that only its own
        faulty arithmetic can verify.
        """
        if pulse.coordinator == self._context.peer_id and proposal.hash != self._confirmed_hash:
            return False
        return self._may_accept(pulse) and self._store.has_model(proposal.round, proposal.body.model.sha256)

    def _has_staged(self, pulse: Pulse) -> bool:
        """The store keeps a candidate's model until its round is decided, also across a restart."""
        record = self._records.find_candidate(pulse.staged)
        return record is not None and self._store.has_model(record.round, record.body.model.sha256)

    def _has_promised(self, pulse: Pulse) -> bool:
        return (self._released.round, self._released.promised) == (pulse.round, pulse.ballot)

    def _has_voted(self, pulse: Pulse) -> bool:
        vote = self._released.vote
        return self._has_promised(pulse) and vote is not None and vote.ballot == pulse.ballot

    async def _promise(self, pulse: Pulse) -> None:
        await self._wait_vote_delay()
        if (vote := self._state.acceptor.vote) and vote.ballot == self._abandoned_ballot:
            # Reporting this vote would bind the fleet to a model behind this site's slow link, so others go first.
            await self._context.ledger_changed.wait(self._context.heartbeat_interval)
        if voted_record := self._state.acceptor.voted_record:
            # The promise reports this vote, so its model must still be here. If not, the peer is fenced.
            record = EncodedRecord.decode(voted_record)
            if not await self._store.verify_model(record.round, record.body.model.sha256):
                self._recovery.on_model_lost(record.round, record.body.model.sha256)
            elif record.round == self._context.ledger.round + 1:
                self._records.add_candidate(record)
        if self._may_accept(pulse):
            await self._release(self._state.acceptor.promise(pulse.ballot))

    async def _vote(self, pulse: Pulse, proposal: EncodedRecord) -> None:
        await self._wait_vote_delay()
        if self._may_vote(pulse, proposal):
            await self._release(
                self._state.acceptor.cast_vote(Vote(pulse.ballot, proposal.hash), proposal.data)
            )

    async def _wait_vote_delay(self) -> None:
        """Wait out the delay of rule S8, or until the round is decided without this peer."""
        context, ledger, recovery = self._context, self._context.ledger, self._recovery
        await self._changed.wait_until(
            lambda: context.ledger is not ledger or not recovery.vote_delay, recovery.vote_delay
        )

    async def _release(self, acceptor: Acceptor) -> None:
        """Rule S2: fsync first, then send."""
        self._state.acceptor = acceptor
        await self._state.save()
        self._released = acceptor
        self.report_changes()

    def _on_pulse(self) -> None:
        pulse = self._follower.pulse
        assert pulse is not None
        if pulse.candidate:
            self._records.request_candidate(pulse.candidate)
        if pulse.is_abandoning_plan and self._context.is_in_site(pulse.coordinator):
            self._abandoned_ballot = pulse.ballot
        last = self._last_report
        if last is None or (last.round, last.ballot) != (pulse.round, pulse.ballot):
            # One report can answer the roll call and carry the promise, if that is about to be given.
            if pulse.sequence > 2 or not self._may_accept(pulse) or self._recovery.vote_delay:
                self.report_changes()
        elif get_time() - self._report_time > self._context.heartbeat_interval / 2:
            self._send(self._build_report(pulse), is_urgent=False)
        else:
            self.report_expiring_updates()

    def report_changes(self) -> None:
        if pulse := self._follower.pulse:
            report, last = self._build_report(pulse), self._last_report
            if last is None or _get_content(report) != _get_content(last):
                self._send(report, is_urgent=True)

    def report_expiring_updates(self) -> None:
        """Near the collect deadline, the next routine report would be too late to keep the round open (promise P3)."""
        pulse, last = self._follower.pulse, self._last_report
        if pulse and pulse.plan_id and last:
            left_seconds = self._follower.heard_time + pulse.left_milliseconds / 1000 - get_time()
            is_closing = left_seconds < 1.5 * self._context.heartbeat_interval
            if is_closing and set(self._list_expiring_owners(pulse)) - set(last.expiring_owners):
                self._send(self._build_report(pulse), is_urgent=True)

    def _list_expiring_owners(self, pulse: Pulse) -> tuple[int, ...]:
        return self._list_owners(pulse.round - 1 - self._context.settings.max_staleness)

    def _send(self, report: Report, is_urgent: bool) -> None:
        self._last_report, self._report_time = report, get_time()
        self._follower.send_report(report, is_urgent)

    def _build_report(self, pulse: Pulse) -> Report:
        is_healthy = self._recovery.is_polled and self._state.storage_error is None
        has_promised = self._recovery.is_voter and self._has_promised(pulse)
        flags = (
            Flag.HEALTHY * is_healthy
            | Flag.CONTRIBUTING * (is_healthy and self.is_contributing())
            | Flag.PROMISED * has_promised
            | Flag.VOTED * (has_promised and self._has_voted(pulse))
            | Flag.STAGED * (has_promised and self._has_staged(pulse))
            | Flag.FULL * self._archive.space.is_full
        )
        acceptor, open_time = self._state.acceptor, self._follower.open_time
        # Two faulty peers would otherwise depose every coordinator.
        is_faulty = self._context.peer_id in self._context.faults.list_faulty_peers()
        is_objecting = not is_faulty and self._spread.has_objection(pulse.candidate, pulse.coordinator)
        return Report(
            pulse.round,
            pulse.ballot,
            entries=(self._context.peer_id << FLAG_BIT_COUNT | flags,),
            latest_vote=self._released.vote if has_promised else None,
            higher_ballot=None if acceptor.can_accept(pulse.ballot) else acceptor.promised,
            open_milliseconds=None if open_time is None else math.floor(1000 * (get_time() - open_time)),
            archived_rounds=tuple(self._archive.confirmed_rounds),
            slow_peers=(self._context.peer_id,) if self._is_site_slow() else (),
            expiring_owners=self._list_expiring_owners(pulse),
            is_awaited=self._state.fence is not None and self._state.fence.highest_round == pulse.round,
            notices=self.list_notices(),
            lagging_hubs=self._list_lagging_hubs(),
            faulty_peers=self._context.faults.list_faulty_peers(),
            objecting_peers=(self._context.peer_id,) if is_objecting else (),
        )


def _get_content(report: Report) -> tuple[object, ...]:
    """Return the fields whose change is worth a report of its own."""
    faults = report.faulty_peers, report.objecting_peers
    return report.round, report.ballot, report.entries, report.higher_ballot, report.archived_rounds, faults
