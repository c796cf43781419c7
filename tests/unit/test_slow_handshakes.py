"""A handshake that outlasts the timeout of its dial is resumed by the next dial."""

import asyncio

import pytest

from hubfleet.transport import tls
from tests.unit.tls_support import Fleet, run_on_uvloop


@pytest.mark.parametrize(
    ("timeout_count", "retention_seconds", "expected_connection_count"),
    [(1, 60.0, 1), (2, 60.0, 2), (1, 0.0, 2)],
    ids=["resumed", "resumed only once", "expired"],
)
def test_dial_resumes_the_handshake_of_a_cancelled_dial(
    tmp_path, monkeypatch, timeout_count, retention_seconds, expected_connection_count
):
    monkeypatch.setattr(tls, "_MIN_RETAINED_DIAL_SECONDS", 0.0, raising=False)
    monkeypatch.setattr(tls, "_RETENTION_SECONDS", retention_seconds, raising=False)

    @run_on_uvloop
    async def dial_slow_server(fleet):
        client, server = await fleet.start_endpoint(), await fleet.start_endpoint()
        accepted, released, authenticate = [], asyncio.Event(), server.network._authenticate

        async def delay_handshake(tls_socket):
            accepted.append(tls_socket)
            await released.wait()
            return await authenticate(tls_socket)

        server.network._authenticate = delay_handshake
        for _ in range(timeout_count):
            with pytest.raises(TimeoutError):
                await asyncio.wait_for(client.dial(server), 2.0)
        await asyncio.sleep(0.01)
        released.set()
        (await client.dial(server)).send(b"header", b"")

        assert (await server.frames.get())[1] == b"header"
        assert len(accepted) == expected_connection_count

    dial_slow_server(Fleet(tmp_path))
