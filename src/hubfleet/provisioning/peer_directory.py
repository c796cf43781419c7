"""The layout of the self-contained directory that one peer runs from."""

import contextlib
import fcntl
import logging
import os
import stat
import tomllib
from collections.abc import Iterator, Sequence
from functools import cached_property
from pathlib import Path
from typing import Any

import msgspec

from hubfleet.errors import ConfigurationError
from hubfleet.ledger.genesis import Genesis
from hubfleet.ledger.roster import PeerId
from hubfleet.provisioning.files import SECRET_MODE, list_ancestors, list_tree, sync_path
from hubfleet.storage.durable import suppress_read_only
from hubfleet.transport.address import parse_address
from hubfleet.transport.credentials import CertificateKeyring, Credentials, read_certificate

logger = logging.getLogger(__name__)


class PeerConfig(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The content of peer.toml."""

    name: str
    site: str
    peer_id: PeerId
    listen_address: str
    api_address: str
    trainer_settings: dict[str, Any] = msgspec.field(default_factory=dict, name="trainer")

    def __post_init__(self) -> None:
        for key in ("listen_address", "api_address"):
            try:
                parse_address(getattr(self, key))
            except ValueError as error:
                raise ValueError(f"{key}: {error}") from error


class PeerDirectory:
    """Files are read on demand. A missing or invalid one raises ConfigurationError."""

    def __init__(self, path: Path) -> None:
        self.path = Path(path)
        self.config_path = self.path / "peer.toml"
        self.ca_path = self.path / "ca.crt"
        self.certificate_path = self.path / "peer.crt"
        self.key_path = self.path / "peer.key"
        self.token_path = self.path / "api.token"
        self.genesis_path = self.path / "genesis.msgpack"
        self.initial_model_path = self.path / "initial.safetensors"
        self.seeds_path = self.path / "seeds"
        self.data_path = self.path / "data"

    @cached_property
    def config(self) -> PeerConfig:
        with _translate_errors(self.config_path):
            return msgspec.convert(tomllib.loads(self.config_path.read_text("utf-8-sig")), PeerConfig)

    def read_token(self) -> str:
        restrict_secret_mode(self.token_path)
        with _translate_errors(self.token_path):
            token = self.token_path.read_text("utf-8-sig").strip()
        if not token:
            raise ConfigurationError(f"{self.token_path} is empty")
        check_token(token, str(self.token_path))
        return token

    def read_keyring(self) -> CertificateKeyring:
        credentials = Credentials.read(self.certificate_path, self.key_path)
        return CertificateKeyring(read_certificate(self.ca_path), credentials)

    def read_genesis(self) -> Genesis:
        with _translate_errors(self.genesis_path):
            return msgspec.msgpack.decode(self.genesis_path.read_bytes(), type=Genesis)

    def read_initial_model(self) -> bytes:
        with _translate_errors(self.initial_model_path):
            return self.initial_model_path.read_bytes()

    def read_seed_addresses(self) -> list[str]:
        """Return the addresses in the optional seeds_path, which has one on each line that is no comment."""
        with _translate_errors(self.seeds_path):
            try:
                lines = self.seeds_path.read_text("utf-8-sig").splitlines()
            except FileNotFoundError:
                return []
            addresses = [address for line in lines if (address := line.partition("#")[0].strip())]
            for address in addresses:
                parse_address(address)
            return addresses

    def sync_files(self, subdirectories: Sequence[str]) -> None:
        """Make the files durable that an operator may have copied or moved here. Blocks.

        Those are the provisioned files, the files directly in data_path, and all under its subdirectories. An error
        is only logged, since a failing disk may still have the last copy of a round or an update.
        """
        paths = [self.path, self.config_path, self.ca_path, self.certificate_path, self.key_path]
        paths += [self.token_path, self.genesis_path, self.initial_model_path, self.data_path]
        for path in list(paths):
            with _log_sync_error(path):
                paths += list_ancestors(path)
        with _log_sync_error(self.data_path):
            paths += filter(os.path.isfile, self.data_path.iterdir())
        for name in subdirectories:
            with _log_sync_error(self.data_path / name):
                paths += list_tree(self.data_path / name)
        for path in dict.fromkeys(paths):
            with _log_sync_error(path):
                if path.is_file() or path.is_dir():  # Opening a FIFO would block.
                    sync_path(path)

    @contextlib.contextmanager
    def lock(self) -> Iterator[None]:
        """Exclude other processes. The locks are on the directories themselves, so a crash leaves no stale file.

        Two containers can have copies of the directory, and one volume for data_path.
        """
        with contextlib.ExitStack() as stack:
            # The peer also runs without a usable data_path, and reports its error.
            has_data = os.access(f"{self.data_path}/", os.R_OK)
            for path in (self.path, self.data_path) if has_data else (self.path,):
                with _translate_errors(path):
                    stack.callback(os.close, descriptor := os.open(path, os.O_RDONLY | os.O_DIRECTORY))
                try:
                    fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
                except BlockingIOError:
                    raise ConfigurationError(
                        f"the peer directory {path} is already in use by another process"
                    ) from None
            yield


def check_token(token: str, source: str) -> None:
    """Raise ConfigurationError without the token, which the error of an invalid HTTP header would print."""
    if not (token.isascii() and token.isprintable()):
        raise ConfigurationError(f"{source} must be one line of printable ASCII characters")


def restrict_secret_mode(path: Path) -> None:
    """Set mode 0600 on a key or token that a copy has left open to other users."""
    with _translate_errors(path):
        mode = stat.S_IMODE(path.stat().st_mode)
    if mode & 0o077:
        try:
            path.chmod(SECRET_MODE)
        except OSError as error:
            raise ConfigurationError(
                f"{path} has mode {mode:04o}, and cannot be given mode 0600: {error.strerror}"
            ) from error
        logger.warning("%s had mode %04o, so other users may have read it; it now has mode 0600", path, mode)


@contextlib.contextmanager
def _log_sync_error(path: Path) -> Iterator[None]:
    try:
        with contextlib.suppress(FileNotFoundError), suppress_read_only():
            yield
    except OSError as error:
        logger.warning("cannot sync %s: %s", path, error)


@contextlib.contextmanager
def _translate_errors(path: Path) -> Iterator[None]:
    try:
        yield
    except (FileNotFoundError, NotADirectoryError) as error:
        raise ConfigurationError(
            f"{path} does not exist; expected a directory such as fleet/peers/NAME from `hubfleet init`"
        ) from error
    except OSError as error:
        raise ConfigurationError(f"cannot read {path}: {error.strerror}") from error
    except (ValueError, msgspec.DecodeError) as error:
        raise ConfigurationError(f"{path} is invalid: {error}") from error
