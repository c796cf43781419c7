"""The order in which a cross-check asks other peers."""

import asyncio
from types import SimpleNamespace
from unittest import mock

from hubfleet.aggregation.cross_check import CrossChecker, RecomputeRound

TIMEOUT_SECONDS = 0.01


def test_every_peer_is_asked_before_a_silent_one_is_asked_again():
    live_id, asked_ids = 40, []

    async def call(peer_id, *arguments, **options):
        assert peer_id not in asked_ids
        asked_ids.append(peer_id)
        if peer_id == live_id:
            return b"digest", b""
        await asyncio.sleep(TIMEOUT_SECONDS)
        raise TimeoutError

    context = SimpleNamespace(
        peer_id=0,
        roster=SimpleNamespace(by_id=range(live_id + 1)),
        settings=SimpleNamespace(request_timeout=TIMEOUT_SECONDS),
        heartbeat_interval=TIMEOUT_SECONDS / 2.5,
        messenger=mock.Mock(call=call),
    )
    request = RecomputeRound((), bytes(16), 1, ())

    assert asyncio.run(CrossChecker(context, None)._check_result(request, (), b"digest", list, "a round"))
