"""Which requests a peer declines while its uplink is slow with earlier replies."""

import asyncio

import msgspec
import pytest

from hubfleet.runtime.tasks import TaskOwner
from hubfleet.transport import messenger as messenger_module
from hubfleet.transport.channel import Envelope, Kind, Message, encode_header
from hubfleet.transport.messenger import CONGESTED_REPLY_COUNT, Messenger
from simulator.keyring import SimulatedKeyring
from tests.unit.tls_support import PermissiveDirectory


class Read(Message, frozen=True):
    pass


class BlockedConnection:
    key_generation = 0
    is_provisional = False

    def __init__(self, peer_id, sent_kinds):
        self.peer_id = peer_id
        self.sent_kinds = sent_kinds

    def send(self, header, payload=b""):
        self.sent_kinds.append(msgspec.msgpack.decode(header, type=Envelope).kind)

    async def drain(self):
        await asyncio.Event().wait()


@pytest.mark.parametrize(
    ("sheds_load", "senders", "expected_kind"),
    [
        (True, (1, 1, 1, 1), Kind.REFUSAL),
        (True, (1, 2, 3, 4), Kind.REFUSAL),
        (True, (1, 1, 1, 2), Kind.RESPONSE),
        (False, (1, 1, 1, 1), Kind.RESPONSE),
        (True, (1, 2, 3, 100), Kind.RESPONSE),
        (True, (100, 101, 102, 103), Kind.REFUSAL),
    ],
)
def test_slow_replies_make_only_a_load_shedding_service_busy(monkeypatch, sheds_load, senders, expected_kind):
    """A hub that declined the coordinator's request for its sum made the round start again without end."""
    monkeypatch.setattr(messenger_module, "CONGESTION_SECONDS", -1.0)
    monkeypatch.setattr(PermissiveDirectory, "is_in_site", lambda directory, peer_id: peer_id >= 100)

    async def serve_read(sender, request, payload):
        return True, b"data"

    async def send_requests():
        messenger = Messenger(0, None, TaskOwner(), PermissiveDirectory("peer:1"), 5.0, SimulatedKeyring(0))
        sent_kinds = []
        connections = {sender: BlockedConnection(sender, sent_kinds) for sender in senders}
        messenger.serve(Read, serve_read, sheds_load=sheds_load)
        for request_id, sender in enumerate(senders):
            messenger.on_frame(connections[sender], encode_header(Kind.REQUEST, request_id, Read()), b"")
            await asyncio.sleep(0)
        return sent_kinds

    assert asyncio.run(send_requests()) == [Kind.RESPONSE] * CONGESTED_REPLY_COUNT + [expected_kind]


def test_replies_to_dead_peers_do_not_make_a_service_busy(monkeypatch):
    """A hub that had served three peers when they lost power refused its next shard to all others."""
    monkeypatch.setattr(messenger_module, "CONGESTION_SECONDS", -1.0)

    async def serve_read(sender, request, payload):
        return True, b"data"

    async def send_requests():
        messenger = Messenger(0, None, TaskOwner(), PermissiveDirectory("peer:1"), 5.0, SimulatedKeyring(0))
        sent_kinds = []
        messenger.serve(Read, serve_read, sheds_load=True)
        for sender in range(1, CONGESTED_REPLY_COUNT + 2):
            connection = BlockedConnection(sender, sent_kinds)
            messenger.on_frame(connection, encode_header(Kind.REQUEST, 1, Read()), b"")
            await asyncio.sleep(0)
            messenger.get_channel(connection).received_time -= messenger.request_timeout + 1
        return sent_kinds

    assert asyncio.run(send_requests()) == [Kind.RESPONSE] * (CONGESTED_REPLY_COUNT + 1)
