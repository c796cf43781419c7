"""Exchanges recoveries with the peers that one removed, which may be unable to dial its survivors (rule S11).

A lost majority that returns is suspended at its first contact with a survivor, and usually dials one itself. If all
survivors are behind NAT or have moved, it would go on with its own history. So would the survivors, once the
majority has undone the recovery, and therefore the dials go on after a contact.
See journal/outbound-only-sites.md.
"""

import asyncio

from hubfleet.context import PeerContext
from hubfleet.ledger.bitmap import has_bit
from hubfleet.ledger.roster import Member
from hubfleet.overlay.fallback_addresses import FallbackDialler

DIAL_HEARTBEATS = 2


class LostPeerDialler:
    def __init__(self, context: PeerContext, fallback: FallbackDialler) -> None:
        self._context = context
        self._fallback = fallback
        self._moved_ids: dict[tuple[int, bytes], set[int]] = {}
        """By the round of a recovery and the roster's digest, so that no commit decodes the changes again."""

    async def run(self) -> None:
        context = self._context
        while True:
            if not (members := self._list_lost_members()):
                await context.ledger_changed.wait()
            for member in members:
                context.tasks.spawn(context.messenger.address_finder.contact_address(member.address))
                if seed_addresses := await self._fallback.list_seed_addresses():
                    address = context.rng.choice(seed_addresses)
                    context.tasks.spawn(context.messenger.address_finder.contact_address(address))
                await asyncio.sleep(DIAL_HEARTBEATS * context.heartbeat_interval)

    def _list_lost_members(self) -> list[Member]:
        """Return the dialable peers that a recovery removed, and that this peer should dial next.

        If the roster shows that they can dial no live survivor, the survivors dial them, or every member once no
        survivor is live. Otherwise one survivor per round does, since the roster may omit a NAT or a firewall.
        The links dial an address that a member has taken over.
        """
        context, roster, live_peers = (
            self._context,
            self._context.roster,
            self._context.ledger.record.live_peers,
        )
        members: list[Member] = []
        for recovery in context.ledger.recoveries.values():
            id_count = roster.get_parameters(recovery.round).id_count
            survivors = [peer_id for peer_id in roster.by_id if peer_id < id_count]
            live_survivors = [peer_id for peer_id in survivors if has_bit(live_peers, peer_id)]
            dialable_ids = {peer_id for peer_id in live_survivors if not roster.is_outbound_only(peer_id)}
            if dialable_ids <= self._find_moved_ids(recovery.round):
                if context.peer_id in survivors or not live_survivors:
                    members += self._list_removed_members(recovery.round)
            elif context.peer_id == live_survivors[context.ledger.round % len(live_survivors)]:
                removed = self._list_removed_members(recovery.round)
                members += context.rng.sample(removed, min(1, len(removed)))
        context.rng.shuffle(members)
        return members

    def _list_removed_members(self, round_number: int) -> list[Member]:
        context, sites = self._context, self._find_outbound_only_sites(round_number)
        addresses = {item.address for item in context.roster.members if context.is_dialable(item.id)}
        removed = (item.member for item in context.roster.former_members if item.last_round == round_number)
        return [item for item in removed if item.site not in sites and item.address not in addresses]

    def _find_moved_ids(self, round_number: int) -> set[int]:
        """Return the members whose address differs from that in the roster that decided round_number."""
        context = self._context
        key = round_number, context.roster.digest
        if key not in self._moved_ids:
            addresses = {member.id: member.address for member in context.genesis.roster.members}
            for entry in context.ledger.admin_changes:
                if entry.round < round_number:
                    addresses |= {member.id: member.address for member in entry.signed.decode().members}
            moved_ids = {item.id for item in context.roster.members if addresses.get(item.id) != item.address}
            self._moved_ids = {other: ids for other, ids in self._moved_ids.items() if other[1] == key[1]}
            self._moved_ids[key] = moved_ids
        return self._moved_ids[key]

    def _find_outbound_only_sites(self, round_number: int) -> tuple[str, ...]:
        """Return those of the roster that decided round_number."""
        for entry in reversed(self._context.ledger.admin_changes):
            if (
                entry.round < round_number
                and (sites := entry.signed.decode().outbound_only_sites) is not None
            ):
                return sites
        return self._context.genesis.roster.outbound_only_sites
