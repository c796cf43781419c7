"""`hubfleet recover`, as the operator runs it against a simulated peer."""

from hubfleet.peer.recovery_plan import TIMELINE_ID_BYTES, FreezeOrder
from hubfleet.provisioning.recovery import RecoveryDraft
from simulator.fleet import Fleet
from simulator.keyring import sign_as_admin


def create_freeze_order(fleet: Fleet, preview: RecoveryDraft, clock_offset: float = 0.0) -> FreezeOrder:
    """Sign as an admin directory without a record, on a machine whose clock is clock_offset seconds ahead."""
    timeline_id = fleet.create_rng(f"timeline {fleet.scheduler.step_count}").randbytes(TIMELINE_ID_BYTES)
    return preview.create_freeze_order(
        sign_as_admin, int(1000 * (fleet.unix_time + clock_offset)), timeline_id
    )
