"""Slow transfers through a single slot finish, and hold no model without it. The peer is a mock."""

import asyncio
import contextlib
import itertools
import socket
import weakref
from unittest import mock

import numpy as np
import pytest
import uvloop
from prometheus_client import CollectorRegistry

from hubfleet.api.routes.core import Routes
from hubfleet.api.server import serve_api
from hubfleet.errors import PrunedError

MODEL = np.random.default_rng(0).bytes(16 * 2**20)
AUTHORIZATION = b"HTTP/1.0\r\nAuthorization: Bearer token\r\n"


@pytest.fixture(autouse=True)
def shorten_preemption(monkeypatch):
    monkeypatch.setattr("hubfleet.api.routes.slots.PREEMPTION_SECONDS", 0.02)


@contextlib.asynccontextmanager
async def serve_mock_peer(is_on_disk=True):
    """Yield the peer, its port, and for each read of the model, how many earlier ones were still in memory."""
    references, live_counts = [], []

    async def get_model(round_number):
        live_counts.append(sum(reference() is not None for reference in references))
        model = np.frombuffer(MODEL, np.uint8)
        references.append(weakref.ref(model))
        return model

    peer = mock.MagicMock(get_model=get_model, submit_update=mock.AsyncMock(return_value="id"))
    peer.has_model.return_value, peer.get_config.return_value = is_on_disk, {}
    peer.find_record_hash.return_value = peer.find_replaced_layout.return_value = None
    peer.layout.vector_size = len(MODEL)
    routes = Routes(peer, CollectorRegistry(), max_transfer_count=1).list_definitions()
    async with serve_api(routes, "token", "127.0.0.1", 0) as port, asyncio.timeout(240):
        yield peer, port, live_counts


async def start_download(port):
    """Return the connection once the response has begun."""
    loop, connection = asyncio.get_running_loop(), socket.socket()
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 65536)
    connection.setblocking(False)
    await loop.sock_connect(connection, ("127.0.0.1", port))
    await loop.sock_sendall(connection, b"GET /v1/rounds/1/model " + AUTHORIZATION + b"\r\n")
    assert await loop.sock_recv(connection, 1) == b"H"
    return connection


async def read_body(connection):
    response = bytearray()
    with connection, contextlib.suppress(ConnectionResetError):
        while chunk := await asyncio.get_running_loop().sock_recv(connection, 65536):
            response += chunk
    return response.partition(b"\r\n\r\n")[2]


@pytest.mark.parametrize("is_on_disk", [True, False])
def test_preempted_downloads_continue_and_hold_one_model_at_a_time(is_on_disk):
    async def run_script():
        async with serve_mock_peer(is_on_disk) as (_, port, live_counts):
            connections = [await start_download(port) for _ in range(3)]  # Each preempts the previous one.
            bodies = await asyncio.gather(*map(read_body, connections))
        assert [body == MODEL for body in bodies] == [True] * 3
        assert len(live_counts) >= 5 and not any(live_counts)

    uvloop.run(run_script())


def test_download_does_not_continue_on_another_timeline():
    async def run_script():
        async with serve_mock_peer() as (peer, port, _):
            first, second = await start_download(port), await start_download(port)
            peer.components.context.ledger.timeline_id = b"recovered"
            second.close()
            assert len(await read_body(first)) < len(MODEL)

    uvloop.run(run_script())


def test_uploads_that_outlast_the_queue_timeout_finish(monkeypatch):
    monkeypatch.setattr("hubfleet.api.routes.slots.QUEUE_TIMEOUT_SECONDS", 0.1)

    async def upload_slowly(port, base_round):
        reader, writer = await asyncio.open_connection("127.0.0.1", port)
        target = f"POST /v1/updates?base_round={base_round}&sample_count=1 ".encode()
        writer.write(target + AUTHORIZATION + b"Content-Length: 65556\r\n\r\n" + bytes(65536))
        response = asyncio.create_task(reader.readline())
        for _ in range(20):
            if not (await asyncio.wait([response], timeout=0.05))[0]:
                writer.write(b"x")
        with contextlib.closing(writer), contextlib.suppress(ConnectionError):
            return b" 202 " in await response

    async def count_attempts(port, base_round):
        for attempt_count in itertools.count(1):
            if await upload_slowly(port, base_round):
                return attempt_count
            await asyncio.sleep(0.2)

    async def run_script():
        async with serve_mock_peer() as (_, port, _):
            return await asyncio.gather(count_attempts(port, 0), count_attempts(port, 1))

    assert sum(uvloop.run(run_script())) > 2


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="a download holds no model between its turns")
def test_preempted_download_finishes_although_its_round_expires():
    async def run_script():
        async with serve_mock_peer() as (peer, port, _):
            connections = [await start_download(port) for _ in range(2)]
            peer.get_model = mock.AsyncMock(side_effect=PrunedError("round 1 has expired"))
            bodies = await asyncio.gather(*map(read_body, connections))
        assert [body == MODEL for body in bodies] == [True] * 2

    uvloop.run(run_script())
