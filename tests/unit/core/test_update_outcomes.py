"""The traffic and the memory of an expired update's state, with 4,000 updates in each of 288 records."""

import asyncio
import tracemalloc
from types import SimpleNamespace

import msgspec

from hubfleet.ledger.record import Batch, EncodedRecord, ModelManifest, Record, Update
from hubfleet.ledger.roster import Roster, Settings
from hubfleet.peer.update_outcomes import UpdateOutcomes, build_key_index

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

    async def query_record_holder(self, round_number, request, response_type):
        data = msgspec.msgpack.encode({round_number - 1: self._bitmap})
        self.received_bytes += len(data)
        return msgspec.msgpack.decode(data, type=response_type)


def test_window_costs_less_than_two_records_and_is_fetched_once():
    async def read_no_commit(round_number):
        return None

    history = RemoteHistory()
    ledger = SimpleNamespace(round=1000, roster=Roster((), Settings()))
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
