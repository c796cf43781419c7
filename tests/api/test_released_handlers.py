"""A process serves a new API after each change of the model's format."""

import asyncio
import gc
import weakref

import aiohttp
from aiohttp import web

from hubfleet.api.server import serve_api


class Handlers:
    async def check_liveness(self, request):
        return web.Response(text="ok")


def test_ended_api_releases_the_owner_of_its_handlers():
    async def serve_request():
        handlers = Handlers()
        routes = [web.get("/healthz", handlers.check_liveness)]
        async with serve_api(routes, "token", "127.0.0.1", 0) as port, aiohttp.ClientSession() as session:
            assert await (await session.get(f"http://127.0.0.1:{port}/healthz")).text() == "ok"
        return weakref.ref(handlers)

    reference = asyncio.run(serve_request())
    gc.collect()
    assert reference() is None
