"""Reads and damages the files of one peer, as an operator or a failing disk would."""

import hashlib
import random
import shutil
import subprocess
from contextlib import suppress
from pathlib import Path

MODEL_DIRECTORIES = ("rounds", "archive")


class Store:
    """The data directory of a peer. The methods that write need the peer to be stopped or paused."""

    def __init__(self, peer_directory: Path) -> None:
        self.path = peer_directory / "data"
        self._backup_path = peer_directory / "data.backup"

    def has_model(self, round_number: int, model_hash: str) -> bool:
        """Return whether the whole model is on disk, or deltas that lead to it from a whole model that is."""
        for path in self._list_model_paths(round_number, model_hash):
            if path.suffix == ".delta":
                if self.has_model(round_number - 1, path.name.split("-")[2]):
                    return True
                continue
            with suppress(FileNotFoundError), path.open("rb") as file:
                if hashlib.file_digest(file, "sha256").hexdigest() == model_hash:
                    return True
        return False

    def get_write_time(self, round_number: int, model_hash: str) -> float | None:
        """Return the Unix time at which the file of that model was written, if there is one."""
        for path in reversed(
            self._list_model_paths(round_number, model_hash)
        ):  # A delta precedes a checkpoint.
            with suppress(FileNotFoundError):
                return path.stat().st_mtime
        return None

    def _list_model_paths(self, round_number: int, model_hash: str) -> list[Path]:
        name = f"{round_number:010d}-{model_hash}"
        whole_paths = [self.path / directory / f"{name}.safetensors" for directory in MODEL_DIRECTORIES]
        return [
            *whole_paths,
            self.path / "rounds" / f"{name}.checkpoint",
            *self.path.glob(f"rounds/{name}-*.delta"),
        ]

    def has_candidate(self, round_number: int) -> bool:
        """Return whether any model for round_number is on disk, committed or not."""
        return any(
            path.suffix in (".safetensors", ".delta") for path in self.path.glob(f"*/{round_number:010d}-*")
        )

    def list_update_ids(self) -> list[str]:
        return [path.name for path in (self.path / "updates").glob("*") if path.suffix != ".tmp"]

    def wipe(self) -> None:
        if self.path.exists():
            shutil.rmtree(self.path)

    def back_up(self) -> None:
        shutil.rmtree(self._backup_path, ignore_errors=True)
        subprocess.run(["cp", "-a", self.path, self._backup_path], check=True)

    def restore(self) -> None:
        """Replace the data directory with the copy that back_up made."""
        self.wipe()
        subprocess.run(["cp", "-a", self._backup_path, self.path], check=True)

    def flip_bit(self, pattern: str, rng: random.Random) -> list[Path]:
        """Invert one random bit, in place, of each non-empty file that matches pattern. Return the files."""
        paths = [path for path in sorted(self.path.glob(pattern)) if path.is_file() and path.stat().st_size]
        for path in paths:
            with path.open("r+b") as file:
                offset = file.seek(rng.randrange(path.stat().st_size))
                value = file.read(1)[0] ^ 1 << rng.randrange(8)
                file.seek(offset)
                file.write(bytes([value]))
        return paths
