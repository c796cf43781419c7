"""Query strings, and the memory of failed requests."""

import asyncio
import contextlib
import gc
import weakref

import numpy as np
import pytest
from aiohttp import web

from hubfleet import Client
from hubfleet.api.schema import BadRequestError
from hubfleet.api.server import serve_api
from hubfleet.errors import InvalidUpdateError
from tests.api.support import create_delta, wait_for_unused_round
from tests.cluster.workload import wait_until


@pytest.mark.parametrize(
    "path",
    [
        "overlay",
        "rounds/0",
        "rounds/0/model",
        "rounds/0/holders",
        "updates",
        "expired-updates",
        "health",
        "ledger",
    ],
)
def test_unknown_parameter_is_refused(fleet, path):
    with pytest.raises(BadRequestError, match="unknown query parameter 'state'"):
        fleet.clients[0]._send_request("GET", f"/v1/{path}?state=rejected")


def test_longest_valid_metric_names_are_accepted(fleet):
    client = fleet.clients[0]
    metrics = {chr(0x20000 + index) * 64: -1.2345678901234567e-100 for index in range(64)}
    base_round = wait_for_unused_round(client)
    update_id = client.submit_update(
        create_delta(client, 0.25), base_round=base_round, sample_count=1, metrics=metrics
    )

    included_round = wait_until(lambda: client.get_update_status(update_id).round, "the update is included")
    assert client.get_round(included_round).metrics == metrics


def test_refused_request_releases_its_buffer_without_the_garbage_collector():
    references = []

    async def refuse_request(request):
        buffer = np.zeros(1)
        references.append(weakref.ref(buffer))
        future = asyncio.get_running_loop().create_future()
        future.set_exception(InvalidUpdateError("NaN"))
        await future

    async def run_scenario():
        async with serve_api([web.post("/v1/skips", refuse_request)], "token", "127.0.0.1", 0) as port:
            with pytest.raises(InvalidUpdateError):
                await asyncio.to_thread(Client(f"127.0.0.1:{port}", "token").skip_round, 0)
            assert references[0]() is None

    gc.disable()
    try:
        asyncio.run(run_scenario())
    finally:
        gc.enable()


def test_connection_with_an_unread_response_is_closed_at_the_connection_limit(monkeypatch):
    monkeypatch.setattr("hubfleet.api.server.MAX_CONNECTIONS", 2)
    transports = []

    async def send_large_response(request):
        transports.append(request.transport)
        return web.Response(body=bytes(32 * 2**20))

    async def run_scenario():
        async with serve_api([web.get("/metrics", send_large_response)], "token", "127.0.0.1", 0) as port:
            with contextlib.ExitStack() as stack:
                for _ in range(5):
                    reader, writer = await asyncio.open_connection("127.0.0.1", port)
                    stack.callback(writer.close)
                    writer.write(b"GET /metrics HTTP/1.0\r\n\r\n")
                    await reader.readline()
                return sum(transport.get_write_buffer_size() > 0 for transport in transports)

    assert asyncio.run(run_scenario()) == 2


def test_client_omits_a_metric_that_is_not_finite(fleet):
    client = fleet.clients[0]
    metrics = {"loss": float("nan"), "ratio": float("inf"), "accuracy": 0.5}
    base_round = wait_for_unused_round(client)

    update_id = client.submit_update(
        create_delta(client, 0.25), base_round=base_round, sample_count=1, metrics=metrics
    )

    included_round = wait_until(lambda: client.get_update_status(update_id).round, "the update is included")
    assert client.get_round(included_round).metrics == {"accuracy": 0.5}
