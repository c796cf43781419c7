"""Makes the fsyncs of a peer's updates fail as on Linux, where the pages are then clean and not on disk.

A test installs this file as the sitecustomize module of its peers, and controls it through files in each peer's
directory. FAULT_NAME holds "error" or "kill". A file named LOST_PREFIX plus an inode number exists from a failed
fsync until that inode is written again.
"""

import errno
import os
import signal
from pathlib import Path

FAULT_NAME = "fsync-fault"
LOST_PREFIX = "lost-inode-"


def find_lost_marker(descriptor):
    path = Path(os.readlink(f"/proc/self/fd/{descriptor}"))
    if path.parent.name != "updates":
        return None
    return path.parents[2] / f"{LOST_PREFIX}{os.fstat(descriptor).st_ino}"


def wrap_sync(sync):
    def sync_or_fail(descriptor):
        marker = find_lost_marker(descriptor)
        if marker and (fault_path := marker.with_name(FAULT_NAME)).exists():
            marker.touch()
            if fault_path.read_text() == "kill":
                os.kill(os.getpid(), signal.SIGKILL)
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
        return sync(descriptor)

    return sync_or_fail


def wrap_write(write):
    def write_and_track(descriptor, buffers, offset):
        if offset == 0 and (marker := find_lost_marker(descriptor)):
            marker.unlink(missing_ok=True)
        return write(descriptor, buffers, offset)

    return write_and_track


if __name__ == "sitecustomize":
    os.fsync, os.fdatasync, os.pwritev = wrap_sync(os.fsync), wrap_sync(os.fdatasync), wrap_write(os.pwritev)
