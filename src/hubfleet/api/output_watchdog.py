"""Aborts a TCP connection whose client accepts none of its pending output. Linux only."""

import asyncio
import socket
import struct

from hubfleet.api.routes.bodies import STALL_TIMEOUT_SECONDS
from hubfleet.runtime.tasks import get_time

_CHECK_INTERVAL_SECONDS = 1.0
_ACKNOWLEDGED_BYTES = struct.Struct("=120xQ")  # tcpi_bytes_acked of struct tcp_info.


class OutputWatchdog:
    """The duration of a write does not show progress: it waits until megabytes have left the kernel's buffer."""

    def __init__(self, transport: asyncio.Transport) -> None:
        self._transport = transport
        self._acknowledged_bytes = 0
        self._progress_time = get_time()
        self._timer = self._schedule_check()

    def abort_transport(self) -> None:
        """Also call it once the connection is lost, to end the checks."""
        self._timer.cancel()
        self._transport.abort()

    def _schedule_check(self) -> asyncio.TimerHandle:
        return asyncio.get_running_loop().call_later(_CHECK_INTERVAL_SECONDS, self._check_progress)

    def _check_progress(self) -> None:
        self._timer = self._schedule_check()
        if not self._transport.get_write_buffer_size():
            self._progress_time = get_time()
            return
        tcp_info = self._transport.get_extra_info("socket").getsockopt(
            socket.IPPROTO_TCP, socket.TCP_INFO, _ACKNOWLEDGED_BYTES.size
        )
        (acknowledged_bytes,) = _ACKNOWLEDGED_BYTES.unpack(tcp_info)
        if acknowledged_bytes > self._acknowledged_bytes:
            self._acknowledged_bytes, self._progress_time = acknowledged_bytes, get_time()
        elif get_time() - self._progress_time >= STALL_TIMEOUT_SECONDS:
            self.abort_transport()
