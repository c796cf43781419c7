"""The directories of new members. They are durable before the change, and get their names after it."""

import contextlib
import dataclasses
import itertools
import os
import shutil
import tempfile
from collections.abc import Callable, Mapping, Sequence
from functools import cached_property
from pathlib import Path

import msgspec

from hubfleet.errors import ConfigurationError
from hubfleet.ledger.former_addresses import list_entries
from hubfleet.ledger.ledger import Ledger
from hubfleet.ledger.roster import Member
from hubfleet.provisioning.admin import AdminDirectory
from hubfleet.provisioning.credentials import choose_key_generation
from hubfleet.provisioning.files import IMMUTABLE_MODE, list_ancestors, list_tree, sync_path, write_file
from hubfleet.provisioning.fleet import build_configs
from hubfleet.provisioning.peer_directory import PeerConfig, PeerDirectory
from hubfleet.provisioning.validation import InventoryRow
from hubfleet.transport.address import parse_address

RETIRED_DIRECTORY = ".retired"


def _find_unused_path(path: Path) -> Path:
    """Return path, or if it exists, path with the lowest unused suffix from ".2" on."""
    numbered_paths = (path.with_name(f"{path.name}.{number}") for number in itertools.count(2))
    return next(item for item in itertools.chain([path], numbered_paths) if not os.path.lexists(item))


class Enrolment:
    def __init__(
        self, admin: AdminDirectory, ledger: Ledger, rows: Mapping[int, InventoryRow], output_directory: Path
    ) -> None:
        """rows describes each new member, by id. Raises ConfigurationError if a directory is in the way."""
        self.key_generations = dict.fromkeys(rows, choose_key_generation())
        """For the change. Each locks out a directory that an earlier, failed change issued for the same id."""
        self.pending_directory = output_directory
        self._admin = admin
        self._ledger = ledger
        self._output_directory = output_directory
        self._former_configs = {
            row.name: config for row in rows.values() if (config := self._read_former_config(row.name))
        }
        addresses = [member.address for member in ledger.roster.members]
        configs = build_configs(list(map(self._inherit_addresses, rows.values())), rows, addresses)
        self._configs = list(map(self._inherit_trainer_settings, configs))

    def _read_former_config(self, name: str) -> PeerConfig | None:
        """Return the configuration in the directory of an earlier member of this name, if it is there."""
        former = PeerDirectory(self._output_directory / name)
        if not os.path.lexists(former.path):
            return None
        try:
            with former.lock():
                if not self._is_in_fleet(former):
                    raise ConfigurationError("it belongs to another fleet")
                return former.config
        except (ConfigurationError, OSError) as error:
            raise ConfigurationError(
                f"{former.path} exists and cannot be retired: {error}; "
                "stop its peer, or choose another --output-directory"
            ) from error

    def _is_in_fleet(self, directory: PeerDirectory) -> bool:
        return directory.ca_path.read_bytes() == PeerDirectory(self._admin.path).ca_path.read_bytes()

    def _find_inherited_config(self, name: str) -> PeerConfig | None:
        """With another output_directory, the earlier member's directory is only read, so its peer may be running."""
        if config := self._former_configs.get(name):
            return config
        former = PeerDirectory(self._admin.default_output_directory / name)
        with contextlib.suppress(ConfigurationError, OSError):
            if self._is_in_fleet(former):
                return former.config
        return None

    @cached_property
    def _roster_entries(self) -> list[Member]:
        return list_entries(self._admin.read_genesis().roster, self._ledger)

    def _inherit_addresses(self, row: InventoryRow) -> InventoryRow:
        former, member = self._find_inherited_config(row.name), self._ledger.roster.by_name.get(row.name)
        if former is None or member is None:
            return row
        # The operator's directory misses `members update --address`, and a replacement into another one.
        entries = [member, *(item for item in self._roster_entries if item.name == member.name)]
        old_hosts, old_ports = map(set, zip(*(parse_address(item.address) for item in entries), strict=True))
        host, port = parse_address(row.address)
        old_hosts, old_ports = old_hosts - {host}, old_ports - {port}
        listen_host, listen_port = parse_address(former.listen_address)
        # On an old port or interface, the new box would not be reachable.
        is_outdated = member.address != row.address or listen_host in old_hosts or listen_port in old_ports
        listen_address = None if is_outdated else former.listen_address
        api_address = None if parse_address(former.api_address)[0] in old_hosts else former.api_address
        return dataclasses.replace(
            row,
            api_address=row.api_address or api_address,
            listen_address=row.listen_address or listen_address,
        )

    def _inherit_trainer_settings(self, config: PeerConfig) -> PeerConfig:
        former = self._find_inherited_config(config.name)
        return msgspec.structs.replace(config, trainer_settings=former.trainer_settings) if former else config

    def write_directories(self, members: Sequence[Member]) -> None:
        """Issue the directories under pending_directory. members includes the new entries of the roster."""
        joining = tuple(member for member in members if member.id in self.key_generations)
        checkpoint = msgspec.structs.replace(self._ledger.to_checkpoint(), joining=joining)
        genesis = msgspec.structs.replace(self._admin.read_genesis(), checkpoint=checkpoint)
        self._output_directory.mkdir(parents=True, exist_ok=True)
        self.pending_directory = Path(tempfile.mkdtemp(prefix=".pending-", dir=self._output_directory))
        with contextlib.ExitStack() as rollback:
            rollback.callback(self.discard_directories)
            # The directories share one checkpoint, which at 4,000 peers is about a megabyte.
            genesis_path = self.pending_directory / ".genesis"
            write_file(genesis_path, msgspec.msgpack.encode(genesis), IMMUTABLE_MODE)
            for config in self._configs:
                path, generation = self.pending_directory / config.name, self.key_generations[config.peer_id]
                self._admin.issue_peer_directory(path, config, generation, genesis_path)
            genesis_path.unlink()
            for path in (*list_tree(self.pending_directory), *list_ancestors(self.pending_directory)):
                sync_path(path)
            rollback.pop_all()

    def discard_directories(self) -> None:
        shutil.rmtree(self.pending_directory)

    def publish_directories(self, on_warning: Callable[[str], None]) -> list[Path]:
        """Move each directory to its name, and return where each one is.

        The change has committed and the directories are usable in pending_directory, so an OSError is only a warning.
        """
        paths = [self.pending_directory / config.name for config in self._configs]
        try:
            for index, path in enumerate(paths):
                self._retire_directory(path.name)
                paths[index] = path.rename(self._output_directory / path.name)
            self.pending_directory.rmdir()
            sync_path(self._output_directory)
        except OSError as error:
            on_warning(
                f"the change has committed, but moving the new directories out of {self.pending_directory} "
                f"failed: {error}"
            )
        return paths

    def _retire_directory(self, name: str) -> None:
        """Move the directory of an earlier member of this name, if any, to RETIRED_DIRECTORY."""
        if former := self._former_configs.get(name):
            retired_directory = self._output_directory / RETIRED_DIRECTORY
            retired_directory.mkdir(mode=0o700, exist_ok=True)
            # A recovery that abandons an enrolment issues its id again.
            retired_path = _find_unused_path(retired_directory / f"{name}-{former.peer_id}")
            (self._output_directory / name).rename(retired_path)
            sync_path(retired_directory)
