"""Runs a user's trainer in a child process, so that none of its failures can stop the peer. Linux only."""

import asyncio
import contextlib
import ctypes
import fcntl
import os
import re
import signal
import socket
import subprocess
import weakref
from collections.abc import AsyncIterator, Callable, Mapping
from pathlib import Path
from typing import Annotated, Any

import msgspec
import psutil
import tomli_w

from hubfleet.errors import ConfigurationError
from hubfleet.model.arithmetic import allocate_buffer
from hubfleet.model.layout import Layout
from hubfleet.model.recycling import update_buffers
from hubfleet.runtime.buffers import Buffer
from hubfleet.runtime.process_tree import kill_session
from hubfleet.runtime.shared_stderr import shared_stderr
from hubfleet.training import worker_messages as messages
from hubfleet.training.fitting import LocalUpdate, RoundFailedError, TrainerError
from hubfleet.training.loader import START_TIMEOUT_SECONDS, build_child_command
from hubfleet.training.trainer import FitContext

MONITOR_INTERVAL_SECONDS = 0.25
_REAP_TIMEOUT_SECONDS = 5
_OUTPUT_TIMEOUT_SECONDS = 1
_MFD_CLOEXEC = 1
_MAPPING_PATTERN = re.compile(rb"(?ms)^\w+-\w+ (?:\S+ +){4}([^\n]*).*?^Rss: +(\d+).*?^Anonymous: +(\d+)")

_reply_decoder: msgspec.msgpack.Decoder[messages.Reply] = msgspec.msgpack.Decoder(messages.Reply)


class TrainerLimits(msgspec.Struct, frozen=True):
    """The keys of the [trainer] table that the peer itself reads. Timeouts are in seconds."""

    start_timeout: Annotated[float, msgspec.Meta(gt=0, le=1e9)] = START_TIMEOUT_SECONDS
    fit_timeout: Annotated[float, msgspec.Meta(gt=0, le=1e9)] = 900
    memory_limit_mb: Annotated[float, msgspec.Meta(gt=0)] = msgspec.field(
        default_factory=lambda: psutil.virtual_memory().total // 2 // 10**6
    )


class _SharedFile:
    """A memfd file. The peer never maps it, and so does not keep its pages resident.

    The descriptor is closed with the last reference, since a copying thread can outlive a cancelled task.
    """

    def __init__(self, name: str, size: int) -> None:
        # A Python that was built against an old C library has no os.memfd_create.
        self.descriptor: int = ctypes.CDLL(None, use_errno=True).memfd_create(name.encode(), _MFD_CLOEXEC)
        if self.descriptor < 0:
            raise OSError(ctypes.get_errno(), f"memfd_create failed: {os.strerror(ctypes.get_errno())}")
        weakref.finalize(self, os.close, self.descriptor)
        os.ftruncate(self.descriptor, size)
        self._size = size

    def write(self, data: Buffer) -> None:
        with open(self.descriptor, "wb", closefd=False) as file:
            file.seek(0)
            file.write(data)

    def read(self) -> Buffer:
        """Return a copy, which the trainer cannot change after the peer has hashed it."""
        data = update_buffers.allocate(self._size, allocate_buffer)
        with open(self.descriptor, "rb", closefd=False) as file:
            file.seek(0)
            if file.readinto(data) != self._size:
                raise OSError(f"the shared file is shorter than {self._size} bytes")
        return data


class _Worker:
    """One lifetime of the trainer process. It leads a process group, which includes its own children."""

    def __init__(
        self, layout: Layout, limits: TrainerLimits, connection: socket.socket, child_fd: int
    ) -> None:
        self.model_file = _SharedFile("hubfleet-model", layout.model_size)
        self.vector_file = _SharedFile("hubfleet-vector", layout.vector_size)
        descriptors = (child_fd, self.model_file.descriptor, self.vector_file.descriptor)
        read_fd, write_fd = os.pipe()
        weakref.finalize(self, os.close, write_fd)
        try:
            self._process = subprocess.Popen(
                build_child_command("hubfleet.training.worker", *descriptors),
                stdin=subprocess.DEVNULL,
                stdout=subprocess.PIPE,
                stderr=subprocess.STDOUT,
                pass_fds=(*descriptors, read_fd),
                start_new_session=True,
            )
            _kill_group_on_hangup(read_fd, self._process.pid)
        finally:
            os.close(read_fd)
        assert self._process.stdout
        self._output_thread = shared_stderr.start_copying(self._process.stdout)
        self._connection = connection
        self._kill_reason: str | None = None
        self._monitor = asyncio.create_task(self._monitor_process(limits.memory_limit_mb))

    @property
    def has_ended(self) -> bool:
        return self._monitor.done()

    async def request(self, message: messages.Start | messages.Fit) -> messages.Reply:
        """Raises ConnectionError if the process has ended."""
        await asyncio.get_running_loop().sock_sendall(self._connection, messages.encode_message(message))
        size = int.from_bytes(await self._receive_exactly(messages.LENGTH_SIZE), "little")
        if size > messages.MAX_REPLY_BYTES:
            return messages.Failed(
                f"the reply has {size} bytes, over the limit of {messages.MAX_REPLY_BYTES}"
            )
        return _reply_decoder.decode(await self._receive_exactly(size))

    async def stop(self) -> str:
        """Kill the process group, and return why the process ended."""
        self._monitor.cancel()
        kill_session(self._process.pid)
        self._connection.close()
        del self.model_file, self.vector_file  # The traceback of a failure keeps this object alive.
        reaping = asyncio.get_running_loop().run_in_executor(None, self._process.wait, _REAP_TIMEOUT_SECONDS)
        with contextlib.suppress(subprocess.TimeoutExpired):
            await asyncio.shield(reaping)  # A cancellation before an upgrade's exec would leave a zombie.
        # The trainer's last output precedes the log entry of its failure. A daemon may keep the pipe open.
        await asyncio.to_thread(self._output_thread.join, _OUTPUT_TIMEOUT_SECONDS)
        code = self._process.returncode
        if code is not None and code < 0:
            return self._kill_reason or f"the process was ended by signal {-code} ({signal.strsignal(-code)})"
        return self._kill_reason or f"the process exited with code {code}"

    async def _receive_exactly(self, size: int) -> bytes:
        data = b""
        while len(data) < size:
            part = await asyncio.get_running_loop().sock_recv(self._connection, size - len(data))
            if not part:
                raise ConnectionResetError
            data += part
        return data

    async def _monitor_process(self, memory_limit_mb: float) -> None:
        # WNOWAIT leaves the zombie, so the process group id cannot be reused before stop() signals it.
        while not os.waitid(os.P_PID, self._process.pid, os.WEXITED | os.WNOHANG | os.WNOWAIT):
            resident_mb = _measure_resident_bytes(self._process.pid) / 10**6
            if resident_mb > memory_limit_mb:
                with contextlib.suppress(OSError):
                    size = await asyncio.to_thread(_measure_without_named_files, self._process.pid)
                    resident_mb = min(resident_mb, size / 10**6)
            if resident_mb > memory_limit_mb:
                self._kill_reason = (
                    f"the process used {resident_mb:.0f} MB, over memory_limit_mb={memory_limit_mb:g}"
                )
                break
            await asyncio.sleep(MONITOR_INTERVAL_SECONDS)
        kill_session(self._process.pid)
        # Ends a pending request even if a forked child of the trainer still holds the other socket.
        self._connection.shutdown(socket.SHUT_RDWR)


class ProcessExecutor:
    def __init__(
        self,
        trainer_spec: str,
        name: str,
        site: str,
        settings: Mapping[str, Any],
        layout: Layout,
        find_start_context: Callable[[], FitContext | None] = lambda: None,
    ) -> None:
        """find_start_context supplies Start.context. Raises ConfigurationError for an invalid limit in settings."""
        try:
            self._limits = msgspec.convert(dict(settings), TrainerLimits)
        except msgspec.ValidationError as error:
            raise ConfigurationError(f"the [trainer] settings are invalid: {error}") from None
        self._start_message = messages.Start(
            trainer_spec, name, site, tomli_w.dumps(settings), layout.header, layout.kinds
        )
        self._find_start_context = find_start_context
        self.version = ""
        self.warning: str | None = None
        self._layout = layout
        self._worker: _Worker | None = None

    async def start(self) -> None:
        worker = await self._get_worker()
        if worker.has_ended:
            self._worker = None
            raise TrainerError(await worker.stop())

    async def fit(self, model: Buffer, context: FitContext) -> LocalUpdate | None:
        worker = await self._get_worker()
        async with self._supervise(worker, "fit_timeout", self._limits.fit_timeout):
            await asyncio.to_thread(worker.model_file.write, model)
            del model
            reply = await worker.request(messages.Fit(context))
            if not isinstance(reply, messages.Fitted):
                raise _create_reply_error(reply)
            if reply.error is not None:
                raise RoundFailedError(reply.error)
            if reply.sample_count == 0:
                return None
            return LocalUpdate(
                await asyncio.to_thread(worker.vector_file.read), reply.sample_count, reply.metrics
            )

    async def stop(self) -> None:
        worker, self._worker = self._worker, None
        if worker:
            await worker.stop()

    async def _get_worker(self) -> _Worker:
        if self._worker is None:
            message = msgspec.structs.replace(self._start_message, context=self._find_start_context())
            self._worker = self._create_worker()
            async with self._supervise(self._worker, "start_timeout", self._limits.start_timeout):
                reply = await self._worker.request(message)
                if not isinstance(reply, messages.Ready):
                    raise _create_reply_error(reply)
                self.version, self.warning = reply.version, reply.warning
        return self._worker

    def _create_worker(self) -> _Worker:
        try:
            with contextlib.ExitStack() as cleanup:
                connection, child_connection = map(cleanup.enter_context, socket.socketpair())
                connection.setblocking(False)
                worker = _Worker(self._layout, self._limits, connection, child_connection.fileno())
                cleanup.pop_all()
        except OSError as error:
            raise TrainerError(f"the process cannot be started: {error}") from None
        child_connection.close()
        return worker

    @contextlib.asynccontextmanager
    async def _supervise(self, worker: _Worker, timeout_name: str, timeout: float) -> AsyncIterator[None]:
        """On any failure of the body, stop worker and raise TrainerError."""
        try:
            async with asyncio.timeout(timeout):
                yield
            return
        except TimeoutError:
            cause = f"the process did not answer within {timeout_name}={timeout:g} s"
        except ConnectionError:
            cause = None
        except (TrainerError, OSError, MemoryError, msgspec.DecodeError) as error:
            cause = str(error)
        self._worker = None
        exit_reason = await worker.stop()
        raise TrainerError(cause or exit_reason)


def _kill_group_on_hangup(read_fd: int, process_group: int) -> None:
    """Have the kernel send SIGKILL to process_group once the write end of the pipe closes, as when the peer dies.

    Unlike the parent-death signal, it reaches the trainer's children too. The worker keeps read_fd open.
    """
    fcntl.fcntl(read_fd, fcntl.F_SETOWN, -process_group)
    fcntl.fcntl(read_fd, fcntl.F_SETSIG, signal.SIGKILL)
    fcntl.fcntl(read_fd, fcntl.F_SETFL, os.O_ASYNC)


def _measure_resident_bytes(pid: int) -> int:
    """Omit the pages of mapped files, such as a data set, which the kernel can reclaim."""
    status = Path(f"/proc/{pid}/status").read_bytes()
    return 1024 * sum(map(int, re.findall(rb"^Rss(?:Anon|Shmem):\s*([0-9]+) kB", status, re.MULTILINE)))


def _measure_without_named_files(pid: int) -> int:
    """Also omit mapped files on a tmpfs, which RssShmem includes. Slow, since the kernel walks the page tables."""
    # psutil strips the " (deleted)" from the path of a replaced file, which only its mappings keep allocated.
    mappings = _MAPPING_PATTERN.findall(Path(f"/proc/{pid}/smaps").read_bytes())
    return 1024 * sum(int(anonymous if os.path.isfile(path) else rss) for path, rss, anonymous in mappings)


def _create_reply_error(reply: messages.Reply) -> TrainerError:
    return TrainerError(reply.error if isinstance(reply, messages.Failed) else f"unexpected reply {reply!r}")
