"""Requests for models that the peer must fetch from the archive holders."""

import asyncio
from unittest import mock

from aiohttp import web
from aiohttp.test_utils import TestClient, TestServer
from prometheus_client import CollectorRegistry

from hubfleet.api.routes import Routes

HELD_ROUND = 100


def test_stalled_fetches_are_limited_to_two_and_do_not_delay_a_held_model():
    async def run_script():
        fetched_rounds, is_link_free = [], asyncio.Event()

        async def get_model(round_number):
            if round_number != HELD_ROUND:
                fetched_rounds.append(round_number)
                await is_link_free.wait()
            return b"model"

        peer = mock.MagicMock(get_model=get_model, has_model=lambda number: number == HELD_ROUND)
        application = web.Application()
        application.add_routes(Routes(peer, lambda: None, CollectorRegistry()).list_definitions())
        async with TestClient(TestServer(application)) as client, asyncio.timeout(20):
            fetches = asyncio.gather(*(client.get(f"/v1/rounds/{number}/model") for number in range(8)))
            while len(fetched_rounds) < 2:
                await asyncio.sleep(0.05)

            assert (await client.get(f"/v1/rounds/{HELD_ROUND}/model")).status == 200
            assert len(fetched_rounds) == 2

            is_link_free.set()
            assert [response.status for response in await fetches] == [200] * 8

    asyncio.run(run_script())
