"""The client of the commands, which tells a slow answer from a peer that has gone silent."""

import copy
import http.client
import math
import select
import time
from contextlib import closing

from hubfleet.api.client.client import Client
from hubfleet.api.monitoring.views import RoundTimes, SiteView

SILENCE_TIMEOUT_SECONDS = 15.0
_PROBES_PER_SILENCE_TIMEOUT = 3


class ProbingClient(Client):
    """An answer may take request_timeout seconds, but only from a peer that answers status probes meanwhile.

    A machine that loses power closes no connection, and TCP keepalive would not see it behind a forwarded port.
    """

    silence_timeout = SILENCE_TIMEOUT_SECONDS
    """For connecting, for each probe, and for each stall of a body."""

    def get_model_file(self, round_number: int, model_hash: str | None = None) -> bytes:
        """The peer may first fetch the model, which takes as long as its link needs, so only silence ends the wait."""
        expected_hash = model_hash or self.get_round(round_number).model_hash
        client = copy.copy(self)
        client._request_timeout = math.inf
        return Client.get_model_file(client, round_number, expected_hash)

    def get_round_times(self, round_number: int) -> RoundTimes:
        return self._get_json(f"/v1/rounds/{round_number}/times", RoundTimes)

    def list_sites(self, round_count: int) -> list[SiteView]:
        return self._get_json(f"/v1/sites?last={round_count}", list[SiteView])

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
