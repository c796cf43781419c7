"""The outcome of an update whose key is closed, and the traffic and the memory that finding it takes."""

import asyncio
import tracemalloc
from types import SimpleNamespace

import msgspec
import pytest

from hubfleet.errors import PrunedError
from hubfleet.ledger.change import sign_change
from hubfleet.ledger.record import Batch, Commit, EncodedRecord, ModelManifest, Record, Update
from hubfleet.ledger.replacement import ModelFormat, Replacement
from hubfleet.ledger.roster import Roster, Settings
from hubfleet.ledger.settled import SettledKeys
from hubfleet.updates.outcomes import UpdateOutcomes, build_key_index
from tests.unit.core.builders import (
    build_next_record,
    create_ledger,
    create_manifest,
    create_roster,
    create_update,
)

PEER_COUNT = 4000
ABSENT_PEER = 7


class RemoteHistory:
    """Every round settles the previous round's update of each peer but ABSENT_PEER."""

    timeline_id = b""

    def __init__(self):
        self.received_bytes = 0
        updates = tuple(Update(peer, 0, 1000, bytes(16)) for peer in range(PEER_COUNT) if peer != ABSENT_PEER)
        body = Record(1, b"", ModelManifest(b"", 0, 1, ()), b"", b"", batches=(Batch(updates),))
        self.record = EncodedRecord.encode(body)
        self._bitmap = build_key_index(self.record)[0]

    async def query_record_replica(self, round_number, request, response_type):
        data = msgspec.msgpack.encode({round_number - 1: self._bitmap})
        self.received_bytes += len(data)
        return msgspec.msgpack.decode(data, type=response_type)


def test_window_costs_less_than_two_records_and_is_fetched_once():
    """An earlier release has closed the key, and each of its 288 records has 4,000 updates."""

    async def read_no_commit(round_number):
        return None

    history = RemoteHistory()
    ledger = SimpleNamespace(round=1000, roster=Roster((), Settings()), settled=SettledKeys(712, {}, 700))
    context = SimpleNamespace(ledger=ledger, messenger=SimpleNamespace(serve=lambda *arguments: None))
    outcomes = UpdateOutcomes(context, SimpleNamespace(read_commit=read_no_commit), history, lambda: True)

    def find_reason():
        return asyncio.run(outcomes.find_outcome(f"{ABSENT_PEER}-0-{'0' * 32}", (ABSENT_PEER, 0))).reason

    tracemalloc.start()
    try:
        assert find_reason() == "expired"
        first_bytes = history.received_bytes
        assert find_reason() == "expired"
        _, peak_bytes = tracemalloc.get_traced_memory()
    finally:
        tracemalloc.stop()

    assert history.received_bytes == first_bytes < 2 * len(history.record.data)
    assert peak_bytes < 2**20


class LocalArchive:
    """Stands in for the store and the history of a fleet with max_staleness 2, and counts the records read."""

    timeline_id = b""

    def __init__(self):
        self.ledger = create_ledger(create_roster(3, max_staleness=2))
        self.messenger = SimpleNamespace(serve=lambda *arguments: None)
        self.commits, self.read_count = {}, 0

    def commit_rounds(self, round_count, *manifests, owner=1, **change_fields):
        """In each round, owner has a current update."""
        for _ in range(round_count):
            ledger = self.ledger
            change = (
                sign_change(ledger.roster, ledger.round, lambda *_: b"", **change_fields)
                if change_fields
                else None
            )
            current = create_manifest(owner, base_round=ledger.round)
            self.ledger = ledger.advance(
                Commit(build_next_record(ledger, current, *manifests, change=change), 0)
            )
            self.commits[self.ledger.round] = self.ledger.commit

    def prune_rounds(self):
        self.commit_rounds(1, pruned_round_count=self.ledger.round)

    def replace_model(self):
        ledger, model = self.ledger, self.ledger.record.body.model
        replacement = Replacement(model.sha256, model.size, ModelFormat(b"", None, ()))
        change = sign_change(ledger.roster, ledger.round, lambda *_: b"", replacement=replacement)
        self.ledger = ledger.advance(Commit(build_next_record(ledger, change=change), 0))
        self.commits[self.ledger.round] = self.ledger.commit

    async def read_commit(self, round_number):
        assert round_number >= self.ledger.roster.oldest_record_round
        self.read_count += 1
        return self.commits[round_number]

    fetch_record = read_commit

    def find_outcome(self, peer_id, base_round):
        update = create_update(peer_id, base_round)
        assert not self.ledger.settled.is_open(update.key)
        view = asyncio.run(UpdateOutcomes(self, self, self, lambda: True).find_outcome(update.id, update.key))
        return view.round or view.reason


@pytest.mark.parametrize("later_round_count", [0, 5, 100])
def test_late_update_is_found_in_the_round_that_included_it(later_round_count):
    archive = LocalArchive()
    archive.commit_rounds(1000)
    archive.commit_rounds(1, create_manifest(0))
    archive.commit_rounds(later_round_count)

    assert archive.find_outcome(0, 0) == 1001
    assert archive.read_count < 2 * later_round_count + 20


def test_update_that_was_included_just_before_its_key_would_have_closed_is_found():
    archive = LocalArchive()
    archive.commit_rounds(1)
    archive.commit_rounds(25, owner=0)
    archive.commit_rounds(1, create_manifest(0))
    archive.commit_rounds(100, owner=0)

    assert archive.find_outcome(0, 0) == 27


def test_search_for_an_expired_update_ends_with_the_round_that_closed_its_key():
    archive = LocalArchive()
    archive.commit_rounds(1)
    archive.commit_rounds(1000, owner=0)

    assert archive.find_outcome(0, 0) == "expired"
    assert archive.read_count < 50


@pytest.mark.parametrize("is_included", [False, True])
def test_key_that_was_open_during_prunes_has_an_outcome(is_included):
    archive = LocalArchive()
    for _ in range(2):
        archive.commit_rounds(20)
        archive.prune_rounds()
    archive.commit_rounds(1, *[create_manifest(0)] * is_included)
    archive.commit_rounds(30, owner=0)

    assert archive.find_outcome(0, 0) == (43 if is_included else "expired")


@pytest.mark.parametrize("later_update_count", [0, 30])
@pytest.mark.parametrize("is_progress_before_prune", [False, True])
def test_update_that_a_pruned_round_included_is_not_reported_as_expired(
    later_update_count, is_progress_before_prune
):
    archive = LocalArchive()
    archive.commit_rounds(1, create_manifest(0))
    archive.commit_rounds(10)
    archive.commit_rounds(later_update_count * is_progress_before_prune, owner=0)
    archive.prune_rounds()
    archive.commit_rounds(later_update_count, owner=0)

    with pytest.raises(PrunedError):
        archive.find_outcome(0, 0)


@pytest.mark.parametrize("later_round_count", [0, 40])
@pytest.mark.parametrize("update_count", range(22, 30))
@pytest.mark.parametrize("history", ["complete", "pruned", "late updates", "pruned replacement"])
def test_reason_is_the_first_event_that_closed_the_key(history, update_count, later_round_count):
    archive = LocalArchive()
    archive.commit_rounds(1)
    if history == "late updates":
        archive.commit_rounds(40)
        archive.commit_rounds(1, *(create_manifest(0, base_round=item + 1) for item in range(update_count)))
    else:
        archive.commit_rounds(10, owner=0)
        if history == "pruned":
            archive.prune_rounds()
        archive.commit_rounds(update_count - 10, owner=0)
    was_open = archive.ledger.settled.is_open((0, 0))
    archive.replace_model()
    if history == "pruned replacement" and update_count < 24:
        archive.commit_rounds(5)
        archive.prune_rounds()
    archive.commit_rounds(later_round_count, owner=0)

    assert was_open == (update_count < (24 if history == "late updates" else 26))
    assert archive.find_outcome(0, 0) == ("model_replaced" if was_open else "expired")
