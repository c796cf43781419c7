"""Refuses a change that leaves no member which other sites can dial, since no later change could correct it."""

import asyncio
from collections.abc import Collection
from functools import partial

from hubfleet.components import PeerComponents
from hubfleet.context import PeerContext
from hubfleet.ledger.bitmap import has_bit
from hubfleet.ledger.errors import ChangeRefusedError
from hubfleet.ledger.former_addresses import list_former_entries
from hubfleet.ledger.roster import Roster
from hubfleet.overlay.election import Status
from hubfleet.runtime.buffers import Buffer
from hubfleet.runtime.tasks import collect_responses
from hubfleet.transport.channel import Message, RefusedError
from hubfleet.transport.messenger import Reply

MAX_CONCURRENT_HANDSHAKES = 8


class ProbeAddress(Message, frozen=True):
    """Asks for a handshake with the sender at its address in the roster. Answered with True, or refused."""

    address: str


async def serve_address_probe(
    context: PeerContext, sender: int, request: ProbeAddress, payload: Buffer
) -> Reply:
    if request.address != context.get_address(sender):
        raise RefusedError(f"the roster has another address for peer {sender} than {request.address}")
    async with asyncio.timeout(context.settings.request_timeout):
        await context.messenger.probe_handshake(sender, request.address)
    return True, b""


async def check_dialable_members(components: PeerComponents, roster: Roster) -> None:
    """Raise ChangeRefusedError if roster takes an address away, and none of its own is shown to work.

    A member that the roster calls dialable may be off, or behind an undeclared NAT. Giving up addresses that do not
    work either makes nothing harder, unless declared outbound-only sites lose a member or their last known address.
    """
    old_roster, live_peers = components.context.roster, components.context.ledger.record.live_peers
    old_ids = _list_dialable_ids(old_roster)
    kept_ids = old_ids & _list_dialable_ids(roster)
    unmoved_ids = {item for item in kept_ids if roster.by_id[item].address == old_roster.by_id[item].address}
    if unmoved_ids == old_ids or len(roster.by_site) == 1:
        return
    if not roster.outbound_only_sites or (kept_ids == old_ids and unmoved_ids):
        live_ids = [item for item in old_ids - unmoved_ids if has_bit(live_peers, item)]
        if not await _is_any_reachable(components, old_roster, live_ids):
            return
    if await _is_own_address_doubtful(components):
        kept_ids.discard(components.context.peer_id)
    if not await _is_any_reachable(components, roster, kept_ids):
        raise ChangeRefusedError(
            "no member that stays dialable is known to accept connections from other sites at its "
            "address after the change, so the sites could not reconnect; make one reachable first, and send "
            "the change through a peer that can dial it from another site"
        )


def _list_dialable_ids(roster: Roster) -> set[int]:
    return {item for peer_ids in roster.dialable_sites.values() for item in peer_ids}


async def _is_own_address_doubtful(components: PeerComponents) -> bool:
    """The dial-back status of a peer that has moved may come from connections to a former address.

    So other sites try the current one. A dial from this box would need hairpin NAT, and says nothing about them.
    """
    context = components.context
    entries = list_former_entries(context.genesis.roster, context.ledger)
    if all(item.id != context.peer_id for item in entries):
        return False
    live_peers, request = context.ledger.record.live_peers, ProbeAddress(context.member.address)
    peer_ids = [
        item for item in context.roster.by_id if has_bit(live_peers, item) and not context.is_in_site(item)
    ]
    request_probe = partial(
        components.history.call,
        request=request,
        response_type=bool,
        extra_timeout=context.settings.request_timeout,
    )
    sample = context.rng.sample(peer_ids, min(len(peer_ids), MAX_CONCURRENT_HANDSHAKES))
    return not await collect_responses(sample, request_probe, MAX_CONCURRENT_HANDSHAKES)


async def _is_any_reachable(components: PeerComponents, roster: Roster, peer_ids: Collection[int]) -> bool:
    """Return whether another site is known to reach one of peer_ids at its address in roster."""
    context, live_peers = components.context, components.context.ledger.record.live_peers
    is_verified = (
        context.peer_id in peer_ids
        and roster.by_id[context.peer_id].address == context.member.address
        and components.elevator.dial_back.status == Status.REACHABLE
    )

    async def verify_member(peer_id: int) -> None:
        nonlocal is_verified
        if not (is_verified or context.is_in_site(peer_id)):
            async with asyncio.timeout(context.settings.request_timeout):
                await context.messenger.probe_handshake(peer_id, roster.by_id[peer_id].address)
            is_verified = True

    ranked_ids = sorted(peer_ids, key=lambda item: (not has_bit(live_peers, item), item))
    await collect_responses(ranked_ids, verify_member, MAX_CONCURRENT_HANDSHAKES)
    return is_verified
