"""TlsNetwork on real loopback sockets."""

import asyncio
import fcntl
import os
import random
import socket
import ssl
import struct
import termios
import threading
import time

import pytest

from hubfleet.errors import ConfigurationError
from hubfleet.provisioning.credentials import CertificateAuthority
from hubfleet.transport import resolver, tls
from hubfleet.transport.framing import encode_preamble, encode_prefix
from hubfleet.transport.network import MAX_PAYLOAD_BYTES, WIRE_VERSION
from hubfleet.transport.tls import TlsNetwork
from hubfleet.transport.tls_connection import MAX_SEND_QUEUE_BYTES
from hubfleet.transport.tls_identity import create_context
from tests.unit.tls_support import Fleet, run_on_uvloop, wait_until


@pytest.fixture
def fleet(tmp_path):
    return Fleet(tmp_path)


def count_descriptors():
    return len(os.listdir("/proc/self/fd"))


@pytest.mark.parametrize("host", ["127.0.0.1", "localhost", "[::1]", "*"])
@run_on_uvloop
async def test_frames_sent_right_after_connect_arrive_and_are_answered(fleet, host):
    if host == "[::1]" and not socket.has_dualstack_ipv6():
        pytest.skip("this machine has no IPv6")
    client, server = await fleet.start_endpoint(), await fleet.start_endpoint(host)
    outbound = await client.network.connect(1, server.address.replace("*", "127.0.0.1"))
    outbound.send(b"request", b"payload")
    inbound, *frame = await server.frames.get()
    assert (inbound.peer_id, outbound.peer_id, frame) == (0, 1, [b"request", b"payload"])
    inbound.send(b"reply")
    assert await client.frames.get() == (outbound, b"reply", b"")


@pytest.mark.parametrize("method_name", ["connect", "probe_port"])
@run_on_uvloop
async def test_dial_before_listen_waits_for_it(fleet, method_name):
    """The API serves requests while the store opens, and some of them dial."""
    server, client = await fleet.start_endpoint(), fleet.create_endpoint(1)
    dial = asyncio.create_task(getattr(client.network, method_name)(server.peer_id, server.address))
    await asyncio.wait([dial], timeout=0.1)
    assert not dial.done()

    await client.network.listen(client)

    await dial


@run_on_uvloop
async def test_small_packets_apply_to_both_ends_of_one_connection(fleet):
    client, server = await fleet.start_endpoint(), await fleet.start_endpoint()
    for has_small_packets in (True, False):
        outbound = await client.network.connect(1, server.address, has_small_packets)
        outbound.send(b"request")
        inbound, *_ = await server.frames.get()
        for connection in (outbound, inbound):
            segment_size = connection._socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG)
            assert (segment_size <= 536) == has_small_packets


@run_on_uvloop
async def test_concurrent_connections_keep_order_and_content(fleet):
    server = await fleet.start_endpoint()
    generator = random.Random(1)
    sizes = [0, 1, 50, 16375, 16376, 16377, 16384, 16385, 300_000]
    expected = {}
    for connection in [await (await fleet.start_endpoint()).dial(server) for _ in range(3)]:
        frames = [tuple(generator.randbytes(generator.choice(sizes)) for _ in range(2)) for _ in range(60)]
        frames.append((b"largest", generator.randbytes(MAX_PAYLOAD_BYTES)))
        expected[len(expected) + 1] = frames
        for header, payload in frames:
            connection.send(header, memoryview(payload))
    received = {peer_id: [] for peer_id in expected}
    for _ in range(3 * 61):
        connection, header, payload = await server.frames.get()
        received[connection.peer_id].append((header, payload))
    assert received == expected


@pytest.mark.parametrize("host", ["127.0.0.1", "localhost"])
@run_on_uvloop
async def test_probes_leave_no_descriptor_and_do_not_count_as_failed_handshakes(fleet, host, caplog):
    client, server = await fleet.start_endpoint(), await fleet.start_endpoint(host)
    descriptor_count = count_descriptors()
    for _ in range(2 * tls.FAILED_HANDSHAKE_BURST_SIZE):
        await client.network.probe_port(1, server.address)
    await client.dial(server)

    await wait_until(lambda: count_descriptors() == descriptor_count + 2)
    assert "refused" not in caplog.text
    server.network.close()
    with pytest.raises(ConnectionRefusedError):
        await client.network.probe_port(1, server.address)


@run_on_uvloop
async def test_cancelled_probes_do_not_queue_lookups_at_a_stalled_resolver(fleet, monkeypatch):
    monkeypatch.setattr(resolver, "MAX_PROBE_LOOKUP_COUNT", 2)
    client = await fleet.start_endpoint()
    name_server = MockNameServer(monkeypatch)
    for index in range(10):
        with pytest.raises(TimeoutError):
            await asyncio.wait_for(client.network.probe_port(1, f"peer{index}.invalid:1"), 0.01)
    await wait_until(lambda: len(name_server.queries) >= 2)
    assert len(name_server.queries) == 2
    name_server.timed_out.set()
    with pytest.raises(socket.gaierror):
        await client.network.probe_port(1, "peer0.invalid:1")


class MockNameServer:
    """Replaces getaddrinfo. A lookup of a name outside addresses blocks until timed_out is set."""

    def __init__(self, monkeypatch):
        self.addresses, self.queries, self.timed_out = {}, [], threading.Event()
        self.error_code = socket.EAI_AGAIN
        self._getaddrinfo = socket.getaddrinfo
        monkeypatch.setattr(socket, "getaddrinfo", self.resolve_host)

    def resolve_host(self, host, port, flags=0, **options):
        if not flags & socket.AI_NUMERICHOST:
            self.queries.append((host, threading.current_thread()))
            if host not in self.addresses:
                self.timed_out.wait(120)
                raise socket.gaierror(self.error_code, "timeout")
            host = self.addresses[host]
        return self._getaddrinfo(host, port, flags=socket.AI_NUMERICHOST, **options)


@run_on_uvloop
async def test_stalled_lookups_delay_neither_another_name_nor_the_exit(fleet, monkeypatch):
    client, server = await fleet.start_endpoint(), await fleet.start_endpoint()
    name_server = MockNameServer(monkeypatch)
    name_server.addresses["live.invalid"] = "127.0.0.1"
    for index in range(24):
        with pytest.raises(TimeoutError):
            await asyncio.wait_for(client.network.connect(2, f"lost{index % 8}.invalid:1"), 0.01)

    await client.network.connect(1, f"live.invalid:{server.port}")

    await wait_until(lambda: len(name_server.queries) >= 9)
    assert [thread.daemon for _, thread in name_server.queries] == [True] * 9
    name_server.timed_out.set()


@run_on_uvloop
async def test_last_address_is_dialled_while_the_name_server_does_not_answer(fleet, monkeypatch):
    client, server = await fleet.start_endpoint(), await fleet.start_endpoint()
    name_server, address = MockNameServer(monkeypatch), f"live.invalid:{server.port}"
    name_server.addresses["live.invalid"] = "127.0.0.1"
    await client.network.connect(1, address)
    name_server.addresses.clear()
    await asyncio.wait_for(client.network.connect(1, address), 60)
    name_server.timed_out.set()
    await client.network.connect(1, address)
    assert len(client.network.list_connections()) == 3


@run_on_uvloop
async def test_last_address_survives_a_timeout_that_a_search_domain_reports_as_an_unknown_name(
    fleet, monkeypatch
):
    name_server, host_resolver = MockNameServer(monkeypatch), resolver.Resolver()
    name_server.addresses["live"] = "127.0.0.1"
    expected = await host_resolver.resolve_host("live", 1)
    name_server.addresses.clear()
    name_server.error_code = socket.EAI_NONAME
    name_server.timed_out.set()
    while len(name_server.queries) < 4:
        assert await host_resolver.resolve_host("live", 1) == expected


@pytest.mark.parametrize("is_cached", [False, True])
@run_on_uvloop
async def test_live_name_is_probed_while_the_lookups_of_a_lost_site_stall(fleet, monkeypatch, is_cached):
    client, server = await fleet.start_endpoint(), await fleet.start_endpoint()
    name_server, address = MockNameServer(monkeypatch), f"live.invalid:{server.port}"
    name_server.addresses["live.invalid"] = "127.0.0.1"
    if is_cached:
        await client.network.probe_port(1, address)
    lost_count = 2 * resolver.MAX_PROBE_LOOKUP_COUNT if is_cached else 96
    probes = [client.network.probe_port(2, f"lost{index}.invalid:1") for index in range(lost_count)]
    lost_probes = asyncio.gather(*probes, return_exceptions=True)
    await asyncio.sleep(0)
    try:
        await client.network.probe_port(1, address)
    finally:
        name_server.timed_out.set()
        await lost_probes


@run_on_uvloop
async def test_wrong_peer_id_is_refused(fleet):
    client, server = await fleet.start_endpoint(), await fleet.start_endpoint()
    with pytest.raises(OSError, match="certificate of peer 1, not 7"):
        await client.network.connect(7, server.address)
    assert client.closed.empty()


@run_on_uvloop
async def test_peer_of_another_fleet_is_refused_in_both_directions(fleet, caplog):
    member = await fleet.start_endpoint()
    stranger = await fleet.start_endpoint(issuer=CertificateAuthority.create(b"fleet"))
    connection = await stranger.dial(member)  # TLS 1.3 verifies the client after its handshake ends.
    connection.send(b"request")
    assert await stranger.closed.get() is connection
    assert "refused 127.0.0.1" in caplog.text
    with pytest.raises(ssl.SSLCertVerificationError):
        await member.dial(stranger)
    assert member.frames.empty() and member.closed.empty()


@pytest.mark.parametrize("defect", ["no certificate", "TLS 1.2"])
@run_on_uvloop
async def test_client_without_mutual_tls_13_reads_nothing(fleet, defect):
    server = await fleet.start_endpoint()
    context = ssl.create_default_context(cafile=server.paths[0])
    context.check_hostname = False
    context.verify_flags = ssl.VERIFY_DEFAULT
    if defect == "TLS 1.2":
        context.maximum_version = ssl.TLSVersion.TLSv1_2
        context.load_cert_chain(*server.paths[1:])

    def read_preamble():
        with context.wrap_socket(socket.create_connection(("127.0.0.1", server.port), timeout=30)) as client:
            return client.recv(100)

    with pytest.raises(ssl.SSLError, match="alert"):
        await asyncio.to_thread(read_preamble)
    assert server.closed.empty()


@pytest.mark.parametrize(
    ("stream", "expected_log"),
    [
        (
            encode_preamble(2) + encode_prefix(0, 0),  # Release 0.2.4.
            f"version 2 and this peer uses wire version {WIRE_VERSION}",
        ),
        (encode_preamble() + struct.pack("<II", 0, 2**31), "exceeds the limit"),
        (encode_preamble() + encode_prefix(5, 0) + b"raise" + encode_prefix(0, 0), "handler bug"),
    ],
    ids=["version", "size", "handler"],
)
@run_on_uvloop
async def test_bad_stream_closes_the_connection_and_logs_the_cause(fleet, caplog, stream, expected_log):
    client, server = await fleet.start_endpoint(), await fleet.start_endpoint()
    with await asyncio.to_thread(client.dial_blocking, server) as tls_socket:
        tls_socket.sendall(stream)
        await server.closed.get()
        assert tls_socket.recv(100) == encode_preamble()
    assert expected_log in caplog.text and "peer 0" in caplog.text
    assert server.frames.empty()


@run_on_uvloop
async def test_other_wire_version_is_logged_once_and_listed_until_it_expires(fleet, caplog, monkeypatch):
    client, server = await fleet.start_endpoint(), await fleet.start_endpoint()
    monkeypatch.setattr("hubfleet.transport.tls._WARNING_INTERVAL_SECONDS", 3600.0)
    for _ in range(5):
        with await asyncio.to_thread(client.dial_blocking, server) as tls_socket:
            tls_socket.sendall(encode_preamble(7))
            await server.closed.get()
    assert sum(item.levelname == "WARNING" and "version 7" in item.message for item in caplog.records) == 1
    assert server.network.get_other_versions() == {client.peer_id: 7}
    monkeypatch.setattr("hubfleet.transport.tls._OTHER_VERSION_SECONDS", 0.0)
    assert server.network.get_other_versions() == {}


@run_on_uvloop
async def test_reset_behind_unread_frames_is_reported(fleet):
    client, server = await fleet.start_endpoint(), await fleet.start_endpoint()
    with await asyncio.to_thread(client.dial_blocking, server) as tls_socket:
        await asyncio.to_thread(tls_socket.recv, 100)
        tls_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        tls_socket.sendall(encode_preamble())
        for _ in range(200):  # More records than one callback reads.
            tls_socket.sendall(encode_prefix(1, 0) + b"x")
        # Blocks the event loop on purpose, until the receiver's kernel has acknowledged every frame.
        while struct.unpack("i", fcntl.ioctl(tls_socket, termios.TIOCOUTQ, bytes(4)))[0]:
            time.sleep(0.005)
        tls_socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    await server.closed.get()
    assert server.frames.qsize() == 200


@run_on_uvloop
async def test_drain_waits_for_the_receiver_and_overflow_closes(fleet, caplog):
    client, server = await fleet.start_endpoint(), await fleet.start_endpoint()
    payload = bytes(MAX_PAYLOAD_BYTES)
    with await asyncio.to_thread(client.dial_blocking, server) as tls_socket:
        tls_socket.sendall(encode_preamble() + encode_prefix(0, 0))
        connection, _, _ = await server.frames.get()
        connection.send(b"", payload[: 2**20])  # Fits a default send buffer, but not TCP_NOTSENT_LOWAT.
        drain = asyncio.create_task(connection.drain())
        assert not (await asyncio.wait([drain], timeout=0.2))[0]
        with tls_socket.makefile("rb") as reader:
            await asyncio.to_thread(reader.read, 16 + 2**20)
        await drain

        for _ in range(MAX_SEND_QUEUE_BYTES // len(payload) - 1):
            connection.send(b"", payload)
        drain = asyncio.create_task(connection.drain())
        await asyncio.sleep(0)
        assert server.closed.empty() and not drain.done()
        for _ in range(5):
            connection.send(b"", payload)
        await drain
        assert await server.closed.get() is connection
    assert "send queue exceeds" in caplog.text


@run_on_uvloop
async def test_close_is_reported_once_and_never_synchronously(fleet, caplog):
    client, server = await fleet.start_endpoint(), await fleet.start_endpoint()
    connection = await client.dial(server)
    connection.send(b"request")
    await server.frames.get()
    connection.close()
    connection.close()
    connection.send(b"ignored")
    assert client.closed.empty()
    await connection.drain()
    await server.closed.get()
    assert client.closed.qsize() == 1 and server.frames.empty()
    assert not caplog.records


@run_on_uvloop
async def test_oversized_send_closes_without_raising(fleet):
    connection = await (await fleet.start_endpoint()).dial(await fleet.start_endpoint())
    connection.send(b"", bytes(MAX_PAYLOAD_BYTES + 1))
    assert await fleet.endpoints[0].closed.get() is connection


@run_on_uvloop
async def test_inbound_limit_is_enforced_and_released(fleet):
    client, server = await fleet.start_endpoint(), await fleet.start_endpoint(max_inbound_connections=1)
    first = await client.dial(server)
    first.send(b"request")
    await server.frames.get()
    with pytest.raises(OSError):
        await client.dial(server)
    first.close()
    await server.closed.get()
    assert (await client.dial(server)).peer_id == 1


@run_on_uvloop
async def test_silent_clients_cannot_keep_a_member_out(fleet):
    client, server = await fleet.start_endpoint(), await fleet.start_endpoint(max_inbound_connections=3)
    streams = [await asyncio.open_connection("127.0.0.1", server.port) for _ in range(10)]
    (await client.dial(server)).send(b"request")
    assert (await server.frames.get())[1] == b"request"
    for reader, _ in streams[:8]:
        assert await reader.read() == b""
    assert not any(reader.at_eof() for reader, _ in streams[8:])
    for _, writer in streams:
        writer.close()


@run_on_uvloop
async def test_failed_handshakes_are_limited_for_each_host(fleet, monkeypatch):
    monkeypatch.setattr(tls, "FAILED_HANDSHAKES_PER_SECOND", 0.001)
    monkeypatch.setattr(tls, "FAILED_HANDSHAKE_BURST_SIZE", 3)
    client, server = await fleet.start_endpoint(), await fleet.start_endpoint()
    context = create_context(*client.paths, is_server=False)

    async def connect_from(host, **options):
        return await asyncio.open_connection("127.0.0.1", server.port, local_addr=(host, 0), **options)

    for _ in range(5):  # Successful handshakes do not count.
        (await connect_from("127.0.0.2", ssl=context))[1].close()
    for _ in range(3):
        reader, writer = await connect_from("127.0.0.2")
        writer.write(b"GET /")
        await reader.read()
        writer.close()
    with pytest.raises(ConnectionError):
        await connect_from("127.0.0.2", ssl=context)
    assert (await client.dial(server)).peer_id == 1


@run_on_uvloop
async def test_silent_client_is_disconnected_after_the_handshake_timeout(fleet, caplog):
    server = await fleet.start_endpoint(handshake_timeout=0.05)
    reader, writer = await asyncio.open_connection("127.0.0.1", server.port)
    assert await reader.read() == b""
    writer.close()
    assert "handshake took over 0.05 s" in caplog.text


@run_on_uvloop
async def test_cancelled_and_refused_connects_leak_no_descriptors(fleet):
    client, server = await fleet.start_endpoint(), await fleet.start_endpoint()
    descriptor_count = count_descriptors()
    for step_count in range(25):
        task = asyncio.create_task(client.dial(server))
        for _ in range(step_count):
            await asyncio.sleep(0)
        task.cancel()
        (result,) = await asyncio.gather(task, return_exceptions=True)
        if not isinstance(result, asyncio.CancelledError):
            result.close()
    server.network.close()
    with pytest.raises(ConnectionRefusedError):
        await client.dial(server)
    with pytest.raises(OSError, match="not HOST:PORT"):
        await client.network.connect(1, "no-port")
    await wait_until(lambda: count_descriptors() < descriptor_count)


@run_on_uvloop
async def test_port_is_exclusive_but_reusable_after_close(fleet):
    client, server = await fleet.start_endpoint(), await fleet.start_endpoint()
    (await client.dial(server)).send(b"request")
    await server.frames.get()
    with pytest.raises(ConfigurationError, match=f"cannot listen on {server.address}"):
        await TlsNetwork(server.address, *server.paths).listen(server)
    server.network.close()
    await client.closed.get()
    server.network = TlsNetwork(server.address, *server.paths)
    await server.network.listen(server)
    assert (await client.dial(server)).peer_id == 1


def test_missing_credentials_name_the_file(tmp_path):
    with pytest.raises(ConfigurationError, match=r"ca\.crt"):
        TlsNetwork("127.0.0.1:1", tmp_path / "ca.crt", tmp_path / "peer.crt", tmp_path / "peer.key")


@run_on_uvloop
async def test_idle_connection_reports_progress_again_in_both_directions(fleet):
    client, server = await fleet.start_endpoint(), await fleet.start_endpoint()
    with await asyncio.to_thread(client.dial_blocking, server) as tls_socket:
        tls_socket.sendall(encode_preamble() + encode_prefix(0, 0))
        connection, _, _ = await server.frames.get()

        def is_idle():
            return not connection.poll_frame_progress() and not connection._may_have_unacknowledged

        await wait_until(is_idle)
        tls_socket.sendall(encode_prefix(0, 2) + b"x")
        await wait_until(connection.poll_frame_progress)
        assert not connection.poll_frame_progress()
        tls_socket.sendall(b"y")
        await server.frames.get()

        await wait_until(is_idle)
        connection.send(b"", bytes(MAX_PAYLOAD_BYTES))  # The receiver reads nothing, so most stays unsent.
        await wait_until(connection.poll_frame_progress)
