"""Peer processes on this machine, controlled by peer name.

Each peer is forked from the calling process, so the imported modules are in shared pages. The kernel
kills every peer when the calling process ends, even by SIGKILL.
"""

import gc
import math
import os
import signal
import sys
import threading
import time
import traceback
from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager
from functools import partial
from pathlib import Path
from typing import NoReturn, Self, TypeAlias

from hubfleet.cluster.forking import fork_children
from hubfleet.errors import HubfleetError
from hubfleet.runtime.parent_exit import request_kill_on_parent_exit
from hubfleet.runtime.shared_stderr import shared_stderr
from hubfleet.service.limits import limit_blas_threads, raise_file_limit
from hubfleet.service.process import run_peer
from hubfleet.service.signals import STOP_SIGNALS

STOP_TIMEOUT_SECONDS = 10.0
_LOG_TAIL_BYTES = 4096
_PEERS_PER_FORKER = 16

PeerTarget: TypeAlias = Callable[[Path, str | None], None]
"""Runs one peer in the child process, given its peer directory and the trainer spec."""


class ProcessGroup:
    """A context manager that stops all its peers on exit.

    peer_directories maps each peer name to its directory. A peer's output is appended to
    log_directory/NAME.log, or goes to this process's stderr without a log_directory. A target other
    than run_peer can prepare the child process, for example by entering a network namespace.
    """

    def __init__(
        self,
        peer_directories: Mapping[str, Path],
        trainer_spec: str | None = None,
        log_directory: Path | None = None,
        target: PeerTarget = run_peer,
    ) -> None:
        self.peer_directories = dict(peer_directories)
        self._trainer_spec = trainer_spec
        self._log_directory = log_directory
        self._target = target
        self._pids: dict[str, int] = {}
        self._exit_codes: dict[str, int] = {}
        self._lock = threading.RLock()
        if log_directory is not None:
            log_directory.mkdir(parents=True, exist_ok=True)
        raise_file_limit()
        limit_blas_threads()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def start(self, *names: str) -> None:
        """Fork the named peers, which must not be running. Does not wait until they listen.

        They begin together. Otherwise the first ones take the cores from the remaining forks, and commit a round
        without the last ones.
        """
        if running_names := list(filter(self.is_running, names)):
            raise ValueError(f"peer {running_names[0]} is already running")
        if names:
            forker_count = min(len(os.sched_getaffinity(0)), math.ceil(len(names) / _PEERS_PER_FORKER))
            run_child = partial(self._run_child, parent_pid=os.getpid())
            with _block_stop_signals(), self._lock:
                fork_children(names, run_child, forker_count, self._pids)

    def start_all(self) -> None:
        self.start(*(name for name in self.peer_directories if not self.is_running(name)))

    def kill(self, *names: str) -> None:
        """Send SIGKILL to the named peers and wait until they have exited."""
        self._send_signal(names, signal.SIGKILL)
        self._wait_for_exit(names, float("inf"))

    def stop(self, *names: str, timeout: float = STOP_TIMEOUT_SECONDS) -> None:
        """Send SIGTERM to the named peers, and SIGKILL to those still running after timeout seconds."""
        try:
            self._send_signal(names, signal.SIGTERM)
            self.resume(*names)
            self._wait_for_exit(names, timeout)
        finally:
            self.kill(*names)

    def pause(self, *names: str) -> None:
        self._send_signal(names, signal.SIGSTOP)

    def resume(self, *names: str) -> None:
        self._send_signal(names, signal.SIGCONT)

    def close(self) -> None:
        self.stop(*self._pids)

    def get_pid(self, name: str) -> int | None:
        """Return the process id of a running or paused peer."""
        with self._lock:
            if name not in self.peer_directories:
                raise KeyError(f"the process group has no peer {name!r}")
            if name in self._pids:
                exited_pid, wait_status = os.waitpid(self._pids[name], os.WNOHANG)
                if exited_pid:
                    del self._pids[name]
                    self._exit_codes[name] = os.waitstatus_to_exitcode(wait_status)
            return self._pids.get(name)

    def is_running(self, name: str) -> bool:
        return self.get_pid(name) is not None

    def list_running(self) -> list[str]:
        return list(filter(self.is_running, self.peer_directories))

    def get_exit_code(self, name: str) -> int | None:
        """Return the exit code, negative for a signal, or None if the peer runs or was never started."""
        return None if self.is_running(name) else self._exit_codes.get(name)

    def get_log_path(self, name: str) -> Path | None:
        return self._log_directory / f"{name}.log" if self._log_directory else None

    def describe_exit(self, name: str) -> str:
        """Return one line on how a peer exited, with the last line of its log if it failed by itself."""
        exit_code = self.get_exit_code(name)
        if exit_code is not None and exit_code < 0:
            return f"peer {name} was ended by signal {-exit_code} ({signal.strsignal(-exit_code)})"
        description = f"peer {name} exited with code {exit_code}"
        log_path = self.get_log_path(name)
        if not exit_code or log_path is None:
            return description
        with log_path.open("rb") as log_file:
            log_file.seek(max(0, log_path.stat().st_size - _LOG_TAIL_BYTES))
            last_line = log_file.read().decode(errors="replace").strip().rpartition("\n")[2]
        return f"{description}: {last_line}"

    def _send_signal(self, names: tuple[str, ...], signal_number: int) -> None:
        with self._lock:
            for name in names:
                if (pid := self.get_pid(name)) is not None:
                    os.killpg(pid, signal_number)

    def _wait_for_exit(self, names: tuple[str, ...], timeout: float) -> None:
        deadline = time.monotonic() + timeout
        for name in names:
            while self.is_running(name) and time.monotonic() < deadline:
                time.sleep(0.002)

    def _run_child(self, name: str, parent_pid: int) -> NoReturn:
        exit_code = 1
        try:
            # The garbage collector would otherwise write to every inherited object, and so copy its page.
            gc.freeze()
            request_kill_on_parent_exit(parent_pid)
            _redirect_output(self.get_log_path(name))
            signal.set_wakeup_fd(-1)
            for signal_number in STOP_SIGNALS:
                signal.signal(signal_number, signal.SIG_DFL)
            signal.pthread_sigmask(signal.SIG_UNBLOCK, STOP_SIGNALS)
            self._target(self.peer_directories[name], self._trainer_spec)
            exit_code = 0
        except HubfleetError as error:
            print(error, file=sys.stderr)
        except BaseException:
            traceback.print_exc()
        finally:
            shared_stderr.drain()
            os._exit(exit_code)


@contextmanager
def _block_stop_signals() -> Iterator[None]:
    """During a fork, a signal could make the parent lose the pid, or run the parent's handler in the child."""
    signal_mask = signal.pthread_sigmask(signal.SIG_BLOCK, STOP_SIGNALS)
    try:
        yield
    finally:
        signal.pthread_sigmask(signal.SIG_SETMASK, signal_mask)


def _redirect_output(log_path: Path | None) -> None:
    """Send stdout and stderr to log_path or to stderr, and release every other inherited file."""
    null_descriptor = os.open(os.devnull, os.O_RDWR)
    os.dup2(null_descriptor, 0)
    if log_path is not None:
        os.dup2(os.open(log_path, os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o644), 2)
    os.dup2(2, 1)
    # Replaced, not closed: an inherited object that closes its descriptor later must not hit a reused number.
    for descriptor in map(int, os.listdir("/proc/self/fd")):
        if descriptor > 2 and descriptor != null_descriptor:
            os.dup2(null_descriptor, descriptor, inheritable=False)
    sys.stdout = sys.stderr = os.fdopen(2, "w", buffering=1, errors="backslashreplace", closefd=False)
