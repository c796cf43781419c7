"""The client of the routes behind `hubfleet recover`."""

from hubfleet.api.admin_client import AdminClient
from hubfleet.peer.recovery_plan import FreezeOrder
from hubfleet.peer.recovery_status import Installation, RecoveryStatus


class RecoveryClient(AdminClient):
    def get_recovery_status(self) -> RecoveryStatus:
        """Ask every member what it holds. Changes nothing."""
        return self._exchange_msgpack("/v1/recovery/survey", None, RecoveryStatus)

    def freeze_survivors(self, order: FreezeOrder) -> RecoveryStatus:
        return self._exchange_msgpack("/v1/recovery/freeze", order, RecoveryStatus)

    def install_recovery(self, installation: Installation) -> int:
        """Return the recovery's round. After UnavailableError the outcome is unknown."""
        return self._exchange_msgpack("/v1/recovery/install", installation, int)
