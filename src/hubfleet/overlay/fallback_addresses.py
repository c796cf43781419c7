"""Dials addresses outside the roster while the roster's own do not lead to the fleet (promise P4).

Nobody can dial a site behind NAT, so it must find the fleet itself. See journal/wrong-last-address.md.
"""

import asyncio
from collections.abc import Awaitable, Callable, Sequence

from hubfleet.context import PeerContext
from hubfleet.ledger.former_addresses import list_former_entries
from hubfleet.store.abandoned_addresses import read_abandoned_addresses

DIAL_HEARTBEATS = 2


async def _read_no_addresses() -> Sequence[str]:
    return ()


class FallbackDialler:
    def __init__(self, context: PeerContext) -> None:
        self.read_seed_addresses: Callable[[], Awaitable[Sequence[str]]] = _read_no_addresses
        """Returns those that the operator has given this box. They may change while it runs."""
        self._context = context
        self._task: asyncio.Task[None] | None = None
        self._former_addresses: list[str] | None = None
        self._abandoned_addresses: list[str] | None = None
        context.roster_changed.subscribe(self._discard_former_addresses)

    def _discard_former_addresses(self) -> None:
        self._former_addresses = None

    def set_running(self, is_running: bool) -> None:
        if is_running and self._task is None:
            self._task = self._context.tasks.spawn(self._run())
        elif self._task and not is_running:
            self._task.cancel()
            self._task = None

    async def _run(self) -> None:
        """Each turn dials one address of each kind, so that many former ones do not delay a seed."""
        context, turn = self._context, 0
        while True:
            await asyncio.sleep(DIAL_HEARTBEATS * context.settings.catch_up_heartbeat_interval)
            seed_addresses = await self.list_seed_addresses()
            abandoned_addresses = self._exclude_roster_addresses(await self._read_abandoned_addresses())
            for addresses in (seed_addresses, self._list_former_addresses(), abandoned_addresses):
                if addresses:
                    address = addresses[turn % len(addresses)]
                    context.tasks.spawn(context.messenger.address_finder.contact_address(address))
            turn += 1

    async def list_seed_addresses(self) -> list[str]:
        return self._exclude_roster_addresses(await self.read_seed_addresses())

    async def _read_abandoned_addresses(self) -> list[str]:
        """They matter until this peer has the ledger of the recovery. The file changes only while the store opens."""
        if self._context.installed_epoch <= self._context.ledger.epoch:
            return []
        if self._abandoned_addresses is None:
            disk = self._context.disk
            self._abandoned_addresses = await disk.run(lambda: read_abandoned_addresses(disk))
        return self._abandoned_addresses

    def _list_former_addresses(self) -> list[str]:
        """A member may have stayed at one of them, if the change of its address was a mistake."""
        context = self._context
        if self._former_addresses is None:
            entries = list_former_entries(context.genesis.roster, context.ledger)
            self._former_addresses = self._exclude_roster_addresses(
                [
                    item.address
                    for item in entries
                    if item.id != context.peer_id and context.is_dialable(item.id)
                ]
            )
        return self._former_addresses

    def _exclude_roster_addresses(self, addresses: Sequence[str]) -> list[str]:
        """The links dial those anyway."""
        members = self._context.roster.members if addresses else ()
        dialled = {member.address for member in members if self._context.is_dialable(member.id)}
        return [address for address in dict.fromkeys(addresses) if address not in dialled]
