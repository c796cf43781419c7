"""A blocking client of one peer's HTTP API, for a training loop in the user's own process."""

import hashlib
import http.client
import ipaddress
import json
import logging
import math
import os
import time
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import closing, contextmanager, suppress
from dataclasses import dataclass, field
from pathlib import Path
from typing import Self, TypeVar
from urllib.parse import quote, urlencode

import msgspec

from hubfleet.api.client.base_hashes import BaseHashes
from hubfleet.api.formats import FORMATS, check_formats
from hubfleet.api.monitoring.views import Health
from hubfleet.api.schema import (
    CONFIG_HEADER,
    OMIT_CONFIG_HEADER,
    RECORD_HASH_HEADER,
    Acknowledgement,
    ErrorBody,
    HeldUpdateList,
    HolderList,
    Status,
    TrainingStart,
)
from hubfleet.errors import (
    ApiConnectionError,
    ConfigurationError,
    HubfleetError,
    InvalidUpdateError,
    NotFoundError,
    PrunedError,
    UnavailableError,
)
from hubfleet.ledger.roster import Config
from hubfleet.model.files import decode_file, encode_parts
from hubfleet.model.header import Array
from hubfleet.model.recycling import BufferRecycler
from hubfleet.provisioning.peer_directory import PeerDirectory, check_token
from hubfleet.runtime.buffers import Buffer
from hubfleet.views import OverlayView, RoundView, UpdateView

REQUEST_TIMEOUT_SECONDS = 120.0
_LONG_POLL_SECONDS = 30.0
_DEADLINE_MARGIN_SECONDS = 5.0
"""How long after the timeout of a call its last attempt may wait for the peer."""
_SEND_BYTES = 2**18
"""The timeout of a socket covers one whole sendall, so a body is sent in slices."""
_RETRIED_STATUSES = frozenset({408, 429, 503})
_WARNING_INTERVAL_SECONDS = 60.0
_MIN_RETRY_DELAY_SECONDS = 0.05
_MAX_RETRY_DELAY_SECONDS = 2.0

_logger = logging.getLogger(__name__)

ResultT = TypeVar("ResultT")


@dataclass(frozen=True)
class Model:
    """A committed model. The arrays are writable and belong to the caller."""

    round: int
    model_hash: str
    weights: dict[str, Array]
    config: Config = field(default_factory=dict)
    """The values of `hubfleet config set` as of round, with the overrides of the peer's site."""


class Client:
    """Thread-safe. Connects directly to address (host:port), whatever the proxy variables say.

    An error response raises the HubfleetError subclass of its code. A peer that cannot be reached, or is
    silent for request_timeout seconds, raises UnavailableError.
    """

    def __init__(
        self, address: str, token: str | None = None, request_timeout: float = REQUEST_TIMEOUT_SECONDS
    ) -> None:
        self.address = address.removeprefix("http://").removesuffix("/")
        check_token((token or "").strip(), "token")
        self._headers = {"Authorization": f"Bearer {token.strip()}"} if token else {}
        self._request_timeout = request_timeout
        self._model_buffers = BufferRecycler()
        self._base_hashes = BaseHashes()
        self._returned_round: int | None = None
        """Of the last result of wait_for_model."""

    @classmethod
    def from_peer_directory(
        cls, path: str | os.PathLike[str], request_timeout: float = REQUEST_TIMEOUT_SECONDS
    ) -> Self:
        directory = PeerDirectory(Path(path))
        return cls(directory.config.api_address, directory.read_token(), request_timeout)

    def wait_for_model(self, min_round: int = 0, timeout: float | None = None) -> Model:
        """Return the peer's latest model once its round is at least min_round. Raises TimeoutError.

        If min_round follows the round of the previous result, and a recovery has put the peer below that round,
        the result is the latest model of the recovered history, whose round is lower.
        """
        deadline = _compute_deadline(timeout)

        def fetch_latest_model() -> Model:
            status = self._wait_for_round(min_round, deadline, timeout, min_round - 1 == self._returned_round)
            assert status.round is not None and status.model_hash is not None
            try:
                model_file, config = self._download_model(status.round, status.model_hash, deadline)
            except (NotFoundError, PrunedError) as error:
                # The peer has restarted since the status, or is catching up from a pruned round.
                raise UnavailableError(str(error)) from None
            self._returned_round = status.round
            return Model(status.round, status.model_hash, decode_file(model_file), config)

        try:
            return _retry_until(deadline, fetch_latest_model)
        except UnavailableError as error:
            raise TimeoutError(f"the model did not arrive within {timeout} s: {error}") from None

    def wait_for_training(self, min_round: int = 0, timeout: float | None = None) -> Model:
        """Return as wait_for_model does, but only when a training must start to end as the next round opens.

        The peer measures the time from here to the acknowledgement of the update.
        """
        deadline = _compute_deadline(timeout)

        def poll_start() -> int | None:
            status = self._wait_for_round(min_round, deadline, timeout, min_round - 1 == self._returned_round)
            target = f"/v1/training?min_round={status.round}&wait={self._get_poll_seconds(deadline):.3f}"
            response = self._send_request("POST", target, None, deadline)
            return self._decode_response(response, TrainingStart).base_round

        with suppress(UnavailableError):
            while (base_round := _retry_until(deadline, poll_start)) is None and time.monotonic() < deadline:
                pass
            if base_round is not None:
                return self.wait_for_model(base_round, max(0.0, deadline - time.monotonic()))
        raise TimeoutError(f"no training on round {min_round} or later was due within {timeout} s")

    def _get_poll_seconds(self, deadline: float) -> float:
        return min(_LONG_POLL_SECONDS, self._request_timeout / 2, max(0, deadline - time.monotonic()))

    def _download_model(self, round_number: int, model_hash: str, deadline: float) -> tuple[Buffer, Config]:
        """The peer verifies what it sends. SHA-256 costs several copies, so only a remote peer's is checked."""
        target = f"/v1/rounds/{round_number}/model"
        with self._open_response("GET", target, deadline=deadline) as (response, is_local):
            model_file = self._model_buffers.allocate(response.length or 0)
            if response.readinto(model_file) != len(model_file):
                raise ConnectionError("the model is truncated")
        if not is_local:
            _verify_model(model_file, round_number, model_hash)
        return model_file, json.loads(response.getheader(CONFIG_HEADER, "{}"))

    def wait_for_round(self, min_round: int, timeout: float | None = None) -> Status:
        """Return the status once its round is at least min_round, also across restarts of the peer.

        Raises TimeoutError after timeout seconds.
        """
        return self._wait_for_round(min_round, _compute_deadline(timeout), timeout)

    def _wait_for_round(
        self, min_round: int, deadline: float, timeout: float | None, is_continuation: bool = False
    ) -> Status:
        """is_continuation says that the peer has reported min_round - 1. A recovery below that ends the wait too."""

        def poll_status() -> Status:
            # A long poll does not end when the round decreases, so it needs a peer that still has min_round - 1.
            status = self._get_json("/v1/status", Status, deadline) if is_continuation else None
            if status is None or status.round == min_round - 1:
                wait = self._get_poll_seconds(deadline)
                status = self._get_json(f"/v1/status?min_round={min_round}&wait={wait:.3f}", Status, deadline)
            elif status.round is not None and status.state == "active" and status.is_voter:
                return status  # Under promise P4, only a recovery lowers the round of such a peer.
            if status.round is None or status.round < min_round:
                raise UnavailableError(f"peer {status.peer} is {status.state} at round {status.round}")
            return status

        try:
            return _retry_until(deadline, poll_status)
        except UnavailableError as error:
            raise TimeoutError(f"round {min_round} did not arrive within {timeout} s: {error}") from None

    def submit_update(
        self,
        delta: Mapping[str, Array] | bytes,
        *,
        base_round: int,
        sample_count: int,
        metrics: Mapping[str, float] | None = None,
        base_record_hash: str | None = None,
        timeout: float | None = None,
    ) -> str:
        """Submit trained weights minus the weights of base_round, and return the acknowledged update id.

        delta is a mapping of tensors or a safetensors file. It must not change during the call, since it is
        sent again until timeout. After UnavailableError the outcome is unknown. base_record_hash defaults to that of
        the model that this client has returned for base_round. Once the fleet has had a recovery, the call raises
        InvalidUpdateError if there is none, or if that model is abandoned.
        """
        body = [delta] if isinstance(delta, bytes) else encode_parts(delta)
        query: dict[str, int | str] = {"base_round": base_round, "sample_count": sample_count}
        if metrics:
            values = ((name, float(value)) for name, value in metrics.items())
            query["metrics"] = json.dumps({name: value for name, value in values if math.isfinite(value)})
        if record_hash := base_record_hash or self._base_hashes.find_hash(base_round):
            query["base_record_hash"] = record_hash
        try:
            response = self._post_with_retries(f"/v1/updates?{urlencode(query)}", body, timeout)
        except HubfleetError as error:
            if not isinstance(error, UnavailableError):
                self._base_hashes.mark_answered(base_round)
            raise
        self._base_hashes.mark_answered(base_round)
        return self._decode_response(response, Acknowledgement).update_id

    def skip_round(self, base_round: int, timeout: float | None = None) -> None:
        """Tell the fleet not to wait for an update of this peer for base_round.

        Does nothing if this client has returned the model of base_round, and a recovery has put the peer below it.
        """
        target = f"/v1/skips?{urlencode({'base_round': base_round})}"
        try:
            self._post_with_retries(target, None, timeout)
        except InvalidUpdateError:
            if not self._base_hashes.find_hash(base_round):
                raise
        self._base_hashes.mark_answered(base_round)

    def _post_with_retries(self, target: str, body: Sequence[Buffer] | None, timeout: float | None) -> bytes:
        deadline, warning_time = _compute_deadline(timeout), time.monotonic() + _WARNING_INTERVAL_SECONDS

        def send_request() -> bytes:
            nonlocal warning_time
            try:
                return self._send_request("POST", target, body, deadline)
            except HubfleetError as error:
                if error.http_status in _RETRIED_STATUSES and warning_time <= time.monotonic() < deadline:
                    warning_time = time.monotonic() + _WARNING_INTERVAL_SECONDS
                    _logger.warning("hubfleet is retrying POST %s: %s", target.partition("?")[0], error)
                raise

        return _retry_until(deadline, send_request)

    def get_update_status(self, update_id: str) -> UpdateView:
        return self._get_json(f"/v1/updates/{quote(update_id, safe='')}", UpdateView)

    def list_held_updates(self) -> list[str]:
        """Return the ids of the unsettled updates on the peer's disk."""
        return self._get_json("/v1/updates", HeldUpdateList).update_ids

    def get_status(self) -> Status:
        return self._get_json("/v1/status", Status)

    def get_health(self) -> Health:
        """Return the status with a diagnosis, for which the peer asks its coordinator."""
        return self._get_json("/v1/health", Health)

    def get_overlay(self) -> OverlayView:
        return self._get_json("/v1/overlay", OverlayView)

    def get_round(self, round_number: int) -> RoundView:
        return self._get_json(f"/v1/rounds/{round_number}", RoundView)

    def get_holders(self, round_number: int) -> list[str]:
        return self._get_json(f"/v1/rounds/{round_number}/holders", HolderList).holders

    def get_model_file(self, round_number: int, model_hash: str | None = None) -> bytes:
        """Return a round's safetensors file, verified against model_hash or else the round's record."""
        expected_hash = model_hash or self.get_round(round_number).model_hash
        target = f"/v1/rounds/{round_number}/model"
        with self._open_response("GET", target, headers={OMIT_CONFIG_HEADER: "1"}) as (response, _):
            model_file = response.read()
        _verify_model(model_file, round_number, expected_hash)
        return model_file

    def get_metrics(self) -> str:
        """Return the Prometheus text."""
        return self._send_request("GET", "/metrics").decode()

    def _get_json(self, target: str, body_type: type[ResultT], deadline: float = math.inf) -> ResultT:
        return self._decode_response(self._send_request("GET", target, None, deadline), body_type)

    def _decode_response(self, body: bytes, body_type: type[ResultT]) -> ResultT:
        try:
            return msgspec.json.decode(body, type=body_type)
        except msgspec.DecodeError as error:
            self._check_release()
            raise HubfleetError(f"the server at {self.address} is not a hubfleet API: {error}") from None

    def _check_release(self) -> None:
        """Raise ConfigurationError if the server is a peer with other formats, which explains an unexpected answer."""
        try:
            with closing(self._create_connection()) as connection:
                connection.request("GET", "/v1/status", headers=self._headers)
                status = msgspec.json.decode(connection.getresponse().read(), type=Status)
        except (OSError, http.client.HTTPException, ValueError, msgspec.DecodeError):
            return
        check_formats(FORMATS, status.formats)

    def _send_request(
        self,
        method: str,
        target: str,
        body: bytes | Sequence[Buffer] | None = None,
        deadline: float = math.inf,
    ) -> bytes:
        parts = [body] if isinstance(body, bytes) else body
        with self._open_response(method, target, parts, deadline) as (response, _):
            return response.read()

    def _create_connection(self) -> http.client.HTTPConnection:
        try:
            return http.client.HTTPConnection(self.address, timeout=self._request_timeout)
        except http.client.InvalidURL:
            raise ConfigurationError(f"address must be host:port, got {self.address!r}") from None

    def _get_response(self, connection: http.client.HTTPConnection) -> http.client.HTTPResponse:
        return connection.getresponse()

    @contextmanager
    def _open_response(
        self,
        method: str,
        target: str,
        parts: Sequence[Buffer] | None = None,
        deadline: float = math.inf,
        headers: dict[str, str] | None = None,
    ) -> Iterator[tuple[http.client.HTTPResponse, bool]]:
        """Send parts as the body. Yield a successful response, and whether it comes over loopback."""
        connection = self._create_connection()
        remaining_seconds = max(0.0, deadline - time.monotonic()) + _DEADLINE_MARGIN_SECONDS
        if remaining_seconds < (connection.timeout or math.inf):
            connection.timeout = remaining_seconds
        length_header = {"Content-Length": str(sum(map(len, parts)))} if parts else {}
        headers = self._headers | length_header | (headers or {})
        try:
            connection.connect()
            is_local = ipaddress.ip_address(connection.sock.getpeername()[0]).is_loopback
            # A peer that refuses a request closes without reading its whole body, and its answer is still readable.
            with suppress(BrokenPipeError, ConnectionResetError):
                connection.request(method, target, _slice_parts(parts) if parts else None, headers)
            with self._get_response(connection) as response:
                # http.client takes the end of the stream for the end of the header.
                if response.length is None and not response.chunked and not response.peek(1):
                    raise ConnectionError("the response is truncated")
                if response.status >= 300:
                    error_body = self._decode_response(response.read(), ErrorBody)
                    if error_body.message.startswith(f"Not Found: {method} "):  # The peer lacks this route.
                        self._check_release()
                    raise _create_error(response.status, error_body)
                yield response, is_local
                if record_hash := response.getheader(RECORD_HASH_HEADER):  # Of /v1/rounds/ROUND/model.
                    self._base_hashes.add_download(int(target.split("/")[-2]), record_hash)
        except ConnectionRefusedError:
            raise ApiConnectionError(
                f"cannot reach the peer's API at {self.address}: connection refused; "
                "start the peer, or forward its API port if it runs on another machine"
            ) from None
        except (OSError, http.client.HTTPException) as error:
            raise ApiConnectionError(f"cannot reach the peer's API at {self.address}: {error}") from None
        finally:
            connection.close()


def _slice_parts(parts: Sequence[Buffer]) -> Iterator[memoryview]:
    for part in parts:
        for offset in range(0, len(part), _SEND_BYTES):
            yield memoryview(part)[offset : offset + _SEND_BYTES]


def _verify_model(model_file: Buffer, round_number: int, model_hash: str) -> None:
    if hashlib.sha256(model_file).hexdigest() != model_hash:
        raise HubfleetError(f"the model of round {round_number} does not have SHA-256 {model_hash}")


def _create_error(http_status: int, body: ErrorBody) -> HubfleetError:
    error_types = {error_type.code: error_type for error_type in HubfleetError.__subclasses__()}
    error = error_types.get(body.error, HubfleetError)(body.message)
    error.code, error.http_status = body.error, http_status
    return error


def _compute_deadline(timeout: float | None) -> float:
    return math.inf if timeout is None else time.monotonic() + timeout


def _retry_until(deadline: float, function: Callable[[], ResultT]) -> ResultT:
    """Call function again after each transient error, with exponential backoff, until deadline."""
    delay = _MIN_RETRY_DELAY_SECONDS
    while True:
        try:
            return function()
        except HubfleetError as error:
            if error.http_status not in _RETRIED_STATUSES:
                raise
            remaining_seconds = deadline - time.monotonic()
            if remaining_seconds <= 0:
                raise UnavailableError(str(error)) from None
        time.sleep(min(delay, remaining_seconds))
        delay = min(2 * delay, _MAX_RETRY_DELAY_SECONDS)
