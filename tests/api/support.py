"""Raw HTTP requests to a peer, for input that hubfleet.Client would never send."""

import http.client
import json
import socket
from dataclasses import dataclass
from pathlib import Path

import numpy as np

from hubfleet import Client
from hubfleet.provisioning.peer_directory import PeerDirectory
from hubfleet.transport.address import parse_address
from tests.launcher.support import TIMEOUT_SECONDS


@dataclass(frozen=True)
class Response:
    status: int
    headers: http.client.HTTPMessage
    body: bytes

    def get_error_code(self) -> str:
        """Return the code of an error, which must have the documented form."""
        assert self.headers.get_content_type() == "application/json"
        error = json.loads(self.body)
        assert error.keys() == {"error", "message"} and error["message"]
        return error["error"]


def connect_api(path: Path) -> socket.socket:
    return socket.create_connection(parse_address(PeerDirectory(path).config.api_address), TIMEOUT_SECONDS)


def encode_request(path: Path, method: str, target: str, body: bytes = b"", **headers: object) -> bytes:
    """The token and Content-Length are the default headers. A header whose value is None is left out."""
    defaults = {
        "Host": "localhost",
        "Authorization": f"Bearer {PeerDirectory(path).read_token()}",
        "Content_Length": len(body),
    }
    lines = [
        f"{name.replace('_', '-')}: {value}"
        for name, value in (defaults | headers).items()
        if value is not None
    ]
    return "\r\n".join([f"{method} {target} HTTP/1.1", *lines, "", ""]).encode() + body


def read_response(connection: socket.socket) -> Response:
    with http.client.HTTPResponse(connection) as response:
        response.begin()
        return Response(response.status, response.headers, response.read())


def send_request(path: Path, method: str, target: str, body: bytes = b"", **headers: object) -> Response:
    with connect_api(path) as connection:
        connection.sendall(encode_request(path, method, target, body, **headers))
        return read_response(connection)


def create_delta(client: Client, value: float) -> dict[str, np.ndarray]:
    weights = client.wait_for_model(timeout=TIMEOUT_SECONDS).weights
    return {name: np.full_like(tensor, value) for name, tensor in weights.items()}


def wait_for_unused_round(client: Client) -> int:
    """Return a new round, which no earlier test can have used as a base round."""
    return client.wait_for_round(client.get_status().round + 1, TIMEOUT_SECONDS).round
