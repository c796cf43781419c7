"""The entry point of a peer process whose disk reads archived models slowly, and logs those reads."""

import threading
import time
from pathlib import Path
from typing import Any

from hubfleet.service.process import run_peer
from hubfleet.storage.local_disk import LocalDisk

READ_LOG_NAME = "archive-reads"


def run_peer_with_slow_disk(peer_directory: Path, workload: dict[str, Any]) -> None:
    """While the file workload["switch_path"] exists, reads share workload["bytes_per_second"]."""
    read, device = LocalDisk.read, threading.Lock()

    def read_slowly(disk: LocalDisk, path: str, offset: int = 0, size: int | None = None) -> bytes:
        data = read(disk, path, offset, size)
        if (
            path.startswith("archive/")
            and path.endswith(".safetensors")
            and Path(workload["switch_path"]).exists()
        ):
            with device, (peer_directory / READ_LOG_NAME).open("a") as log:
                time.sleep(len(data) / workload["bytes_per_second"])
                print(len(data), file=log)
        return data

    LocalDisk.read = read_slowly
    run_peer(peer_directory, None)
