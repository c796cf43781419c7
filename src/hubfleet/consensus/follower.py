"""Chooses the coordinator to follow, times it out, and tallies the votes that pass (rules S4 and S5)."""

import asyncio
import math
from collections.abc import Callable

import msgspec

from hubfleet.consensus.messages import FLAG_BIT_COUNT, Flag, Pulse, Report, Votes
from hubfleet.consensus.paxos import Vote, VoteTally
from hubfleet.consensus.pulse_tree import PulseTree
from hubfleet.context import PeerContext
from hubfleet.distribution.records import RecordExchange
from hubfleet.ledger.bitmap import decode_bitmap, encode_bitmap, make_bitmap
from hubfleet.overlay.links import Links
from hubfleet.runtime.tasks import Signal, get_time
from hubfleet.transport.channel import Channel

OVERDUE_PROMISE_HEARTBEATS = 1.75
MAX_KNOWN_BALLOT_COUNT = 256
TIMEOUT_GROWTH = 1.25
MAX_TIMEOUT_FACTOR = 4.0
SUSPECTED_TIMEOUT_SHARE = 0.45  # About 1.5 heartbeats, so a live coordinator's next pulse is still in time.


class Follower:
    def __init__(self, context: PeerContext, links: Links, records: RecordExchange) -> None:
        self.pulse: Pulse | None = None
        """The latest pulse of the coordinator followed in the open round. See is_live."""
        self.heard_time = -math.inf
        self.quorum_time = -math.inf
        """When a quorum was last known to exist."""
        self.open_time: float | None = None
        """When the open round first opened, or will open."""
        self.commit_time = -math.inf
        """When the previous round committed, if this peer followed it."""
        self.spread_seconds = math.inf
        """The time from the proposal to the commit of the latest followed round that changed the model."""
        self.highest_ballot_number = 0
        self.heard_peer_count = 0
        """The size of the latest finished roll call, or of the one in progress if that is larger."""
        self.pulsed = Signal()
        self.suspected = Signal()
        """Notified when expiry_time moves earlier."""
        self.deliver_report: Callable[[Report], None] = lambda report: None
        """Receives the reports while this peer is the coordinator."""
        self._context = context
        self._links = links
        self._records = records
        self._round = context.ledger.round + 1
        self._failure_count = 0
        self._candidate_time = math.inf
        self._connected_time = -math.inf
        self._roll_call_end_time = -math.inf
        self._sequences: dict[object, int] = {}
        self._early_pulse: tuple[Channel, Pulse] | None = None
        self._suspected_pulse: Pulse | None = None
        self._votes = VoteTally()
        self._tree = PulseTree(context, links, lambda report: self.deliver_report(report))
        context.messenger.subscribe(Pulse, self._on_pulse)
        context.messenger.subscribe(Report, self._on_report)
        context.messenger.subscribe(Votes, self._on_votes)
        context.messenger.find_next_hop = self._tree.find_next_hop
        context.ledger_changed.subscribe(self._on_ledger_changed)
        links.up_callbacks.append(self._on_link_up)
        records.changed.subscribe(self._commit_if_decided)

    @property
    def timeout(self) -> float:
        """The failure timeout. It grows with each coordinator lost in one round, in case the fleet is just slow."""
        factor = min(MAX_TIMEOUT_FACTOR, TIMEOUT_GROWTH ** min(max(0, self._failure_count - 1), 16))
        return self._context.settings.failure_timeout * factor

    @property
    def expiry_time(self) -> float:
        """When the coordinator is presumed dead, unless it pulses again."""
        pulse, suspected = self.pulse, self._suspected_pulse
        # One later pulse may have been in flight when the coordinator ended.
        if (
            pulse
            and suspected
            and pulse.ballot == suspected.ballot
            and pulse.sequence <= suspected.sequence + 1
        ):
            return self.heard_time + SUSPECTED_TIMEOUT_SHARE * self.timeout
        return self.heard_time + self.timeout

    @property
    def is_live(self) -> bool:
        return self.pulse is not None and not self.pulse.is_resigning and get_time() < self.expiry_time

    @property
    def parent(self) -> Channel | None:
        """The link towards the coordinator, or None at the coordinator."""
        return self._tree.parent

    def hears_quorum(self) -> bool:
        """Return whether a quorum has recently promised or voted. Fenced peers and failing disks do not count."""
        return get_time() - self.quorum_time < 2 * self._context.settings.failure_timeout

    def is_connected(self) -> bool:
        """Return whether a quorum answers the roll call, even if slow disks keep it from promising."""
        is_recent = get_time() - self._connected_time < 2 * self._context.settings.failure_timeout
        return is_recent or self.hears_quorum()

    def send_pulse(self, pulse: Pulse) -> None:
        """Flood a pulse of this peer's own ballot, unless it follows a stronger coordinator."""
        self._consider(None, pulse)

    def suspect_coordinator(self, pulse: Pulse) -> None:
        """Shorten the fleet's timeout after pulse. Only once per ballot, so that a flapping peer cannot repeat it."""
        followed, known = self.pulse, self._suspected_pulse
        is_followed = followed and followed.ballot == pulse.ballot and self.parent is not None
        if is_followed and not (known and known.ballot == pulse.ballot):
            self._suspected_pulse = msgspec.structs.replace(pulse, is_suspected=True)
            self._links.broadcast(self._suspected_pulse)
            self.suspected.notify()

    def send_report(self, report: Report, is_urgent: bool) -> None:
        pulse = self.pulse
        if pulse is None or (report.round, report.ballot) != (pulse.round, pulse.ballot):
            return
        self._tree.forward_report(report, is_urgent)
        if pulse.proposal and pulse is self.pulse:
            voters = make_bitmap(entry >> FLAG_BIT_COUNT for entry in report.entries if entry & Flag.VOTED)
            self._add_votes(Vote(pulse.ballot, pulse.proposal), voters)

    async def run(self) -> None:
        """Gossip the votes while the coordinator is silent. As long as it pulses, they reach it in reports."""
        interval = self._context.heartbeat_interval
        while True:
            await asyncio.sleep(interval)
            if self._votes.voters and not (self.is_live and get_time() - self.heard_time < 1.5 * interval):
                vote = max(self._votes.voters, key=lambda item: item.ballot)
                self._links.broadcast(Votes(self._round, vote, encode_bitmap(self._votes.voters[vote])))

    def _on_link_up(self, channel: Channel) -> None:
        if self.pulse and get_time() - self.heard_time < self._context.heartbeat_interval:
            channel.send(self.pulse)

    def _on_pulse(self, channel: Channel, pulse: Pulse) -> None:
        if channel not in self._links.channels:
            return
        if pulse.is_suspected:
            self.suspect_coordinator(pulse)
        elif pulse.round == self._round:
            self._consider(channel, pulse)
            if self.pulse and self.pulse.ballot == pulse.ballot:
                self._tree.record_pulse_sender(channel, pulse.sequence == self.pulse.sequence)
        elif pulse.round > self._round:
            early = self._early_pulse[1] if self._early_pulse else None
            if early is None or (pulse.round, pulse.ballot, pulse.sequence) > (
                early.round,
                early.ballot,
                early.sequence,
            ):
                self._early_pulse = channel, pulse

    def _consider(self, channel: Channel | None, pulse: Pulse) -> None:
        if pulse.sequence <= self._sequences.get(pulse.ballot, 0):
            return
        by_id, followed = self._context.roster.by_id, self.pulse
        if pulse.round != self._round or not all(
            peer_id in by_id for peer_id in (pulse.coordinator, *pulse.hubs)
        ):
            return
        self.highest_ballot_number = max(self.highest_ballot_number, pulse.ballot[0])
        if followed is None or followed.ballot != pulse.ballot:
            # A coordinator with a quorum outranks any challenger without one, whatever its ballot.
            is_weaker = followed and (pulse.has_quorum, pulse.ballot) < (followed.has_quorum, followed.ballot)
            if followed and followed.coordinator == pulse.coordinator and pulse.ballot > followed.ballot:
                is_weaker = False  # The coordinator itself has ended the followed ballot.
            if pulse.is_resigning or (self.is_live and is_weaker):
                return
            self._failure_count += followed is not None and followed.has_quorum and not self.is_live
            self._tree.start_ballot()
            end_time = get_time() + 0.9 * self._context.heartbeat_interval
            self._roll_call_end_time = max(self._roll_call_end_time, end_time)
        self._sequences[pulse.ballot] = pulse.sequence
        if len(self._sequences) > MAX_KNOWN_BALLOT_COUNT:
            del self._sequences[next(iter(self._sequences))]
        is_routine = (
            pulse.has_quorum and get_time() - self.heard_time > 0.75 * self._context.heartbeat_interval
        )
        self.pulse, self.heard_time = pulse, get_time()
        if pulse.candidate:
            self._candidate_time = min(self._candidate_time, self.heard_time)
        is_new = self.heard_time < self._roll_call_end_time
        self.heard_peer_count = max(pulse.heard_peer_count, self.heard_peer_count if is_new else 0)
        if pulse.heard_peer_count >= self._context.roster.quorum_size:
            self._connected_time = self.heard_time
        if pulse.has_quorum:
            self.quorum_time = self.heard_time - self._get_overdue_promise_age(pulse)
            open_time = self.heard_time - pulse.open_milliseconds / 1000
            self.open_time = open_time if self.open_time is None else min(self.open_time, open_time)
        self._tree.forward_pulse(channel, pulse, is_routine)
        self.pulsed.notify()

    def _get_overdue_promise_age(self, pulse: Pulse) -> float:
        """Return the age of the pulse's promises if they have missed a renewal, as after a partition, or else 0.

        Promises answer the previous pulse, so they are normally one heartbeat old. Counting that age too would
        shorten the time that a failover may take before the peers report `isolated`.
        """
        age = pulse.quorum_age_milliseconds / 1000
        return age if age > OVERDUE_PROMISE_HEARTBEATS * self._context.heartbeat_interval else 0.0

    def _on_report(self, channel: Channel, report: Report) -> None:
        pulse = self.pulse
        if pulse and (report.round, report.ballot) == (pulse.round, pulse.ballot):
            self._tree.record_child(channel, report)
            self.send_report(report, is_urgent=pulse.candidate is not None or pulse.sequence <= 2)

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
        # A peer that skipped rounds does not know when the last one opened, and learns it from others.
        if self.open_time is not None and context.ledger.round == self._round:
            round_period = context.settings.round_period
            if context.ledger.record.body.change and self.open_time > now:
                # A change closed its round before that was due to open. The next one takes over its time.
                self.open_time = min(self.open_time, now + round_period)
            else:  # A round can also close early for a change that it leaves out, or for a fenced peer.
                self.open_time = max(now, min(now, self.open_time) + round_period)
            if context.ledger.record.body.batches and self._candidate_time <= now:
                self.spread_seconds = now - self._candidate_time
            self.commit_time = now
            self.heard_peer_count = context.ledger.record.present.bit_count()
            self._roll_call_end_time = now + context.settings.request_timeout
        else:
            self.open_time, self.commit_time = None, -math.inf
        self._round = context.ledger.round + 1
        self.pulse, self.highest_ballot_number, self._failure_count = None, 0, 0
        self._candidate_time = math.inf
        self._sequences.clear()
        self._votes = VoteTally()
        self._tree.drop_unsent_messages()
        asyncio.get_running_loop().call_soon(self._retry_early_pulse)

    def _retry_early_pulse(self) -> None:
        if self._early_pulse and self._early_pulse[1].round <= self._round:
            (channel, pulse), self._early_pulse = self._early_pulse, None
            self._on_pulse(channel, pulse)
