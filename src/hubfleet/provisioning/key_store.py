"""The credentials in a peer's directory: checked at the start, and replaced crash-safely by a renewal."""

from pathlib import Path

from cryptography.hazmat.primitives.serialization import Encoding

from hubfleet.errors import ConfigurationError
from hubfleet.provisioning.files import PUBLIC_MODE, SECRET_MODE, sync_path, write_file
from hubfleet.provisioning.peer_directory import PeerDirectory, restrict_secret_mode
from hubfleet.transport.credentials import CertificateKeyring, Credentials

PENDING_NAME = "peer.pending"
"""The new certificate and key in one file, which exists until both peer.crt and peer.key are replaced."""


def open_keyring(directory: PeerDirectory) -> CertificateKeyring:
    """Finish an interrupted renewal, and check that the credentials are this peer's. Needs the lock."""
    if (pending_path := directory.path / PENDING_NAME).exists():
        _publish_credentials(directory, Credentials.read(pending_path, pending_path))
    for path in (directory.key_path, directory.token_path):
        restrict_secret_mode(path)
    keyring = directory.read_keyring()
    holder = keyring.verify_certificate(keyring.credentials.certificate.public_bytes(Encoding.DER))
    if holder is None:
        raise ConfigurationError(f"{directory.certificate_path} was not issued by {directory.ca_path}")
    if holder[0].peer_id != directory.config.peer_id:
        raise ConfigurationError(
            f"{directory.certificate_path} belongs to peer {holder[0].peer_id}, "
            f"but {directory.config_path} has peer_id {directory.config.peer_id}"
        )
    return keyring


def replace_credentials(directory: PeerDirectory, credentials: Credentials) -> None:
    """Blocks until the new files are durable. Raises OSError."""
    # Once PENDING_NAME exists, every start must replace both files. So a file that cannot be replaced, such as
    # a bind mount, and a lack of space have to fail before that.
    for path, data, mode in _list_files(directory, credentials):
        _replace_file(path, path.read_bytes(), mode)
        _stage_file(path, data, mode)
    content = credentials.encode_certificate() + credentials.encode_key()
    _replace_file(directory.path / PENDING_NAME, content, SECRET_MODE)
    _publish_credentials(directory, credentials)


def _list_files(directory: PeerDirectory, credentials: Credentials) -> list[tuple[Path, bytes, int]]:
    return [
        (directory.key_path, credentials.encode_key(), SECRET_MODE),
        (directory.certificate_path, credentials.encode_certificate(), PUBLIC_MODE),
    ]


def _publish_credentials(directory: PeerDirectory, credentials: Credentials) -> None:
    for path, data, mode in _list_files(directory, credentials):
        if _has_content(_get_temporary_path(path), data):  # It was staged, so no space is needed.
            sync_path(_get_temporary_path(path))
            _get_temporary_path(path).rename(path)
        elif not _has_content(path, data):
            _replace_file(path, data, mode)
    sync_path(directory.path)
    (directory.path / PENDING_NAME).unlink()


def _replace_file(path: Path, data: bytes, mode: int) -> None:
    _stage_file(path, data, mode).rename(path)
    sync_path(path.parent)


def _stage_file(path: Path, data: bytes, mode: int) -> Path:
    """Return a new, durable temporary file with data."""
    temporary_path = _get_temporary_path(path)
    temporary_path.unlink(missing_ok=True)
    try:
        write_file(temporary_path, data, mode)
        sync_path(temporary_path)
    except OSError:
        temporary_path.unlink(missing_ok=True)  # After a failed fsync, only the page cache has data.
        raise
    return temporary_path


def _get_temporary_path(path: Path) -> Path:
    return path.with_name(f"{path.name}.tmp")


def _has_content(path: Path, data: bytes) -> bool:
    return path.exists() and path.read_bytes() == data
