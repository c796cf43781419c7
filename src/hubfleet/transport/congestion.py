"""Replaces BBR on a connection whose round trip consists mostly of queueing.

BBR limits its window to twice the product of the bandwidth and the minimum round trip. When a transfer in the
opposite direction queues the acknowledgements, that window uses a fraction of the link. A loss-based algorithm
fills it, and the pacer bounds the queue. Other connections keep BBR, which is faster under random loss.
See journal/slow-links.md.
"""

import socket
import struct
from contextlib import suppress

MIN_QUEUE_MICROSECONDS = 200_000
_ROUND_TRIPS = struct.Struct("=68xI76xI")  # tcpi_rtt and tcpi_min_rtt of struct tcp_info.
_LOSS_BASED_ALGORITHMS = (b"cubic", b"reno")  # By default, an unprivileged process may select only the last.


def uses_bbr(tcp_socket: socket.socket) -> bool:
    with suppress(OSError):
        return tcp_socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, 16).startswith(b"bbr")
    return False


def has_long_queue(tcp_socket: socket.socket) -> bool:
    with suppress(OSError, struct.error):
        tcp_info = tcp_socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _ROUND_TRIPS.size)
        round_trip, min_round_trip = _ROUND_TRIPS.unpack(tcp_info)
        return bool(round_trip - min_round_trip > max(MIN_QUEUE_MICROSECONDS, 2 * min_round_trip))
    return False


def select_loss_based_algorithm(tcp_socket: socket.socket) -> None:
    for name in _LOSS_BASED_ALGORITHMS:
        with suppress(OSError):
            tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, name)
            return
