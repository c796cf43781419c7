"""A peer refuses a memory limit that its model does not fit in, and works at the limit that it names."""

import gc
import re
import subprocess
import weakref
from contextlib import ExitStack
from unittest import mock

import pytest

from hubfleet import Client
from hubfleet.cluster.local_fleet import open_local_fleet
from hubfleet.context import RestartRequiredError
from tests.launcher.support import COMMAND, TIMEOUT_SECONDS, assert_error_line
from tests.programs import find_program


def build_run_command(path, option, limit_megabytes):
    return [
        find_program("prlimit"),
        f"{option}={limit_megabytes * 10**6}",
        *COMMAND,
        "run",
        path,
        "--trainer",
        "noop",
    ]


@pytest.mark.parametrize("option", ["--as", "--data"])
def test_peer_refuses_too_little_memory_and_trains_with_what_it_names(option):
    options = {"peers": 3, "sites": 2, "parameters": 20_000_000}
    with open_local_fleet(None, options) as fleet, ExitStack() as stack:
        paths = list(fleet.peer_directories.values())
        command = build_run_command(paths[0], option, 400)
        result = subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_SECONDS / 4)
        assert_error_line(result, "for a model of 81 MB")
        required_megabytes = int(re.search(r"needs ([\d,]+) MB", result.stderr)[1].replace(",", ""))

        for path in paths:  # The size of a process varies slightly between starts.
            process = stack.enter_context(
                subprocess.Popen(build_run_command(path, option, required_megabytes + 2))
            )
            stack.callback(process.kill)
        clients = [Client.from_peer_directory(path) for path in paths]
        for client in clients:
            assert client.wait_for_model(3, TIMEOUT_SECONDS).round >= 3
            assert client.get_status().trainer_error is None
        assert sum(len(clients[0].get_round(number).updates) for number in (1, 2, 3)) == 9


def test_limit_of_a_parent_cgroup_counts(tmp_path, monkeypatch):
    from hubfleet.service import memory

    (tmp_path / "system.slice/hubfleet.service").mkdir(parents=True)
    (tmp_path / "system.slice/hubfleet.service/memory.max").write_text("max\n")
    (tmp_path / "system.slice/memory.max").write_text("400000000\n")
    (tmp_path / "membership").write_text("0::/system.slice/hubfleet.service\n")
    monkeypatch.setattr(memory, "_CGROUP_ROOT", tmp_path)
    monkeypatch.setattr(memory, "_MEMBERSHIP_PATH", tmp_path / "membership")

    assert "system.slice/memory.max is 400 MB" in memory.measure_memory_limit().describe_shortage(80_000_000)


def test_later_buffers_do_not_count_as_the_base_of_the_process():
    from hubfleet.service import memory

    limit = memory.measure_memory_limit()
    buffer = b"x" * 100_000_000
    assert memory.measure_memory_limit() == limit
    del buffer


def test_restart_for_another_format_releases_the_previous_peer(monkeypatch):
    from hubfleet.service import process

    class CyclicPeer:
        pass

    references = []

    async def serve_peer(*arguments):
        assert not any(reference() for reference in references)
        peer = CyclicPeer()
        peer.component = peer
        references.append(weakref.ref(peer))
        if len(references) < 3:
            raise RestartRequiredError("another format")

    monkeypatch.setattr(process, "_serve_peer", serve_peer)
    for name in ("configure_logging", "raise_file_limit", "limit_blas_threads", "tune_allocator"):
        monkeypatch.setattr(process, name, mock.Mock())
    monkeypatch.setattr(process, "logger", mock.Mock(warning=lambda *arguments: None))
    with open_local_fleet(None, {"peers": 3, "sites": 2, "parameters": 1000}) as fleet:
        gc.disable()
        try:
            process.run_peer(next(iter(fleet.peer_directories.values())), None)
        finally:
            gc.enable()
    assert len(references) == 3
