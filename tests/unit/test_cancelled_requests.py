"""A request that is cancelled while its payload is under way, on real loopback sockets."""

import asyncio
import socket

import pytest

from hubfleet.transport.channel import Channel, Message, TrafficCounters
from hubfleet.transport.network import MAX_PAYLOAD_BYTES
from tests.unit.tls_support import Fleet, run_on_uvloop, wait_until

TCP_CLOSE = 7  # The tcpi_state after a reset. A FIN would wait behind the payload.


class Write(Message, frozen=True):
    pass


@pytest.fixture
def fleet(tmp_path):
    return Fleet(tmp_path)


async def open_stalled_channel(fleet):
    """Return a channel, and the socket of its other end, which reads nothing."""
    client, server = await fleet.start_endpoint(), await fleet.start_endpoint()
    channel = Channel(await client.dial(server), TrafficCounters())
    channel.send_keepalive()
    inbound, *_ = await server.frames.get()
    asyncio.get_running_loop().remove_reader(inbound._descriptor)
    return channel, inbound._socket


async def start_request(channel, payload_size):
    request = asyncio.create_task(channel.call(Write(), bool, 60.0, bytes(payload_size)))
    await asyncio.sleep(0)
    return request


async def cancel_request(request):
    request.cancel()
    await asyncio.wait([request])


@run_on_uvloop
async def test_cancelled_payload_is_discarded_and_other_requests_fail_at_once(fleet):
    channel, receiver = await open_stalled_channel(fleet)
    small, large = await start_request(channel, 0), await start_request(channel, MAX_PAYLOAD_BYTES)

    await cancel_request(large)

    with pytest.raises(ConnectionError):
        await small
    await wait_until(lambda: receiver.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 1)[0] == TCP_CLOSE)


@run_on_uvloop
async def test_cancelled_request_without_a_payload_keeps_its_connection(fleet):
    channel, _ = await open_stalled_channel(fleet)
    await cancel_request(await start_request(channel, 0))
    assert channel.is_open
