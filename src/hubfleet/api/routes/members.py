"""The routes that decide the members: roster changes, renewals, `hubfleet start` and `hubfleet recover`."""

import asyncio
from collections.abc import Mapping
from typing import Annotated

import msgspec
from aiohttp import web

from hubfleet.api.monitoring.diagnosis import get_heard_peers
from hubfleet.api.routes.bodies import (
    STALL_TIMEOUT_SECONDS,
    create_json_response,
    create_msgpack_response,
    read_msgpack_body,
)
from hubfleet.api.routes.parameters import MAX_ROUND_NUMBER, parse_integer, parse_wait_seconds, read_query
from hubfleet.api.schema import BadRequestError, BodyTooLargeError, RequestTimeoutError
from hubfleet.errors import UnavailableError
from hubfleet.ledger.bitmap import has_bit
from hubfleet.ledger.change import SignedChange
from hubfleet.ledger.errors import InvalidSignatureError
from hubfleet.ledger.head import encode_head
from hubfleet.membership.bootstrap import StartOrder
from hubfleet.peer.peer import Peer
from hubfleet.provisioning.renewal import MAX_BATCH_SIZE, Outcome, RenewalReply, RenewCertificate
from hubfleet.provisioning.roster_edit import validate_change
from hubfleet.recovery.plan import FreezeOrder
from hubfleet.recovery.status import Installation, collect_recovery_status, install_recovery
from hubfleet.runtime.tasks import run_concurrently
from hubfleet.upgrade.survey import ReleaseSurvey
from hubfleet.views import MemberView, RosterView

_MAX_CONCURRENT_CALLS = 64
_RETRY_HEARTBEATS = 0.25
_MIN_UPLOAD_BYTES_PER_SECOND = 1e5
_renewal_decoder = msgspec.json.Decoder(
    Annotated[list[RenewCertificate], msgspec.Meta(max_length=MAX_BATCH_SIZE)]
)


def _parse_flag(query: Mapping[str, str], name: str) -> bool:
    return bool(parse_integer(name, query.get(name, "0"), 0, 1, BadRequestError))


class MemberRoutes:
    def __init__(self, peer: Peer, survey: ReleaseSurvey) -> None:
        self._peer = peer
        self._survey = survey
        peer.changes.validate_change = validate_change
        self._call_slots = asyncio.Semaphore(_MAX_CONCURRENT_CALLS)

    def list_definitions(self) -> list[web.RouteDef]:
        return [
            web.get("/v1/members", self.get_members),
            web.get("/v1/releases", self.get_releases, allow_head=False),
            web.get("/v1/genesis", self.get_genesis),
            web.get("/v1/ledger", self.get_ledger),
            web.get("/v1/ledger/head", self.get_ledger_head),
            web.post("/v1/changes", self.submit_change),
            web.post("/v1/changes/model", self.add_model),
            web.post("/v1/certificates", self.relay_renewals),
            web.get("/v1/start", self.get_start_status, allow_head=False),
            web.post("/v1/start", self.bootstrap_fleet),
            web.get("/v1/recovery/survey", self.get_recovery_status, allow_head=False),
            web.post("/v1/recovery/freeze", self.freeze_survivors),
            web.post("/v1/recovery/install", self.install_recovery),
        ]

    async def get_members(self, request: web.Request) -> web.Response:
        if _parse_flag(read_query(request, ("confirmed",)), "confirmed"):
            await self._peer.wait_for_start()
            await self._peer.changes.refresh_ledger()
        ledger = await self._peer.get_ledger()
        roster, live_peers = ledger.roster, get_heard_peers(ledger)
        members = [
            MemberView(
                member.name,
                member.site,
                member.address,
                member.id,
                member.uplink_mbit,
                member.downlink_mbit,
                roster.is_outbound_only(member.id),
                has_bit(live_peers, member.id) if ledger.round else None,
            )
            for member in roster.members
        ]
        return create_json_response(
            RosterView(ledger.round, roster.version, roster.quorum_size, roster.settings, members)
        )

    async def get_releases(self, request: web.Request) -> web.Response:
        timeout = parse_wait_seconds(read_query(request, ("wait",)).get("wait", "8"))
        await self._peer.wait_for_start()
        reports, roster = await self._survey.collect_reports(timeout), self._peer.components.context.roster
        return create_json_response(
            {item.name: reports[item.id] for item in roster.members if item.id in reports}
        )

    async def get_genesis(self, request: web.Request) -> web.Response:
        return create_msgpack_response(msgspec.structs.replace(self._peer.genesis, checkpoint=None))

    async def get_ledger(self, request: web.Request) -> web.Response:
        return create_msgpack_response(await self._peer.get_genesis())

    async def get_ledger_head(self, request: web.Request) -> web.Response:
        text = read_query(request, ("first_hashed_round",)).get("first_hashed_round", str(MAX_ROUND_NUMBER))
        first_round = parse_integer("first_hashed_round", text, 0, MAX_ROUND_NUMBER, BadRequestError)
        body = encode_head(await self._peer.get_ledger(), first_round)
        return web.Response(body=body, content_type="application/octet-stream")

    async def submit_change(self, request: web.Request) -> web.Response:
        query = read_query(request, ("wait", "skip_hand_over", "repeated"))
        timeout = parse_wait_seconds(query.get("wait", "30"))
        skips_drain, is_repeated = _parse_flag(query, "skip_hand_over"), _parse_flag(query, "repeated")
        view = await self._peer.changes.submit(
            await read_msgpack_body(request, SignedChange), timeout, skips_drain, is_repeated
        )
        return create_json_response(view, 200 if view.state == "committed" else 202)

    async def add_model(self, request: web.Request) -> web.Response:
        self._peer.changes.check_model_size(size := request.content_length)
        try:
            async with asyncio.timeout(STALL_TIMEOUT_SECONDS + (size or 0) / _MIN_UPLOAD_BYTES_PER_SECOND):
                model = await request.content.read()
        except (TimeoutError, ConnectionError, web.RequestPayloadError):
            raise RequestTimeoutError(f"only {request.content.total_bytes} of {size} bytes arrived") from None
        await self._peer.changes.add_model(model)
        return web.Response(status=204)

    async def relay_renewals(self, request: web.Request) -> web.Response:
        try:
            requests = _renewal_decoder.decode(await request.read())
        except web.HTTPRequestEntityTooLarge:
            raise BodyTooLargeError(
                f"the body must have fewer than {request.client_max_size} bytes"
            ) from None
        except (msgspec.DecodeError, UnicodeError) as error:
            raise BadRequestError(f"the body is not a list of renewal requests: {error}") from None
        if not self._peer.components.context.messenger.is_started:
            raise UnavailableError("the peer is starting")
        outcomes = await run_concurrently(map(self._call_member, requests))
        return create_json_response(outcomes)

    async def _call_member(self, request: RenewCertificate) -> Outcome:
        """Forward and retry the request for a member in record.live_peers: a renewal itself closes connections."""
        context = self._peer.components.context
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

    async def get_start_status(self, request: web.Request) -> web.Response:
        await self._peer.wait_for_start()
        return create_msgpack_response(await self._peer.bootstrap.collect_start_status())

    async def bootstrap_fleet(self, request: web.Request) -> web.Response:
        order = await read_msgpack_body(request, StartOrder)
        await self._peer.wait_for_start()
        return create_msgpack_response(await self._peer.bootstrap.bootstrap_fleet(order))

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
