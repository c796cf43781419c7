"""A machine with the faults of its hardware and its store, and what the checkers must know of them."""

import errno
import random
from collections.abc import Iterable
from contextlib import suppress
from typing import TYPE_CHECKING

from hubfleet.consensus.state import State
from hubfleet.ledger.genesis import UNUSED_MARKER
from hubfleet.ledger.roster import Member
from hubfleet.storage.durable import decode_with_checksum
from hubfleet.views import StatusView
from simulator import store
from simulator.arithmetic import ArithmeticFault, ErrorKind
from simulator.backup import Backup, RestoreMethod
from simulator.disk import DiskFault, flip_random_bit
from simulator.inode import Inode
from simulator.machine import Machine

if TYPE_CHECKING:
    from simulator.fleet import Fleet


def can_misread_store(code: int | None, prefixes: tuple[str, ...]) -> bool:
    """Return whether a read fault can make a file on which a vote or a report depends look damaged."""
    is_harmless = all(prefix.startswith(store.VECTOR_PREFIXES) for prefix in prefixes)
    return not is_harmless and _is_damage_errno(code)


def _is_damage_errno(code: int | None) -> bool:
    return code in (None, errno.EIO)


class Host(Machine):
    def __init__(self, fleet: "Fleet", member: Member, rng: random.Random) -> None:
        super().__init__(fleet, member, rng)
        self.arithmetic_fault: ArithmeticFault | None = None
        self.has_had_hardware_fault = False
        self.has_lacked_space = False
        """Whether the disk has ever been full or limited."""
        self.may_remove_record_symbols = False
        """A segment has found no space, and the peer has not yet deleted the one file that this allows."""
        self.disk.on_space_error = self._record_segment_error
        self.releasable_round_count = 0
        """The highest pruned_round_count that was signed when an fsync failed with ENOSPC or EDQUOT."""
        self._misreads_files = False
        """Whether a read fault can make an intact file look damaged."""
        self.reported_round = -1
        self.reported_round_since_start: int | None = None
        self.is_intact = True
        """False from a destructive disk fault until the peer has been a voter for a whole round again."""
        self.has_joined = False
        """Whether the peer has been a founder or has joined. Until then it is part of no quorum (rule S10)."""
        self.published_round = 0
        """A lower bound of the round at the stable path, since a round without updates repeats the model."""
        self.rollback_count = 0
        self._displaced_states: set[Inode] = set()
        """The state files that an operator took out of the store, so that the peer could not retire them."""
        self.damage_count = 0
        self._lost_incarnation = 0
        """The highest incarnation that a store had drawn, but not activated, at a destructive disk fault."""
        self.erased_round = -1
        """The latest saved round when the store was last wiped or restored."""
        self.synced_paths: set[str] = set()
        """Every path that was ever durable."""
        self.destroyed_paths: set[str] = set()
        """Every path that existed at the time of a destructive disk fault."""
        self._repaired_round: int | None = None

    @property
    def is_healthy(self) -> bool:
        disk = self.disk
        lacks_space = disk.is_full or disk.space_limit is not None
        if self.installation and self.installation.required not in self.installation.installed:
            return False
        return self.is_responsive and not (lacks_space or disk.extra_latency or self.has_hardware_fault)

    @property
    def has_hardware_fault(self) -> bool:
        disk = self.disk
        return bool(disk.read_errno or disk.read_fault or disk.sync_fault or self.arithmetic_fault)

    @property
    def may_find_damage(self) -> bool:
        """Whether the peer can be fenced at any later read."""
        has_corrupt_file = any(inode.is_corrupt for inode in self.disk.files.get_files().values())
        has_wrong_hash = self.arithmetic_fault is not None and self.arithmetic_fault.kind == "sha256"
        return has_corrupt_file or has_wrong_hash or self._misreads_files

    def set_disk_full(self, is_full: bool) -> None:
        if is_full != self.disk.is_full:
            self.disk.is_full, self.has_lacked_space = is_full, True
            self._fleet.record_fault(self.name, f"has {'a full disk' if is_full else 'disk space'}")

    def set_read_errno(self, code: int | None) -> None:
        """Fail every read with the errno code, or none if code is None. The store still counts as intact."""
        if code != self.disk.read_errno:
            self.disk.read_errno = code
            text = "can read again" if code is None else f"fails reads with {errno.errorcode[code]}"
            self._fleet.record_fault(self.name, text)

    def corrupt_reads(
        self, code: int | None = None, prefixes: tuple[str, ...] = ("",), probability: float = 1.0
    ) -> DiskFault:
        """Until repair_reads, a read under prefixes fails with the errno code, or returns a flipped bit.

        No content changes. The peer cannot tell a flipped bit or EIO from damage, so it may then be fenced.
        """
        fault = self.disk.read_fault = DiskFault(code, prefixes, probability)
        self._misreads_files = can_misread_store(code, prefixes)
        if self._misreads_files:
            self._allow_fence()
        if _is_damage_errno(code):
            fault.on_error = self._mark_misread
        result = "a flipped bit" if code is None else errno.errorcode[code]
        self._fleet.record_fault(self.name, f"gets {result} from {probability:.0%} of reads under {prefixes}")
        return fault

    def repair_reads(self) -> None:
        if self.disk.read_fault is not None:
            self.disk.read_fault, self._misreads_files = None, False
            self._fleet.record_fault(self.name, "reads correctly again")

    def fail_syncs(
        self, code: int = errno.ENOSPC, prefixes: tuple[str, ...] = ("",), probability: float = 1.0
    ) -> DiskFault:
        """Until repair_syncs, an fsync under prefixes fails with the errno code and leaves the pages clean.

        Reads still return the data, and a later fsync succeeds without writing it.
        """
        fault = self.disk.sync_fault = DiskFault(code, prefixes, probability)
        if code in (errno.ENOSPC, errno.EDQUOT):
            fault.on_error = self._record_space_error
        text = f"gets {errno.errorcode[code]} from {probability:.0%} of fsyncs under {prefixes}"
        self._fleet.record_fault(self.name, text)
        return fault

    def _record_segment_error(self, path: str) -> None:
        """The write of a segment may first create and sync its directory."""
        self.may_remove_record_symbols |= ".records" in path or path in ("symbols", "symbols/", "./")

    def _record_space_error(self, path: str) -> None:
        self._record_segment_error(path)
        for version in self._fleet.membership.list_possible_versions():
            self.releasable_round_count = max(self.releasable_round_count, version.pruned_round_count)

    def repair_syncs(self) -> None:
        if self.disk.sync_fault is not None:
            self.disk.sync_fault = None
            self._fleet.record_fault(self.name, "can fsync again")

    def evict_page_cache(self) -> None:
        """Drop what failed fsyncs left in memory only."""
        self.disk.files.evict_clean_pages()
        self._fleet.record_event(self.name, "evicts its clean pages")

    def corrupt_arithmetic(self, kind: ErrorKind, probability: float = 1.0) -> ArithmeticFault:
        """Until repair_arithmetic, this host's kernel for kind returns wrong results, also after a restart."""
        self._fleet.kernels.install()
        fault = self.arithmetic_fault = ArithmeticFault(kind, probability, self._rng)
        if kind == "sha256":  # Its models then look damaged to it.
            self._allow_fence()
        self._fleet.record_fault(self.name, f"computes wrongly ({kind}) in {probability:.0%} of calls")
        return fault

    def repair_arithmetic(self) -> None:
        if self.arithmetic_fault is not None:
            self.arithmetic_fault = None
            self._fleet.record_fault(self.name, "computes correctly again")

    def set_disk_capacity(self, byte_count: int | None) -> None:
        """Limit the total size of the files. None is unlimited."""
        if byte_count != self.disk.capacity_bytes:
            self.disk.capacity_bytes, self.has_lacked_space = byte_count, True
            self._fleet.record_fault(self.name, f"has a disk of {byte_count or 'unlimited'} bytes")

    def set_space_limit(self, byte_count: int | None) -> None:
        """Like set_disk_capacity, but the host does not count as healthy meanwhile."""
        if byte_count != self.disk.space_limit:
            self.disk.space_limit, self.has_lacked_space = byte_count, True
            self._fleet.record_fault(self.name, f"has a space limit of {byte_count} bytes")

    def set_extra_disk_latency(self, seconds: float) -> None:
        if seconds != self.disk.extra_latency:
            self.disk.extra_latency = seconds
            self._fleet.record_fault(self.name, f"has {seconds:.2f} s of extra disk latency")

    def set_wall_clock_offset(self, seconds: float) -> None:
        self.wall_clock_offset = seconds
        self._fleet.record_event(self.name, f"has a wall clock that is {seconds:.0f} s ahead")

    def wipe_disk(self) -> None:
        self._replace_store({}, "has its disk wiped")

    def restore_disk(self, files: dict[str, bytes]) -> None:
        """Replace the store with files, the result of an earlier disk.files.copy_files()."""
        self._replace_store(files, "is restored from an old copy")

    def restore_unused_bundle(self) -> None:
        self._replace_store({UNUSED_MARKER: b""}, "is restored to its unused bundle")

    def create_backup(self, uses_hard_links: bool = False) -> Backup:
        self._fleet.record_event(self.name, f"is backed up with cp {'-al' if uses_hard_links else '-r'}")
        return Backup(self.disk.files, uses_hard_links)

    def restore_backup(
        self, backup: Backup, method: RestoreMethod, paths: Iterable[str] | None = None
    ) -> None:
        """Kill the peer, and put back paths of backup, by default all."""
        self.kill()
        files, paths = self.disk.files, None if paths is None else list(paths)
        state, old_inode = files.copy_files().get(store.STATE_PATH), backup.inodes.get(store.STATE_PATH)
        keeps_inode = method in ("move", "merge") and store.STATE_PATH in (paths or backup.inodes)
        # While the store has a link to the old state, the peer has not acted on a newer one.
        is_current = keeps_inode and old_inode is not None and old_inode.link_count > 0
        if keeps_inode and old_inode in self._displaced_states:
            self._roll_back()
            is_current = True
        self._mark_damaged()
        self._displaced_states.update(store.list_state_inodes(files))
        backup.restore(method, paths)
        if not is_current and (method == "copy" or files.copy_files().get(store.STATE_PATH) != state):
            self._mark_erased()
        self._displaced_states.difference_update(store.list_state_inodes(files))
        self._fleet.record_fault(self.name, f"has {paths or 'its store'} restored from a backup ({method})")

    def move_store(self) -> Backup:
        """Go on with a copy of the store, as on a new disk. Return a second copy."""
        self.kill()
        backup = self.create_backup()
        self.restore_backup(backup, "copy")
        return backup

    def overwrite_stable_path(self, data: bytes) -> None:
        """Write data in place to the published model, as cp does. The store still counts as intact."""
        self.disk.files.overwrite_file(store.STABLE_PATH, data)
        self._fleet.record_event(self.name, f"has {store.STABLE_PATH} overwritten")

    def flip_bit(self, path: str) -> None:
        data = bytes(self.disk.files.get_file(path).data)
        padding = store.find_update_padding(data) if path.startswith("updates/") else range(0)
        flipped = flip_random_bit(data[: padding.start] + data[padding.stop :], self._rng)
        self.corrupt_file(
            path, flipped[: padding.start] + data[padding.start : padding.stop] + flipped[padding.start :]
        )

    def corrupt_file(self, path: str, data: bytes) -> None:
        self._mark_damaged()
        self.disk.files.corrupt_file(path, data)
        self._fleet.record_fault(self.name, f"has {path} corrupted")

    def track_repair(self, status: StatusView) -> None:
        """Set is_intact once the damage is gone. The extra round lets the end of the fence reach the disk."""
        if status.is_voter and not self.has_joined:
            self.has_joined = True
            self._fleet.record_fault(self.name, "has joined")
        if self.is_intact or status.round is None:
            return
        # A destroyed store's incarnation may spread late, and its successor cannot tell it from a running copy's.
        may_be_superseded = self._lost_incarnation > (self.peer.components.state.incarnation or 0)
        is_active_voter = status.is_voter and status.state == "active"
        if self.may_find_damage or may_be_superseded or status.fence_reason or not is_active_voter:
            self._repaired_round = None
        elif self._repaired_round is None:
            self._repaired_round = status.round
        elif status.round > self._repaired_round:
            self.is_intact = True
            self._fleet.record_fault(self.name, "counts as intact again")

    def _on_start(self) -> None:
        self.reported_round_since_start = None
        for callback in self._fleet.start_callbacks:
            callback(self)

    def _mark_damaged(self) -> None:
        self._allow_fence()
        with suppress(OSError, ValueError):
            state = decode_with_checksum(self.disk.files.get_file(store.STATE_PATH).data, State)
            if state.incarnation and not state.is_activated:
                self._lost_incarnation = max(self._lost_incarnation, state.incarnation)
        self.damage_count += 1
        self.destroyed_paths.update(self.disk.files.get_files())

    def _mark_erased(self) -> None:
        if self.has_joined:
            self.erased_round = self._fleet.history.latest_round

    def _roll_back(self) -> None:
        """The original store is back, untouched. Only a quorum can tell it that another has voted meanwhile."""
        self.erased_round = self._fleet.history.latest_round if self.is_intact and self.has_joined else -1
        self.reported_round, self.published_round = -1, 0
        self.rollback_count += 1

    def _mark_misread(self, path: str) -> None:
        """The peer may discard a file that it has read wrongly."""
        self.destroyed_paths.add(path)
        if path.startswith(store.get_update_path("")):
            self.damage_count += 1

    def _allow_fence(self) -> None:
        self.is_intact, self._repaired_round = False, None

    def _replace_store(self, files: dict[str, bytes], description: str) -> None:
        self.kill()
        self._mark_damaged()
        self._mark_erased()
        self._displaced_states.update(store.list_state_inodes(self.disk.files))
        self.disk.files.replace_files(files)
        self._fleet.record_fault(self.name, description)
