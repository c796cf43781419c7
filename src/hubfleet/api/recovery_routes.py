"""The routes behind `hubfleet recover`. Their bodies are MessagePack."""

from aiohttp import web

from hubfleet.api.bodies import create_msgpack_response, read_msgpack_body
from hubfleet.api.parameters import MAX_ROUND_NUMBER, parse_integer, read_query
from hubfleet.api.schema import BadRequestError
from hubfleet.ledger.errors import InvalidSignatureError
from hubfleet.peer.peer import Peer
from hubfleet.peer.recovery_plan import FreezeOrder
from hubfleet.peer.recovery_status import Installation, collect_recovery_status, install_recovery


class RecoveryRoutes:
    def __init__(self, peer: Peer) -> None:
        self._peer = peer

    def list_definitions(self) -> list[web.RouteDef]:
        return [
            web.get("/v1/recovery/survey", self.get_recovery_status, allow_head=False),
            web.post("/v1/recovery/freeze", self.freeze_survivors),
            web.post("/v1/recovery/install", self.install_recovery),
        ]

    async def get_recovery_status(self, request: web.Request) -> web.Response:
        text = read_query(request, ("verify_from",)).get("verify_from", "0")
        first_round = parse_integer("verify_from", text, 0, MAX_ROUND_NUMBER, BadRequestError)
        await self._peer.wait_for_start()
        return create_msgpack_response(
            await collect_recovery_status(self._peer.components, self._peer.genesis, None, first_round)
        )

    async def freeze_survivors(self, request: web.Request) -> web.Response:
        order = await read_msgpack_body(request, FreezeOrder)
        if not order.is_signed(self._peer.components.context.keyring):
            raise InvalidSignatureError("the freeze order is not signed with this fleet's admin key")
        await self._peer.wait_for_start()
        return create_msgpack_response(
            await collect_recovery_status(self._peer.components, self._peer.genesis, order)
        )

    async def install_recovery(self, request: web.Request) -> web.Response:
        installation = await read_msgpack_body(request, Installation)
        await self._peer.wait_for_start()
        return create_msgpack_response(await install_recovery(self._peer.components, installation))
