"""A connection that closes before the end of a request's body is not an error of the peer."""

import asyncio
import time

import pytest
from aiohttp import web

from hubfleet.api.server import serve_api
from tests.api.support import connect_api, encode_request, send_request

REQUEST_HEAD = (
    b"POST / HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer token\r\nContent-Length: 9\r\n\r\n"
)


def test_disconnect_during_a_read_logs_no_traceback(fleet):
    path = fleet.paths[0]
    for target in ("/v1/updates?base_round=0&sample_count=1", "/v1/changes", "/v1/certificates"):
        with connect_api(path) as connection:
            connection.sendall(encode_request(path, "POST", target, bytes(100))[:-50])
        time.sleep(0.2)
    assert send_request(path, "GET", "/v1/status").status == 200
    assert "Traceback" not in fleet.group.get_log_path(path.name).read_text()


async def read_after_close(request):
    request.protocol.force_close()
    await request.content.readany()


async def raise_runtime_error(request):
    raise RuntimeError("a defect in the handler")


@pytest.mark.parametrize(("handler", "is_logged"), [(read_after_close, False), (raise_runtime_error, True)])
def test_runtime_error_is_logged_unless_the_connection_closed_before_the_read(caplog, handler, is_logged):
    async def send_request_head():
        async with serve_api([web.post("/", handler)], "token", "127.0.0.1", 0) as port:
            reader, writer = await asyncio.open_connection("127.0.0.1", port)
            writer.write(REQUEST_HEAD)
            await reader.readline()
            writer.close()

    asyncio.run(send_request_head())
    assert ("RuntimeError" in caplog.text) == is_logged
