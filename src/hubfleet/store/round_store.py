"""Records and models on this peer's disk.

rounds/ holds recent rounds and candidates. A round moves to archive/ before this peer confirms it as
an archive copy, so that the retention obligation survives a restart.

The index says what was written, not what the disk still holds. So a failed read or write makes every round a suspect,
which counts as no copy until it is verified again. A damaged file leaves the index, and is read again until it is
replaced or removed, since the error may be transient.

An operator restores a round into archive/ with `cp`, which syncs nothing. So each verification syncs such a file, and
so does sync_archive after each start.
"""

import asyncio
import errno
import hashlib
import itertools
import logging
import math
import re
from collections.abc import Callable, Iterator, Sequence
from contextlib import AbstractAsyncContextManager, contextmanager, nullcontext, suppress
from dataclasses import dataclass, field
from functools import partial

from hubfleet.context import PeerContext
from hubfleet.ledger.ledger import StoredCommit
from hubfleet.ledger.record import MAX_CHUNK_BYTES, Commit, ModelManifest
from hubfleet.ledger.roster import Settings
from hubfleet.runtime.buffers import Buffer
from hubfleet.runtime.tasks import Signal, get_time
from hubfleet.storage.disk import ResultT, is_out_of_space
from hubfleet.storage.durable import (
    TEMPORARY_SUFFIX,
    CorruptionError,
    clean_directory,
    decode_with_checksum,
    encode_with_checksum,
    is_damage,
    replace_file,
    stage_replacement,
    suppress_read_only,
)
from hubfleet.storage.spare_files import SpareFiles

logger = logging.getLogger(__name__)

RECENT_DIRECTORY = "rounds"
ARCHIVE_DIRECTORY = "archive"
ABANDONED_DIRECTORY = "abandoned"
UNPROVEN_DIRECTORY = f"{ABANDONED_DIRECTORY}/unproven"
PROBE_PATH = f"{RECENT_DIRECTORY}/probe{TEMPORARY_SUFFIX}"
CACHED_COMMIT_COUNT = 8
READ_RETRY_SECONDS = 1.0
MAX_DAMAGE_RETRY_HEARTBEATS = 30
MIN_DISK_TIMEOUT_SECONDS = 30.0  # Linux gives a disk as long for one request.
DISK_TIMEOUT_FACTOR = 5  # In failure timeouts.
MIN_HASH_BYTES_PER_SECOND = 10e6
"""The read rate of a disk that has several verifications queued."""
_NAME_PATTERN = re.compile(r"(\d{10,15})(?:\.record|-([0-9a-f]{64})\.safetensors)")


def compute_disk_timeout(settings: Settings) -> float:
    """Return the seconds after which an unfinished operation shows a hung disk."""
    return max(MIN_DISK_TIMEOUT_SECONDS, DISK_TIMEOUT_FACTOR * settings.failure_timeout)


def _format_record_name(round_number: int) -> str:
    return f"{round_number:010d}.record"


def _format_model_name(round_number: int, sha256: bytes) -> str:
    return f"{round_number:010d}-{sha256.hex()}.safetensors"


def _is_transient(error: Exception) -> bool:
    return isinstance(error, OSError) and not is_damage(error)


@dataclass
class _Damage:
    is_device_error: bool = False
    """The read has failed with EIO, so the content is not known to be wrong."""
    start_time: float = field(default_factory=get_time)
    retry_time: float = -math.inf


class RoundStore:
    def __init__(self, context: PeerContext, report_error: Callable[[OSError], None]) -> None:
        self.changed = Signal()
        self.recent_rounds: dict[int, None] = {}
        """The rounds with any file in rounds/, or with a failed write that may have left one."""
        self.archived_rounds: dict[int, None] = {}
        self.verification_times: dict[int, float] = {}
        """For each round, when the latest verification that found it intact began. A failure ends it."""
        self.suspect_rounds: set[int] = set()
        """The rounds that were stored before the latest failure of the disk, and are not verified since."""
        self.unreadable_rounds: set[int] = set()
        """The suspect rounds of which a read has failed without showing damage. Their files stay."""
        self.unsynced_rounds: set[int] = set()
        """The rounds that load has found in archive/, and that sync_archive has not reached."""
        self.read_error_time = -math.inf
        """The time of the latest read error that is retried."""
        self.write_error_time = -math.inf
        """The time of the latest write error other than a lack of space."""
        self.get_held_round: Callable[[], int] = lambda: -1
        self.get_published_round: Callable[[], int] = lambda: -1
        """Returns the oldest round that the stable path may still need. It trails the held one on a slow disk."""
        self.pinned_round: int | None = None
        """The round whose commit stays in the cache, however many rounds commit during its download."""
        self.model_lost_callbacks: list[Callable[[int, bytes], None]] = []
        """Called with the round and the SHA-256 of each model that is found missing or wrong."""
        self._context = context
        self._report_error = report_error
        self._disk = disk = context.disk
        self._spare_files = SpareFiles(disk, RECENT_DIRECTORY, max_count=1)
        self._records: set[int] = set()
        self._models: dict[int, list[bytes]] = {}
        self._unusable_models: dict[int, dict[bytes, None]] = {}
        """Damaged files, and those that a failed write may have left. They are deleted with their round."""
        self._damaged_files: dict[tuple[int, bytes | None], _Damage] = {}
        """By round and SHA-256, which is None for a record."""
        self._undeleted_names: dict[str, int] = {}
        """The round of each file whose removal has failed."""
        self._commits: dict[int, Commit] = {}
        self._failure_time = -math.inf
        self._has_failed_model_write = False
        self._operation_start_times: list[float] = []
        self._record_lock = asyncio.Lock()
        self._model_lock = asyncio.Lock()

    async def load(self) -> None:
        """Index the files. Writes nothing."""

        def list_names(directory: str) -> list[str]:
            try:
                return self._disk.list_directory(directory)
            except FileNotFoundError:
                return []

        recent, archived = await self._retry_read(
            lambda: (list_names(RECENT_DIRECTORY), list_names(ARCHIVE_DIRECTORY))
        )
        for names, rounds in ((recent, self.recent_rounds), (archived, self.archived_rounds)):
            for match in filter(None, map(_NAME_PATTERN.fullmatch, names)):
                round_number = int(match[1])
                rounds[round_number] = None
                self._index_file(round_number, bytes.fromhex(match[2]) if match[2] else None)
        self.unsynced_rounds = set(self.archived_rounds)

    def remove_partial_files(self) -> None:
        """Create the directories, and remove what an interrupted write left or a restored file replaces. Blocks."""
        for directory in (RECENT_DIRECTORY, ARCHIVE_DIRECTORY):
            clean_directory(self._disk, directory)
        archived_names = set(self._disk.list_directory(ARCHIVE_DIRECTORY))
        for name in sorted(archived_names.intersection(self._disk.list_directory(RECENT_DIRECTORY))):
            # _read prefers the file in rounds/, and move_to_archive would replace the other with it.
            if not self._is_intact(RECENT_DIRECTORY, name) and self._is_intact(ARCHIVE_DIRECTORY, name):
                self._disk.remove(f"{RECENT_DIRECTORY}/{name}")

    def _is_intact(self, directory: str, name: str) -> bool:
        if (match := _NAME_PATTERN.fullmatch(name)) is None:
            return False
        try:
            content = self._disk.read(f"{directory}/{name}")
            if match[2]:
                return hashlib.sha256(content).hexdigest() == match[2]
            self._decode_commit(int(match[1]), content)
        except (OSError, ValueError):
            return False
        return True

    def sync_directories(self) -> None:
        """A killed process may have left names that are visible but not yet durable. Blocks."""
        for directory in (RECENT_DIRECTORY, ARCHIVE_DIRECTORY):
            with suppress(FileNotFoundError):
                self._disk.sync_directory(directory)

    async def sync_archive(self) -> None:
        """Sync the files of unsynced_rounds, after sync_directories. A round whose fsync fails becomes a suspect."""
        for number in sorted(self.unsynced_rounds, reverse=True):
            names = [_format_model_name(number, sha256) for sha256 in self.list_models(number)]
            try:
                await self.run_on_disk(partial(self._sync_archived, [_format_record_name(number), *names]))
            except OSError as error:
                logger.warning("cannot sync round %d: %s", number, error)
                if number in self.archived_rounds:
                    self.suspect_rounds.add(number)
            self.unsynced_rounds.discard(number)

    def _sync_archived(self, names: list[str]) -> bool:
        """Return whether any of names is in archive/."""
        is_found = False
        for name in names:
            with suppress(FileNotFoundError), suppress_read_only():
                self._disk.sync_file(f"{ARCHIVE_DIRECTORY}/{name}")
                is_found = True
        return is_found

    def is_conflicting(self, commit: Commit) -> bool:
        return self._context.ledger.is_conflicting(commit.round, commit.record.hash)

    def has_record(self, round_number: int) -> bool:
        return round_number in self._records

    def has_model(self, round_number: int, sha256: bytes) -> bool:
        return sha256 in self._models.get(round_number, ())

    def has_round(self, commit: Commit) -> bool:
        return self.has_record(commit.round) and self.has_model(commit.round, commit.record.body.model.sha256)

    def list_models(self, round_number: int) -> list[bytes]:
        return list(self._models.get(round_number, ()))

    def is_archived(self, round_number: int) -> bool:
        """Return whether the round has files in archive/, and none in rounds/."""
        return round_number in self.archived_rounds and round_number not in self.recent_rounds

    def list_complete_rounds(self) -> list[int]:
        """Return the rounds that have a record and some model, newest first."""
        return sorted((number for number in self._records if self._models.get(number)), reverse=True)

    def remember_commit(self, commit: Commit) -> None:
        self._commits.pop(commit.round, None)
        self._commits[commit.round] = commit
        if len(self._commits) > CACHED_COMMIT_COUNT:
            del self._commits[next(number for number in self._commits if number != self.pinned_round)]

    def find_cached_commit(self, round_number: int) -> Commit | None:
        return self._commits.get(round_number)

    def estimate_hash_seconds(self) -> float:
        return self._context.ledger.record.body.model.size / MIN_HASH_BYTES_PER_SECOND

    def check_responsive(self) -> None:
        """Raise TimeoutError while the disk hangs, which it reports with no error."""
        timeout = compute_disk_timeout(self._context.settings) + self.estimate_hash_seconds()
        if get_time() - min(self._operation_start_times, default=math.inf) > timeout:
            raise TimeoutError(f"a disk operation has not finished in {timeout:.0f} s")

    def mark_verified(self, round_number: int, start_time: float) -> None:
        """Record that a verification which began at start_time has found the round intact."""
        self.unreadable_rounds.discard(round_number)
        if start_time >= self._failure_time:
            self.verification_times[round_number] = start_time
            self.suspect_rounds.discard(round_number)

    def _suspect_all_rounds(self) -> None:
        self._failure_time = get_time()
        self.verification_times.clear()
        self.suspect_rounds = {*self.recent_rounds, *self.archived_rounds}

    def _record_read_error(self, round_number: int, error: Exception) -> None:
        if (
            round_number not in self.suspect_rounds
        ):  # One bad file must not restart the verification for ever.
            self._suspect_all_rounds()
        if not _is_transient(error):
            self.unreadable_rounds.discard(round_number)
        elif round_number not in self.unreadable_rounds:
            logger.warning("cannot read round %d: %s", round_number, error)
            self.unreadable_rounds.add(round_number)

    async def run_on_disk(self, function: Callable[[], ResultT]) -> ResultT:
        """Like Disk.run, and check_responsive fails while function hangs."""
        self._operation_start_times.append(start_time := get_time())
        try:
            return await self._disk.run(function)
        finally:
            self._operation_start_times.remove(start_time)

    def _read(self, name: str, offset: int = 0, size: int | None = None, use_cache: bool = True) -> bytes:
        def read_path(path: str) -> bytes:
            if not use_cache:
                self._disk.evict_cache(path)
            return self._disk.read(path, offset, size)

        try:
            return read_path(f"{RECENT_DIRECTORY}/{name}")
        except FileNotFoundError:
            return read_path(f"{ARCHIVE_DIRECTORY}/{name}")

    def _read_durably(self, name: str, read: Callable[[], ResultT]) -> ResultT:
        """Call read, which evicts the cache, and then sync the file if it is in archive/: a `cp` may end during read.

        Dirty pages are not evicted. After a failed fsync they are, so a second read shows what the device holds.
        """
        result = read()
        try:
            if self._sync_archived([name]):
                self._disk.sync_directory(ARCHIVE_DIRECTORY)
        except OSError:
            return read()
        return result

    def _read_record(self, round_number: int, use_cache: bool) -> bytes:
        name = _format_record_name(round_number)
        read = partial(self._read, name, use_cache=use_cache)
        return read() if use_cache else self._read_durably(name, read)

    async def _retry_read(self, read: Callable[[], ResultT], round_number: float = math.inf) -> ResultT:
        """Retry read until it succeeds or is_damage holds, since a transient error must not set a fence.

        No vote depends on a round below the held one, so any error of such a round_number is raised.
        """
        while True:
            try:
                return await self.run_on_disk(read)
            except OSError as error:
                if is_damage(error) or round_number < max([self.get_held_round(), *self.archived_rounds]):
                    raise
                self.read_error_time = get_time()
                self._report_error(error)
            await asyncio.sleep(READ_RETRY_SECONDS)

    async def read_commit(self, round_number: int, *, use_cache: bool = True) -> Commit | None:
        """Return the stored commit if it is readable. A damaged one leaves the index, so that it is fetched again."""
        if use_cache and round_number in self._commits:
            return self._commits[round_number]
        if round_number not in self._records:
            return None
        try:
            data = await self._retry_read(lambda: self._read_record(round_number, use_cache), round_number)
            commit = self._decode_commit(round_number, data)
        except (OSError, ValueError) as error:
            if round_number in self._records:
                self._record_read_error(round_number, error)
                if not _is_transient(error):
                    logger.warning("the record of round %d is damaged: %s", round_number, error)
                    self._records.discard(round_number)
                    is_device_error = isinstance(error, OSError) and error.errno == errno.EIO
                    self._damaged_files[round_number, None] = _Damage(is_device_error)
            return None
        return commit

    def _decode_commit(self, round_number: int, data: bytes) -> Commit:
        commit = decode_with_checksum(data, StoredCommit).to_commit()
        if commit.round != round_number:
            raise CorruptionError(f"the file holds round {commit.round}")
        if self.is_conflicting(commit):
            raise CorruptionError("the record belongs to another branch of the history")
        return commit

    def has_unreadable_model(self, round_number: int, sha256: bytes) -> bool:
        """Return whether the model has left the index only because the device has failed to read it."""
        damage = self._damaged_files.get((round_number, sha256))
        return damage is not None and damage.is_device_error

    def has_only_device_errors(self, round_number: int) -> bool:
        """Return whether a read of round_number has failed with EIO, and no file of any round has wrong content."""
        has_error = any(number == round_number for number, _ in self._damaged_files)
        return has_error and all(damage.is_device_error for damage in self._damaged_files.values())

    def list_damaged_files(self) -> list[tuple[int, bytes | None]]:
        """Return the arguments for each reindex_file that is due, the newest round first."""
        keys = [key for key, damage in self._damaged_files.items() if damage.retry_time <= get_time()]
        return sorted(keys, key=lambda key: -key[0])

    async def reindex_file(self, round_number: int, sha256: bytes | None) -> None:
        """Index a damaged model, or without sha256 a record, if it is intact now. Its round stays a suspect."""
        if (damage := self._damaged_files.get(key := (round_number, sha256))) is None:
            return
        max_delay = MAX_DAMAGE_RETRY_HEARTBEATS * self._context.heartbeat_interval
        damage.retry_time = get_time() + min(get_time() - damage.start_time, max_delay)
        name = _format_model_name(round_number, sha256) if sha256 else _format_record_name(round_number)
        try:
            if sha256:
                await self.run_on_disk(lambda: self._check_model_file(round_number, sha256))
            else:
                data = await self.run_on_disk(lambda: self._read_record(round_number, use_cache=False))
                self._decode_commit(round_number, data)
            if round_number in self.recent_rounds:  # A failed write or a `cp` may have replaced the file.
                await self.run_on_disk(partial(self._sync_recent, name))
        except (OSError, ValueError):
            return
        if self._damaged_files.get(key) is damage:
            logger.info("the %s of round %d is intact again", "model" if sha256 else "record", round_number)
            self._index_file(round_number, sha256)
            self.changed.notify()

    def _sync_recent(self, name: str) -> None:
        with suppress(FileNotFoundError):
            self._disk.sync_file(f"{RECENT_DIRECTORY}/{name}")
        self.sync_directories()

    def _index_file(self, round_number: int, sha256: bytes | None) -> None:
        self._damaged_files.pop((round_number, sha256), None)
        if sha256 is None:
            self._records.add(round_number)
        elif not self.has_model(round_number, sha256):
            self._models.setdefault(round_number, []).append(sha256)

    def discard_record(self, round_number: int) -> None:
        """Remove a record from the index, so that it is fetched again."""
        self._records.discard(round_number)
        self._commits.pop(round_number, None)

    def remove_record_file(self, round_number: int) -> None:
        """Delete the file of a discarded record in RECENT_DIRECTORY, so that no later start indexes it. Blocks."""
        self._disk.remove(f"{RECENT_DIRECTORY}/{_format_record_name(round_number)}")

    async def read_model_range(self, round_number: int, sha256: bytes, offset: int, size: int) -> bytes:
        """Return bytes that the caller must verify. Raises OSError."""
        name = _format_model_name(round_number, sha256)
        try:
            return await self.run_on_disk(lambda: self._read(name, offset, size))
        except OSError as error:
            if self.has_model(round_number, sha256):
                self._record_read_error(round_number, error)
            raise

    async def verify_model(self, round_number: int, sha256: bytes) -> bool:
        """Check a model on the device against the hash in its name, in constant memory."""
        check_file = partial(self._check_model_file, round_number, sha256)
        return bool(await self._run_check(round_number, sha256, check_file))

    def _check_model_file(self, round_number: int, sha256: bytes) -> bool:
        name = _format_model_name(round_number, sha256)
        return self._read_durably(name, partial(self._check_hash, name, sha256))

    def _check_hash(self, name: str, sha256: bytes) -> bool:
        hasher, offset = hashlib.sha256(), 0
        while data := self._read(name, offset, MAX_CHUNK_BYTES, use_cache=offset > 0):
            hasher.update(data)
            offset += len(data)
        if hasher.digest() != sha256:
            raise CorruptionError("hash mismatch")
        return True

    async def read_model(self, round_number: int, manifest: ModelManifest) -> bytes | None:
        """Return the verified model."""

        def read_file() -> bytes:
            model = self._read(_format_model_name(round_number, manifest.sha256), 0, manifest.size + 1)
            if not manifest.matches(model):
                raise CorruptionError("hash mismatch")
            return model

        return await self._run_check(round_number, manifest.sha256, read_file)

    async def _run_check(
        self, round_number: int, sha256: bytes, read: Callable[[], ResultT]
    ) -> ResultT | None:
        """Return None if read fails. If it shows damage, remove the model from the index and report its loss."""
        if not self.has_model(round_number, sha256):
            return None
        try:
            return await self._retry_read(read, round_number)
        except OSError as error:
            if not self.has_model(round_number, sha256):
                return None
            self._record_read_error(round_number, error)
            if is_damage(error):
                logger.warning("the model of round %d is damaged: %s", round_number, error)
                self._models[round_number].remove(sha256)
                self._unusable_models.setdefault(round_number, {})[sha256] = None
                self._damaged_files[round_number, sha256] = damage = _Damage(error.errno == errno.EIO)
                for callback in () if damage.is_device_error else self.model_lost_callbacks:
                    callback(round_number, sha256)
                self.changed.notify()
            return None

    async def _write(
        self,
        lock: AbstractAsyncContextManager[None],
        function: Callable[[], None],
        on_success: Callable[[], None],
    ) -> None:
        """Run one change. The callers are long-lived tasks, so none is cancelled while function runs."""
        async with lock:
            try:
                await self.run_on_disk(function)
            except OSError as error:
                if not is_out_of_space(error):
                    self.write_error_time = get_time()
                    self._suspect_all_rounds()
                raise
            on_success()
        self.changed.notify()

    @contextmanager
    def _index_failed_write(self, round_number: int, sha256: bytes | None = None) -> Iterator[None]:
        """If the fsync of the directory fails, the file already has its final name, and remove_round must find it."""
        try:
            yield
        except OSError as error:
            self.recent_rounds[round_number] = None
            if sha256:
                self._unusable_models.setdefault(round_number, {})[sha256] = None
                self._has_failed_model_write |= not is_out_of_space(error)
            raise

    async def probe_after_failed_write(self) -> str | None:
        """Return the error if rounds/ has refused a model, and still refuses a small file."""

        def write_probe() -> None:
            try:
                self._disk.create(PROBE_PATH)
                self._disk.write(PROBE_PATH, 0, [b"probe"])
                self._disk.sync_file(PROBE_PATH)
                self._disk.sync_directory(RECENT_DIRECTORY)
            finally:
                self._disk.remove(PROBE_PATH)

        if self._has_failed_model_write:
            try:
                await self.run_on_disk(write_probe)
            except OSError as error:
                return str(error)
            self._has_failed_model_write = False
        return None

    async def save_commit(self, commit: Commit) -> None:
        await self.save_commits([commit])

    async def save_commits(self, commits: Sequence[Commit]) -> None:
        """Write the records concurrently, since one write can take longer than a round. Raises the first error."""
        if unsaved := {commit.round: commit for commit in commits if commit.round not in self._records}:
            async with self._record_lock:  # Held until all writes have ended, also after an error.
                if len(commits) == 1:  # The usual case needs no task.
                    return await self._write_record(commits[0])
                writes = map(self._write_record, unsaved.values())
                errors = await asyncio.gather(*writes, return_exceptions=True)
            if error := next(filter(None, errors), None):
                raise error

    async def _write_record(self, commit: Commit) -> None:
        path = f"{RECENT_DIRECTORY}/{_format_record_name(commit.round)}"
        content = encode_with_checksum(StoredCommit.from_commit(commit))

        def add_to_index() -> None:
            self._index_file(commit.round, None)
            self.recent_rounds[commit.round] = None

        with self._index_failed_write(commit.round):
            await self._write(nullcontext(), lambda: replace_file(self._disk, path, content), add_to_index)

    async def save_model(self, round_number: int, sha256: bytes, model: Buffer) -> None:
        """Store a verified model durably."""
        if self.has_model(round_number, sha256):
            return
        path = f"{RECENT_DIRECTORY}/{_format_model_name(round_number, sha256)}"

        def write_file() -> None:
            with stage_replacement(self._disk, path) as temporary_path:
                self._spare_files.create(temporary_path)
                if self._disk.read(temporary_path, len(model), 1):  # Only a damaged spare is longer.
                    self._disk.create(temporary_path)
                self._disk.write(temporary_path, 0, [model])

        def add_to_index() -> None:
            self._index_file(round_number, sha256)
            self.recent_rounds[round_number] = None

        with self._index_failed_write(round_number, sha256):
            await self._write(self._model_lock, write_file, add_to_index)

    async def move_to_archive(self, commit: Commit) -> None:
        """Make the record and, if it is here, the model an archive copy, and remove the candidates that lost."""
        sha256 = commit.record.body.model.sha256
        hashes = [sha256] if self.has_model(commit.round, sha256) else []
        others = [*self.list_models(commit.round), *self._unusable_models.get(commit.round, ())]
        losers = [other for other in others if other != sha256]

        def move_files() -> None:
            model_names = [_format_model_name(commit.round, item) for item in hashes]
            for name in (_format_record_name(commit.round), *model_names):
                try:
                    self._disk.rename(f"{RECENT_DIRECTORY}/{name}", f"{ARCHIVE_DIRECTORY}/{name}")
                except FileNotFoundError:
                    self._disk.get_identity(f"{ARCHIVE_DIRECTORY}/{name}")  # Raises unless already moved.
            for other in losers:
                for directory in (RECENT_DIRECTORY, ARCHIVE_DIRECTORY):
                    self._disk.remove(f"{directory}/{_format_model_name(commit.round, other)}")
            self._disk.sync_directory(ARCHIVE_DIRECTORY)
            self._disk.sync_directory(RECENT_DIRECTORY)

        def update_index() -> None:
            for other in losers:
                self._damaged_files.pop((commit.round, other), None)
            if sha256 in self._unusable_models.pop(commit.round, ()):
                self._unusable_models[commit.round] = {sha256: None}
            self.recent_rounds.pop(commit.round, None)
            self.archived_rounds[commit.round] = None
            self._models[commit.round] = [sha256] if self.has_model(commit.round, sha256) else []

        await self._write(self._model_lock, move_files, update_index)
        self._context.write_failures.record_success(ARCHIVE_DIRECTORY)

    async def link_unproven_rounds(self) -> None:
        """Hard-link every stored round into UNPROVEN_DIRECTORY, where a prune does not delete it. Raises OSError."""

        def link_files() -> None:
            for directory, parent in ((ABANDONED_DIRECTORY, "."), (UNPROVEN_DIRECTORY, ABANDONED_DIRECTORY)):
                self._disk.make_directory(directory)
                self._disk.sync_directory(parent)
            for directory in (RECENT_DIRECTORY, ARCHIVE_DIRECTORY):  # Files move only in this direction.
                for name in filter(_NAME_PATTERN.fullmatch, self._disk.list_directory(directory)):
                    with suppress(FileExistsError, FileNotFoundError):
                        self._disk.link(f"{directory}/{name}", f"{UNPROVEN_DIRECTORY}/{name}")
            self._disk.sync_directory(UNPROVEN_DIRECTORY)

        await self.run_on_disk(link_files)

    async def remove_round(self, round_number: int, keeps_record: bool = False) -> None:
        hashes = [*self._models.pop(round_number, ()), *self._unusable_models.pop(round_number, ())]
        names = [_format_model_name(round_number, sha256) for sha256 in hashes]
        self.verification_times.pop(round_number, None)
        for sha256 in hashes if keeps_record else (*hashes, None):
            self._damaged_files.pop((round_number, sha256), None)
        if not keeps_record:
            names.append(_format_record_name(round_number))
            self._records.discard(round_number)
            self.recent_rounds.pop(round_number, None)
            self.archived_rounds.pop(round_number, None)
            self.suspect_rounds.discard(round_number)
            self.unreadable_rounds.discard(round_number)
        try:
            await self._write(self._model_lock, lambda: self._remove_files(names), lambda: None)
        except OSError:
            self._undeleted_names.update(dict.fromkeys(names, round_number))
            raise

    def _remove_files(self, names: list[str]) -> None:
        # A move whose fsync failed leaves files in archive/ that the index has under rounds/.
        for directory, name in itertools.product((RECENT_DIRECTORY, ARCHIVE_DIRECTORY), names):
            is_reusable = directory == RECENT_DIRECTORY and not name.endswith(".record")
            remove = self._spare_files.remove if is_reusable else self._disk.remove
            remove(f"{directory}/{name}")

    async def retry_removals(self) -> None:
        """Delete the files that remove_round could not, unless they have been stored again."""
        for name, round_number in list(self._undeleted_names.items()):
            async with self._model_lock, self._record_lock:
                hashes = [*self.list_models(round_number), *self._unusable_models.get(round_number, ())]
                stored_names = [_format_model_name(round_number, sha256) for sha256 in hashes]
                if round_number in self.recent_rounds or round_number in self.archived_rounds:
                    stored_names.append(_format_record_name(round_number))
                with suppress(OSError):
                    if name not in stored_names:
                        await self.run_on_disk(partial(self._remove_files, [name]))
                    del self._undeleted_names[name]
