"""The client of the commands tells a slow answer from a peer that has gone silent."""

import hashlib
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest

from hubfleet.api.admin_client import AdminClient
from hubfleet.api.client.probing_client import ProbingClient
from hubfleet.api.recovery_client import RecoveryClient
from hubfleet.errors import UnavailableError
from tests.launcher.support import run_fleet

REQUEST_TIMEOUT = 60.0


@pytest.fixture(scope="module")
def fleet():
    with run_fleet() as fleet:
        yield fleet


def create_client(client_type, fleet):
    client = client_type.from_peer_directory(fleet.paths[0], REQUEST_TIMEOUT)
    client.silence_timeout = 1.5
    return client


def test_answer_of_a_live_peer_may_take_longer_than_the_silence_timeout(fleet):
    assert create_client(ProbingClient, fleet)._send_request("GET", "/v1/status?min_round=1000&wait=3")


@pytest.mark.parametrize(
    ("client_type", "send_request"),
    [
        (ProbingClient, ProbingClient.get_health),
        (AdminClient, AdminClient.get_ledger),
        (AdminClient, lambda client: client.send_renewal_requests([])),
        (RecoveryClient, RecoveryClient.get_recovery_status),
    ],
)
def test_silent_peer_fails_a_request_before_the_request_timeout(fleet, client_type, send_request):
    """Like a machine without power, a stopped process neither answers nor closes its connections."""
    client, start_time = create_client(client_type, fleet), time.monotonic()
    fleet.group.pause(fleet.paths[0].name)
    try:
        with pytest.raises(UnavailableError, match="timed out"):
            send_request(client)
    finally:
        fleet.group.resume(fleet.paths[0].name)
    assert time.monotonic() - start_time < REQUEST_TIMEOUT


def test_model_of_a_live_peer_may_take_longer_than_the_request_timeout():
    """The peer sends no header until it has fetched an archived round over its own link."""

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self):
            time.sleep(6.0 if self.path.endswith("/model") else 0.0)
            self.wfile.write(b"HTTP/1.1 200 OK\r\nContent-Length: 5\r\n\r\nmodel")

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            client = ProbingClient(f"127.0.0.1:{server.server_port}", request_timeout=4.0)
            assert client.get_model_file(1, hashlib.sha256(b"model").hexdigest()) == b"model"
        finally:
            server.shutdown()
