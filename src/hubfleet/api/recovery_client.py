"""The client of the routes behind `hubfleet recover`."""

from collections.abc import Callable

import msgspec

from hubfleet.api.admin_client import AdminClient
from hubfleet.peer.recovery_plan import FreezeOrder
from hubfleet.peer.recovery_status import Installation, RecoveryStatus


class RecoveryClient(AdminClient):
    def get_recovery_status(self, first_verified_round: int = 0) -> RecoveryStatus:
        """Ask every member what it holds, and verify one page of the rounds from first_verified_round on."""
        query = f"?verify_from={first_verified_round}" if first_verified_round else ""
        return self._exchange_msgpack(f"/v1/recovery/survey{query}", None, RecoveryStatus)

    def get_verified_recovery_status(self, report_progress: Callable[[int], None]) -> RecoveryStatus:
        """Repeat the survey until every round is verified. report_progress receives the remaining round count."""
        status = self.get_recovery_status()
        while (plan := status.plan).is_needed and plan.unverified_rounds:
            report_progress(len(plan.unverified_rounds))
            status = self.get_recovery_status(plan.unverified_rounds[0])
            if status.plan.survivors == plan.survivors:
                status = msgspec.structs.replace(
                    status, plan=status.plan.add_damaged_rounds(plan.damaged_rounds)
                )
            else:  # The earlier pages were about other copies.
                status = self.get_recovery_status()
        return status

    def freeze_survivors(self, order: FreezeOrder) -> RecoveryStatus:
        return self._exchange_msgpack("/v1/recovery/freeze", order, RecoveryStatus)

    def install_recovery(self, installation: Installation) -> int:
        """Return the recovery's round. After UnavailableError the outcome is unknown."""
        return self._exchange_msgpack("/v1/recovery/install", installation, int)
