"""A command and a peer of different formats change nothing, and an intact old store is never overwritten."""

import subprocess
import threading
from http.server import BaseHTTPRequestHandler, HTTPServer

import msgspec
import pytest

from hubfleet.api.admin_client import AdminClient
from hubfleet.api.recovery_client import RecoveryClient
from hubfleet.consensus.state import State
from hubfleet.errors import ConfigurationError
from hubfleet.ledger.change import CommittedChange, SignedChange
from hubfleet.ledger.record import EncodedRecord
from hubfleet.runtime.buffers import compute_digest
from hubfleet.storage.durable import decode_with_checksum
from tests.compatibility.stored_fleet import (
    FIXTURE_DIRECTORY,
    SITE_BY_PEER,
    TIMEOUT_SECONDS,
    build_command,
    copy_fixture,
    open_fleet,
)


@pytest.fixture
def directory(tmp_path):
    copy_fixture(FIXTURE_DIRECTORY / "store-v2-pruned", tmp_path / "fleet")
    return tmp_path / "fleet"


def write_version_2(path, value):
    body = b"\x02" + msgspec.msgpack.encode(value)
    path.write_bytes(compute_digest(body) + body)


def move_prune_into_staleness_window(data_directory):
    """The log then yields a roster with other epochs than the one that the record commits to."""
    path = data_directory / "changes"
    first, prune = decode_with_checksum(path.read_bytes(), tuple[CommittedChange, ...])
    write_version_2(path, (first, CommittedChange(5, prune.signed)))


def add_vote_for_other_roster_digest(data_directory):
    path = data_directory / "state"
    state = decode_with_checksum(path.read_bytes(), State)
    parent = state.snapshot.commit.to_commit().record
    body = msgspec.structs.replace(
        parent.body, round=parent.round + 1, parent_hash=parent.hash, roster_digest=compute_digest(b"other")
    )
    acceptor = msgspec.structs.replace(state.acceptor, voted_record=EncodedRecord.encode(body).data)
    write_version_2(path, msgspec.structs.replace(state, acceptor=acceptor))


def read_files(data_directory):
    return {path: path.read_bytes() for path in data_directory.rglob("*") if path.is_file()}


@pytest.mark.parametrize("modify_store", [move_prune_into_staleness_window, add_vote_for_other_roster_digest])
def test_intact_old_store_that_does_not_replay_is_refused_unchanged(directory, modify_store):
    data_directory = directory / "peers" / "a" / "data"
    modify_store(data_directory)
    expected_files = read_files(data_directory)

    with open_fleet(directory):
        command = build_command("run", data_directory.parent)
        result = subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_SECONDS)

    assert result.returncode == 1
    assert "store of version 2 is intact, but does not replay" in result.stderr
    assert "Traceback" not in result.stderr
    assert read_files(data_directory) == expected_files


def test_signed_requests_need_equal_formats_in_both_directions(directory):
    with open_fleet(directory) as fleet:
        fleet.start(*SITE_BY_PEER)
        fleet.wait_for_round(9)
        # Like the commands of earlier releases, a plain Client states no formats.
        for target in ("/v1/changes", "/v1/start", "/v1/recovery/freeze", "/v1/recovery/install"):
            with pytest.raises(ConfigurationError, match="install the same hubfleet release"):
                fleet.clients["a"]._send_request("POST", target, b"\x90")
        old_status = msgspec.to_builtins(fleet.clients["a"].get_status())
    del old_status["formats"]
    posted_paths = []

    class OldPeerHandler(BaseHTTPRequestHandler):
        def do_GET(self):
            is_unknown = self.path == "/v1/expired-updates"
            self.send_response(404 if is_unknown else 200)
            self.end_headers()
            error_body = {"error": "not_found", "message": f"Not Found: GET {self.path!r}"}
            self.wfile.write(msgspec.json.encode(error_body if is_unknown else old_status))

        def do_POST(self):
            posted_paths.append(self.path)

    with HTTPServer(("127.0.0.1", 0), OldPeerHandler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        address = f"127.0.0.1:{server.server_port}"
        try:
            with pytest.raises(ConfigurationError, match="install the same hubfleet release"):
                AdminClient(address).submit_change(SignedChange(b"", b""))
            with pytest.raises(ConfigurationError, match="install the same hubfleet release"):
                RecoveryClient(address).freeze_survivors(())
            client = AdminClient(address)
            for send_request in (client.get_members, client.get_genesis, client.list_expired_updates):
                with pytest.raises(ConfigurationError, match="install the same hubfleet release"):
                    send_request()
        finally:
            server.shutdown()
    assert posted_paths == []
