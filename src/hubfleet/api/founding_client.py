"""The client of the routes behind `hubfleet start`."""

from hubfleet.api.admin_client import AdminClient
from hubfleet.peer.founding import StartOrder, StartResult, StartStatus


class FoundingClient(AdminClient):
    def get_start_status(self) -> StartStatus:
        """Ask every member whether it has started. Changes nothing. Raises ConflictError."""
        return self._exchange_msgpack("/v1/start", None, StartStatus)

    def found_fleet(self, order: StartOrder) -> StartResult:
        """After any error, a new survey is safe."""
        return self._exchange_msgpack("/v1/start", order, StartResult)
