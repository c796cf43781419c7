"""Anonymous Linux network namespaces.

A namespace lives as long as a descriptor or a process refers to it. It has no name that another run could
collide with, and the kernel removes it with its devices and rules even if the harness gets SIGKILL.
"""

import ctypes
import json
import os
import shutil
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

_CLONE_NEWNET = 0x40000000
_CURRENT_NAMESPACE = "/proc/thread-self/ns/net"
_libc = ctypes.CDLL(None, use_errno=True)


def _call_libc(function_name: str, *arguments: int) -> None:
    if getattr(_libc, function_name)(*arguments) != 0:
        error_number = ctypes.get_errno()
        raise OSError(error_number, f"{function_name}: {os.strerror(error_number)}")


def join_namespace(path: str) -> None:
    """Move the calling thread into the network namespace at path."""
    with open(path, "rb") as file:
        _call_libc("setns", file.fileno(), _CLONE_NEWNET)


@contextmanager
def _restore_namespace() -> Iterator[None]:
    with open(_CURRENT_NAMESPACE, "rb") as original:
        _call_libc("setns", original.fileno(), _CLONE_NEWNET)  # Fails early without CAP_SYS_ADMIN.
        try:
            yield
        finally:
            _call_libc("setns", original.fileno(), _CLONE_NEWNET)


def _run_command(command: list[str], standard_input: str = "") -> str:
    result = subprocess.run(command, input=standard_input, capture_output=True, text=True)
    if result.returncode != 0:
        raise OSError(f"{command[0]} exited with status {result.returncode}: {result.stderr.strip()}")
    return result.stdout


def run_script(program: str, lines: list[str]) -> None:
    """Pass lines to one invocation of program, in the calling thread's namespace: ip, bridge, tc or nft."""
    _run_command([program, "-f" if program == "nft" else "-batch", "-"], "\n".join(lines) + "\n")


class Namespace:
    def __init__(self) -> None:
        with _restore_namespace():
            _call_libc("unshare", _CLONE_NEWNET)
            self._descriptor = os.open(_CURRENT_NAMESPACE, os.O_RDONLY)
        self.path = f"/proc/{os.getpid()}/fd/{self._descriptor}"
        self.set_sysctl(
            "net/ipv4/conf/all/arp_ignore", "0"
        )  # An inherited 1 breaks point-to-point addresses.
        if Path("/proc/sys/net/ipv6").exists():  # Router solicitations would be counted as site traffic.
            self.set_sysctl("net/ipv6/conf/default/disable_ipv6", "1")

    @contextmanager
    def enter(self) -> Iterator[None]:
        """Run the calling thread in this namespace. Threads and processes that it starts stay there."""
        with _restore_namespace():
            _call_libc("setns", self._descriptor, _CLONE_NEWNET)
            yield

    def set_sysctl(self, name: str, value: str) -> None:
        with self.enter():
            Path("/proc/sys", name).write_text(value)

    def run_script(self, program: str, lines: list[str]) -> None:
        with self.enter():
            run_script(program, lines)

    def read_qdiscs(self) -> dict[str, dict[str, Any]]:
        """Return the options and counters of each device's qdisc.

        Unlike a device's counter, "bytes" includes the headers of every frame of an offloaded segment.
        """
        with self.enter():
            qdiscs = json.loads(_run_command(["tc", "-statistics", "-json", "qdisc", "show"]))
        return {qdisc["dev"]: qdisc for qdisc in qdiscs}

    def close(self) -> None:
        os.close(self._descriptor)


def find_unavailable_reason() -> str | None:
    """Return why this machine cannot run the namespace network, or None if it can."""
    if not Path(_CURRENT_NAMESPACE).exists():
        return "network namespaces need Linux"
    for program, package in (("ip", "iproute2"), ("tc", "iproute2"), ("nft", "nftables")):
        if shutil.which(program) is None:
            return f"{program} is not on PATH: install {package}"
    try:
        namespace = Namespace()
    except OSError as error:
        return f"cannot create a network namespace (root is needed): {error}"
    try:
        namespace.run_script("ip", ["link add lan type veth peer name eth0", "link add wan type bridge"])
        namespace.run_script("tc", ["qdisc add dev lan root tbf rate 1mbit burst 4000 limit 4000"])
        namespace.run_script("nft", ["add table bridge probe"])
    except OSError as error:
        return f"the kernel lacks veth, bridge, tbf or nftables support: {error}"
    finally:
        namespace.close()
    return None
