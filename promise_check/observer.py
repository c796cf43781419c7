"""Records what an inference program, Prometheus and the dashboard see of each peer."""

import asyncio
import hashlib
import os
import time
from collections import deque
from pathlib import Path

from promise_check.clients import Clients

OPEN_MODEL_COUNT = 16  # More than the 11 obsolete files that a peer keeps for overwriting.
GAUGE_FIELDS = {
    "round": "round",
    "enrolled_peers": "peer_count",
    "quorum_peers": "quorum_size",
    "roster_version": "roster_version",
    "oldest_round": "oldest_round",
}
FLAG_FIELDS = {
    "is_voter": "is_voter",
    "fenced": "fence_reason",
    "storage_failing": "storage_error",
    "disk_low": "is_disk_low",
    "trainer_failing": "trainer_error",
}


def derive_metrics(status: dict) -> dict:
    """Return the metrics that `status` implies, with None for an absent one."""
    return {
        "model_fingerprint": int(status["model_hash"][:12], 16) if status["model_hash"] else None,
        **{name: status[field] for name, field in GAUGE_FIELDS.items()},
        **{name: bool(status[field]) for name, field in FLAG_FIELDS.items()},
        **{
            f'state{{state="{state}"}}': status["state"] == state
            for state in ("recovering", "active", "isolated")
        },
    }


async def fetch_metrics(clients: Clients, peer: str) -> dict[str, float] | None:
    """Return the samples of `GET /metrics` without the prefix `hubfleet_`, or None without a response."""
    code, content = await clients.send_request(peer, "/metrics", timeout=5, token="")
    lines = content.decode().splitlines() if code == 200 else []
    samples = [
        line.removeprefix("hubfleet_").rsplit(" ", 1) for line in lines if line.startswith("hubfleet_")
    ]
    return {name: float(value) for name, value in samples if "_bucket" not in name} if code else None


def _hash_file(descriptor: int) -> str:
    return hashlib.sha256(os.pread(descriptor, os.fstat(descriptor).st_size, 0)).hexdigest()


class Observer:
    def __init__(self, clients: Clients) -> None:
        self.clients, self.recorder = clients, clients.recorder
        self.peers: set[str] = set()

    def watch_peer(self, peer_directory: Path) -> None:
        if (peer := peer_directory.name) not in self.peers:
            self.peers.add(peer)
            self.clients.start_task(self._watch_model(peer, peer_directory / "data" / "model.safetensors"))
            self.clients.start_task(self._watch_monitoring(peer))

    async def _watch_model(self, peer: str, path: Path) -> None:
        """Reload the file whenever the training guide's loop would, and keep the last versions open."""
        loaded_version, open_models = None, deque()
        try:
            while peer not in self.clients.lost_peers:
                try:
                    status = path.stat()
                    if (version := (status.st_ino, status.st_mtime_ns)) != loaded_version:
                        descriptor, loaded_version = os.open(path, os.O_RDONLY), version
                        model_hash = _hash_file(descriptor)
                        open_models.append((descriptor, model_hash, time.monotonic()))
                        self.recorder.append(
                            "stable_model", peer=peer, model_hash=model_hash, mode=status.st_mode & 0o777
                        )
                except FileNotFoundError:
                    if loaded_version:
                        self.recorder.append("stable_model", peer=peer, model_hash=None, mode=0)
                    loaded_version = None
                if len(open_models) > OPEN_MODEL_COUNT:
                    self._close_model(peer, *open_models.popleft())
                await asyncio.sleep(0.02)
        finally:
            for open_model in open_models:
                self._close_model(peer, *open_model)

    def _close_model(self, peer: str, descriptor: int, model_hash: str, open_time: float) -> None:
        has_changed = _hash_file(descriptor) != model_hash
        os.close(descriptor)
        self.recorder.append(
            "open_model", peer=peer, has_changed=has_changed, duration=time.monotonic() - open_time
        )

    async def _watch_monitoring(self, peer: str) -> None:
        while True:
            await asyncio.sleep(1.3)
            start_time = time.monotonic()
            first_code, first_status = await self.clients.send_request(peer, "status", timeout=5)
            metrics = await fetch_metrics(self.clients, peer)
            last_code, last_status = await self.clients.send_request(peer, "status", timeout=5)
            overview_code, overview = await self.clients.send_request(peer, "overview", timeout=10)
            if peer in self.clients.lost_peers:
                return
            if first_code == last_code == 200 and metrics is not None:
                expected = dict(derive_metrics(first_status).items() & derive_metrics(last_status).items())
                duration = time.monotonic() - start_time
                self.recorder.append(
                    "scrape", peer=peer, metrics=metrics, expected=expected, duration=duration
                )
            if overview_code == 200:
                self.recorder.append("overview", peer=peer, rounds=overview["rounds"][-4:])
