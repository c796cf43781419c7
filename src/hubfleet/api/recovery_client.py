"""The client of the routes behind `hubfleet recover`."""

import msgspec

from hubfleet.api.admin_client import AdminClient
from hubfleet.api.client import ResultT
from hubfleet.errors import HubfleetError
from hubfleet.peer.recovery_plan import FreezeOrder
from hubfleet.peer.survey import Installation, Survey


class RecoveryClient(AdminClient):
    def get_survey(self) -> Survey:
        """Ask every member what it holds. Changes nothing."""
        return self._exchange_msgpack("survey", None, Survey)

    def freeze_survivors(self, order: FreezeOrder) -> Survey:
        return self._exchange_msgpack("freeze", order, Survey)

    def install_recovery(self, installation: Installation) -> int:
        """Return the recovery's round. After UnavailableError the outcome is unknown."""
        return self._exchange_msgpack("install", installation, int)

    def _exchange_msgpack(self, name: str, body: object, response_type: type[ResultT]) -> ResultT:
        method, data = ("GET", None) if body is None else ("POST", msgspec.msgpack.encode(body))
        try:
            return msgspec.msgpack.decode(
                self._send_request(method, f"/v1/recovery/{name}", data), type=response_type
            )
        except msgspec.DecodeError as error:
            raise HubfleetError(f"the peer at {self.address} sent an invalid answer: {error}") from None
