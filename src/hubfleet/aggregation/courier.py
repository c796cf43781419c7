"""HEAL's data path: every holder of an unsettled update sends it whole to one hub of each plan."""

import asyncio
import logging

from hubfleet.aggregation.collector import Submit
from hubfleet.aggregation.inbox import Entry, Inbox, Purpose
from hubfleet.aggregation.transfer import Transfers
from hubfleet.context import PeerContext
from hubfleet.overlay.links import Links
from hubfleet.overlay.plan import Plan, PlanBoard
from hubfleet.runtime.tasks import Signal, run_concurrently

logger = logging.getLogger(__name__)


class Courier:
    def __init__(
        self, context: PeerContext, links: Links, board: PlanBoard, inbox: Inbox, transfers: Transfers
    ) -> None:
        self.replicas: dict[Entry, int] = {}
        """For each original that this peer has copied, the peer that confirmed the copy."""
        self.changed = Signal(inbox.changed)
        self._context = context
        self._links = links
        self._board = board
        self._inbox = inbox
        self._transfers = transfers

    def list_likely_holders(self, peer_id: int, base_round: int) -> list[int]:
        plan = self._board.plan
        return [*(plan.hubs if plan else ()), *self._context.ledger.record.body.hubs]

    async def run(self) -> None:
        tasks: dict[Entry, asyncio.Task[None]] = {}
        while True:
            for entry in [item for item in tasks if not self._inbox.contains(item)]:
                tasks.pop(entry).cancel()
                self.replicas.pop(entry, None)
            for entry in self._inbox.list_complete(Purpose.ORIGINAL):
                if entry not in tasks:
                    tasks[entry] = self._context.tasks.spawn(self._deliver(entry))
            await self._inbox.changed.wait()

    async def _deliver(self, entry: Entry) -> None:
        context, board = self._context, self._board
        if board.plan is None:
            await board.changed.wait(context.heartbeat_interval)
        while True:
            plan = board.plan
            try:
                await run_concurrently([self._copy(entry, plan), self._submit(entry, plan)])
            except OSError as error:
                logger.debug("delivering an update failed: %s", error)
                if entry not in self.replicas:
                    try:
                        await self._copy(entry, None)
                    except OSError as second_error:
                        logger.debug("copying an update failed: %s", second_error)
            if board.plan == plan:
                await board.changed.wait(context.heartbeat_interval)

    async def _copy(self, entry: Entry, plan: Plan | None) -> None:
        context = self._context
        owner = entry.manifest.updates[0].peer
        needs_replica = owner == context.peer_id and entry not in self.replicas
        hubs = [hub for hub in plan.hubs if hub != context.peer_id] if plan else []
        if plan and hubs and (needs_replica or context.peer_id not in plan.hubs):
            target = hubs[owner % len(hubs)]
        elif needs_replica and (neighbours := self._links.get_peer_ids()):
            target = context.rng.choice(neighbours)
        else:
            return
        await self._transfers.push(entry, target, Purpose.ORIGINAL, entry.blocks, may_detour=True)
        self.replicas[entry] = target
        self.changed.notify()

    async def _submit(self, entry: Entry, plan: Plan | None) -> None:
        if plan and self._context.peer_id in plan.hubs:
            await self._context.messenger.call(
                plan.coordinator, Submit(plan.id, entry.manifest), bool, may_detour=True
            )
