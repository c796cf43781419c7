import asyncio
from unittest import mock

import pytest

from promise_check.clients import DOWN_STATUS, Clients, wait_until
from promise_check.settings import Settings


@pytest.mark.parametrize(("code", "expected"), [(202, {"a-0": 0}), (None, {})])
def test_stop_submitting_waits_for_a_request_in_flight_but_not_for_a_down_peer(tmp_path, code, expected):
    (tmp_path / "peer.toml").write_text('api_address = "unused"')
    (tmp_path / "api.token").touch()

    async def run_clients():
        clients = Clients(Settings(parameter_count=100, poll_interval=0.001), mock.Mock(), seed=0)
        request_started = asyncio.Event()

        async def send_request(peer, path, body):
            clients.statuses[peer] = DOWN_STATUS
            request_started.set()
            if code:
                await wait_until(lambda: not clients.is_submitting, 5)
            return code, {"update_id": "a-0"} if code else {}

        clients.send_request, clients._watch_status = send_request, mock.AsyncMock()
        clients.connect_peer(tmp_path)
        clients.statuses[tmp_path.name] = {"round": 0}
        async with asyncio.timeout(5):
            await request_started.wait()
            await clients.stop_submitting()
        await clients.close()
        return clients.base_rounds

    assert asyncio.run(run_clients()) == expected
