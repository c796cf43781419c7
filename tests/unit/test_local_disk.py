import asyncio
import errno
import fcntl
import os
import shutil
import threading
import time
import weakref

import pytest

from hubfleet.storage.disk import BulkQueue
from hubfleet.storage.local_disk import MAX_THREAD_COUNT, LocalDisk


@pytest.fixture
def disk(tmp_path):
    disk = LocalDisk(tmp_path / "data")
    yield disk
    disk.close()


def test_file_life_cycle(disk):
    disk.make_directory("rounds")
    disk.make_directory("rounds")
    disk.create("b")
    disk.write("b", 2, [b"ab", b"", bytearray(b"cd"), memoryview(b"ef")])
    disk.sync_file("b")
    assert disk.list_directory(".") == ["b", "rounds"]
    disk.rename("b", "rounds/a")
    disk.sync_directory("rounds")
    assert disk.read("rounds/a") == b"\0\0abcdef"
    assert disk.read("rounds/a", 3, 2) == b"bc"
    assert disk.read("rounds/a", 6, 2**50) == b"ef"
    assert disk.read("rounds/a", 99) == disk.read("rounds/a", 0, 0) == b""
    disk.remove("rounds/a")
    disk.remove("rounds/a")
    with pytest.raises(FileNotFoundError):
        disk.write("rounds/a", 0, [b"x"])


def test_version_changes_with_an_overwrite_that_keeps_the_size_and_the_modification_time(disk, tmp_path):
    disk.create("file")
    disk.write("file", 0, [b"old"])
    version, status = disk.get_version("file"), (tmp_path / "data/file").stat()
    assert disk.read("file") == b"old"
    assert disk.get_version("file") == version

    time.sleep(0.02)  # The kernel's timestamps advance in ticks of up to 10 ms.
    disk.write("file", 0, [b"new"])
    os.utime(tmp_path / "data/file", ns=(status.st_atime_ns, status.st_mtime_ns))

    assert disk.get_version("file") != version


def test_write_accepts_more_buffers_than_iov_max(disk):
    buffers = [str(index).encode() for index in range(3 * os.sysconf("SC_IOV_MAX"))]
    disk.create("file")
    disk.write("file", 0, buffers)
    assert disk.read("file") == b"".join(buffers)


@pytest.mark.parametrize("limit", [1, 3, 4, 7])
def test_partial_writes_and_reads_are_resumed(disk, monkeypatch, limit):
    pread = os.pread
    monkeypatch.setattr(
        os, "pwritev", lambda fd, views, offset: os.pwrite(fd, b"".join(views)[:limit], offset)
    )
    monkeypatch.setattr(os, "pread", lambda fd, size, offset: pread(fd, min(size, limit), offset))
    disk.create("file")
    disk.write("file", 0, [b"abc", b"defg", b"h", b"ijklmnopq"])
    assert disk.read("file") == b"abcdefghijklmnopq"


def test_identity_survives_rename_and_metadata_changes_but_not_copying(disk, tmp_path):
    disk.create("temporary")
    identity = disk.get_identity("temporary")
    disk.rename("temporary", "state")
    path = tmp_path / "data/state"
    path.chmod(0o640)
    os.chown(path, os.getuid(), os.getgid())
    shutil.copy2(path, tmp_path / "data/copy")
    assert disk.get_identity("state") == identity != disk.get_identity("copy")


def test_identity_differs_when_an_inode_number_is_reused(disk):
    identities = set()
    for _ in range(20):
        disk.create("state")
        identities.add(disk.get_identity("state"))
    if ":" not in disk.get_identity("state"):
        pytest.skip("this file system has no inode generations")
    assert len(identities) == 20


@pytest.mark.parametrize("code", [errno.ENOTTY, errno.EIO])
def test_identity_omits_the_generation_only_where_it_is_unsupported(disk, tmp_path, monkeypatch, code):
    def fail_ioctl(*arguments):
        raise OSError(code, os.strerror(code))

    disk.create("state")
    monkeypatch.setattr(fcntl, "ioctl", fail_ioctl)
    if code == errno.ENOTTY:
        assert disk.get_identity("state").partition("@")[0] == str((tmp_path / "data/state").stat().st_ino)
    else:
        with pytest.raises(OSError):
            disk.get_identity("state")


def test_create_does_not_truncate_a_hard_link(disk, tmp_path):
    (tmp_path / "backup").write_bytes(b"old")
    os.link(tmp_path / "backup", tmp_path / "data/state")
    disk.create("state")
    assert (disk.read("state"), (tmp_path / "backup").read_bytes()) == (b"", b"old")


def test_run_starts_threads_only_for_concurrent_work(disk):
    async def run_jobs():
        sequential = {await disk.run(threading.get_ident) for _ in range(20)}
        assert len(sequential) == 1 and threading.get_ident() not in sequential
        barrier = threading.Barrier(MAX_THREAD_COUNT, timeout=30)
        jobs = [
            disk.run(lambda: (barrier.wait(), threading.get_ident())[1]) for _ in range(3 * barrier.parties)
        ]
        assert len(set(await asyncio.gather(*jobs))) == MAX_THREAD_COUNT

    asyncio.run(run_jobs())


def test_run_propagates_errors_and_retains_no_result(disk):
    async def run_jobs():
        with pytest.raises(FileNotFoundError):
            await disk.run(lambda: disk.read("missing"))
        with pytest.raises(RuntimeError, match="StopIteration"):
            await disk.run(lambda: next(iter(())))
        reference = weakref.ref(await disk.run(set))
        async with asyncio.timeout(30):
            while reference() is not None:
                await asyncio.sleep(0.001)

    asyncio.run(run_jobs())


def test_close_waits_for_cancelled_work(disk):
    release = threading.Event()

    async def cancel_job():
        task = asyncio.create_task(disk.run(lambda: release.wait(30) and disk.create("late")))
        await asyncio.sleep(0)
        task.cancel()

    asyncio.run(cancel_job())
    release.set()
    disk.close()
    assert disk.list_directory(".") == ["late"]
    with pytest.raises(OSError, match="closed"):
        asyncio.run(disk.run(int))


def test_file_is_shared_while_it_is_linked(disk, tmp_path):
    disk.create("a")
    assert not disk.is_shared("a")
    (tmp_path / "backup").hardlink_to(tmp_path / "data" / "a")
    assert disk.is_shared("a")
    disk.create("a")
    assert not disk.is_shared("a")


def test_burst_of_bulk_work_delays_no_other_call(disk):
    async def run_beside_burst():
        release = threading.Event()
        burst = asyncio.gather(
            *(disk.run_bulk(release.wait, BulkQueue.SHARDS) for _ in range(2 * MAX_THREAD_COUNT))
        )
        await asyncio.sleep(0)
        try:
            others = asyncio.gather(disk.run(lambda: 1), disk.run_bulk(lambda: 2, BulkQueue.RELAY_INPUTS))
            return await asyncio.wait_for(others, 60)
        finally:
            release.set()
            await burst

    assert asyncio.run(run_beside_burst()) == [1, 2]


def test_failed_fsync_names_its_path(tmp_path, monkeypatch):
    def fail_fsync(descriptor):
        raise OSError(errno.EIO, os.strerror(errno.EIO))

    (tmp_path / "rounds").mkdir()
    monkeypatch.setattr(os, "fsync", fail_fsync)

    with pytest.raises(OSError, match=r"Input/output error: '.*/rounds'"):
        LocalDisk(tmp_path).sync_directory("rounds")
