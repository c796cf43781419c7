"""Many inbound handshakes at once are computed outside the event loop."""

import asyncio
import ssl
import threading

import pytest

from hubfleet.transport import tls
from tests.unit.tls_support import Fleet, run_on_uvloop, wait_until


@pytest.mark.parametrize(("idle_count", "uses_threads"), [(0, False), (20, True)])
def test_threads_compute_handshakes_only_while_many_are_in_progress(
    tmp_path, monkeypatch, idle_count, uses_threads
):
    threads, do_handshake = set(), ssl.SSLSocket.do_handshake

    def record_thread(tls_socket):
        do_handshake(tls_socket)
        threads.update([threading.current_thread()] if tls_socket.server_side else [])

    monkeypatch.setattr(ssl.SSLSocket, "do_handshake", record_thread)

    @run_on_uvloop
    async def dial_server(fleet):
        client, server = await fleet.start_endpoint(), await fleet.start_endpoint()
        writers = [(await asyncio.open_connection("127.0.0.1", server.port))[1] for _ in range(idle_count)]
        await wait_until(lambda: len(server.network._handshakes) == idle_count)
        (await client.dial(server)).send(b"header", b"payload")
        connection, header, payload = await server.frames.get()
        for writer in writers:
            writer.close()

        assert (connection.peer_id, header, bytes(payload)) == (client.peer_id, b"header", b"payload")
        assert [thread is not threading.current_thread() for thread in threads] == [uses_threads]

    dial_server(Fleet(tmp_path))


def test_cancelled_handshake_keeps_its_descriptor_until_the_thread_returns(tmp_path, monkeypatch):
    started, released, descriptors = threading.Event(), threading.Event(), []
    wait_for_futures = tls.concurrent.futures.wait

    def block_handshake(tls_socket):
        started.set()
        released.wait(60)
        descriptors.append(tls_socket.fileno())

    def release_and_wait(futures):
        released.set()
        wait_for_futures(futures)

    monkeypatch.setattr(tls, "_MAX_INLINE_HANDSHAKE_COUNT", 0)
    monkeypatch.setattr(ssl.SSLSocket, "do_handshake", block_handshake)
    monkeypatch.setattr(tls.concurrent.futures, "wait", release_and_wait)

    @run_on_uvloop
    async def close_server(fleet):
        server = await fleet.start_endpoint()
        reader, writer = await asyncio.open_connection("127.0.0.1", server.port)
        await wait_until(started.is_set)
        server.network.close()

        assert await reader.read() == b""
        assert len(descriptors) == 1 and descriptors[0] >= 0
        writer.close()

    close_server(Fleet(tmp_path))
