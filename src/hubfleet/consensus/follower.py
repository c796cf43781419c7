"""Selects the coordinator to follow, detects its failure, and tallies the forwarded votes (rules S4 and S5)."""

import asyncio
import math
import operator
from collections.abc import Callable

from hubfleet.consensus.broadcast_tree import BroadcastTree
from hubfleet.consensus.messages import Flag, Heartbeat, HeartbeatResponse, Suspicion, Votes, select_flagged
from hubfleet.consensus.paxos import Vote, VoteTally
from hubfleet.context import PeerContext
from hubfleet.dissemination.records import RecordExchange
from hubfleet.ledger.bitmap import decode_bitmap, encode_bitmap
from hubfleet.ledger.roster import COMMIT_INTERVAL_SECONDS
from hubfleet.ledger.round_report import RoundReport
from hubfleet.overlay.failure_detector import FailureDetector
from hubfleet.overlay.links import Links
from hubfleet.runtime.tasks import Signal, get_time
from hubfleet.transport.channel import Channel

OVERDUE_PROMISE_HEARTBEATS = 1.75
MAX_KNOWN_BALLOT_COUNT = 256
MAX_DEFERRAL_COUNT = 2  # The first can move the batches off a slow hub, and the second the close forward.
TIMEOUT_GROWTH = 1.25
MAX_TIMEOUT_FACTOR = 4.0

_get_order = operator.attrgetter("round", "ballot", "sequence")


def _outranks(followed: Heartbeat, challenger: Heartbeat) -> bool:
    """A coordinator with a quorum outranks any challenger without one, except its own higher ballot."""
    if followed.coordinator == challenger.coordinator and challenger.ballot > followed.ballot:
        return False
    return (challenger.has_quorum, challenger.ballot) < (followed.has_quorum, followed.ballot)


class Follower:
    def __init__(
        self, context: PeerContext, links: Links, records: RecordExchange, detector: FailureDetector
    ) -> None:
        self.heartbeat: Heartbeat | None = None
        """The latest heartbeat of the coordinator followed in the open round. See is_live."""
        self.heartbeat_time = -math.inf
        self.quorum_time = -math.inf
        """The latest time at which a quorum is known to have promised."""
        self.open_time: float | None = None
        """When the open round first opened, or will open."""
        self.commit_time = math.inf
        """When the previous round committed. Infinite while open_time is None."""
        self.remaining_deferral_count = MAX_DEFERRAL_COUNT
        """How many further rounds in a row may defer their batches for promise P5 without any failover."""
        self.dissemination_seconds: float | None = None
        """From the candidate to the commit of the latest followed round that changed the model or ran out of time."""
        self.accept_seconds: float | None = None
        """From the first heartbeat with a proposal to the latest commit, if this peer has followed that round."""
        self.load_time = math.inf
        """When the latest round was loaded from the store, or infinite if this process has received it."""
        self.highest_ballot_number = 0
        self.heard_peer_count = 0
        """The size of the latest finished liveness check, or of the one in progress if that is larger."""
        self.heartbeat_received = Signal()
        self.suspected = Signal()
        """Notified when expiry_time moves earlier."""
        self.deliver_response: Callable[[HeartbeatResponse], None] = lambda response: None
        """Receives the heartbeat responses while this peer is the coordinator."""
        self._context = context
        self._links = links
        self._records = records
        self._detector = detector
        self._round = context.ledger.round + 1
        self._failure_count = 0
        self._candidate_time = self._proposal_time = math.inf
        self._connected_time = self._pending_quorum_time = -math.inf
        self._liveness_check_end_time = -math.inf
        self._sequences: dict[object, int] = {}
        self._early_heartbeat: tuple[Channel, Heartbeat] | None = None
        self._suspicion: Suspicion | None = None
        self._suspicion_time = -math.inf
        self._check_sequence = 1
        """The sequence number at which the latest liveness check of the followed ballot arrived."""
        self._votes = VoteTally()
        self._has_abandoned_proposal = False
        """Whether a coordinator of the open round has stepped down after its proposal."""
        self._tree = BroadcastTree(context, links, lambda response: self.deliver_response(response))
        context.messenger.subscribe(Heartbeat, self._on_heartbeat)
        context.messenger.subscribe(HeartbeatResponse, self._on_response)
        context.messenger.subscribe(Suspicion, self._on_suspicion)
        context.messenger.subscribe(Votes, self._on_votes)
        context.messenger.find_next_hop = self._tree.find_next_hop
        context.ledger_changed.subscribe(self._on_ledger_changed)
        links.up_callbacks.append(self._on_link_up)
        records.changed.subscribe(self._commit_if_decided)

    @property
    def timeout(self) -> float:
        """settings.failure_timeout, multiplied by TIMEOUT_GROWTH for each further failover in the open round."""
        factor = min(MAX_TIMEOUT_FACTOR, TIMEOUT_GROWTH ** min(max(0, self._failure_count - 1), 16))
        return self._context.settings.failure_timeout * factor

    @property
    def expiry_time(self) -> float:
        """When the coordinator is presumed dead, unless another heartbeat arrives."""
        timeout_time = self.heartbeat_time + self.timeout
        if self.is_suspected:
            return min(timeout_time, self._suspicion_time + self._detector.confirmation_timeout)
        return timeout_time

    @property
    def is_suspected(self) -> bool:
        """Whether the followed coordinator has yet to refute a Suspicion."""
        heartbeat, suspicion = self.heartbeat, self._suspicion
        return bool(
            heartbeat
            and suspicion
            and heartbeat.ballot == suspicion.ballot
            and heartbeat.check_count <= suspicion.check_count
        )

    @property
    def is_live(self) -> bool:
        return self.live_heartbeat is not None

    @property
    def live_heartbeat(self) -> Heartbeat | None:
        heartbeat = self.heartbeat
        return (
            heartbeat
            if heartbeat and not heartbeat.is_stepping_down and get_time() < self.expiry_time
            else None
        )

    @property
    def parent(self) -> Channel | None:
        """The link towards the coordinator, or None at the coordinator."""
        return self._tree.parent

    def has_quorum_contact(self) -> bool:
        """Return whether a quorum has promised within 2 failure timeouts, which excludes fenced peers."""
        return get_time() - self.quorum_time < 2 * self._context.settings.failure_timeout

    def has_voter_contact(self) -> bool:
        """Return has_quorum_contact, but also count the voters whose promise still waits for their disk."""
        is_recent = get_time() - self._pending_quorum_time < 2 * self._context.settings.failure_timeout
        return is_recent or self.has_quorum_contact()

    def is_connected(self) -> bool:
        """Return whether a quorum has responded within 2 failure timeouts, with or without promises."""
        is_recent = get_time() - self._connected_time < 2 * self._context.settings.failure_timeout
        return is_recent or self.has_quorum_contact()

    def send_heartbeat(self, heartbeat: Heartbeat) -> None:
        """Broadcast a heartbeat of this peer's own ballot, unless the followed ballot outranks it."""
        self._process_heartbeat(None, heartbeat)

    def suspect_coordinator(self, heartbeat: Heartbeat | Suspicion) -> None:
        """Broadcast a Suspicion, which shortens expiry_time until the coordinator has refuted it (rule S5)."""
        followed = self.heartbeat
        is_current = (
            followed and followed.ballot == heartbeat.ballot and followed.check_count <= heartbeat.check_count
        )
        if is_current and not self.is_suspected:
            self._suspicion, self._suspicion_time = (
                Suspicion(heartbeat.ballot, heartbeat.check_count),
                get_time(),
            )
            self._links.broadcast(self._suspicion)
            self.suspected.notify()

    def send_response(self, response: HeartbeatResponse, is_urgent: bool) -> None:
        heartbeat = self.heartbeat
        if heartbeat is None or (response.round, response.ballot) != (heartbeat.round, heartbeat.ballot):
            return
        self._tree.forward_response(response, is_urgent)
        if heartbeat.proposal and heartbeat is self.heartbeat:
            voters = select_flagged(response.entries, Flag.VOTED)
            self._add_votes(Vote(heartbeat.ballot, heartbeat.proposal), voters)

    async def run(self) -> None:
        """Gossip the votes while the coordinator is silent, or once one has failed to announce a round.

        Otherwise they reach it in heartbeat responses.
        """
        while True:
            interval = self._context.heartbeat_interval
            await asyncio.sleep(interval)
            is_silent = not self.is_live or get_time() - self.heartbeat_time >= 1.5 * interval
            if self._votes.voters and (is_silent or self._has_abandoned_proposal):
                vote = max(self._votes.voters, key=lambda item: item.ballot)
                self._links.broadcast(Votes(self._round, vote, encode_bitmap(self._votes.voters[vote])))

    def _on_link_up(self, channel: Channel) -> None:
        if self.heartbeat and get_time() - self.heartbeat_time < self._context.heartbeat_interval:
            channel.send(self.heartbeat)

    def _on_suspicion(self, channel: Channel, suspicion: Suspicion) -> None:
        if channel in self._links.channels:
            self.suspect_coordinator(suspicion)

    def _on_heartbeat(self, channel: Channel, heartbeat: Heartbeat) -> None:
        if channel not in self._links.channels:
            return
        if heartbeat.round == self._round:
            self._process_heartbeat(channel, heartbeat)
            if self.heartbeat and self.heartbeat.ballot == heartbeat.ballot:
                self._tree.record_heartbeat_sender(channel, heartbeat.sequence == self.heartbeat.sequence)
        elif heartbeat.round > self._round:
            early = self._early_heartbeat[1] if self._early_heartbeat else None
            if early is None or _get_order(heartbeat) > _get_order(early):
                self._early_heartbeat = channel, heartbeat

    def _process_heartbeat(self, channel: Channel | None, heartbeat: Heartbeat) -> None:
        if heartbeat.sequence <= self._sequences.get(heartbeat.ballot, 0):
            return
        roster, followed, interval = self._context.roster, self.heartbeat, self._context.heartbeat_interval
        if heartbeat.round != self._round or not roster.by_id.keys() >= {
            heartbeat.coordinator,
            *heartbeat.hubs,
            *(heartbeat.candidate.hubs if heartbeat.candidate else ()),
        }:
            return
        self.highest_ballot_number = max(self.highest_ballot_number, heartbeat.ballot[0])
        if followed is None or followed.ballot != heartbeat.ballot:
            if heartbeat.is_stepping_down:
                return
            if followed and self.is_live and _outranks(followed, heartbeat):
                # The challenger's timeout ends first, if it is nearer to the coordinator or to the first suspicion.
                if channel and (delay := self.expiry_time - get_time()) < interval / 2:
                    asyncio.get_running_loop().call_later(
                        delay + 0.001, self._on_heartbeat, channel, heartbeat
                    )
                return
            if (
                followed
                and followed.coordinator == self._context.peer_id
                and heartbeat.ballot < followed.ballot
            ):
                # A delayed has_quorum can end this peer's ballot. Its followers would ignore the lower ballot.
                self._links.broadcast(Suspicion(followed.ballot, followed.check_count))
            self._failure_count += followed is not None and followed.has_quorum and not self.is_live
            self._tree.start_ballot()
            self._check_sequence = 1
            self._candidate_time = math.inf  # An outage may lie between two ballots.
            self._liveness_check_end_time = max(self._liveness_check_end_time, get_time() + 0.9 * interval)
        elif heartbeat.check_count > followed.check_count:
            self._tree.start_flood()
            self._check_sequence = heartbeat.sequence
        self._detector.backoff = heartbeat.backoff
        self._sequences[heartbeat.ballot] = heartbeat.sequence
        if len(self._sequences) > MAX_KNOWN_BALLOT_COUNT:
            del self._sequences[next(iter(self._sequences))]
        is_routine = heartbeat.has_quorum and get_time() - self.heartbeat_time > 0.75 * interval
        self.heartbeat, self.heartbeat_time = heartbeat, get_time()
        if (
            heartbeat.candidate
            and heartbeat.candidate.delta
            and not (
                followed and (followed.ballot, followed.candidate) == (heartbeat.ballot, heartbeat.candidate)
            )
        ):
            self._candidate_time = self.heartbeat_time
        if heartbeat.proposal:
            self._proposal_time = min(self._proposal_time, self.heartbeat_time)
            self._has_abandoned_proposal |= heartbeat.is_stepping_down
        if heartbeat.lost_peers is not None:
            self._links.search.lost_peers = decode_bitmap(heartbeat.lost_peers)
        self._links.search.is_every_member_heard = heartbeat.heard_peer_count == len(roster.members)
        is_new = self.heartbeat_time < self._liveness_check_end_time
        self.heard_peer_count = max(heartbeat.heard_peer_count, self.heard_peer_count if is_new else 0)
        if heartbeat.heard_peer_count >= roster.quorum_size and not heartbeat.has_quorum:
            # heard_peer_count outlasts a cut by a failure timeout, which quorum_time allows for.
            self._connected_time = self.heartbeat_time
        if heartbeat.has_pending_quorum:  # The responses answer the previous heartbeat.
            self._pending_quorum_time = self.heartbeat_time - interval
        if heartbeat.has_quorum:
            self._links.throttle.note_heartbeat(channel)
            self.quorum_time = self.heartbeat_time - self._get_overdue_promise_age(heartbeat)
            open_time = self.heartbeat_time - heartbeat.open_milliseconds / 1000
            commit_time = self.heartbeat_time - heartbeat.commit_milliseconds / 1000
            if heartbeat.proposal and self.open_time is None and commit_time > self.load_time:
                self._proposal_time = -math.inf  # commit_time is an estimate: a whole quorum has restarted.
            self.open_time = open_time if self.open_time is None else min(self.open_time, open_time)
            if self.accept_seconds and interval < (delay := self.commit_time - commit_time) < math.inf:
                self.accept_seconds = max(0.0, self.accept_seconds - delay)  # This peer saw the commit late.
            self.commit_time = min(self.commit_time, commit_time)
        self._tree.forward_heartbeat(channel, heartbeat, is_routine)
        self.heartbeat_received.notify()

    def _get_overdue_promise_age(self, heartbeat: Heartbeat) -> float:
        """Return the age of the heartbeat's promises if they have missed a renewal, as after a partition, or else 0.

        Promises answer the previous heartbeat, so they are normally one heartbeat old. Counting that age too would
        shorten the time that a failover may take before the peers report `isolated`.
        """
        age = heartbeat.quorum_age_milliseconds / 1000
        return age if age > OVERDUE_PROMISE_HEARTBEATS * self._context.heartbeat_interval else 0.0

    def _on_response(self, channel: Channel, response: HeartbeatResponse) -> None:
        heartbeat = self.heartbeat
        if heartbeat and (response.round, response.ballot) == (heartbeat.round, heartbeat.ballot):
            self._tree.record_child(channel, response)
            is_checking = heartbeat.sequence <= self._check_sequence + 1
            self.send_response(response, is_urgent=heartbeat.is_closed or is_checking)

    def _on_votes(self, channel: Channel, message: Votes) -> None:
        if message.round == self._round:
            self._add_votes(message.vote, decode_bitmap(message.voters) & self._context.roster.bitmap)

    def _add_votes(self, vote: Vote, voters: int) -> None:
        if voters and self._context.roster.is_quorum(self._votes.add(vote, voters)):
            self._records.request_candidate(vote.record_hash)
            self._commit_if_decided()

    def _commit_if_decided(self) -> None:
        for vote, voters in list(self._votes.voters.items()):
            self._records.commit(vote.record_hash, voters)

    def _on_ledger_changed(self) -> None:
        context, now = self._context, get_time()
        parent_commit_time = self.commit_time
        # After skipping rounds, open_time is unknown until a heartbeat supplies it.
        if self.open_time is not None and context.ledger.round == self._round:
            round_period = context.settings.round_period
            if context.ledger.record.body.change and self.open_time > now:
                # A roster change closed the round before open_time, so the next round inherits open_time.
                self.open_time = min(self.open_time, now + round_period)
            else:  # A round can also close early for a change that it leaves out, or for a fenced peer.
                self.open_time = max(now, min(now, self.open_time) + round_period)
            self._measure_round(now)
            self.commit_time = now
            self.heard_peer_count = context.ledger.record.live_peers.bit_count()
            self._liveness_check_end_time = now + context.settings.request_timeout
        else:
            self.open_time, self.commit_time = None, math.inf
        is_followed = context.ledger.round == self._round and self._proposal_time <= now
        self.accept_seconds = now - self._proposal_time if is_followed else None
        if self.accept_seconds == math.inf:  # Only two clocks can measure the outage.
            proposal_time = RoundReport.decode(context.ledger.record.body.report).time
            self.accept_seconds = max(0.0, context.get_unix_time() - proposal_time) if proposal_time else None
        elif self.accept_seconds is not None and self.highest_ballot_number > 1:
            # This peer may have seen only a repeated proposal. The report has the time until the first one.
            phases = RoundReport.decode(context.ledger.record.body.report).phase_milliseconds
            seconds = now - parent_commit_time - sum(phases.values()) / 1000
            if phases and seconds > self.accept_seconds + context.settings.request_timeout:
                self.accept_seconds = seconds
        self.load_time = math.inf if context.messenger.is_started else now
        self._round = context.ledger.round + 1
        self.heartbeat, self.highest_ballot_number, self._failure_count = None, 0, 0
        self._candidate_time = self._proposal_time = math.inf
        self._sequences.clear()
        self._votes, self._has_abandoned_proposal = VoteTally(), False
        self._tree.drop_unsent_messages()
        asyncio.get_running_loop().call_soon(self._retry_early_heartbeat)

    def _measure_round(self, now: float) -> None:
        """Call at the commit of a followed round, before commit_time changes."""
        has_batches = bool(self._context.ledger.record.body.batches)
        if self._candidate_time <= now and self.is_live:
            seconds = min(now - self._candidate_time, COMMIT_INTERVAL_SECONDS / 2)
            # An abandoned candidate delta gives only a lower bound.
            self.dissemination_seconds = max(
                seconds, 0.0 if has_batches else self.dissemination_seconds or 0.0
            )
        if now - self.commit_time > COMMIT_INTERVAL_SECONDS:
            self.remaining_deferral_count = 0
        elif has_batches:
            self.remaining_deferral_count = MAX_DEFERRAL_COUNT
        elif self.heartbeat and self.heartbeat.late_failover_count:
            self.remaining_deferral_count = max(0, self.remaining_deferral_count - 1)

    def _retry_early_heartbeat(self) -> None:
        if self._early_heartbeat and self._early_heartbeat[1].round <= self._round:
            (channel, heartbeat), self._early_heartbeat = self._early_heartbeat, None
            self._on_heartbeat(channel, heartbeat)
