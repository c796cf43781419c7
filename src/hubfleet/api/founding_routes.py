"""The routes behind `hubfleet start`. Their bodies are MessagePack."""

from aiohttp import web

from hubfleet.api.bodies import create_msgpack_response, read_msgpack_body
from hubfleet.peer.founding import StartOrder
from hubfleet.peer.peer import Peer


class FoundingRoutes:
    def __init__(self, peer: Peer) -> None:
        self._peer = peer

    def list_definitions(self) -> list[web.RouteDef]:
        return [
            web.get("/v1/start", self.get_start_status, allow_head=False),
            web.post("/v1/start", self.found_fleet),
        ]

    async def get_start_status(self, request: web.Request) -> web.Response:
        await self._peer.wait_for_start()
        return create_msgpack_response(await self._peer.founding.collect_start_status())

    async def found_fleet(self, request: web.Request) -> web.Response:
        order = await read_msgpack_body(request, StartOrder)
        await self._peer.wait_for_start()
        return create_msgpack_response(await self._peer.founding.found_fleet(order))
