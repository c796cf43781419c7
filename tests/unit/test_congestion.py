import socket
import struct
from unittest import mock

import pytest

from hubfleet.transport import tls_connection
from hubfleet.transport.congestion import has_long_queue, select_loss_based_algorithm
from tests.unit.tls_support import Fleet, run_on_uvloop


@pytest.fixture
def fleet(tmp_path):
    return Fleet(tmp_path)


@pytest.mark.parametrize(
    ("round_trip_ms", "min_round_trip_ms", "expected"), [(1000, 30, True), (100, 1, False), (900, 600, False)]
)
def test_queue_is_long_if_it_dominates_a_long_round_trip(round_trip_ms, min_round_trip_ms, expected):
    tcp_socket = mock.Mock()
    tcp_socket.getsockopt.return_value = struct.pack(
        "=68xI76xI", 1000 * round_trip_ms, 1000 * min_round_trip_ms
    )
    assert has_long_queue(tcp_socket) == expected


def test_reno_is_selected_if_cubic_is_not_permitted():
    tcp_socket = mock.Mock()
    tcp_socket.setsockopt.side_effect = [PermissionError(), None]
    select_loss_based_algorithm(tcp_socket)
    tcp_socket.setsockopt.assert_called_with(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"reno")


@run_on_uvloop
async def test_connection_leaves_bbr_at_the_first_payload_behind_a_long_queue(fleet, monkeypatch):
    monkeypatch.setattr(tls_connection, "uses_bbr", lambda tcp_socket: True)
    monkeypatch.setattr(tls_connection, "has_long_queue", lambda tcp_socket: True)
    client, server = await fleet.start_endpoint(), await fleet.start_endpoint()
    connection = await client.dial(server)
    connection.send(b"request", b"payload")
    assert (await server.frames.get())[2] == b"payload"
    name = connection._socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, 16)
    assert name.rstrip(b"\0") in (b"cubic", b"reno")
