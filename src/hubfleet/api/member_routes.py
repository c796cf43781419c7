"""The routes that show the roster and take changes of it. docs/operations.md describes them."""

from collections.abc import Mapping

from aiohttp import web

from hubfleet.api.bodies import create_json_response, create_msgpack_response, read_msgpack_body
from hubfleet.api.parameters import parse_integer, parse_wait_seconds, read_query
from hubfleet.api.schema import BadRequestError
from hubfleet.ledger.bitmap import has_bit
from hubfleet.ledger.change import SignedChange
from hubfleet.peer.peer import Peer
from hubfleet.peer.views import MemberView, RosterView


def _parse_flag(query: Mapping[str, str], name: str) -> bool:
    return bool(parse_integer(name, query.get(name, "0"), 0, 1, BadRequestError))


class MemberRoutes:
    def __init__(self, peer: Peer) -> None:
        self._peer = peer

    def list_definitions(self) -> list[web.RouteDef]:
        return [
            web.get("/v1/members", self.get_members),
            web.get("/v1/ledger", self.get_ledger),
            web.post("/v1/changes", self.submit_change),
        ]

    async def get_members(self, request: web.Request) -> web.Response:
        if _parse_flag(read_query(request, ("confirmed",)), "confirmed"):
            await self._peer.wait_for_start()
            await self._peer.changes.refresh_ledger()
        ledger = await self._peer.get_ledger()
        roster, live_peers = ledger.roster, ledger.record.live_peers
        members = [
            MemberView(
                member.name,
                member.site,
                member.address,
                member.id,
                member.uplink_mbit,
                member.downlink_mbit,
                member.batch_bits,
                has_bit(live_peers, member.id) if ledger.round else None,
            )
            for member in roster.members
        ]
        return create_json_response(
            RosterView(ledger.round, roster.version, roster.quorum_size, roster.settings, members)
        )

    async def get_ledger(self, request: web.Request) -> web.Response:
        return create_msgpack_response(await self._peer.get_genesis())

    async def submit_change(self, request: web.Request) -> web.Response:
        query = read_query(request, ("wait", "skip_hand_over", "repeated"))
        timeout = parse_wait_seconds(query.get("wait", "30"))
        skips_drain, is_repeated = _parse_flag(query, "skip_hand_over"), _parse_flag(query, "repeated")
        view = await self._peer.changes.submit(
            await read_msgpack_body(request, SignedChange), timeout, skips_drain, is_repeated
        )
        return create_json_response(view, 200 if view.state == "committed" else 202)
