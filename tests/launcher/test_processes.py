"""The port allocator, the process group and the site sizes."""

import signal
import socket
import threading
from pathlib import Path

import psutil
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from hubfleet.cluster.local_fleet import compute_site_sizes
from hubfleet.cluster.ports import LOOPBACK_HOST, is_port_free, reclaim_ports, reserve_ports
from hubfleet.cluster.processes import ProcessGroup
from hubfleet.errors import ConfigurationError
from tests.launcher.support import wait_until


def wait_for_signal(path, trainer_spec):
    signal.pause()


def test_concurrent_reservations_are_disjoint_and_below_the_ephemeral_range():
    first_ephemeral_port = int(Path("/proc/sys/net/ipv4/ip_local_port_range").read_text().split()[0])
    with reserve_ports(1500) as first_ports, reserve_ports(1500) as second_ports:
        assert len({*first_ports, *second_ports}) == 3000
        assert max(first_ports + second_ports) < first_ephemeral_port


def test_reclaiming_a_port_in_use_names_it():
    with reserve_ports(1) as (port,), socket.create_server((LOOPBACK_HOST, port)):
        assert not is_port_free(port)
        with pytest.raises(ConfigurationError, match=str(port)), reclaim_ports([port]):
            pass


def test_group_pauses_resumes_kills_and_restarts_by_name(tmp_path):
    with ProcessGroup({"a": tmp_path, "b": tmp_path}, target=wait_for_signal) as group:
        group.start_all()
        process = psutil.Process(group.get_pid("a"))
        group.pause("a")
        wait_until(lambda: process.status() == psutil.STATUS_STOPPED)
        group.resume("a")
        wait_until(lambda: process.status() == psutil.STATUS_SLEEPING)
        group.kill("a")
        assert (group.list_running(), group.get_exit_code("a")) == (["b"], -signal.SIGKILL)
        group.kill("a", "b")
        group.start("a", "b")
        assert group.list_running() == ["a", "b"]
        with pytest.raises(ValueError, match="already running"):
            group.start("a")
        group.pause("b")
    assert [group.get_exit_code(name) for name in "ab"] == [-signal.SIGTERM] * 2


def test_no_peer_of_start_all_begins_before_the_last_one_is_forked(tmp_path):
    def count_siblings(path, trainer_spec):
        print(len(psutil.Process().parent().children()), flush=True)
        signal.pause()

    def list_counts():
        return [int(line) for path in tmp_path.glob("*.log") for line in path.read_text().split()]

    directories, other_child_count = (
        dict.fromkeys(map(str, range(30)), tmp_path),
        len(psutil.Process().children()),
    )
    with ProcessGroup(directories, log_directory=tmp_path, target=count_siblings) as group:
        group.start_all()
        wait_until(lambda: len(list_counts()) == len(directories))

    assert set(list_counts()) == {other_child_count + len(directories)}


def test_peer_outlives_the_thread_that_started_it(tmp_path):
    def wait_for_file(path, trainer_spec):
        (path / "started").touch()
        wait_until((path / "stop").exists)

    def start_peer():
        group.start("a")
        wait_until((tmp_path / "started").exists)

    with ProcessGroup({"a": tmp_path}, target=wait_for_file) as group:
        thread = threading.Thread(target=start_peer)
        thread.start()
        thread.join()
        (tmp_path / "stop").touch()
        wait_until(lambda: not group.is_running("a"))
        assert group.get_exit_code("a") == 0


def test_crash_is_described_with_the_last_log_line(tmp_path):
    def raise_error(path, trainer_spec):
        raise RuntimeError("disk controller reset")

    with ProcessGroup({"a": tmp_path}, log_directory=tmp_path, target=raise_error) as group:
        group.start("a")
        wait_until(lambda: not group.is_running("a"))
        assert group.describe_exit("a") == "peer a exited with code 1: RuntimeError: disk controller reset"


@settings(derandomize=True, database=None)
@given(st.integers(1, 300), st.integers(0, 4000))
def test_site_sizes_cover_every_peer_and_site(site_count, extra_peer_count):
    sizes = compute_site_sizes(site_count + extra_peer_count, site_count)
    assert (len(sizes), sum(sizes)) == (site_count, site_count + extra_peer_count)
    assert min(sizes) >= 1


def test_default_site_sizes_are_uneven():
    assert compute_site_sizes(20, 4) == [8, 5, 4, 3]
