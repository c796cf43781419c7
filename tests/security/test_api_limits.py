"""The limits of the HTTP server, with a stub route."""

import asyncio
import time
from contextlib import AsyncExitStack

import pytest
import uvloop
from aiohttp import web

from hubfleet.api import server
from hubfleet.runtime.rate_limit import MAX_CLIENT_COUNT, RateLimiter

TOKEN = "secret"


class Connection:
    def __init__(self, reader, writer):
        self.reader, self.writer = reader, writer

    async def get_status_code(self, token=None):
        authorization = f"Authorization: Bearer {token}\r\n" if token else ""
        self.writer.write(f"HEAD /v1/status HTTP/1.1\r\nHost: peer\r\n{authorization}\r\n".encode())
        return int((await self.reader.readuntil(b"\r\n\r\n")).split()[1])


def run_with_server(scenario):
    async def get_status(request):
        return web.Response()

    async def run_scenario():
        async with AsyncExitStack() as stack, asyncio.timeout(60):
            routes = [web.get("/v1/status", get_status)]
            port = await stack.enter_async_context(server.serve_api(routes, TOKEN, "127.0.0.1", 0))

            async def connect():
                connection = Connection(*await asyncio.open_connection("127.0.0.1", port))
                stack.callback(connection.writer.close)
                return connection

            await scenario(connect)

    uvloop.run(run_scenario())


@pytest.mark.parametrize(
    ("limit_name", "token"), [("REQUESTS_PER_SECOND", TOKEN), ("ANONYMOUS_REQUESTS_PER_SECOND", None)]
)
def test_polling_loop_is_slowed_and_gets_no_error(monkeypatch, limit_name, token):
    monkeypatch.setattr(server, limit_name, 20)

    async def poll_status(connect):
        connection, start_time = await connect(), time.monotonic()
        assert [await connection.get_status_code(token) for _ in range(30)] == [200] * 30
        assert time.monotonic() - start_time > 0.4

    run_with_server(poll_status)


def test_flood_without_the_token_is_refused_and_leaves_the_token_holder_alone(monkeypatch):
    monkeypatch.setattr(server, "ANONYMOUS_REQUESTS_PER_SECOND", 1)

    async def flood_server(connect):
        connections = [await connect() for _ in range(30)]
        requests = [asyncio.create_task(item.get_status_code("guess")) for item in connections]
        assert await (await connect()).get_status_code(TOKEN) == 200
        assert set(await asyncio.gather(*requests)) == {200, 429}

    run_with_server(flood_server)


def test_connection_limit_closes_clients_without_the_token_first(monkeypatch):
    monkeypatch.setattr(server, "MAX_CONNECTIONS", 3)

    async def fill_server(connect):
        trusted = [await connect()]
        await trusted[0].get_status_code(TOKEN)
        silent = [await connect() for _ in range(5)]
        for _ in range(2):
            trusted.append(await connect())
            await trusted[-1].get_status_code(TOKEN)
        for connection in silent:
            assert await connection.reader.read() == b""
        assert [await connection.get_status_code(TOKEN) for connection in trusted] == [200] * 3

        # Idle connections with the token keep no new client out, and a flood displaces only one of them.
        silent = [await connect() for _ in range(5)]
        trusted.append(await connect())
        for connection in [trusted.pop(0), *silent]:
            assert await connection.reader.read() == b""
        assert [await connection.get_status_code(TOKEN) for connection in trusted] == [200] * 3

    run_with_server(fill_server)


def test_only_a_connection_without_a_complete_request_times_out(monkeypatch):
    monkeypatch.setattr(server, "FIRST_REQUEST_TIMEOUT_SECONDS", 1.0)

    async def stall_request(connect):
        active = await connect()
        await active.get_status_code()
        stalled = await connect()
        stalled.writer.write(b"GET /v1/status HTTP/1.1\r\n")
        assert await stalled.reader.read() == b""
        assert await active.get_status_code() == 200

    run_with_server(stall_request)


def test_rate_limiter_allows_the_burst_and_then_the_rate():
    limiter = RateLimiter(events_per_second=10, burst_size=5)
    assert [limiter.admit_event("a", 100.0) for _ in range(7)] == [True] * 5 + [False] * 2
    assert limiter.admit_event("b", 100.0)
    assert sum(limiter.admit_event("a", 100 + step / 1000) for step in range(3000)) == 30
    assert sum(limiter.admit_event("a", 9000.0) for _ in range(50)) == 5


def test_rate_limiter_forgets_the_least_recent_client():
    limiter = RateLimiter(events_per_second=1, burst_size=1)
    for client in range(MAX_CLIENT_COUNT + 1):
        limiter.record_event(client, 0.0)
    assert [limiter.get_delay(client, 0.0) > 0 for client in (0, 1)] == [False, True]
