"""Stalls and slow disks."""

import os
import time
from contextlib import closing
from pathlib import Path
from types import SimpleNamespace

import psutil
import pytest

from hubfleet.ledger.roster import Settings
from testbed import processes, slow_disk
from testbed.fleet import Fleet
from testbed.load import create_model
from testbed.network.loopback import LoopbackNetwork
from testbed.network.provider import Site


def test_fsyncs_queue_for_the_bytes_written_to_their_files(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    counters, delays, synced = SimpleNamespace(write_bytes=500), [], []
    monkeypatch.setattr(psutil.Process, "io_counters", lambda _: counters)
    monkeypatch.setattr(slow_disk, "time", SimpleNamespace(monotonic=lambda: 10.0, sleep=delays.append))
    monkeypatch.setattr(os, "fsync", synced.append)
    monkeypatch.setattr(os, "fdatasync", synced.append)
    slow_disk.limit_fsync_rate(1000)

    with open(tmp_path / "large", "wb", 0) as large, open(tmp_path / "small", "wb", 0) as small:
        counters.write_bytes += large.write(bytes(3000)) + small.write(bytes(100))
        os.fsync(small.fileno())
        os.fdatasync(large)
        os.fsync(large)

    assert delays == pytest.approx([0.1, 3.1, 3.1])
    assert len(synced) == 3


def test_stall_stops_a_peer_and_leaves_an_overlapping_pause_in_force(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    sites = [Site("site", 3)]
    with (
        closing(LoopbackNetwork(sites)) as network,
        closing(Fleet(tmp_path, sites, network, create_model(10), Settings())) as fleet,
    ):
        name = fleet.names[0]
        fleet.start(name)
        process = psutil.Process(fleet.read_usages(name)[name].pid)

        def wait_until_stopped(_: float) -> None:
            deadline = time.monotonic() + 30
            while process.status() != psutil.STATUS_STOPPED:
                assert time.monotonic() < deadline, "the peer did not stop within 30 s"
                time.sleep(0.01)

        monkeypatch.setattr(processes, "time", SimpleNamespace(sleep=wait_until_stopped))
        fleet.stall(name, 0)
        assert process.status() != psutil.STATUS_STOPPED
        fleet.pause(name)
        fleet.stall(name, 0)
        assert process.status() == psutil.STATUS_STOPPED
