"""The bounds on model-sized transfers, with a mock peer."""

import asyncio
import contextlib
import hashlib
import socket
import time
from unittest import mock

import pytest
import uvloop
from aiohttp import web
from aiohttp.test_utils import TestClient, TestServer
from prometheus_client import CollectorRegistry

from hubfleet import Client
from hubfleet.api.routes.core import Routes
from hubfleet.api.routes.slots import PREEMPTION_SECONDS, RequestSlots
from hubfleet.api.server import serve_api
from hubfleet.errors import UnavailableError

HELD_ROUND = 100


def test_stalled_fetches_are_limited_to_two_and_do_not_delay_a_held_model():
    async def run_script():
        fetched_rounds, is_link_free = [], asyncio.Event()

        async def get_model(round_number):
            if round_number != HELD_ROUND:
                fetched_rounds.append(round_number)
                await is_link_free.wait()
            return b"model"

        peer = mock.MagicMock(get_model=get_model, has_model=lambda number: number == HELD_ROUND)
        peer.find_record_hash.return_value = bytes(16)
        peer.get_config.return_value = {}
        application = web.Application()
        application.add_routes(Routes(peer, CollectorRegistry()).list_definitions())
        async with TestClient(TestServer(application)) as client, asyncio.timeout(20):
            fetches = asyncio.gather(*(client.get(f"/v1/rounds/{number}/model") for number in range(8)))
            while len(fetched_rounds) < 2:
                await asyncio.sleep(0.05)

            assert (await client.get(f"/v1/rounds/{HELD_ROUND}/model")).status == 200
            assert len(fetched_rounds) == 2

            is_link_free.set()
            assert [response.status for response in await fetches] == [200] * 8

    asyncio.run(run_script())


def test_fifth_upload_waits_until_one_of_four_is_acknowledged():
    async def run_script():
        base_rounds, is_acknowledged = [], asyncio.Event()

        async def submit_update(base_round, *arguments):
            base_rounds.append(base_round)
            await is_acknowledged.wait()
            return "id"

        peer = mock.MagicMock(submit_update=submit_update)
        peer.layout.vector_size = 100
        peer.find_replaced_layout.return_value = None
        application = web.Application()
        application.add_routes(Routes(peer, CollectorRegistry()).list_definitions())
        async with TestClient(TestServer(application)) as client, asyncio.timeout(20):
            targets = [f"/v1/updates?base_round={number}&sample_count=1" for number in range(5)]
            uploads = asyncio.gather(*(client.post(target, data=b"delta") for target in targets))
            while len(base_rounds) < 4:
                await asyncio.sleep(0.05)
            await asyncio.sleep(PREEMPTION_SECONDS + 0.5)  # Only a wait for the client is preempted.
            assert len(base_rounds) == 4

            is_acknowledged.set()
            assert [response.status for response in await uploads] == [202] * 5

    asyncio.run(run_script())


def test_two_slow_clients_of_one_slot_both_finish_beside_a_fast_one(monkeypatch):
    monkeypatch.setattr("hubfleet.api.routes.slots.PREEMPTION_SECONDS", 0.02)

    async def run_script():
        slots = RequestSlots(1)

        async def transfer_with_retries(seconds):
            retry_key = object()
            for _ in range(20):
                with contextlib.suppress(UnavailableError):
                    async with slots.acquire(mock.Mock(), retry_key) as slot:
                        return await slot.wait_for_client(asyncio.sleep(seconds, "done"))

        transfers = asyncio.gather(transfer_with_retries(0.5), transfer_with_retries(0.5))
        while not transfers.done():
            assert await transfer_with_retries(0.001) == "done"
        assert transfers.result() == ["done", "done"]

    asyncio.run(run_script())


def test_slow_client_of_one_slot_never_locks_out_a_fast_one(monkeypatch):
    monkeypatch.setattr("hubfleet.api.routes.slots.PREEMPTION_SECONDS", 0.02)
    monkeypatch.setattr("hubfleet.api.routes.slots.QUEUE_TIMEOUT_SECONDS", 5.0)

    async def run_script():
        slots = RequestSlots(1)

        async def transfer_model(seconds):
            async with slots.acquire(mock.Mock()) as slot:
                await slot.wait_for_client(asyncio.sleep(seconds))

        for _ in range(12):
            slow, fast = await asyncio.gather(transfer_model(10), transfer_model(0), return_exceptions=True)
            assert isinstance(slow, UnavailableError) and fast is None

    asyncio.run(run_script())


@pytest.mark.parametrize("is_stalled", [False, True])
def test_download_is_aborted_only_without_progress(monkeypatch, is_stalled):
    stall_seconds, model = 3.0, bytes(16 * 2**20)
    monkeypatch.setattr("hubfleet.api.output_watchdog.STALL_TIMEOUT_SECONDS", stall_seconds)

    def download_model(port):
        byte_count, end_time = 0, time.monotonic() + 3 * stall_seconds
        with socket.socket() as connection, contextlib.suppress(ConnectionResetError):
            connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
            connection.connect(("127.0.0.1", port))
            connection.sendall(b"GET /v1/rounds/1/model HTTP/1.0\r\nAuthorization: Bearer token\r\n\r\n")
            while chunk := connection.recv(8192):
                byte_count += len(chunk)
                if time.monotonic() < end_time:
                    time.sleep(3 * stall_seconds if is_stalled else 0.1)
        return byte_count

    async def run_script():
        peer = mock.MagicMock(get_model=mock.AsyncMock(return_value=model))
        peer.find_record_hash.return_value = bytes(16)
        peer.get_config.return_value = {}
        routes = Routes(peer, CollectorRegistry()).list_definitions()
        async with serve_api(routes, "token", "127.0.0.1", 0) as port:
            return await asyncio.to_thread(download_model, port)

    assert (uvloop.run(run_script()) < len(model)) == is_stalled


def test_two_slow_clients_finish_beside_three_long_transfers(monkeypatch):
    monkeypatch.setattr("hubfleet.api.routes.slots.PREEMPTION_SECONDS", 0.02)

    async def run_script():
        slots = RequestSlots(4)

        async def transfer_with_retries():
            retry_key = object()
            for _ in range(20):
                with contextlib.suppress(UnavailableError):
                    async with slots.acquire(mock.Mock(), retry_key) as slot:
                        return await slot.wait_for_client(asyncio.sleep(0.5, "done"))

        async with slots.acquire(mock.Mock()), slots.acquire(mock.Mock()), slots.acquire(mock.Mock()):
            return await asyncio.gather(transfer_with_retries(), transfer_with_retries())

    assert asyncio.run(run_script()) == ["done", "done"]


def test_model_file_downloads_although_its_config_exceeds_a_header():
    """The peers of store version 7 accepted any config from sign_change."""

    async def run_script():
        peer = mock.MagicMock(get_model=mock.AsyncMock(return_value=b"model"))
        peer.find_record_hash.return_value = bytes(16)
        peer.get_config.return_value = {"cameras": "x" * 70_000}
        application = web.Application()
        application.add_routes(Routes(peer, CollectorRegistry()).list_definitions())
        async with TestServer(application) as server:
            client, model_hash = Client(f"127.0.0.1:{server.port}"), hashlib.sha256(b"model").hexdigest()
            assert await asyncio.to_thread(client.get_model_file, 1, model_hash) == b"model"

    asyncio.run(run_script())
