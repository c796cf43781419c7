"""Signatures, the credentials on a peer's disk, and the admin's side of a renewal."""

import errno
import itertools
import os
import shutil
import stat
from pathlib import Path

import msgspec
import numpy as np
import pytest
from cryptography.hazmat.primitives.serialization import Encoding, PublicFormat
from hypothesis import given
from hypothesis import strategies as st

from hubfleet.errors import ConfigurationError
from hubfleet.ledger.roster import Settings
from hubfleet.model.files import encode_weights
from hubfleet.provisioning.admin import AdminDirectory
from hubfleet.provisioning.credentials import CertificateAuthority
from hubfleet.provisioning.files import write_file
from hubfleet.provisioning.fleet import create_fleet
from hubfleet.provisioning.key_store import open_keyring, replace_credentials
from hubfleet.provisioning.peer_directory import PeerDirectory
from hubfleet.provisioning.renewal import (
    MAX_BATCH_SIZE,
    SIGNATURE_PURPOSE,
    RenewalReply,
    encode_reply_data,
    renew_members,
)
from hubfleet.provisioning.validation import InventoryRow
from hubfleet.service.certificates import log_renewal_reminder
from hubfleet.transport.credentials import CertificateKeyring, generate_key
from hubfleet.transport.keyring import Signature

AUTHORITY, OTHER_AUTHORITY = (CertificateAuthority.create(b"fleet") for _ in range(2))


def create_keyring(peer_id, key_generation=0, authority=AUTHORITY):
    return CertificateKeyring(authority.certificate, authority.issue_credentials(peer_id, key_generation))


KEYRING = create_keyring(0)


@pytest.fixture
def peers(tmp_path):
    rows = [InventoryRow(f"p{index}", "site", f"127.0.0.1:{7000 + index}") for index in range(3)]
    create_fleet(rows, encode_weights({"w": np.zeros(4, np.float32)}), Settings(), tmp_path)
    return [PeerDirectory(tmp_path / "peers" / row.name) for row in rows]


def test_only_the_admin_key_of_this_fleet_signs_as_admin():
    signature = AUTHORITY.sign("change", b"data")
    assert KEYRING.verify_admin("change", b"data", signature)
    assert not KEYRING.verify_admin("change", b"other", signature)
    assert not KEYRING.verify_admin("prune", b"data", signature)
    assert not KEYRING.verify_admin("change", b"data", OTHER_AUTHORITY.sign("change", b"data"))
    assert not KEYRING.verify_admin("change", b"data", KEYRING.sign("change", b"data").value)


def test_signature_names_its_signer_and_no_other():
    signature = create_keyring(7, 3).sign("update", b"data")
    assert KEYRING.find_signer("update", b"data", signature) == (7, 3, False)
    for forged in (
        Signature(signature.certificate, KEYRING.sign("update", b"data").value),
        create_keyring(7, 3, OTHER_AUTHORITY).sign("update", b"data"),
        create_keyring(7, 3).sign("update", b"other"),
        create_keyring(7, 3).sign("other", b"data"),
        CertificateKeyring(AUTHORITY.certificate, AUTHORITY).sign("update", b"data"),
    ):
        assert KEYRING.find_signer("update", b"data", forged) is None


@given(st.data())
def test_damaged_signature_raises_nothing_and_names_no_other_signer(data):
    fields = [bytearray(field) for field in msgspec.structs.astuple(KEYRING.sign("update", b"data"))]
    field = fields[data.draw(st.integers(0, 1))]
    field[data.draw(st.integers(0, 1000)) % len(field)] ^= data.draw(st.integers(1, 255))
    assert KEYRING.find_signer("update", b"data", Signature(*map(bytes, fields))) in (None, (0, 0))


def test_open_secret_is_restricted_with_a_warning(peers, tmp_path, caplog):
    paths = [peers[0].key_path, peers[0].token_path, tmp_path / "admin" / "ca.key"]
    for path in paths:
        path.chmod(0o644)
    open_keyring(peers[0])
    AdminDirectory(tmp_path / "admin").sign("change", b"")
    assert [stat.S_IMODE(path.stat().st_mode) for path in paths] == [0o600] * 3
    assert caplog.text.count("had mode 0644") == 3


@pytest.mark.parametrize(
    ("names", "expected_message"),
    [(["peer.key"], "is not the key of"), (["peer.key", "peer.crt"], "belongs to peer 1, but")],
)
def test_credentials_of_another_peer_are_named(peers, names, expected_message):
    for name in names:
        shutil.copy(peers[1].path / name, peers[0].path)
    with pytest.raises(ConfigurationError, match=expected_message):
        open_keyring(peers[0])


def test_foreign_ca_damaged_key_and_wrong_admin_directory_are_named(peers):
    peers[0].ca_path.write_bytes(OTHER_AUTHORITY.encode_certificate())
    with pytest.raises(ConfigurationError, match="was not issued by"):
        open_keyring(peers[0])
    peers[1].key_path.write_bytes(peers[1].key_path.read_bytes()[:100])
    with pytest.raises(
        ConfigurationError, match=r"peer\.key is not an unencrypted elliptic-curve key in PEM format$"
    ):
        open_keyring(peers[1])
    with pytest.raises(ConfigurationError, match="expected the directory fleet/admin"):
        AdminDirectory(peers[2].path).sign("change", b"")


def test_interrupted_replacement_leaves_a_matching_key_and_certificate(peers, tmp_path, monkeypatch):
    authority, outcomes = AdminDirectory(tmp_path / "admin").authority, []
    for sync_count in itertools.count():
        credentials, remaining = authority.issue_credentials(0, sync_count), iter(range(sync_count))
        with monkeypatch.context() as patch:
            patch.setattr(os, "fsync", lambda _, remaining=remaining: next(remaining))
            try:
                replace_credentials(peers[0], credentials)
                break
            except StopIteration:
                pass
        outcomes.append(open_keyring(peers[0]).credentials.certificate == credentials.certificate)
    assert outcomes == [False] * 7 + [True] * 4
    assert {path.name for path in peers[0].path.iterdir()} == {path.name for path in peers[1].path.iterdir()}
    assert stat.S_IMODE(peers[0].key_path.stat().st_mode) == 0o600


@pytest.mark.parametrize(
    ("key_generation", "unix_day", "is_due"),
    [(10**12, 11_574 + 334, False), (10**12, 11_574 + 336, True), (10**12, 0, False), (0, 20_000, True)],
    ids=["31 days before", "29 days before", "clock at 1970", "no date"],
)
def test_reminder_begins_30_days_before_the_due_date(caplog, key_generation, unix_day, is_due):
    log_renewal_reminder(key_generation, unix_day * 86_400.0)
    assert ("hubfleet certificates renew" in caplog.text) == is_due


def answer_request(keyring, request):
    point = generate_key().public_key().public_bytes(Encoding.X962, PublicFormat.UncompressedPoint)
    point = b"" if request.certificate else point
    return RenewalReply(
        point, keyring.sign(SIGNATURE_PURPOSE, encode_reply_data(request.key_generation, point))
    )


@pytest.mark.parametrize("forgery", ["own key", "revoked key", "replayed answer", "false confirmation"])
def test_relaying_peer_gets_no_certificate_and_revokes_no_key(forgery):
    member, issued = create_keyring(1, 5), []

    def forge_answer(request):
        issued.append(bool(request.certificate))
        if forgery == "replayed answer":
            request = msgspec.structs.replace(request, key_generation=5)
        return answer_request(
            {"own key": KEYRING, "revoked key": create_keyring(1, 4)}.get(forgery, member), request
        )

    result = renew_members(AUTHORITY, {1: 5}, lambda requests: list(map(forge_answer, requests)))
    assert result.key_generations == {} and "not signed with the member's current key" in result.failures[1]
    assert any(issued) == (forgery == "false confirmation")


def test_renewal_covers_several_batches_and_reports_each_failure():
    def answer_requests(requests):
        assert len(requests) <= MAX_BATCH_SIZE
        return [
            answer_request(
                create_keyring(item.peer_id, item.key_generation if item.certificate else future_generation),
                item,
            )
            if item.peer_id % 100
            else "off"
            for item in requests
        ]

    future_generation = 2**47  # As after a renewal from a machine whose clock was far ahead.
    result = renew_members(AUTHORITY, dict.fromkeys(range(300), future_generation), answer_requests)
    assert result.failures == dict.fromkeys([0, 100, 200], "off")
    assert list(result.key_generations.values()) == [future_generation + 1] * 297


def test_renewal_supersedes_a_certificate_from_a_clock_that_was_ahead():
    future_generation = 2**47  # The roster does not list the generation of a member from `init`.

    def answer_requests(requests):
        return [
            answer_request(
                create_keyring(0, item.key_generation if item.certificate else future_generation), item
            )
            for item in requests
        ]

    assert renew_members(AUTHORITY, {0: 0}, answer_requests).key_generations == {0: future_generation + 1}


@pytest.mark.parametrize("mounted_name", ["peer.key", "peer.crt"])
def test_failed_replacement_of_a_bind_mount_leaves_the_peer_able_to_start(
    peers, tmp_path, monkeypatch, mounted_name
):
    directory, rename = peers[0], Path.rename
    certificate = directory.read_keyring().credentials.certificate

    def rename_unless_mounted(source, target):
        if target.name == mounted_name:
            raise OSError(errno.EBUSY, "Device or resource busy")
        return rename(source, target)

    monkeypatch.setattr(Path, "rename", rename_unless_mounted)
    with pytest.raises(OSError, match="busy"):
        replace_credentials(directory, peers[1].read_keyring().credentials)

    assert open_keyring(directory).credentials.certificate == certificate


@pytest.mark.parametrize("write_count", range(5))
def test_replacement_that_fills_the_disk_leaves_the_peer_able_to_start(
    peers, tmp_path, monkeypatch, write_count
):
    credentials, writes = (
        AdminDirectory(tmp_path / "admin").authority.issue_credentials(0, 1),
        itertools.count(),
    )

    def write_unless_full(path, data, mode):
        if next(writes) >= write_count:
            raise OSError(errno.ENOSPC, "No space left on device")
        write_file(path, data, mode)

    monkeypatch.setattr("hubfleet.provisioning.key_store.write_file", write_unless_full)
    with pytest.raises(OSError, match="No space"):
        replace_credentials(peers[0], credentials)

    assert open_keyring(peers[0]).credentials.certificate != credentials.certificate


def test_start_finishes_a_replacement_of_which_only_the_pending_file_exists(peers, tmp_path):
    credentials = AdminDirectory(tmp_path / "admin").authority.issue_credentials(0, 1)
    (peers[0].path / "peer.pending").write_bytes(credentials.encode_certificate() + credentials.encode_key())
    assert open_keyring(peers[0]).credentials.certificate == credentials.certificate


def test_client_restricts_the_mode_of_the_token(peers):
    peers[0].token_path.chmod(0o644)
    peers[0].read_token()
    assert stat.S_IMODE(peers[0].token_path.stat().st_mode) == 0o600


@pytest.mark.parametrize("failing_index", range(7))
def test_retry_publishes_no_file_whose_fsync_has_failed(peers, tmp_path, monkeypatch, failing_index):
    """Linux marks the pages clean after a failed fsync, so a second fsync succeeds without writing them."""
    credentials = AdminDirectory(tmp_path / "admin").authority.issue_credentials(0, 1)
    sync_indexes, lost_path = itertools.count(), tmp_path / "lost"

    def sync_or_fail(path):
        if next(sync_indexes) >= failing_index and path.is_file() and not lost_path.exists():
            lost_path.hardlink_to(path)
            raise OSError(errno.EIO, "Input/output error")

    def rename_if_durable(source, target):
        assert not (lost_path.exists() and source.samefile(lost_path))
        os.rename(source, target)

    monkeypatch.setattr("hubfleet.provisioning.key_store.sync_path", sync_or_fail)
    monkeypatch.setattr(Path, "rename", rename_if_durable)
    with pytest.raises(OSError, match="Input/output"):
        replace_credentials(peers[0], credentials)

    replace_credentials(peers[0], credentials)

    assert open_keyring(peers[0]).credentials.certificate == credentials.certificate
