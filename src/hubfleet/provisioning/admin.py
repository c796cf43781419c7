"""The operator's directory, fleet/admin: it signs changes and issues peer directories."""

import os
import secrets
from functools import cached_property
from pathlib import Path

import msgspec
import tomli_w

from hubfleet.errors import ConfigurationError
from hubfleet.ledger.genesis import UNUSED_MARKER, Genesis
from hubfleet.provisioning.credentials import CertificateAuthority, choose_key_generation
from hubfleet.provisioning.files import IMMUTABLE_MODE, PUBLIC_MODE, SECRET_MODE, link_or_copy, write_file
from hubfleet.provisioning.peer_directory import PeerConfig, PeerDirectory, restrict_secret_mode


class AdminDirectory:
    """Files are read on demand. A missing or invalid one raises ConfigurationError."""

    def __init__(self, path: Path) -> None:
        self.path = Path(path)
        self.key_path = self.path / "ca.key"
        self._shared = PeerDirectory(self.path)  # The files that peers also have are named alike.

    @property
    def default_output_directory(self) -> Path:
        """Where `hubfleet init` has written the peer directories."""
        return self.path.resolve().parent / "peers"

    def create(self, genesis: Genesis, model: bytes) -> None:
        authority = CertificateAuthority.create(genesis.fleet_id)
        self.path.mkdir(mode=0o700)
        write_file(self.key_path, authority.encode_key(), SECRET_MODE)
        write_file(self._shared.ca_path, authority.encode_certificate(), PUBLIC_MODE)
        write_file(self._shared.genesis_path, msgspec.msgpack.encode(genesis), IMMUTABLE_MODE)
        write_file(self._shared.initial_model_path, model, IMMUTABLE_MODE)

    @cached_property
    def authority(self) -> CertificateAuthority:
        if not self.key_path.is_file():
            raise ConfigurationError(
                f"{self.key_path} does not exist; expected the directory fleet/admin from `hubfleet init`"
            )
        restrict_secret_mode(self.key_path)
        return CertificateAuthority.read(self._shared.ca_path, self.key_path)

    def read_genesis(self) -> Genesis:
        return self._shared.read_genesis()

    def sign(self, purpose: str, data: bytes) -> bytes:
        """Return the signature that Keyring.verify_admin accepts on every peer of this fleet."""
        return self.authority.sign(purpose, data)

    def issue_peer_directory(
        self,
        path: Path,
        config: PeerConfig,
        key_generation: int | None = None,
        genesis_path: Path | None = None,
    ) -> None:
        """Create path with new credentials and an unused store. It is not synced. Raises OSError.

        key_generation is that of the change which is to enrol the peer, and makes the certificate provisional.
        genesis_path replaces the genesis of the fleet, for a peer that starts from a checkpoint.
        """
        peer = PeerDirectory(path)
        if not (model_path := self._shared.initial_model_path).is_file():
            raise ConfigurationError(
                f"{model_path} does not exist; copy it from any peer directory, which has the same file"
            )
        credentials = self.authority.issue_credentials(
            config.peer_id,
            choose_key_generation() if key_generation is None else key_generation,
            is_provisional=key_generation is not None,
        )
        os.makedirs(path, mode=0o700)
        write_file(peer.config_path, tomli_w.dumps(msgspec.to_builtins(config)).encode(), PUBLIC_MODE)
        write_file(peer.ca_path, self.authority.encode_certificate(), PUBLIC_MODE)
        write_file(peer.certificate_path, credentials.encode_certificate(), PUBLIC_MODE)
        write_file(peer.key_path, credentials.encode_key(), SECRET_MODE)
        write_file(peer.token_path, secrets.token_hex(32).encode(), SECRET_MODE)
        link_or_copy(genesis_path or self._shared.genesis_path, peer.genesis_path)
        link_or_copy(self._shared.initial_model_path, peer.initial_model_path)
        peer.data_path.mkdir(mode=0o700)
        write_file(peer.data_path / UNUSED_MARKER, b"", SECRET_MODE)
