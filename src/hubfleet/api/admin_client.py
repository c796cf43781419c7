"""The client of the routes that an operator uses to read and change the roster."""

import http.client
import select
import time
from contextlib import closing

import msgspec

from hubfleet.api.client import Client, ResultT
from hubfleet.errors import HubfleetError
from hubfleet.ledger.change import SignedChange
from hubfleet.ledger.errors import ChangeRefusedError, InvalidSignatureError
from hubfleet.ledger.genesis import Genesis
from hubfleet.ledger.ledger import Ledger
from hubfleet.peer.views import ChangeView, RosterView

__all__ = ["AdminClient", "ChangeRefusedError", "InvalidSignatureError"]

SILENCE_TIMEOUT_SECONDS = 15.0
_PROBES_PER_SILENCE_TIMEOUT = 3


class AdminClient(Client):
    """An answer may take request_timeout seconds, but only from a peer that answers status probes meanwhile.

    A machine that loses power closes no connection, and TCP keepalive would not see it behind a forwarded port.
    """

    silence_timeout = SILENCE_TIMEOUT_SECONDS
    """For connecting, for each probe, and for each stall of a body."""

    def _create_connection(self) -> http.client.HTTPConnection:
        connection = super()._create_connection()
        connection.timeout = min(self.silence_timeout, self._request_timeout)
        return connection

    def _get_response(self, connection: http.client.HTTPConnection) -> http.client.HTTPResponse:
        deadline = time.monotonic() + self._request_timeout
        interval = min(self.silence_timeout / _PROBES_PER_SILENCE_TIMEOUT, self._request_timeout)
        poller = select.poll()
        poller.register(connection.sock, select.POLLIN)
        while not poller.poll(1000 * interval):
            if time.monotonic() >= deadline:
                raise TimeoutError("timed out")
            self._probe_peer()
        return connection.getresponse()

    def _probe_peer(self) -> None:
        """Raises OSError or HTTPException. Any response shows that the peer is alive, also one of a rate limit."""
        with closing(self._create_connection()) as connection:
            connection.request("GET", "/v1/status")
            connection.getresponse().read()

    def get_members(self) -> RosterView:
        return self._get_json("/v1/members", RosterView)

    def get_genesis(self) -> Genesis:
        """Return the fleet's genesis, with the peer's current ledger as its checkpoint."""
        return self._exchange_msgpack("/v1/ledger", None, Genesis)

    def get_ledger(self) -> Ledger:
        return Ledger.from_genesis(self.get_genesis())

    def submit_change(
        self, change: SignedChange, wait_seconds: float = 30.0, skips_hand_over: bool = False
    ) -> ChangeView:
        """Offer change for up to wait_seconds. Repeat the call while the result is pending.

        Raises InvalidSignatureError or ChangeRefusedError if the change will not be committed.
        """
        target = f"/v1/changes?wait={wait_seconds:.3f}&skip_hand_over={skips_hand_over:d}"
        return self._decode_response(
            self._send_request("POST", target, msgspec.msgpack.encode(change)), ChangeView
        )

    def _exchange_msgpack(self, target: str, body: object, response_type: type[ResultT]) -> ResultT:
        """POST body, or GET if it is None."""
        method, data = ("GET", None) if body is None else ("POST", msgspec.msgpack.encode(body))
        try:
            return msgspec.msgpack.decode(self._send_request(method, target, data), type=response_type)
        except (ValueError, msgspec.DecodeError) as error:
            raise HubfleetError(f"the peer at {self.address} sent an invalid answer: {error}") from None
