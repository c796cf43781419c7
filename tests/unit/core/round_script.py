"""Drives one Round with scripted events and a virtual clock, in place of its coordinator and the other peers."""

import math
import random

import msgspec
import numpy as np

from hubfleet.aggregation.admission import Submit
from hubfleet.aggregation.manifest import ChunkLayout, encode_shard_map
from hubfleet.aggregation.reduction import Shard
from hubfleet.codec.checksum import ChecksumCalculator
from hubfleet.consensus.messages import FLAG_BIT_COUNT, Flag, Heartbeat, HeartbeatResponse
from hubfleet.coordinator.round import CheckContent, Outcome, RequestShard, Round
from hubfleet.coordinator.round_timing import RoundTiming
from hubfleet.ledger.bitmap import encode_bitmap, list_bits, make_bitmap
from hubfleet.ledger.change import sign_change
from hubfleet.ledger.genesis import Genesis
from hubfleet.ledger.ledger import Ledger
from hubfleet.ledger.record import EncodedRecord, ModelManifest
from hubfleet.ledger.replacement import ModelFormat, Replacement
from hubfleet.membership.pending_change import PendingRosterChange, ProposeChange
from hubfleet.model.files import encode_weights
from hubfleet.model.header import extract_header
from hubfleet.model.layout import Layout
from hubfleet.overlay.plan import CandidateDelta, CandidateProgress, CandidateResult, split_into_shards
from hubfleet.runtime.buffers import compute_digest
from tests.unit.core.builders import create_manifest, create_roster

PEERS = range(7)
"""Each has a site of its own. Peer 0 is the coordinator, the hubs are 0, 1 and 2, and 4 peers are a quorum."""
BALLOT = (1, 0, 0, 0)
LAYOUT = Layout(extract_header(encode_weights({"weight": np.zeros(12, np.float32)})))
CHUNK_LAYOUT = ChunkLayout(LAYOUT.vector_size)  # 6 chunks, 2 for each hub.
CALCULATOR = ChecksumCalculator(LAYOUT, CHUNK_LAYOUT.chunk_size)
RESULT, WRONG_RESULT = (CandidateResult(ModelManifest.from_model(model)) for model in (b"correct", b"wrong"))
UNCHANGED_RESULT = CandidateResult(ModelManifest.from_model(bytes(64)))
"""Of a round without a delta."""
DISSEMINATION_SECONDS = 5.0
"""Of the previous round."""
USUAL_FLAGS = Flag.HEALTHY | Flag.CONTRIBUTING | Flag.PROMISED


def create_ledger(model_size=64, last_mbit=100.0, **settings):
    """last_mbit is the link rate of the last peer. The others have 100 Mbit/s."""
    settings = {"round_period": 0.0, "collect_timeout": 180.0, "hub_count": 3} | settings
    roster = create_roster(
        *[1] * len(PEERS), site_mbit=dict.fromkeys(PEERS, 100.0) | {PEERS[-1]: last_mbit}, **settings
    )
    genesis = Genesis.create(b"fleet id", roster, bytes(64))
    body = EncodedRecord.decode(genesis.record).body
    body = msgspec.structs.replace(body, model=msgspec.structs.replace(body.model, size=model_size))
    return Ledger.from_genesis(msgspec.structs.replace(genesis, record=EncodedRecord.encode(body).data))


class RoundScript:
    """The previous round commits at time 0."""

    def __init__(
        self,
        ledger=None,
        live_peers=PEERS,
        previous=None,
        round_inputs=None,
        now=0.0,
        ballot=BALLOT,
        open_time=0.0,
        remaining_deferral_count=0,
        is_restarted=False,
    ):
        """If is_restarted, the coordinator learns open_time and the time of the commit from the responses."""
        self._open_time = open_time if is_restarted else None
        self.ledger, self.now, self.ballot = ledger or create_ledger(), now, ballot
        self.settings = self.ledger.roster.settings
        self.flags = dict.fromkeys(live_peers, USUAL_FLAGS)
        """The peers that respond to each heartbeat."""
        self.candidate_progress = None
        """Is repeated in each response."""
        self.is_voter = True
        self.check_result = True
        """The verdict on each content, or None if no peer answers."""
        self.heartbeat = self.record = self.outcome = None
        self.shard_requests = {}
        """The unanswered request of each hub."""
        timing, rng = (
            RoundTiming(
                self.ledger,
                self.settings,
                self.ledger.record.body.model.size,
                math.inf if is_restarted else open_time,
                math.inf if is_restarted else 0.0,
                DISSEMINATION_SECONDS,
                remaining_deferral_count,
            ),
            random.Random(ballot[0]),
        )
        timeout = self.settings.failure_timeout
        self.round = Round(
            ballot, previous, timing, CHUNK_LAYOUT, CALCULATOR, self._extend_hubs, rng, timeout, True, now
        )
        if round_inputs:
            self.round.on_earlier_candidate(previous.candidate, round_inputs, now)
        self.advance()

    @property
    def phase(self):
        return self.round.phase

    def _extend_hubs(self, hubs, candidates):
        return list(dict.fromkeys([*hubs, *list_bits(candidates)]))[: self.ledger.roster.hub_count]

    def advance(self):
        assert self.outcome is None
        actions = self.round.advance(self.now, self.is_voter)
        for action in actions:
            match action:
                case RequestShard():
                    self.shard_requests[action.hub] = action.request
                case EncodedRecord():
                    assert self.record is None, "a ballot has one proposal"
                    self.record = action
                case Heartbeat():
                    self.heartbeat = action
                case Outcome():
                    self.outcome = action
        if self.heartbeat in actions and not self.outcome:
            self.respond()
        for action in actions:
            if isinstance(action, CheckContent) and self.check_result is not None and not self.outcome:
                self.round.on_content_checked(action.content, self.check_result, self.now)
                self.advance()

    def respond(self, **fields):
        entries = tuple(peer_id << FLAG_BIT_COUNT | flags for peer_id, flags in self.flags.items())
        fields = {"ballot": self.ballot, "candidate_progress": self.candidate_progress} | fields
        if self._open_time is not None:
            fields["open_milliseconds"] = math.floor(1000 * (self.now - self._open_time))
            fields["commit_milliseconds"] = math.floor(1000 * self.now)
        self.round.on_response(HeartbeatResponse(self.ledger.round + 1, entries=entries, **fields), self.now)
        self.advance()

    def run_for(self, seconds, until=lambda: False):
        end_time = self.now + seconds
        while self.now < end_time and not until():
            self.now = min(end_time, self.round.get_wake_time(self.now))
            self.advance()

    def run_until(self, predicate):
        """Return the seconds that passed."""
        start_time = self.now
        self.run_for(2000.0, predicate)
        assert predicate()
        return self.now - start_time

    def run_to_next_plan(self):
        plan_id = self.heartbeat.plan_id
        return self.run_until(lambda: self.heartbeat.plan_id != plan_id)

    def submit(self, peer_ids=PEERS, shard_owners=None, staleness=0, upload_seconds=0.0):
        """Submit one batch for each peer. Its chunks are on shard_owners, by default the hubs."""
        shards = split_into_shards(len(CHUNK_LAYOUT.chunks), shard_owners or self.heartbeat.hubs)
        shard_map = encode_shard_map([shard_owner for shard_owner, shard in shards.items() for _ in shard])
        checksum = CALCULATOR.compute_checksum(bytes(CHUNK_LAYOUT.vector_size))
        for peer_id in peer_ids:
            manifest = create_manifest(peer_id, base_round=self.ledger.round - staleness)
            manifest = msgspec.structs.replace(manifest, checksum=checksum)
            assert (
                self.round.on_submit(
                    Submit(self.heartbeat.plan_id, manifest, shard_map, upload_seconds), self.now
                )
                == []
            )
        self.advance()

    def return_shards(self, *hubs):
        """Answer the requests of hubs, by default all. The digests follow from the terms, as real ones do."""
        for hub in hubs or list(self.shard_requests):
            request = self.shard_requests.pop(hub)
            terms = repr([terms for _, terms in request.groups]).encode()
            chunks = range(request.first_chunk, request.first_chunk + request.chunk_count)
            digests = tuple(compute_digest(terms + bytes([i])) for i in chunks)
            self.round.on_shard(hub, Shard(digests, (1,) * len(chunks)), self.now)
        self.advance()

    def fail_shard(self, hub, failed_shard_owner=None):
        self.shard_requests.clear()
        self.round.on_shard(hub, Shard(failed_shard_owner=failed_shard_owner), self.now)
        self.advance()

    def report_candidate(
        self, results=None, exported_chunks=CHUNK_LAYOUT.chunks, candidate=None, is_advancing=False
    ):
        """results maps each CandidateResult to the peers that have stored its model."""
        shard_owners = tuple((result, tuple(peer_ids)) for result, peer_ids in (results or {}).items())
        exported = encode_bitmap(make_bitmap(exported_chunks))
        self.candidate_progress = CandidateProgress(
            (candidate or self.heartbeat.candidate).id, exported, is_advancing, shard_owners
        )
        self.respond()

    def propose_replacement(self, manifest, source):
        replacement = Replacement(manifest.sha256, manifest.size, ModelFormat(LAYOUT.header, None, ()))
        candidate = CandidateDelta(0, (source,), None, None, model=manifest)
        return self.propose_change(candidate=candidate, replacement=replacement)

    def propose_change(self, is_probe=False, candidate=None, **fields):
        """Return the number of live voters in the new roster."""
        ledger = self.ledger
        change = sign_change(ledger.roster, ledger.round, lambda purpose, data: b"signature", **fields)
        pending_change = PendingRosterChange(
            change, ledger.roster, ledger.build_roster(change), self.round.liveness
        )
        live_count = self.round.on_change(
            ProposeChange(ledger.round + 1, change, is_probe, candidate=candidate), pending_change, self.now
        )
        self.advance()
        return live_count

    def list_included_peers(self):
        return sorted(update.peer for batch in self.record.body.batches for update in batch.iterate_updates())
