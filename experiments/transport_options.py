"""Times the alternatives to the TLS transport that journal/transport.md compares. Prints one line each.

Usage: python experiments/transport_options.py handshake|stream
"""

import asyncio
import multiprocessing
import resource
import socket
import ssl
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
import psutil
import uvloop
from cryptography import x509
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import ec, ed25519, rsa

from hubfleet.provisioning import credentials
from hubfleet.transport import framing
from hubfleet.transport.keyring import Identity
from hubfleet.transport.tls import _configure_socket
from hubfleet.transport.tls_connection import TLS_RECORD_BYTES, TlsConnection
from hubfleet.transport.tls_identity import create_context

KEY_FACTORIES = {
    "p256": lambda: ec.generate_private_key(ec.SECP256R1()),
    "ed25519": ed25519.Ed25519PrivateKey.generate,
    "rsa2048": lambda: rsa.generate_private_key(65537, 2048),
}
CONNECTION_COUNT = 40


def create_contexts(key_type, is_self_signed=False):
    """Return (client, server). A self-signed certificate gives the cost of a chain without the CA."""
    authority_key = KEY_FACTORIES[key_type]()
    algorithm = None if key_type == "ed25519" else hashes.SHA256()
    name = x509.Name.from_rfc4514_string("CN=authority")
    builder = credentials._start_certificate(name, name, authority_key.public_key(), True)
    authority = builder.sign(authority_key, algorithm)
    key = KEY_FACTORIES[key_type]()
    builder = credentials._start_certificate(
        x509.Name.from_rfc4514_string("CN=peer-1"), name, key.public_key(), False
    )
    leaf = credentials.Credentials(builder.sign(authority_key, algorithm), key)
    root = credentials.Credentials(authority, authority_key)
    leaf = root if is_self_signed else leaf
    with tempfile.TemporaryDirectory() as directory:
        paths = [Path(directory, name) for name in ("ca", "certificate", "key")]
        contents = (root.encode_certificate(), leaf.encode_certificate(), leaf.encode_key())
        for path, content in zip(paths, contents, strict=True):
            path.write_bytes(content)
        return create_context(*paths, is_server=False), create_context(*paths, is_server=True)


def time_handshakes(client_context, server_context, count=10):
    start = time.process_time()
    for _ in range(count):
        upstream, downstream = ssl.MemoryBIO(), ssl.MemoryBIO()
        client = client_context.wrap_bio(downstream, upstream)
        server = server_context.wrap_bio(upstream, downstream, server_side=True)
        for step in (client.do_handshake, server.do_handshake) * 2 + (client.read,):
            try:  # noqa: SIM105
                step()
            except ssl.SSLWantReadError:
                pass
        assert server.getpeercert()
    return (time.process_time() - start) / count * 1e3


def compare_handshakes():
    options = {key_type: create_contexts(key_type) for key_type in KEY_FACTORIES}
    options["p256, 2 tickets"] = create_contexts("p256")
    options["p256, 2 tickets"][1].num_tickets = 2
    options["p256, self-signed"] = create_contexts("p256", is_self_signed=True)
    runs = [[time_handshakes(*contexts) for contexts in options.values()] for _ in range(40)]
    for name, column in zip(options, np.transpose(runs), strict=True):
        print(f"{name:20} min, median, max in ms:", np.percentile(column, [0, 50, 100]).round(2))


class ProtocolConnection(asyncio.BufferedProtocol):
    """uvloop's own TLS transport, with a shared receive buffer and direct reads into payloads."""

    receive_buffer = memoryview(bytearray(2**16))

    def __init__(self, handler):
        self.decoder = framing.FrameDecoder(
            lambda header, payload: handler.on_frame(self, header, payload), lambda greeting: None
        )
        self.window = None

    def connection_made(self, transport):
        self.transport = transport
        transport.write(framing.encode_preamble())

    def send(self, header, payload=b""):
        self.transport.writelines([framing.encode_prefix(len(header), len(payload)) + header, payload])

    def get_buffer(self, size_hint):
        self.window = self.decoder.get_window()
        return self.window or self.receive_buffer

    def buffer_updated(self, size):
        window, self.window = self.window, None
        if window:
            self.decoder.advance(size)
        else:
            self.decoder.feed(self.receive_buffer[:size])


class CorkedConnection(TlsConnection):
    """Merges the records of a payload into large TCP segments."""

    def _write_records(self):
        is_bulk = self._queued_bytes > TLS_RECORD_BYTES
        if is_bulk:
            self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, 1)
        super()._write_records()
        if is_bulk and not self._is_closed:
            self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, 0)


class QueueHandler:
    def __init__(self, is_server, retained_count):
        self.is_server, self.replies = is_server, asyncio.Queue()
        self.retained, self.retained_count = [], retained_count

    def on_frame(self, connection, header, payload):
        if not self.is_server:
            self.replies.put_nowait(None)
            return
        self.retained.append(payload)
        if len(self.retained) >= self.retained_count:
            self.retained.clear()
        connection.send(b"a" * 50)

    def on_close(self, connection):
        pass


async def open_connection(option, tcp_socket, context, handler):
    loop = asyncio.get_running_loop()
    if option == "uvloop protocol":
        _configure_socket(tcp_socket)
        if handler.is_server:
            pending = loop.connect_accepted_socket(
                lambda: ProtocolConnection(handler), tcp_socket, ssl=context
            )
        else:
            pending = loop.create_connection(
                lambda: ProtocolConnection(handler), sock=tcp_socket, ssl=context, server_hostname=""
            )
        return (await pending)[1]
    tls_socket = context.wrap_socket(tcp_socket, server_side=handler.is_server)
    _configure_socket(tls_socket)
    if option == "SSLSocket, numpy.empty":
        framing.bytearray = lambda size: np.empty(size, np.uint8).data
        framing._take_ownership = lambda field: field if len(field) > TLS_RECORD_BYTES else bytes(field)
    connection_class = CorkedConnection if option == "SSLSocket, TCP_CORK" else TlsConnection
    connection = connection_class(
        tls_socket, Identity(1, 0), handler, memoryview(bytearray(TLS_RECORD_BYTES)), id
    )
    connection.start()
    return connection


def get_usage():
    usage = resource.getrusage(resource.RUSAGE_SELF)
    return np.array([time.process_time(), usage.ru_minflt, psutil.Process().memory_info().rss])


async def run_end(option, sockets, context, is_server, payload_size, count, done, results):
    handler = QueueHandler(is_server, max(1, 2**22 // max(payload_size, 2**18)))
    payload = b"p" * payload_size
    initial = get_usage()
    connections = [await open_connection(option, item, context, handler) for item in sockets]
    start = get_usage()
    if is_server:
        await asyncio.to_thread(done.wait)
    else:
        for index in range(count):
            connections[index % len(connections)].send(b"h" * 50, payload)
            await handler.replies.get()
        done.set()
    end = get_usage()
    results.put(np.array([*(end - start)[:2], (end - initial)[2]]))


def measure_stream(option, contexts, payload_size, count):
    """Return CPU seconds, page faults and RSS growth, summed over two processes."""
    with socket.create_server(("127.0.0.1", 0)) as listener:
        pairs = [
            (socket.create_connection(listener.getsockname()), listener.accept()[0])
            for _ in range(CONNECTION_COUNT)
        ]
    done, results = multiprocessing.Event(), multiprocessing.SimpleQueue()
    processes = []
    for side in (0, 1):
        sockets = [pair[side] for pair in pairs]
        arguments = (option, sockets, contexts[side], bool(side), payload_size, count, done, results)
        processes.append(multiprocessing.Process(target=lambda a=arguments: uvloop.run(run_end(*a))))
        processes[-1].start()
    total = results.get() + results.get()
    for process in processes:
        process.join()
    return total


def compare_streams():
    contexts = create_contexts("p256")
    options = ("uvloop protocol", "SSLSocket", "SSLSocket, TCP_CORK", "SSLSocket, numpy.empty")
    # The units are microseconds per frame, then milliseconds per 4 MiB.
    for size, count, unit_count in ((0, 2000, 4), (2**18, 640, 40), (2**20, 160, 40)):
        runs = np.array([[measure_stream(name, contexts, size, count) for name in options] for _ in range(7)])
        for index, name in enumerate(options):
            seconds, faults, growth = runs[:, index].T
            print(
                f"{size:8} {name:24} min, median, max:",
                np.percentile(seconds / unit_count * 1e3, [0, 50, 100]).round(1),
                f"{np.median(faults) / unit_count:.0f} faults, {np.median(growth) / 1e6:.1f} MB",
            )


if __name__ == "__main__":
    {"handshake": compare_handshakes, "stream": compare_streams}[sys.argv[1]]()
