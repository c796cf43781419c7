"""Runs the small fleets under tests/fixtures, each of which was written by a released version."""

import errno
import hashlib
import secrets
import shutil
import socket
import subprocess
import sys
import time
from collections.abc import Collection, Iterator
from contextlib import closing, contextmanager
from pathlib import Path

import msgspec
import numpy as np
from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec

from hubfleet import Client
from hubfleet.runtime.buffers import DIGEST_SIZE, compute_digest
from hubfleet.storage.local_disk import LocalDisk
from tests.cluster.submission import submit_for_current_model

FIXTURE_DIRECTORY = Path(__file__).parents[1] / "fixtures"
SITE_BY_PEER = {"a": "north", "b": "north", "c": "south", "d": "west"}
PEER_PORT, API_PORT = 7461, 7462
"""Below the range of hubfleet.cluster.ports, so no other test is given them."""
TIMEOUT_SECONDS = 60.0


def create_tensors(*seed: int) -> dict[str, np.ndarray]:
    """Return multiples of 1/8 that depend on seed alone, not on a version of NumPy's generators."""
    values = (np.arange(28) * (3 + sum(seed)) + 5 * seed[-1]) % 17 - 8
    values = values.astype(np.float32) / 8
    return {"dense.weight": values[:24].reshape(4, 6), "dense.bias": values[24:]}


def create_delta(name: str, base_round: int) -> dict[str, np.ndarray]:
    return create_tensors(list(SITE_BY_PEER).index(name), base_round)


def get_sample_count(name: str) -> int:
    return 3 ** list(SITE_BY_PEER).index(name)


def build_command(*arguments: object) -> list[str]:
    return [sys.executable, "-m", "hubfleet", *map(str, arguments)]


class StoredFleet:
    """One `hubfleet run` process per peer of directory."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        paths = sorted((directory / "peers").iterdir())
        self.clients = {path.name: Client.from_peer_directory(path) for path in paths}
        self._processes: dict[str, subprocess.Popen[bytes]] = {}

    def start(self, *names: str) -> None:
        for name in names:
            self._processes[name] = subprocess.Popen(build_command("run", self.directory / "peers" / name))

    def stop(self, *names: str) -> None:
        """Stop names, or by default every running peer."""
        processes = [self._processes.pop(name) for name in names or list(self._processes)]
        for process in processes:
            process.terminate()
        for process in processes:
            process.wait()

    def submit_update(self, name: str, base_round: int) -> str:
        return submit_for_current_model(
            self.clients[name],
            create_delta(name, base_round),
            base_round,
            sample_count=get_sample_count(name),
            metrics={"loss": 1 / (1 + base_round)},
            timeout=TIMEOUT_SECONDS,
        )

    def wait_for_round(self, round_number: int, *names: str) -> None:
        """Wait on names, or by default on every peer."""
        for name in names or self.clients:
            self.clients[name].wait_for_round(round_number, TIMEOUT_SECONDS)


@contextmanager
def open_fleet(directory: Path) -> Iterator[StoredFleet]:
    """The roster fixes the addresses, so concurrent callers take turns. The lock ends with its process."""
    with socket.socket(socket.AF_UNIX) as lock:
        while True:
            try:
                lock.bind("\0hubfleet-stored-fleet")
                break
            except OSError as error:
                if error.errno != errno.EADDRINUSE:
                    raise
                time.sleep(0.1)
        fleet = StoredFleet(directory)
        try:
            yield fleet
        finally:
            fleet.stop()


def copy_fixture(fixture_directory: Path, output_directory: Path, copied_names: Collection[str] = ()) -> None:
    """Copy a fixture, and add what git does not hold: private keys, tokens, file modes and file identities.

    The state files of the peers in copied_names keep their bytes, so those stores are copies.
    """
    shutil.copytree(fixture_directory, output_directory)
    install_test_keys(output_directory)
    for path in output_directory.glob("peers/*/data/state"):
        if path.parents[1].name not in copied_names:
            _write_identity(path)


def _write_identity(state_path: Path) -> None:
    """Make the state file pass as the original, as in an upgrade in place. Its store version stays."""
    content = state_path.read_bytes()
    fields = msgspec.msgpack.decode(content[DIGEST_SIZE + 1 :])
    fields.pop("is_moved", None)  # The fixtures up to version 4 were exported with `prepare-move`.
    with closing(LocalDisk(state_path.parent)) as disk:
        fields["identity"] = disk.get_identity(state_path.name)
    body = content[DIGEST_SIZE : DIGEST_SIZE + 1] + msgspec.msgpack.encode(fields)
    state_path.write_bytes(compute_digest(body) + body)


def install_test_keys(fleet_directory: Path) -> None:
    """The keys follow from the directory names, so the signatures in a stored fleet stay valid."""
    authority_key = _derive_key(fleet_directory / "admin" / "ca.key")
    _reissue_certificate(fleet_directory / "admin" / "ca.crt", authority_key, authority_key)
    (fleet_directory / "admin").chmod(0o700)
    for peer_directory in (fleet_directory / "peers").iterdir():
        peer_directory.chmod(0o700)
        shutil.copy(fleet_directory / "admin" / "ca.crt", peer_directory)
        key = _derive_key(peer_directory / "peer.key")
        _reissue_certificate(peer_directory / "peer.crt", key, authority_key)
        _write_secret(peer_directory / "api.token", secrets.token_hex(32).encode())


def _write_secret(path: Path, data: bytes) -> None:
    path.touch(0o600)
    path.write_bytes(data)


def _derive_key(path: Path) -> ec.EllipticCurvePrivateKey:
    scalar = int.from_bytes(hashlib.sha256(path.parent.name.encode()).digest()[:31])
    key = ec.derive_private_key(scalar, ec.SECP256R1())
    encoding = serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
    _write_secret(path, key.private_bytes(*encoding))
    return key


def _reissue_certificate(
    path: Path, key: ec.EllipticCurvePrivateKey, authority_key: ec.EllipticCurvePrivateKey
) -> None:
    """Replace only the key and the signature, so that the certificate keeps the format of its release."""
    original = x509.load_pem_x509_certificate(path.read_bytes())
    builder = x509.CertificateBuilder(
        original.issuer,
        original.subject,
        key.public_key(),
        original.serial_number,
        original.not_valid_before_utc.replace(tzinfo=None),
        original.not_valid_after_utc.replace(tzinfo=None),
        list(original.extensions),
    )
    path.write_bytes(builder.sign(authority_key, hashes.SHA256()).public_bytes(serialization.Encoding.PEM))
