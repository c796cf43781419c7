"""The Paxos acceptor: promises and votes for the followed coordinator, and responds once they are durable."""

import asyncio
import math
from collections.abc import Callable
from typing import NamedTuple

from hubfleet.consensus.catch_up import StartupCatchUp
from hubfleet.consensus.follower import Follower
from hubfleet.consensus.messages import FLAG_BIT_COUNT, Flag, Heartbeat, HeartbeatResponse, Notice
from hubfleet.consensus.model_provider import ModelProvider
from hubfleet.consensus.paxos import Acceptor, Ballot, Vote
from hubfleet.consensus.state import DurableState
from hubfleet.context import PeerContext
from hubfleet.dissemination.records import RecordExchange
from hubfleet.ledger.record import EncodedRecord
from hubfleet.ledger.round_report import SiteTraffic
from hubfleet.overlay.plan import CandidateProgress
from hubfleet.runtime.milestones import Milestone, log_milestone
from hubfleet.runtime.tasks import Signal, get_time
from hubfleet.store.files import RECENT_DIRECTORY
from hubfleet.store.round_store import RoundStore


class _UrgentState(NamedTuple):
    """The part of a response whose change triggers one before the next heartbeat."""

    round: int
    ballot: Ballot
    flags: int
    higher_ballot: Ballot | None
    archived_rounds: tuple[int, ...]
    faulty_peers: tuple[int, ...]
    replicas: tuple[object, ...]
    """CandidateProgress.replicas."""


class Voter:
    def __init__(
        self,
        context: PeerContext,
        follower: Follower,
        state: DurableState,
        catch_up: StartupCatchUp,
        records: RecordExchange,
        store: RoundStore,
        disseminator: ModelProvider,
        *,
        is_disk_full: Callable[[], bool],
        list_archived_rounds: Callable[[], tuple[int, ...]],
        lacks_vector_space: Callable[[], bool],
        list_pending_rounds: Callable[[], list[int]],
    ) -> None:
        self.get_contribution_flags: Callable[[], int] = lambda: 0
        self.is_unencoded: Callable[[int], bool] = lambda open_round: False
        self.is_incomplete: Callable[[int], bool] = lambda open_round: False
        self.list_notices: Callable[[], tuple[Notice, ...]] = lambda: ()
        self.list_site_traffic: Callable[[Heartbeat], tuple[SiteTraffic, ...]] = lambda heartbeat: ()
        self._context = context
        self._follower = follower
        self._state = state
        self._catch_up = catch_up
        self._records = records
        self._store = store
        self._disseminator = disseminator
        self._is_disk_full = is_disk_full
        self._lacks_vector_space = lacks_vector_space
        self._list_archived_rounds = list_archived_rounds
        self._list_pending_rounds = list_pending_rounds
        self._durable_acceptor = Acceptor(0)
        """The only acceptor state that a response may show: durable, and past the vote_delay of rule S8."""
        self._sent_state: _UrgentState | None = None
        self._response_time = -math.inf
        self._check_count = 0
        self._changed = Signal(
            follower.heartbeat_received,
            catch_up.changed,
            records.changed,
            store.changed,
            disseminator.result_changed,
            context.faults.changed,
        )
        follower.heartbeat_received.subscribe(self._on_heartbeat)

    async def run(self) -> None:
        while True:
            heartbeat = self._follower.heartbeat
            candidate = self._records.find_candidate(heartbeat.proposal if heartbeat else None)
            if candidate:
                self._disseminator.set_proposal(candidate)
            is_vote_due = heartbeat and not self._has_voted(heartbeat)
            if heartbeat and self._may_accept(heartbeat) and not self._has_promised(heartbeat):
                await self._promise(heartbeat)
            elif heartbeat and is_vote_due and candidate and self._may_vote(heartbeat, candidate):
                await self._vote(heartbeat, candidate)
            else:
                self.report_changes()
                await self._changed.wait()

    def _may_accept(self, heartbeat: Heartbeat) -> bool:
        acceptor, is_voter = self._state.acceptor, self._catch_up.is_voter
        return is_voter and acceptor.round == heartbeat.round and acceptor.can_accept(heartbeat.ballot)

    def _may_vote(self, heartbeat: Heartbeat, proposal: EncodedRecord) -> bool:
        """Rule S3: the whole verified model is on this peer's own disk."""
        return self._may_accept(heartbeat) and self._store.has_model(
            proposal.round, proposal.body.model.sha256
        )

    def _has_promised(self, heartbeat: Heartbeat) -> bool:
        acceptor = self._durable_acceptor
        return (acceptor.round, acceptor.promised) == (heartbeat.round, heartbeat.ballot)

    def _has_voted(self, heartbeat: Heartbeat) -> bool:
        vote = self._durable_acceptor.vote
        return self._has_promised(heartbeat) and vote is not None and vote.ballot == heartbeat.ballot

    async def _promise(self, heartbeat: Heartbeat) -> None:
        await self._wait_vote_delay()
        if record := self._state.acceptor.decode_voted_record():
            # The promise reports this vote, so its model must still be here. If not, the peer is fenced.
            if not await self._store.verify_model(record.round, record.body.model.sha256):
                if self._store.has_unreadable_model(record.round, record.body.model.sha256):
                    # No promise is as safe as a fence, and an error on a quorum's disks may still end.
                    # If it does not, a copy from another voter replaces the file.
                    self._disseminator.set_proposal(record)
                    self._context.write_failures.record_failure(
                        RECENT_DIRECTORY, "cannot read the voted model"
                    )
                    await asyncio.sleep(self._context.heartbeat_interval)
                    return
                self._catch_up.on_model_lost(record.round, record.body.model.sha256)
            elif record.round == self._context.ledger.round + 1:
                self._records.add_candidate(record)
        if self._may_accept(heartbeat):
            await self._save_acceptor(self._state.acceptor.promise(heartbeat.ballot))

    async def _vote(self, heartbeat: Heartbeat, proposal: EncodedRecord) -> None:
        await self._wait_vote_delay()
        if self._may_vote(heartbeat, proposal):
            vote = Vote(heartbeat.ballot, proposal.hash)
            await self._save_acceptor(self._state.acceptor.cast_vote(vote, proposal.data))
            log_milestone(Milestone.VOTED, proposal.round)

    async def _wait_vote_delay(self) -> None:
        """Wait for vote_delay (rule S8), or until the round commits without this peer."""
        context, ledger, catch_up = self._context, self._context.ledger, self._catch_up
        await self._changed.wait_until(
            lambda: context.ledger is not ledger or not catch_up.vote_delay, catch_up.vote_delay
        )

    async def _save_acceptor(self, acceptor: Acceptor) -> None:
        """Rule S2: fsync first, then send."""
        self._state.acceptor = acceptor
        await self._state.save()
        self._durable_acceptor = acceptor
        self._context.write_failures.record_success(RECENT_DIRECTORY)
        self.report_changes()

    def _on_heartbeat(self) -> None:
        heartbeat = self._follower.heartbeat
        assert heartbeat is not None
        if heartbeat.template_hash:
            self._records.request_template(heartbeat.template_hash, heartbeat.patch)
        if heartbeat.proposal:
            self._records.request_candidate(heartbeat.proposal)
        elif heartbeat.candidate:
            self._disseminator.set_candidate(heartbeat.candidate, heartbeat.ballot)
        last = self._sent_state
        if last is None or (last.round, last.ballot) != (heartbeat.round, heartbeat.ballot):
            # If a promise follows at once, its response also answers the liveness check.
            is_overdue = heartbeat.sequence > (2 if heartbeat.has_quorum else 1)
            if is_overdue or not self._may_accept(heartbeat) or self._catch_up.vote_delay:
                self.report_changes()
        elif heartbeat.check_count != self._check_count:
            self._send_response(heartbeat, is_urgent=True)
        elif get_time() - self._response_time > self._context.heartbeat_interval / 2:
            self._send_response(heartbeat, is_urgent=False)
        self._check_count = heartbeat.check_count

    def report_changes(self) -> None:
        if heartbeat := self._follower.heartbeat:
            progress = self._get_progress(heartbeat)
            if (state := self._get_urgent_state(heartbeat, progress)) != self._sent_state:
                self._send_state(heartbeat, state, progress, is_urgent=True)

    def _send_response(self, heartbeat: Heartbeat, is_urgent: bool) -> None:
        progress = self._get_progress(heartbeat)
        self._send_state(heartbeat, self._get_urgent_state(heartbeat, progress), progress, is_urgent)

    def _get_progress(self, heartbeat: Heartbeat) -> CandidateProgress | None:
        return self._disseminator.get_candidate_progress() if heartbeat.candidate else None

    def _get_urgent_state(self, heartbeat: Heartbeat, progress: CandidateProgress | None) -> _UrgentState:
        is_healthy = self._catch_up.has_read_quorum and self._state.storage_error is None
        has_promised = self._catch_up.is_voter and self._has_promised(heartbeat)
        flags = (
            Flag.HEALTHY * is_healthy
            | (self.get_contribution_flags() if is_healthy else 0)
            | Flag.ACCEPTING * self._may_accept(heartbeat)
            | Flag.PROMISED * has_promised
            | Flag.VOTED * (has_promised and self._has_voted(heartbeat))
            | Flag.EXPORTING
            * (
                self._context.roster.has_slow_link(heartbeat.coordinator)
                and self._disseminator.is_exporting()
            )
            | Flag.CATCHING_UP * self._disseminator.is_catch_up_critical()
            | Flag.FULL * self._is_disk_full()
            | Flag.QUARANTINED * (self._context.faults.is_quarantined() or self._lacks_vector_space())
        )
        acceptor = self._state.acceptor
        return _UrgentState(
            heartbeat.round,
            heartbeat.ballot,
            flags,
            None if acceptor.can_accept(heartbeat.ballot) else acceptor.promised,
            self._list_archived_rounds(),
            self._context.faults.list_faulty_peers(),
            progress.replicas if progress else (),
        )

    def _send_state(
        self, heartbeat: Heartbeat, state: _UrgentState, progress: CandidateProgress | None, is_urgent: bool
    ) -> None:
        pending_rounds = self._list_pending_rounds() if state.flags & Flag.HEALTHY else []
        flags = (
            state.flags
            | Flag.PENDING * bool(pending_rounds)
            | Flag.CURRENT * (heartbeat.round - 1 in pending_rounds)
            | Flag.UNENCODED * self.is_unencoded(heartbeat.round)
            | Flag.INCOMPLETE * self.is_incomplete(heartbeat.round)
        )
        now, open_time = get_time(), self._follower.open_time
        response = HeartbeatResponse(
            heartbeat.round,
            heartbeat.ballot,
            entries=(self._context.peer_id << FLAG_BIT_COUNT | flags,),
            latest_vote=self._durable_acceptor.vote if flags & Flag.PROMISED else None,
            higher_ballot=state.higher_ballot,
            open_milliseconds=None if open_time is None else math.floor(1000 * (now - open_time)),
            archived_rounds=state.archived_rounds,
            is_awaited=self._state.fence is not None and self._state.fence.highest_round == heartbeat.round,
            notices=self.list_notices(),
            site_traffic=self.list_site_traffic(heartbeat),
            faulty_peers=state.faulty_peers,
            candidate_progress=progress,
            has_pending_fence=self._has_pending_fence(heartbeat),
            commit_milliseconds=math.floor(1000 * max(0.0, now - self._follower.commit_time)),
            is_commit_time_estimated=self._follower.load_time < self._follower.commit_time < math.inf,
        )
        self._sent_state, self._response_time = state, now
        self._follower.send_response(response, is_urgent)

    def _has_pending_fence(self, heartbeat: Heartbeat) -> bool:
        fence = self._state.fence
        return bool(fence and fence.highest_round is not None and heartbeat.round <= fence.highest_round + 1)
