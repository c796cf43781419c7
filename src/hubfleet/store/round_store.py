"""Records and models on this peer's disk.

rounds/ holds recent rounds and candidates. A round moves to archive/ before this peer confirms it as
an archive copy, so that the retention obligation survives a restart.

The index says what was written, not what the disk still holds. So a failed read or write makes every round a suspect,
which counts as no copy until it is verified again. A damaged file leaves the index, and is read again until it is
replaced or removed, since the error may be transient.

An operator restores a round into archive/ with `cp`, which syncs nothing. So each verification syncs such a file, and
so does sync_archive before the first confirmation after each start.

A model in rounds/ is whole, or derived from a delta (deltas.py), and callers need not know which. No removal of a round
deletes a file of another model's chain. A model in archive/ is always whole.
"""

import asyncio
import errno
import logging
import math
from collections.abc import AsyncIterator, Callable, Iterable, Iterator, Sequence
from contextlib import AbstractAsyncContextManager, contextmanager, nullcontext, suppress
from dataclasses import dataclass, field
from functools import partial
from itertools import islice

from hubfleet.context import PeerContext
from hubfleet.errors import HubfleetError
from hubfleet.ledger.ledger import StoredCommit
from hubfleet.ledger.record import Commit, ModelManifest
from hubfleet.ledger.roster import Settings
from hubfleet.model.kinds import TensorKinds
from hubfleet.runtime.buffers import Buffer
from hubfleet.runtime.tasks import Signal, get_time
from hubfleet.storage.disk import ResultT, is_out_of_space
from hubfleet.storage.durable import CorruptionError, decode_with_checksum, encode_with_checksum, is_damage
from hubfleet.store import deltas
from hubfleet.store.cache import ModelCache
from hubfleet.store.deltas import DeltaFile, DeltaIndex, DeltaStep
from hubfleet.store.files import (
    ARCHIVE_DIRECTORY,
    CHUNKED_PATH,
    NAME_PATTERN,
    RECENT_DIRECTORY,
    ModelKey,
    StoreFiles,
    format_model_name,
    format_record_name,
)

logger = logging.getLogger(__name__)

CACHED_COMMIT_COUNT = 8
STAT_BATCH_COUNT = 256  # Per disk operation, so that none lasts long enough to count as hung.
READ_RETRY_SECONDS = 1.0
PARENT_CHECK_SECONDS = 30.0
MAX_DAMAGE_RETRY_HEARTBEATS = 30
MIN_DISK_TIMEOUT_SECONDS = 30.0  # Linux gives a disk as long for one request.
DISK_TIMEOUT_FACTOR = 5  # In failure timeouts.
MIN_HASH_BYTES_PER_SECOND = 10e6
"""The read rate of a disk that has several verifications queued."""


def compute_disk_timeout(settings: Settings) -> float:
    """Return the seconds after which an unfinished operation shows a hung disk."""
    return max(MIN_DISK_TIMEOUT_SECONDS, DISK_TIMEOUT_FACTOR * settings.failure_timeout)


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
        self.is_copy = False
        """The whole directory may have been copied, so the peer votes only once unsynced_rounds is empty."""
        self.read_error_time = -math.inf
        """The time of the latest read error that is retried."""
        self.write_error_time = -math.inf
        """The time of the latest write error other than a lack of space."""
        self.get_held_round: Callable[[], int] = lambda: -1
        self.get_published_round: Callable[[], int] = lambda: -1
        """Returns the oldest round that the stable path may still need. It trails the held one on a slow disk."""
        self.is_space_short: Callable[[], bool] = lambda: False
        """Whether a chain of full length could take the space that its next checkpoint and the votes need."""
        self.pinned_round: int | None = None
        """The round whose commit stays in the cache, however many rounds commit during its download."""
        self.model_lost_callbacks: list[Callable[[int, bytes], None]] = []
        """Called with the round and the SHA-256 of each model that is found missing or wrong."""
        self._context = context
        self._report_error = report_error
        self._disk = context.disk
        self.files = StoreFiles(context.disk)
        self.deltas = DeltaIndex()
        self.cache = ModelCache(context)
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
        self._check_times: dict[str, float] = {}
        """By the name and version of a model's file, the start of its latest successful check."""
        self._has_failed_model_write = False
        self._operation_start_times: list[float] = []
        self._record_lock = asyncio.Lock()
        self._model_lock = asyncio.Lock()
        self._read_lock = asyncio.Lock()
        self._checkpoint_lock = asyncio.Lock()
        self._parent_lock = asyncio.Lock()

    async def load(self) -> None:
        """Index the files. Writes nothing."""
        directories = RECENT_DIRECTORY, ARCHIVE_DIRECTORY
        recent, archived = await self._retry_read(lambda: list(map(self.files.list_names, directories)))
        for names, rounds in ((recent, self.recent_rounds), (archived, self.archived_rounds)):
            for match in filter(None, map(NAME_PATTERN.fullmatch, names)):
                round_number = int(match[1])
                rounds[round_number] = None
                self._index_file(round_number, bytes.fromhex(match[2]) if match[2] else None)
        self.unsynced_rounds = set(self.archived_rounds)
        self.deltas = DeltaIndex(
            recent, {(number, item) for number in self._models for item in self._models[number]}
        )
        for round_number, sha256 in sorted(self.deltas.derived):
            if round_number not in self.archived_rounds:
                self._index_recent_file(round_number, sha256)

    async def remove_partial_files(self) -> None:
        async with self._record_lock:  # DurableState may already be writing a record.
            await self._disk.run(partial(self.files.remove_partial_files, self._decode_commit))

    async def sync_archive(self, rounds: Iterable[int]) -> None:
        """Sync those of rounds in unsynced_rounds, after sync_directories. One whose fsync fails becomes a suspect."""
        for number in sorted(self.unsynced_rounds.intersection(rounds), reverse=True):
            names = [format_model_name(number, sha256) for sha256 in self.list_models(number)]
            try:
                await self.run_on_disk(
                    partial(self.files.sync_archived, [format_record_name(number), *names])
                )
            except OSError as error:
                logger.warning("cannot sync round %d: %s", number, error)
                if number in self.archived_rounds:
                    self.suspect_rounds.add(number)
            self.unsynced_rounds.discard(number)

    async def list_changed_rounds(self, newest_count: int) -> list[int]:
        """Return the older archived rounds whose record has changed since the newest newest_count began to arrive."""
        rounds, times = sorted(self.archived_rounds), dict[int, int]()
        older_rounds, newest_rounds = rounds[:-newest_count], rounds[-newest_count:]
        for start in range(0, len(rounds) if older_rounds else 0, STAT_BATCH_COUNT):
            batch = rounds[start : start + STAT_BATCH_COUNT]
            times |= await self.run_on_disk(partial(self.files.read_change_times, batch))
        min_time = min((times[number] for number in newest_rounds if number in times), default=0)
        return [number for number in older_rounds if times.get(number, 0) > min_time]

    def is_conflicting(self, commit: Commit) -> bool:
        return self._context.ledger.is_conflicting(commit.round, commit.record.hash)

    def has_record(self, round_number: int) -> bool:
        return round_number in self._records

    def has_model(self, round_number: int, sha256: bytes) -> bool:
        return sha256 in self._models.get(round_number, ())

    def _is_whole(self, key: ModelKey) -> bool:
        return self.has_model(*key) and key not in self.deltas.derived

    def has_round(self, commit: Commit) -> bool:
        return self.has_record(commit.round) and self.has_model(commit.round, commit.record.body.model.sha256)

    def list_models(self, round_number: int) -> list[bytes]:
        return list(self._models.get(round_number, ()))

    def has_model_files(self, round_number: int) -> bool:
        """Damaged ones count too."""
        return bool(self._models.get(round_number) or self._unusable_models.get(round_number))

    def list_model_rounds(self) -> list[int]:
        """Return the rounds that has_model_files may hold for. Its cost does not grow with the bare records."""
        return list(self._models | self._unusable_models)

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

    def _read_record(self, round_number: int, use_cache: bool) -> bytes:
        name = format_record_name(round_number)
        read = partial(self.files.read, name, use_cache=use_cache)
        return read() if use_cache else self.files.read_durably(name, read)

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

    async def has_only_older_damage(self, first_round: int) -> bool:
        """Return whether first_round has lost its model, and no file of that or a later round is damaged.

        The damage is then in the chain: in the checkpoint, which may be an archive copy, or in an older delta.
        """
        keys = [(number, sha256 or b"") for number, sha256 in self._damaged_files if number >= first_round]
        if not self.deltas.derived.issuperset(keys) or all(number > first_round for number, _ in keys):
            return False
        try:
            for key in keys:
                await self.run_on_disk(partial(deltas.check_delta, self.files, self.deltas.files[key]))
        except OSError:
            return False
        return True

    def list_damaged_files(self) -> list[tuple[int, bytes | None]]:
        """Return the arguments for each reindex_file that is due, the newest round first."""
        keys = [key for key, damage in self._damaged_files.items() if damage.retry_time <= get_time()]
        return sorted(keys, key=lambda key: -key[0])

    async def retry_unreadable_files(self, round_number: int) -> None:
        """Call reindex_file now for the files of a round whose reads have failed with EIO."""
        for key, damage in list(self._damaged_files.items()):
            if key[0] == round_number and damage.is_device_error:
                await self.reindex_file(*key)

    async def reindex_file(self, round_number: int, sha256: bytes | None) -> None:
        """Index a damaged model, or without sha256 a record, if it is intact now. Its round stays a suspect."""
        if (damage := self._damaged_files.get(key := (round_number, sha256))) is None:
            return
        max_delay = MAX_DAMAGE_RETRY_HEARTBEATS * self._context.heartbeat_interval
        damage.retry_time = get_time() + min(get_time() - damage.start_time, max_delay)
        name = format_model_name(round_number, sha256) if sha256 else format_record_name(round_number)
        try:
            if sha256:
                chain = self.deltas.list_chain(model_key := (round_number, sha256))
                await self.run_on_disk(partial(deltas.check_device, self.files, model_key, chain))
            else:
                data = await self.run_on_disk(lambda: self._read_record(round_number, use_cache=False))
                self._decode_commit(round_number, data)
            if round_number in self.recent_rounds:  # A failed write or a `cp` may have replaced the file.
                await self.run_on_disk(partial(self.files.sync_recent, name))
        except (OSError, ValueError):
            return
        if self._damaged_files.get(key) is damage:
            logger.info("the %s of round %d is intact again", "model" if sha256 else "record", round_number)
            self._index_file(round_number, sha256)
            self.changed.notify()

    def _index_recent_file(self, round_number: int, sha256: bytes | None) -> None:
        self._index_file(round_number, sha256)
        self.recent_rounds[round_number] = None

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
        self._disk.remove(f"{RECENT_DIRECTORY}/{format_record_name(round_number)}")

    def release_cache(self, min_age: float) -> None:
        """A derived model stays in memory, since it would have to be rebuilt."""
        if (
            (entry := self.cache.entry)
            and entry.key not in self.deltas.derived
            and get_time() > entry.start_time + min_age
        ):
            self.cache.entry = None

    async def read_model(
        self, round_number: int, manifest: ModelManifest, *, is_writable: bool = False
    ) -> memoryview | None:
        """Return the verified model if it is in memory or on disk. With is_writable, the caller may change it."""
        cache, key = self.cache, (round_number, manifest.sha256)
        if not self.has_model(*key) and (sharing_rounds := self._list_sharing_rounds(*key)):
            key = sharing_rounds[0], manifest.sha256
        # After a start, several readers need the held model at once. Only the first reads the files.
        is_shared = key in self.deltas.derived or round_number >= self.get_held_round()
        async with self._read_lock if is_shared and not cache.find_entry(manifest.sha256) else nullcontext():
            if model := await cache.read_model(manifest.sha256, is_writable):
                if is_writable and self._is_whole(key) and cache.find_entry(manifest.sha256):
                    cache.entry = None  # The copy becomes the next model, and later readers have the file.
                return model
            model = await self._run_check(key, partial(deltas.load_model, self.files, key, manifest))
            if (
                model
                and is_shared
                and not is_writable
                and (cache.entry is None or cache.entry.key[0] <= round_number)
            ):
                model = cache.put_model(round_number, manifest, model).create_view()
                self.changed.notify()
            return model

    async def read_model_range(self, round_number: int, sha256: bytes, offset: int, size: int) -> Buffer:
        """Return bytes that the caller must verify. Raises OSError.

        A derived model that has left the cache is written as a checkpoint, so that it is rebuilt only once.
        """

        async def try_checkpoint() -> None:
            with suppress(OSError):
                await self.save_checkpoint(round_number)

        if (key := (round_number, sha256)) in self.deltas.derived:
            if entry := self.cache.find_entry(sha256):
                return entry.create_view()[offset : offset + size]
            await asyncio.shield(self._context.tasks.spawn(try_checkpoint()))
            if key in self.deltas.derived:
                raise OSError(f"cannot write the model of round {round_number}")
        try:
            return await self.run_on_disk(partial(self.files.read, format_model_name(*key), offset, size))
        except OSError as error:
            if self.has_model(round_number, sha256):
                self._record_read_error(round_number, error)
            raise

    async def verify_model(self, round_number: int, sha256: bytes) -> bool:
        """Check the files of a model on the device, in constant memory. The checks of a start read each file once."""
        key, max_age = (round_number, sha256), 0.0 if self._context.is_store_open else PARENT_CHECK_SECONDS
        return await self._check_files(key, partial(deltas.check_device, self.files, key), max_age)

    async def verify_parent(
        self, round_number: int, manifest: ModelManifest, max_age: float = PARENT_CHECK_SECONDS
    ) -> bool:
        """Return whether the next round may be derived from this model."""
        key = round_number, manifest.sha256
        async with self._parent_lock:  # The delta may arrive during the check that precedes it.
            if len(self.deltas.list_chain(key)) >= deltas.MAX_CHAIN_LENGTH:
                return False
            return await self._check_files(
                key, partial(deltas.check_digests, self.files, key, manifest), max_age
            )

    async def _check_files(self, key: ModelKey, check: Callable[..., list[str]], max_age: float) -> bool:
        """Call check with the chain of key. It skips each unchanged file whose last check is under max_age old."""
        start_time, known = get_time(), self._get_check_times(max_age)
        versions = await self._run_check(key, partial(check, known=known))
        self._check_times = self._get_check_times(PARENT_CHECK_SECONDS)
        self._check_times |= {version: start_time for version in versions or () if version not in known}
        return bool(versions)

    def _get_check_times(self, max_age: float) -> dict[str, float]:
        min_time = max(self._failure_time, get_time() - max_age)
        return {version: time for version, time in self._check_times.items() if time > min_time}

    async def _run_check(self, key: ModelKey, read: Callable[[list[DeltaFile]], ResultT]) -> ResultT | None:
        """Call read with the chain of key, and return None if it fails. Damage removes the model from the index."""
        if not self.has_model(*key):
            return None
        round_number, chain = key[0], self.deltas.list_chain(key)
        try:
            return await self._retry_read(partial(read, chain), round_number)
        except OSError as error:
            if not self.has_model(*key) or chain != self.deltas.list_chain(key):
                return await self._run_check(key, read)  # A newer checkpoint has replaced files of the chain.
            self._record_read_error(round_number, error)
            if is_damage(error):
                logger.warning("the model of round %d is damaged: %s", round_number, error)
                await self._unindex_damaged_model(key, error.errno == errno.EIO)
            return None

    async def _unindex_damaged_model(self, key: ModelKey, is_device_error: bool) -> None:
        """The rounds that are hard links to its file follow, or each would be hashed, and used as a link's source.

        EIO may be transient, so in an open store it does not take the held round away with an older link.
        """
        (round_number, sha256), linked_rounds = key, list[int]()
        may_have_links = self._is_whole(key) and not (is_device_error and self._context.is_store_open)
        if may_have_links and (rounds := list(self._iterate_whole_rounds(*key))):
            linked_rounds = await self.run_on_disk(partial(self.files.list_linked_rounds, key, rounds))
        if not self.has_model(*key):
            return
        for number in (round_number, *linked_rounds):
            if self.has_model(number, sha256):
                self._models[number].remove(sha256)
                self._unusable_models.setdefault(number, {})[sha256] = None
                self._damaged_files[number, sha256] = _Damage(is_device_error)
                for callback in () if is_device_error else self.model_lost_callbacks:
                    callback(number, sha256)
        self.changed.notify()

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
        if self._has_failed_model_write:
            try:
                await self.run_on_disk(self.files.write_probe)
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
        name = format_record_name(commit.round)
        content = encode_with_checksum(StoredCommit.from_commit(commit))
        with self._index_failed_write(commit.round):
            add_to_index = partial(self._index_recent_file, commit.round, None)
            await self._write(nullcontext(), partial(self.files.write, name, [content]), add_to_index)

    async def save_model(self, round_number: int, sha256: bytes, model: Buffer) -> None:
        """Store a verified model durably, unless it is stored already."""
        if not self.has_model(*(key := (round_number, sha256))):
            await self._write_model(key, model, partial(self._index_recent_file, *key))

    async def save_model_chunks(self, key: ModelKey, chunks: AsyncIterator[Buffer]) -> None:
        """Like save_model, in constant memory. chunks raises an error unless they are the model. One call at a time."""
        try:
            offset = 0
            async for chunk in chunks:
                await self.run_on_disk(partial(self.files.write_chunk, offset, chunk))
                offset += len(chunk)
            finish_file = partial(self.files.finish_chunks, format_model_name(*key))
            with self._index_failed_write(*key):
                await self._write(self._model_lock, finish_file, partial(self._index_recent_file, *key))
        except (OSError, HubfleetError):
            await self.run_on_disk(partial(self._disk.remove, CHUNKED_PATH))
            raise

    def _iterate_whole_rounds(self, round_number: int, sha256: bytes) -> Iterator[int]:
        """Yield each other round that stores this model whole, the last indexed first."""
        for number, hashes in reversed(self._models.items()):
            if sha256 in hashes and number != round_number and self._is_whole((number, sha256)):
                yield number

    def _list_sharing_rounds(self, round_number: int, sha256: bytes) -> list[int]:
        """Return a few other rounds that store this model whole. A repair fetches unchanged rounds in any order."""
        get_sharing_round = self._context.ledger.get_sharing_round
        rounds = [first_round := get_sharing_round(round_number), round_number - 1, round_number + 1]
        if first_round != round_number or get_sharing_round(round_number + 1) == round_number:
            rounds += islice(self._iterate_whole_rounds(round_number, sha256), 1)
        return [n for n in dict.fromkeys(rounds) if n != round_number and self._is_whole((n, sha256))]

    async def _write_model(self, key: ModelKey, model: Buffer, add_to_index: Callable[[], None]) -> None:
        def update_index() -> None:
            self.deltas.derived.discard(key)
            add_to_index()

        write_model = partial(self.files.write_model, key, model, self._list_sharing_rounds(*key))
        with self._index_failed_write(*key):
            await self._write(self._model_lock, write_model, update_index)

    async def save_delta(self, step: DeltaStep, data: Buffer, kinds: TensorKinds) -> None:
        """Store the verified chunks of step durably. Its model becomes derived, unless it is stored or damaged."""
        file = DeltaFile.from_step(step)

        def update_index() -> None:
            self.deltas.written.add(file)
            self.deltas.files[file.key] = file
            is_new = not self.has_model(*file.key) and file.key not in self._damaged_files
            if is_new and self.has_model(*file.parent_key):
                self.deltas.derived.add(file.key)
                self._index_recent_file(*file.key)

        if file.key not in self.deltas.files or not self.has_model(*file.key):
            self.deltas.written.add(file)
            parts = [data, encode_with_checksum(deltas.Trailer(step, kinds))]
            with self._index_failed_write(*file.key):
                await self._write(self._model_lock, partial(self.files.write, file.name, parts), update_index)

    async def read_step(self, file: DeltaFile) -> DeltaStep:
        """Raises OSError."""
        return await self.run_on_disk(lambda: deltas.read_trailer(self.files, file).step)

    async def find_delta(self, round_number: int, delta_sha256: bytes) -> DeltaFile | None:
        """Return the readable file of a delta, whether or not the deltas of the later rounds are stored."""
        for file in [item for item in self.deltas.files.values() if item.round == round_number]:
            self.check_responsive()
            with suppress(OSError):
                if (await self.read_step(file)).delta.sha256 == delta_sha256:
                    return file
        return None

    def is_derived(self, round_number: int) -> bool:
        return any((round_number, sha256) in self.deltas.derived for sha256 in self.list_models(round_number))

    async def save_checkpoint(self, round_number: int) -> None:
        """Store each derived model of a round whole, unless it is damaged. Raises OSError."""
        for key in [(round_number, item) for item in self.list_models(round_number)]:
            async with self._checkpoint_lock if key in self.deltas.derived else nullcontext():
                if key in self.deltas.derived and (step := await self._run_check(key, self._read_last_step)):
                    model = await self.read_model(round_number, step.model)
                    if model and self.has_model(*key):
                        await self._write_model(key, model, lambda: None)
                        self.verification_times.pop(round_number, None)

    async def shorten_chain(self, round_number: int, sha256: bytes) -> None:
        """Write a checkpoint of the held model if one is due. The peers take turns, by their ids."""
        interval = deltas.SHORT_CHECKPOINT_INTERVAL if self.is_space_short() else deltas.CHECKPOINT_INTERVAL
        max_length = (round_number + self._context.peer_id) % interval
        if self.is_space_short():
            await self.remove_obsolete_deltas()
        try:
            if len(self.deltas.list_chain((round_number, sha256))) > max_length:
                await self.save_checkpoint(round_number)
        except OSError as error:
            logger.warning("cannot write a checkpoint of round %d: %s", round_number, error)
        await self.remove_obsolete_deltas()

    def _read_last_step(self, chain: list[DeltaFile]) -> DeltaStep | None:
        return deltas.read_trailer(self.files, chain[-1]).step if chain else None

    def _list_derived_models(self) -> list[ModelKey]:
        """Return those whose chains must stay. A damaged one may be readable again later."""
        return [key for key in self.deltas.derived if self.has_model(*key) or key in self._damaged_files]

    async def remove_obsolete_deltas(self) -> None:
        """Delete the deltas and checkpoints that no stored model and no catch-up needs."""
        async with self._model_lock:
            models, ledger = self._list_derived_models(), self._context.ledger
            if names := self.deltas.pop_obsolete_names(models, ledger, not self.is_space_short()):
                try:
                    await self.run_on_disk(partial(self.files.remove, names))
                except OSError as error:  # The next start finds them again.
                    logger.warning("cannot remove obsolete deltas: %s", error)

    async def move_to_archive(self, commit: Commit) -> None:
        """Make the record and, if it is here, the model an archive copy, and remove the candidates that lost."""
        await self.save_checkpoint(commit.round)
        sha256 = commit.record.body.model.sha256
        if self.has_model(commit.round, sha256) and (commit.round, sha256) in self.deltas.derived:
            raise OSError(f"cannot read the model of round {commit.round}")
        names = [format_record_name(commit.round)]
        names += [format_model_name(commit.round, sha256)] if self.has_model(commit.round, sha256) else []
        others = [*self.list_models(commit.round), *self._unusable_models.get(commit.round, ())]
        losers = [other for other in others if other != sha256]
        move_files = partial(
            self.files.move_to_archive, names, [format_model_name(commit.round, item) for item in losers]
        )

        def update_index() -> None:
            for other in losers:
                self._damaged_files.pop((commit.round, other), None)
            if sha256 in self._unusable_models.pop(commit.round, ()):
                self._unusable_models[commit.round] = {sha256: None}
            self.recent_rounds.pop(commit.round, None)
            self.archived_rounds[commit.round] = None
            if sha256 in self._models.pop(commit.round, ()):
                self._models[commit.round] = [sha256]

        await self._write(self._model_lock, move_files, update_index)
        self._context.write_failures.record_success(ARCHIVE_DIRECTORY)

    async def link_unproven_rounds(self) -> None:
        """Hard-link every stored round into UNPROVEN_DIRECTORY, where a prune does not delete it. Raises OSError."""
        for round_number in sorted(filter(self.has_record, self.recent_rounds)):
            await self.save_checkpoint(round_number)
        await self.run_on_disk(self.files.link_unproven_rounds)

    async def remove_round(self, round_number: int, keeps_record: bool = False) -> None:
        hashes = [*self._models.pop(round_number, ()), *self._unusable_models.pop(round_number, ())]
        names = [format_model_name(round_number, sha256) for sha256 in hashes]
        self.verification_times.pop(round_number, None)
        for sha256 in hashes if keeps_record else (*hashes, None):
            self._damaged_files.pop((round_number, sha256), None)
        if not keeps_record:
            names.append(format_record_name(round_number))
            self._records.discard(round_number)
            self.recent_rounds.pop(round_number, None)
            self.archived_rounds.pop(round_number, None)
            self.suspect_rounds.discard(round_number)
            self.unreadable_rounds.discard(round_number)
        try:
            async with self._model_lock:
                await self._write(nullcontext(), self._prepare_removal(names), lambda: None)
        except OSError:
            self._undeleted_names.update(dict.fromkeys(names, round_number))
            raise

    def _prepare_removal(self, names: list[str]) -> Callable[[], None]:
        """Return the function that removes names, and keeps those that start a chain. The caller has _model_lock."""
        keys = self.deltas.list_checkpoints(self._list_derived_models())
        kept = {format_model_name(*key): key for key in keys if format_model_name(*key) in names}
        self.deltas.checkpoints.update(kept.values())
        return partial(self.files.remove, names, kept)

    async def retry_removals(self) -> None:
        """Delete the files that remove_round could not, unless they have been stored again."""
        for name, round_number in list(self._undeleted_names.items()):
            async with self._model_lock, self._record_lock:
                hashes = [*self.list_models(round_number), *self._unusable_models.get(round_number, ())]
                stored_names = [format_model_name(round_number, sha256) for sha256 in hashes]
                if round_number in self.recent_rounds or round_number in self.archived_rounds:
                    stored_names.append(format_record_name(round_number))
                with suppress(OSError):
                    if name not in stored_names:
                        await self.run_on_disk(self._prepare_removal([name]))
                    del self._undeleted_names[name]
