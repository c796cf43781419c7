"""SharedStderr blocks no caller of write, keeps the order, and accounts for what it drops."""

import os
import threading
from types import SimpleNamespace

import pytest

from hubfleet.runtime import shared_stderr
from hubfleet.runtime.shared_stderr import MAX_QUEUED_BYTES, MAX_QUEUED_CHILD_BYTES, SharedStderr


@pytest.fixture
def reader(monkeypatch):
    """Replaces descriptor 2. It takes at most 1,000 bytes per write, and none until is_running is set."""
    reader = SimpleNamespace(is_running=threading.Event(), received=bytearray())

    def write(descriptor, data):
        assert reader.is_running.wait(60)
        reader.received += data[:1000]
        return len(data[:1000])

    monkeypatch.setattr(shared_stderr, "os", SimpleNamespace(read=os.read, write=write))
    monkeypatch.setattr(shared_stderr, "STALL_TIMEOUT_SECONDS", 60)
    yield reader
    reader.is_running.set()


def copy_child_output(stream, path, data):
    path.write_bytes(data)
    return stream.start_copying(path.open("rb"))


def test_log_entry_does_not_wait_for_a_blocked_write_of_trainer_output(reader, tmp_path):
    stream = SharedStderr()
    copy_child_output(stream, tmp_path / "output", b"step 1").join()

    stream.write("entry\n")

    assert not reader.received
    reader.is_running.set()
    stream.drain()
    assert reader.received == b"step 1\nentry\n"


def test_burst_of_child_output_waits_for_a_running_reader(reader, tmp_path):
    stream, data = SharedStderr(), os.urandom(4 * MAX_QUEUED_BYTES)
    thread = copy_child_output(stream, tmp_path / "output", data)
    thread.join(0.2)
    assert thread.is_alive()

    reader.is_running.set()
    thread.join()
    stream.drain()

    assert reader.received == data


def test_stalled_reader_loses_child_output_before_entries_and_the_loss_is_logged(
    reader, tmp_path, monkeypatch, caplog
):
    stream, entry, entry_count = SharedStderr(), "e" * 1023 + "\n", 2000
    with monkeypatch.context() as context:
        context.setattr(shared_stderr, "STALL_TIMEOUT_SECONDS", 0.01)
        copy_child_output(stream, tmp_path / "output", b"c\n" * MAX_QUEUED_BYTES).join()
        for _ in range(entry_count):
            stream.write(entry)
        stream.drain()

    reader.is_running.set()
    stream.drain()

    kept_count = (MAX_QUEUED_BYTES - MAX_QUEUED_CHILD_BYTES) // len(entry)
    assert reader.received == b"c\n" * (MAX_QUEUED_CHILD_BYTES // 2) + entry.encode() * kept_count
    dropped_bytes = 2 * MAX_QUEUED_BYTES + entry_count * len(entry) - len(reader.received)
    assert caplog.messages == [f"dropped {dropped_bytes} bytes of output, since stderr was not read in time"]


def test_slow_reader_receives_the_last_entry_before_the_exit(tmp_path, monkeypatch):
    """The reader needs 64 s for the child's output, which refills the queue meanwhile."""
    stream, received, has_exited = SharedStderr(), bytearray(), threading.Event()

    def write_slowly(descriptor, data):
        has_exited.wait(0.5)
        received.extend(data)
        return len(data)

    monkeypatch.setattr(shared_stderr, "os", SimpleNamespace(read=os.read, write=write_slowly))
    thread = copy_child_output(stream, tmp_path / "output", b"c" * 2 * MAX_QUEUED_CHILD_BYTES)
    thread.join(1)
    stream.write("error\n")

    stream.drain()

    has_received_entry = b"c\nerror\n" in received
    has_exited.set()
    thread.join()
    stream.drain()
    assert has_received_entry
