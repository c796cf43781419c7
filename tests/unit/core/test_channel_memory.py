"""A finished call leaves no reference cycle, which would keep a model in memory until a full collection."""

import asyncio
import gc
import weakref
from contextlib import suppress
from types import SimpleNamespace

import msgspec
import numpy as np
import pytest

from hubfleet.transport.channel import Channel, Envelope, Kind, Message, RefusedError, TrafficCounters


@pytest.mark.parametrize(("kind", "body"), [(Kind.RESPONSE, True), (Kind.REFUSAL, "busy")])
def test_call_releases_the_payload_and_the_frame_of_its_caller(kind, body):
    references = []

    def create_buffer():
        buffer = np.empty(8, np.uint8)
        references.append(weakref.ref(buffer))
        return buffer

    async def call_peer(channel, model):
        with suppress(RefusedError):
            await channel.call(Message(), bool, timeout=60)

    async def run_call():
        channel = Channel(SimpleNamespace(peer_id=1, send=lambda header, payload: None), TrafficCounters())
        task = asyncio.create_task(call_peer(channel, create_buffer()))
        await asyncio.sleep(0)
        channel.resolve(
            Envelope(kind, 1, "", msgspec.Raw(msgspec.msgpack.encode(body))), create_buffer().data
        )
        await task

    gc.disable()
    try:
        asyncio.run(run_call())
        assert [reference() is None for reference in references] == [True, True]
    finally:
        gc.enable()
