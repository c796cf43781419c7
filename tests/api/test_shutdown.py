"""A request that ends as the server stops."""

import asyncio
import time

from aiohttp import web

from hubfleet.api.server import _Connection


def test_request_that_ends_with_the_shutdown_timeout_is_answered_and_logs_no_error(caplog):
    async def run_script():
        started, connections = asyncio.Event(), []

        async def handle_request(request):
            started.set()
            await asyncio.sleep(0.2)
            return web.Response()

        def create_connection():
            connections.append(_Connection(web.Server(handle_request)))
            return connections[-1]

        loop = asyncio.get_running_loop()
        async with await loop.create_server(create_connection, "127.0.0.1", 0) as server:
            reader, writer = await asyncio.open_connection(*server.sockets[0].getsockname())
            writer.write(b"GET / HTTP/1.1\r\nHost: peer\r\n\r\n")
            await started.wait()
            loop.call_soon(time.sleep, 0.3)  # Both timers then expire in one iteration.
            await connections[0].shutdown(0.2)
            status_line = await reader.readline()
            writer.close()
            return status_line

    assert b"200" in asyncio.run(run_script())
    assert not [record for record in caplog.records if record.levelname == "ERROR"]
