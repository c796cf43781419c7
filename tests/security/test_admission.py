"""Whom a messenger serves, directly and by forwarding, on real TLS connections."""

import asyncio
from unittest import mock

import msgspec
import pytest

from hubfleet.runtime.tasks import TaskOwner
from hubfleet.transport import admission
from hubfleet.transport.admission import MAX_CONNECTIONS_PER_PEER, Access
from hubfleet.transport.channel import BusyError, Channel, Message, RefusedError
from hubfleet.transport.credentials import CertificateKeyring
from hubfleet.transport.forwarding import Forward, ForwardReply, ForwardSigner
from hubfleet.transport.messenger import Messenger
from tests.unit.tls_support import Fleet, PermissiveDirectory, run_on_uvloop, wait_until


class Echo(Message, frozen=True):
    text: str = "hello"


class Note(Message, frozen=True):
    pass


class Node(PermissiveDirectory):
    """A messenger whose roster is accepted_generations. Ids from id_count on are unknown to it."""

    def __init__(self, fleet, peer_id, key_generation):
        self.endpoint = endpoint = fleet.create_endpoint(peer_id, key_generation)
        self.accepted_generations, self.id_count = {0: 0, 1: 0, 2: 0}, 3
        self.senders, self.notes = [], []
        keyring = CertificateKeyring(fleet.authority.certificate, endpoint.credentials)
        self.signer = ForwardSigner(peer_id, keyring, self.get_access)
        self.messenger = Messenger(peer_id, endpoint.network, TaskOwner(), self, 30.0, keyring)
        self.admission = self.messenger.admission
        self.messenger.serve(Echo, self.serve_echo)
        self.messenger.subscribe(Note, lambda channel, _: self.notes.append(channel.peer_id))
        endpoint.network.on_accept = self.messenger.get_channel
        self._fleet = fleet

    def get_address(self, peer_id):
        addresses = {endpoint.peer_id: endpoint.address for endpoint in self._fleet.endpoints}
        return addresses[peer_id] if peer_id in self.accepted_generations else None

    def get_access(self, peer_id, key_generation, is_provisional=False):
        if peer_id >= self.id_count:
            return Access.UNKNOWN
        is_accepted = key_generation >= self.accepted_generations.get(peer_id, float("inf"))
        return Access.MEMBER if is_accepted else Access.DENIED

    async def serve_echo(self, sender, request, payload):
        self.senders.append(sender)
        return request.text, payload

    async def call(self, peer_id, **options):
        return await self.messenger.call(peer_id, Echo(), str, b"data", **options)


@pytest.fixture
def fleet(tmp_path):
    return Fleet(tmp_path)


async def start_nodes(fleet, key_generations=(0, 0, 0)):
    nodes = [Node(fleet, *item) for item in enumerate(key_generations)]
    for node in nodes:
        await node.endpoint.network.listen(node.messenger)
    return nodes


def cut_direct_path(origin, target_id, next_hop):
    network, connect = origin.endpoint.network, origin.endpoint.network.connect

    async def connect_except_target(peer_id, *arguments):
        if peer_id == target_id:
            raise ConnectionRefusedError
        return await connect(peer_id, *arguments)

    network.connect = connect_except_target
    origin.messenger.find_next_hop = lambda target: next_hop


def lock_out(node, peer_id, cause):
    if cause == "removed":
        del node.accepted_generations[peer_id]
    else:
        node.accepted_generations[peer_id] = 1
    node.admission.close_unauthorized()


@pytest.mark.parametrize("cause", ["removed", "superseded"])
@run_on_uvloop
async def test_lock_out_closes_every_open_connection_and_refuses_new_ones(fleet, cause):
    server, client, other = await start_nodes(fleet)
    assert await client.call(0) == await other.call(0) == ("hello", b"data")
    await client.messenger.open_channel(0)  # Never sends a frame.
    await server.messenger.open_channel(1)
    await wait_until(lambda: len(server.endpoint.network.list_connections()) == 4)

    lock_out(server, 1, cause)
    assert [connection.peer_id for connection in server.endpoint.network.list_connections()] == [2]
    await wait_until(lambda: client.admission.denial_reason)
    assert cause in client.admission.denial_reason
    with pytest.raises(OSError):
        await client.call(0)
    with pytest.raises(ConnectionError):
        await server.call(1)
    await other.call(0)
    assert (server.senders, client.senders) == ([1, 2, 2], [])


@run_on_uvloop
async def test_removed_peer_receives_a_large_proof_and_nothing_else(fleet):
    server, client, _ = await start_nodes(fleet)
    proof, received = bytes(admission.MAX_PROOF_BYTES), []
    server.get_removal_proof = lambda peer_id: proof
    client.admission.denial_callbacks.append(lambda denied: received.append(denied.proof))
    lock_out(server, 1, "removed")
    with pytest.raises(ConnectionError):
        await client.call(0)
    assert (received, server.senders) == ([proof], [])


@run_on_uvloop
async def test_peer_with_an_old_roster_accepts_a_renewed_certificate(fleet):
    stale, renewed, _ = await start_nodes(fleet, (0, 5, 0))
    assert await renewed.call(0) == await stale.call(1) == ("hello", b"data")


@run_on_uvloop
async def test_denial_of_a_connection_from_before_a_renewal_is_not_reported(fleet):
    server, client, _ = await start_nodes(fleet)
    await client.call(0)
    client.admission.key_generation = 1
    lock_out(server, 1, "superseded")
    await wait_until(lambda: not client.endpoint.network.list_connections())
    assert client.admission.denial_reason is None


@run_on_uvloop
async def test_unknown_peer_is_served_nothing_but_can_be_asked(fleet):
    stale, _, _, newcomer = await start_nodes(fleet, (0, 0, 0, 0))
    answers, is_requested = [], asyncio.Event()

    async def ask_newcomer(channel):
        await is_requested.wait()
        answers.append(await channel.call(Echo("roster"), str, 30.0))

    stale.admission.on_unknown_peer = ask_newcomer
    channel = await newcomer.messenger.open_channel(0)
    channel.send(Note())
    request = asyncio.create_task(channel.call(Echo(), str, 30.0))
    await asyncio.sleep(0)
    is_requested.set()
    with pytest.raises(ConnectionError):
        await request
    assert (answers, stale.senders, stale.notes) == ([("roster", b"")], [], [])
    assert newcomer.admission.denial_reason is None


@run_on_uvloop
async def test_silent_unknown_peer_does_not_block_the_request_to_another(fleet):
    stale, _, _, silent, newcomer = await start_nodes(fleet, (0, 0, 0, 0, 0))
    asked_ids = []

    async def ask_peer(channel):
        asked_ids.append(channel.peer_id)
        if channel.peer_id == 3:
            await asyncio.Event().wait()

    stale.admission.on_unknown_peer = ask_peer
    await silent.messenger.open_channel(0)
    await wait_until(lambda: asked_ids)
    for node in (silent, newcomer):
        with pytest.raises(ConnectionError):
            await node.call(0)
    assert asked_ids == [3, 4]


@run_on_uvloop
async def test_forwarding_names_the_true_origin_until_it_is_locked_out(fleet):
    origin, _, target = await start_nodes(fleet)
    cut_direct_path(origin, 2, next_hop=1)
    assert await origin.call(2, may_forward=True) == ("hello", b"data")
    lock_out(target, 0, "removed")  # The peer in between still has the old roster.
    with pytest.raises(RefusedError, match="does not accept the certificate of peer 0"):
        await origin.call(2, may_forward=True)
    assert target.senders == [0]


@run_on_uvloop
async def test_every_hop_of_a_forwarded_request_applies_its_extra_timeout(fleet):
    origin, first_hop, _, target = nodes = await start_nodes(fleet, (0, 0, 0, 0))
    for node in nodes:
        node.accepted_generations[3], node.id_count = 0, 4
    cut_direct_path(origin, 3, next_hop=1)
    cut_direct_path(first_hop, 3, next_hop=2)
    with mock.patch.object(Channel, "call", autospec=True, side_effect=Channel.call) as call:
        await origin.call(3, may_forward=True, extra_timeout=7.0)
    timeouts = [item.args[3] for item in call.call_args_list]
    assert timeouts == [origin.messenger.request_timeout + 7.0] * 3
    assert target.senders == [0]


@run_on_uvloop
async def test_forwarded_request_takes_a_slot_of_its_service(fleet):
    origin, direct_client, target = await start_nodes(fleet)
    cut_direct_path(origin, 2, next_hop=1)
    is_started, may_finish = asyncio.Event(), asyncio.Event()

    async def serve_after_event(sender, request, payload):
        if sender == 0 and not is_started.is_set():
            is_started.set()
            await may_finish.wait()
        return "done", b""

    target.messenger.serve(Echo, serve_after_event, slot_count=1)
    first_call = asyncio.create_task(origin.call(2, may_forward=True))
    await is_started.wait()
    for client in (origin, direct_client):
        with pytest.raises(BusyError):
            await client.call(2, may_forward=True)
    may_finish.set()
    assert await first_call == await direct_client.call(2) == ("done", b"")


@pytest.mark.parametrize("forgery", ["origin", "request", "payload", "target"])
@run_on_uvloop
async def test_member_cannot_forward_under_the_name_of_another(fleet, forgery):
    victim, forger, target = await start_nodes(fleet)
    genuine, replace = victim.signer.sign_request(2, Echo(), b"data"), msgspec.structs.replace
    forward, payload = {
        "origin": (replace(forger.signer.sign_request(2, Echo(), b"data"), origin=0), b"data"),
        "request": (replace(genuine, request=msgspec.msgpack.encode(Echo("forged"))), b"data"),
        "payload": (genuine, b"forged"),
        "target": (replace(victim.signer.sign_request(1, Echo(), b"data"), target=2), b"data"),
    }[forgery]
    with pytest.raises(RefusedError, match="not signed by peer 0"):
        await forger.messenger.call(2, forward, ForwardReply, payload)
    assert target.senders == []
    await forger.messenger.call(2, genuine, ForwardReply, b"data")
    assert target.senders == [0]


@run_on_uvloop
async def test_peer_on_a_forwarding_cannot_answer_for_the_target(fleet):
    origin, forger, _ = await start_nodes(fleet)
    cut_direct_path(origin, 2, next_hop=1)

    async def answer_itself(sender, forward, payload):
        return forger.signer.sign_reply(forward, "forged", b""), b""

    forger.messenger.serve(Forward, answer_itself)
    with pytest.raises(RefusedError, match="not signed by peer 2"):
        await origin.call(2, may_forward=True)


@run_on_uvloop
async def test_connections_of_one_peer_are_limited_and_the_oldest_closes(fleet):
    server, client, other = await start_nodes(fleet)
    await other.call(0)
    channels = []
    for _ in range(MAX_CONNECTIONS_PER_PEER):
        channels.append(await client.messenger.open_channel(0))
        await channels[-1].call(Echo(), str, 30.0)
    client.admission.add_channel = client.admission.remove_channel = lambda channel: (
        None
    )  # Ignores the limit.
    oldest = channels[0]
    await (await client.messenger.open_channel(0)).call(Echo(), str, 30.0)
    await wait_until(lambda: not oldest.is_open)
    peer_ids = [connection.peer_id for connection in server.endpoint.network.list_connections()]
    assert (peer_ids.count(1), peer_ids.count(2)) == (MAX_CONNECTIONS_PER_PEER, 1)


@run_on_uvloop
async def test_message_rate_is_limited_for_each_peer(fleet, monkeypatch):
    monkeypatch.setattr(admission, "MESSAGES_PER_SECOND", 0.001)
    monkeypatch.setattr(admission, "MESSAGE_BURST_SIZE", 5)
    server, client, other = await start_nodes(fleet)
    for _ in range(5):
        await client.call(0)
    with pytest.raises(BusyError):
        await client.call(0)
    channel = await client.messenger.open_channel(0)  # A new connection brings no new allowance.
    channel.send(Note())
    await wait_until(lambda: not channel.is_open)
    await other.call(0)
    assert (server.senders, server.notes) == ([1] * 5 + [2], [])
    assert server.admission.rate_limited_message_count == 2
