"""Client against a server that is silent, or that fails once."""

import socket
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from hubfleet import Client
from hubfleet.api.client import client as client_module
from hubfleet.errors import ConfigurationError, UnavailableError


@pytest.fixture
def listener():
    with socket.create_server(("127.0.0.1", 0)) as server:
        server.settimeout(20)
        yield server


def create_client(listener):
    return Client(f"127.0.0.1:{listener.getsockname()[1]}", request_timeout=3600)


def encode_response(status, body):
    return f"HTTP/1.1 {status} X\r\nContent-Length: {len(body)}\r\n\r\n{body}".encode()


def test_timeout_applies_to_a_silent_peer(listener):
    client = create_client(listener)
    with ThreadPoolExecutor(4) as pool, listener:
        futures = {
            pool.submit(client.wait_for_model, timeout=0.1): TimeoutError,
            pool.submit(client.wait_for_round, 0, timeout=0.1): TimeoutError,
            pool.submit(client.skip_round, 0, timeout=0.1): UnavailableError,
            pool.submit(
                client.submit_update, b"", base_round=0, sample_count=1, timeout=0.1
            ): UnavailableError,
        }
        for future, error_type in futures.items():
            assert isinstance(future.exception(30), error_type)


@pytest.mark.parametrize(
    "first_response",
    [
        b"HTTP/1.1 202 Accepted\r\n",
        b"HTTP/1.1 503 Service Unavailable\r\nContent-Length: 5",
        encode_response(408, '{"error": "request_timeout", "message": ""}'),
        encode_response(429, '{"error": "too_many_requests", "message": ""}'),
    ],
)
def test_submission_is_retried_with_a_warning(listener, first_response, monkeypatch, caplog):
    monkeypatch.setattr(client_module, "_WARNING_INTERVAL_SECONDS", 0)

    def serve_responses():
        for response in (first_response, encode_response(202, '{"update_id": "id"}')):
            with listener.accept()[0] as connection, connection.makefile("rb") as stream:
                while stream.readline().strip():
                    pass
                connection.sendall(response)

    with ThreadPoolExecutor(1) as pool:
        pool.submit(serve_responses)
        assert create_client(listener).submit_update(b"", base_round=0, sample_count=1, timeout=60) == "id"
    assert "retrying POST /v1/updates" in caplog.text


def test_error_that_arrives_before_the_body_is_sent_is_raised(listener):
    with ThreadPoolExecutor(1) as pool:
        future = pool.submit(
            create_client(listener).submit_update, bytes(2**26), base_round=0, sample_count=1, timeout=20
        )
        with listener.accept()[0] as connection:
            connection.recv(4096)
            connection.sendall(encode_response(401, '{"error": "unauthorized", "message": "wrong token"}'))
        listener.close()

        assert future.exception(60).http_status == 401


def test_upload_that_keeps_progressing_outlasts_the_request_timeout(listener):
    client, body_size = Client(f"127.0.0.1:{listener.getsockname()[1]}", request_timeout=4), 2**26
    with ThreadPoolExecutor(1) as pool:
        future = pool.submit(client.submit_update, bytes(body_size), base_round=0, sample_count=1, timeout=10)
        with listener.accept()[0] as connection, connection.makefile("rb") as stream:
            while stream.readline().strip():
                pass
            for _ in range(64):
                time.sleep(0.1)
                assert len(stream.read(body_size // 64)) == body_size // 64
            connection.sendall(encode_response(202, '{"update_id": "id"}'))

        assert future.result(60) == "id"


def test_token_of_two_lines_is_refused_without_being_printed():
    with pytest.raises(ConfigurationError, match="one line") as caught:
        Client("127.0.0.1:1", "secret\n# comment")
    assert "secret" not in str(caught.value)
