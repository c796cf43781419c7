"""Sends a model to an API client in turns. Between two turns it keeps its connection and offset, and no model."""

import asyncio
import json

from aiohttp import web

from hubfleet.api.routes.slots import PreemptedError, RequestSlots, Slot, release_tracebacks
from hubfleet.api.schema import CONFIG_HEADER, OMIT_CONFIG_HEADER, RECORD_HASH_HEADER
from hubfleet.errors import HubfleetError, UnavailableError
from hubfleet.peer.peer import Peer

WRITE_CHUNK_BYTES = 64 * 2**10
"""Each connection that has no slot may still buffer two of them."""


class ModelDownload:
    def __init__(self, peer: Peer, request: web.Request, round_number: int) -> None:
        self._peer = peer
        self._request = request
        self._round_number = round_number
        self._timeline_id = peer.components.context.ledger.timeline_id
        self._response = web.StreamResponse(headers={"Content-Type": "application/octet-stream"})
        self._offset = 0

    async def send_model(self, disk_slots: RequestSlots, fetch_slots: RequestSlots) -> web.StreamResponse:
        try:
            while self._offset != self._response.content_length:
                if self._peer.has_model(self._round_number):
                    turn = disk_slots.acquire(self._request)
                else:  # Each turn fetches the whole model again.
                    turn = fetch_slots.acquire(self._request, retry_key=self._round_number)
                async with turn as slot:
                    pending_write = await self._run_turn(slot)
                if pending_write:
                    await pending_write
        except (HubfleetError, ConnectionError) as error:
            if not self._response.prepared:
                raise
            release_tracebacks(error)
            if self._request.transport is not None:
                self._request.transport.abort()
        return self._response

    async def _run_turn(self, slot: Slot) -> asyncio.Task[None] | None:
        """Return the write in progress if slot is preempted. aiohttp cannot continue after a cancelled one."""
        model = memoryview(await self._peer.get_model(self._round_number))
        if not self._response.prepared:
            await self._send_headers(len(model))
        elif self._peer.components.context.ledger.timeline_id != self._timeline_id:
            raise UnavailableError(f"a recovery may have replaced round {self._round_number}")
        while self._offset < len(model):
            chunk = bytes(
                model[self._offset : self._offset + WRITE_CHUNK_BYTES]
            )  # A view would retain model.
            self._offset += len(chunk)
            write = asyncio.create_task(self._response.write(chunk))
            try:
                await slot.wait_for_client(asyncio.shield(write))
            except PreemptedError as error:
                release_tracebacks(error)
                return write
        return None

    async def _send_headers(self, model_size: int) -> None:
        response = self._response
        response.content_length = model_size
        if OMIT_CONFIG_HEADER not in self._request.headers:
            self._peer.has_trainer_contact = True  # An export or an audit omits the trainers' config.
            response.headers[CONFIG_HEADER] = json.dumps(self._peer.get_config(self._round_number))
        if record_hash := self._peer.find_record_hash(self._round_number):
            response.headers[RECORD_HASH_HEADER] = record_hash.hex()
        await response.prepare(self._request)
