"""The route that relays the admin's renewal requests to the members."""

import asyncio
from typing import Annotated

import msgspec
from aiohttp import web

from hubfleet.api.bodies import create_json_response
from hubfleet.api.schema import BadRequestError, BodyTooLargeError
from hubfleet.context import PeerContext
from hubfleet.errors import UnavailableError
from hubfleet.ledger.bitmap import has_bit
from hubfleet.provisioning.renewal import MAX_BATCH_SIZE, Outcome, RenewalReply, RenewCertificate
from hubfleet.runtime.tasks import run_concurrently

_MAX_CONCURRENT_CALLS = 64
_RETRY_HEARTBEATS = 0.25
_decoder = msgspec.json.Decoder(Annotated[list[RenewCertificate], msgspec.Meta(max_length=MAX_BATCH_SIZE)])


class CertificateRoutes:
    def __init__(self, context: PeerContext) -> None:
        self._context = context
        self._call_slots = asyncio.Semaphore(_MAX_CONCURRENT_CALLS)

    def list_definitions(self) -> list[web.RouteDef]:
        return [web.post("/v1/certificates", self.relay_requests)]

    async def relay_requests(self, request: web.Request) -> web.Response:
        try:
            requests = _decoder.decode(await request.read())
        except web.HTTPRequestEntityTooLarge:
            raise BodyTooLargeError(
                f"the body must have fewer than {request.client_max_size} bytes"
            ) from None
        except (msgspec.DecodeError, UnicodeError) as error:
            raise BadRequestError(f"the body is not a list of renewal requests: {error}") from None
        if not self._context.messenger.is_started:
            raise UnavailableError("the peer is starting")
        outcomes = await run_concurrently(map(self._call_member, requests))
        return create_json_response(outcomes)

    async def _call_member(self, request: RenewCertificate) -> Outcome:
        """Forward and retry the request for a member in record.live_peers: a renewal itself closes connections."""
        context = self._context
        is_present = has_bit(context.ledger.record.live_peers, request.peer_id)
        async with self._call_slots:
            for retries_left in range(2 if is_present else 1, -1, -1):
                try:
                    reply, _ = await context.messenger.call(
                        request.peer_id, request, RenewalReply, may_forward=is_present
                    )
                    return reply
                except OSError as error:
                    reason = str(error) or "timed out"
                    if not retries_left or not isinstance(error, ConnectionError):
                        break
                await asyncio.sleep(_RETRY_HEARTBEATS * context.heartbeat_interval)
        return reason
