"""`hubfleet recover`, as the operator runs it against a simulated peer."""

import asyncio
from contextlib import suppress

import msgspec

from hubfleet.errors import HubfleetError
from hubfleet.peer.peer import Peer
from hubfleet.provisioning.recovery import RecoveryDraft
from hubfleet.provisioning.validation import InventoryRow
from hubfleet.recovery.plan import TIMELINE_ID_BYTES, FreezeOrder
from hubfleet.recovery.status import collect_recovery_status, install_recovery
from simulator.checkers.epochs import EpochChecker
from simulator.fleet import Fleet
from simulator.host import Host
from simulator.keyring import sign_as_admin
from simulator.operator import send_start_order


def create_freeze_order(fleet: Fleet, preview: RecoveryDraft, clock_offset: float = 0.0) -> FreezeOrder:
    """Sign as an admin directory without a record, on a machine whose clock is clock_offset seconds ahead."""
    timeline_id = fleet.create_rng(f"timeline {fleet.scheduler.step_count}").randbytes(TIMELINE_ID_BYTES)
    return preview.create_freeze_order(
        sign_as_admin, int(1000 * (fleet.unix_time + clock_offset)), timeline_id
    )


class RecoveryOperator:
    """Gives --abandon-newer-history with every command, and so makes every mistake that the peers allow."""

    def __init__(self, fleet: Fleet, checker: EpochChecker) -> None:
        self._fleet = fleet
        self._checker = checker

    def start_command(
        self, via: Host, clock_offset: float = 0.0, stops_after_freeze: bool = False, adds_peers: bool = False
    ) -> asyncio.Task[bool]:
        """The task runs in the process of via, and returns whether the recovery was installed."""

        async def run_command() -> bool:
            try:
                await self._recover(via.peer, clock_offset, stops_after_freeze, adds_peers)
            except HubfleetError as error:
                self._fleet.record_event("operator", f"hears from {via}: {error}")
                return False
            return True

        self._fleet.record_event(
            "operator", f"runs recover through {via}, with the clock {clock_offset:+g} s off"
        )
        return via.loop.create_task(run_command())

    async def _recover(
        self, peer: Peer, clock_offset: float, stops_after_freeze: bool, adds_peers: bool
    ) -> None:
        fleet = self._fleet
        await peer.wait_for_start()
        preview_status = await collect_recovery_status(peer.components, peer.genesis, None)
        spares = [host for host in fleet.all_hosts if adds_peers and host.genesis is None]
        rows = [InventoryRow(host.name, host.site, host.member.address) for host in spares]
        order = create_freeze_order(fleet, RecoveryDraft(preview_status, rows), clock_offset)
        status = await collect_recovery_status(peer.components, peer.genesis, order)
        draft = RecoveryDraft(status, rows, preview_status)
        installation = draft.create_installation(order, sign_as_admin, {})
        self._checker.check_draft(draft)
        fleet.record_event("operator", f"has frozen {status.plan.survivors} after round {draft.parent.round}")
        # The simulated certificates cannot tell two boxes with one id apart, so each spare is enrolled only once.
        if stops_after_freeze or any(host.genesis for host in spares):
            raise HubfleetError("the command is interrupted")
        joining = tuple(member for member in draft.members if member.id in draft.edit.added)
        checkpoint = msgspec.structs.replace(draft.parent.to_checkpoint(), joining=joining)
        for host in spares:
            host.genesis = msgspec.structs.replace(fleet.genesis, checkpoint=checkpoint)
            fleet.scheduler.call_later(0.0, host.start)
        await install_recovery(peer.components, installation)
        fleet.record_event(
            "operator", f"has installed {order.epoch}, without {draft.edit.removed}, with {spares}"
        )
        if spares:
            await asyncio.sleep(fleet.settings.failure_timeout)
            with suppress(HubfleetError):
                await send_start_order(peer)
