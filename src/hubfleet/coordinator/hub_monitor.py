"""The coordinator's pings of its hubs, and the liveness check that confirms or refutes a suspicion.

A liveness check is one flooded heartbeat, which every peer answers at once. So it reaches a suspect by every path, and
shows which other peers have failed with it, and which can replace it. It also refutes a suspicion of the coordinator.
The responses pass through other peers, any of which may stall, so the check pings the hubs too.
"""

import asyncio
import logging
from typing import NoReturn

from hubfleet.consensus.messages import Heartbeat
from hubfleet.context import PeerContext
from hubfleet.coordinator.round import Round
from hubfleet.ledger.bitmap import has_bit
from hubfleet.overlay.failure_detector import FailureDetector
from hubfleet.runtime.tasks import Signal, get_time, run_until_first

logger = logging.getLogger(__name__)

OVERDUE_RESPONSE_HEARTBEATS = 2


class HubMonitor:
    def __init__(
        self, context: PeerContext, detector: FailureDetector, round_: Round, changed: Signal
    ) -> None:
        """changed is notified after each heartbeat response, and makes the coordinator advance round_."""
        self._context = context
        self._detector = detector
        self._round = round_
        self._liveness = round_.liveness
        self._changed = changed

    async def run(self, previous: Heartbeat | None) -> None:
        """previous is the last heartbeat of an earlier ballot of this round."""
        await run_until_first(self._check_suspects(previous), self._replace_starved_hubs())

    async def _replace_starved_hubs(self) -> NoReturn:
        while True:
            await self._detector.starvation_reported.wait()
            for hub in filter(self._detector.is_peer_starved, self._list_hubs()):
                self._round.assignment.add_starved_hub(hub, get_time())
                self._changed.notify()

    async def _check_suspects(self, previous: Heartbeat | None) -> NoReturn:
        if previous and not previous.is_stepping_down and previous.coordinator != self._context.peer_id:
            if previous.has_quorum:
                self._context.tasks.spawn(self._back_off_if_alive(previous.coordinator))
            await self._check_liveness(previous.coordinator)
        while True:
            if (suspect := await self._wait_for_suspect()) is not None:
                logger.debug("hub %s does not answer a ping", self._context.get_name(suspect))
                is_dialling = self._context.messenger.is_dialling(suspect)
                await self._check_liveness(suspect)
                if not is_dialling:
                    self._context.tasks.spawn(self._back_off_if_alive(suspect))

    def _list_hubs(self) -> list[int]:
        return [hub for hub in self._round.assignment.hubs if hub != self._context.peer_id]

    async def _wait_for_suspect(self) -> int | None:
        """Return None if the hubs change first."""
        context, liveness, hubs, detector = self._context, self._liveness, self._list_hubs(), self._detector

        async def wait_for_other_hubs() -> int | None:
            await self._changed.wait_until(lambda: self._list_hubs() != hubs)
            return None

        async def monitor_hub(hub: int) -> int | None:
            """A heartbeat response passes through several peers, any of which may stall, so pings count too."""
            while True:
                await detector.wait_for_suspicion(
                    hub, lambda: detector.hub_timeout, lambda: liveness.add_live_peer(hub, get_time())
                )
                # The first ping's handshake waits behind those of every site, so the responses decide meanwhile.
                if not context.messenger.is_dialling(hub) or self._is_overdue(hub):
                    return hub

        lost_peers = self._round.assignment.unreachable_peers & ~liveness.reached_peers
        suspicions = [monitor_hub(hub) for hub in hubs if not has_bit(lost_peers, hub)]
        return await run_until_first(wait_for_other_hubs(), self._ping_overdue_hubs(hubs), *suspicions)

    def _is_overdue(self, hub: int) -> bool:
        max_age = OVERDUE_RESPONSE_HEARTBEATS * self._context.heartbeat_interval
        return not has_bit(self._liveness.get_live_peers(get_time(), max_age), hub)

    async def _ping_overdue_hubs(self, hubs: list[int]) -> NoReturn:
        """The detector sends no pings while the fleet is idle, when stalls of other peers would expire a hub."""
        while True:
            await asyncio.sleep(self._context.heartbeat_interval / 2)
            for hub in filter(self._is_overdue, hubs):
                self._context.tasks.spawn(self._ping_hub(hub))

    async def _ping_hub(self, hub: int) -> None:
        if await self._detector.ping_peer(hub):
            self._liveness.add_live_peer(hub, get_time())

    async def _check_liveness(self, suspect: int) -> None:
        """If suspect does not respond, count every peer as lost that does not.

        The others get at least twice the time of a quorum. Without a quorum, this peer may be cut off itself.
        """
        context, liveness, start_time = self._context, self._liveness, get_time()
        self._round.start_liveness_check()
        self._changed.notify()
        for hub in self._list_hubs():
            context.tasks.spawn(self._ping_hub(hub))
        check_count = liveness.check_count
        if not await self._changed.wait_until(
            lambda: context.roster.is_quorum(liveness.checked_peers), context.settings.failure_timeout
        ):
            return
        seconds = get_time() - start_time
        timeout = max(seconds, self._detector.confirmation_timeout - seconds)
        is_refuted = await self._changed.wait_until(lambda: has_bit(liveness.reached_peers, suspect), timeout)
        if not is_refuted and liveness.check_count == check_count:
            self._round.assignment.unreachable_peers |= context.roster.bitmap & ~liveness.reached_peers
            liveness.expire_unchecked_peers()
            self._round.request_heartbeat()  # It carries the lost peers.
            self._changed.notify()

    async def _back_off_if_alive(self, suspect: int) -> None:
        if await self._changed.wait_until(
            lambda: has_bit(self._liveness.checked_peers, suspect), self._context.settings.failure_timeout / 2
        ):
            self._detector.record_false_suspicion()
