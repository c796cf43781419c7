"""Sends a recovery to the peers that it removed, if they can dial none of its survivors (rule S11).

A lost majority that returns is suspended at its first contact with a survivor, and usually dials one itself. If all
survivors are outbound-only, it would go on with its own history. See journal/outbound-only-sites.md.
"""

import asyncio
from contextlib import suppress

from hubfleet.context import PeerContext
from hubfleet.ledger.roster import Member
from hubfleet.runtime.tasks import get_time

DIAL_HEARTBEATS = 2
REPEAT_SECONDS = 600.0
"""After a handshake, whose message may have been lost. A peer that has the recovery passes it on."""


class LostPeerDialler:
    def __init__(self, context: PeerContext) -> None:
        self._context = context
        self._due_times: dict[int, float] = {}

    async def run(self) -> None:
        context = self._context
        while True:
            if not (members := self._list_lost_members()):
                await context.roster_changed.wait()
            for member in members:
                if self._due_times.get(member.id, 0.0) <= get_time():
                    context.tasks.spawn(self._send_recovery(member))
                await asyncio.sleep(DIAL_HEARTBEATS * context.heartbeat_interval)

    def _list_lost_members(self) -> list[Member]:
        """Return the dialable peers that a recovery removed, if this peer survived it and no dialable one did."""
        context, roster = self._context, self._context.roster
        members: list[Member] = []
        for recovery in context.ledger.recoveries.values():
            id_count = roster.get_parameters(recovery.round).id_count
            survivors = [peer_id for peer_id in roster.by_id if peer_id < id_count]
            if context.peer_id in survivors and all(map(roster.is_outbound_only, survivors)):
                sites = self._find_outbound_only_sites(recovery.round)
                lost = (item.member for item in roster.former_members if item.last_round == recovery.round)
                members += [member for member in lost if member.site not in sites]
        context.rng.shuffle(members)
        return members

    def _find_outbound_only_sites(self, round_number: int) -> tuple[str, ...]:
        """Return those of the roster that decided round_number."""
        for entry in reversed(self._context.ledger.changes):
            if (
                entry.round < round_number
                and (sites := entry.signed.decode().outbound_only_sites) is not None
            ):
                return sites
        return self._context.genesis.roster.outbound_only_sites

    async def _send_recovery(self, member: Member) -> None:
        with suppress(OSError):
            async with asyncio.timeout(self._context.settings.request_timeout):
                await self._context.messenger.send_recovery(member.id, member.address)
            self._due_times[member.id] = get_time() + REPEAT_SECONDS
