"""The client of the routes behind `hubfleet recover`."""

from hubfleet.api.admin_client import AdminClient
from hubfleet.peer.recovery_plan import FreezeOrder
from hubfleet.peer.survey import Installation, Survey


class RecoveryClient(AdminClient):
    def get_survey(self) -> Survey:
        """Ask every member what it holds. Changes nothing."""
        return self._exchange_msgpack("/v1/recovery/survey", None, Survey)

    def freeze_survivors(self, order: FreezeOrder) -> Survey:
        return self._exchange_msgpack("/v1/recovery/freeze", order, Survey)

    def install_recovery(self, installation: Installation) -> int:
        """Return the recovery's round. After UnavailableError the outcome is unknown."""
        return self._exchange_msgpack("/v1/recovery/install", installation, int)
