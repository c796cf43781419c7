"""The handlers of the HTTP API. docs/reference.md describes each route."""

import asyncio
from collections.abc import Awaitable, Callable, Iterator
from contextlib import contextmanager, suppress
from functools import lru_cache

from aiohttp import web
from aiohttp.http import HttpProcessingError
from prometheus_client import CONTENT_TYPE_LATEST, CollectorRegistry, generate_latest

from hubfleet.api.metrics import RoundMetrics
from hubfleet.api.routes.bodies import STALL_TIMEOUT_SECONDS, create_json_response
from hubfleet.api.routes.model_download import ModelDownload
from hubfleet.api.routes.parameters import (
    MAX_ROUND_NUMBER,
    parse_integer,
    parse_metrics,
    parse_record_hash,
    parse_wait_seconds,
    read_query,
)
from hubfleet.api.routes.slots import RequestSlots, Slot
from hubfleet.api.schema import (
    Acknowledgement,
    BadRequestError,
    BodyTooLargeError,
    HeldUpdateList,
    HolderList,
    Restoration,
    Status,
    TrainingStart,
)
from hubfleet.errors import InvalidUpdateError, NotFoundError, UnavailableError
from hubfleet.ledger.record import MAX_SAMPLE_COUNT
from hubfleet.model.recycling import update_buffers
from hubfleet.peer.peer import Peer
from hubfleet.runtime.memory_limit import PEER_BUFFER_COUNT, ROUND_BUFFER_COUNT

LONG_POLL_PATHS = frozenset({"/v1/status", "/v1/training"})
PUBLIC_PATHS = frozenset({"/v1/status", "/metrics", "/healthz", "/readyz"})
MAX_CONCURRENT_BODIES = 4
"""Of updates being received, and separately of this peer's own models being sent."""
MAX_CONCURRENT_FETCHES = 2
"""Of models from other peers. More would only queue on a slow link, and with 1 a slow holder would block all."""
MAX_CONCURRENT_VERIFICATIONS = 2
"""Of searches for holders, each of which has five peers hash a model."""
MAX_CONCURRENT_QUERIES = 16
"""Of requests for a record, and separately for the state of an update. Both may ask other peers."""
_PREFIX_BYTES = 64 * 2**10
"""An upload takes a slot only once this much of its body has arrived."""


class Routes:
    def __init__(
        self,
        peer: Peer,
        registry: CollectorRegistry,
        max_transfer_count: int = MAX_CONCURRENT_BODIES,
    ) -> None:
        """max_transfer_count is the number of model-sized transfers of each kind that fit in memory."""
        self._peer = peer
        self._registry = registry
        # All sites take 40 ms, and the route needs no token.
        self._render_round_metrics = lru_cache(2)(
            lambda record_hash, has_quorum, sites: generate_latest(RoundMetrics(peer, sites == "all"))
        )
        self._upload_slots = RequestSlots(min(MAX_CONCURRENT_BODIES, max_transfer_count))
        self._download_slots = RequestSlots(min(MAX_CONCURRENT_BODIES, max_transfer_count))
        self._fetch_slots = RequestSlots(min(MAX_CONCURRENT_FETCHES, max_transfer_count))
        self._verification_slots = RequestSlots(MAX_CONCURRENT_VERIFICATIONS)
        self._record_slots = RequestSlots(MAX_CONCURRENT_QUERIES)
        self._state_slots = RequestSlots(MAX_CONCURRENT_QUERIES)

    def list_definitions(self) -> list[web.RouteDef]:
        return [
            web.get("/v1/status", self.get_status),
            web.get("/v1/overlay", self.get_overlay),
            web.get("/v1/rounds/{round}", self.get_round),
            web.get("/v1/rounds/{round}/model", self.get_model, allow_head=False),
            web.get("/v1/rounds/{round}/holders", self.get_holders),
            web.get("/v1/rounds/{round}/record-holders", self.get_record_holders),
            web.get("/v1/rounds/{round}/symbols", self.get_symbols),
            web.post("/v1/rounds/{round}/restore", self.restore_round),
            web.post("/v1/updates", self.submit_update),
            web.post("/v1/training", self.start_training),
            web.post("/v1/skips", self.skip_round),
            web.get("/v1/updates", self.list_held_updates),
            web.get("/v1/updates/{update_id}", self.get_update),
            web.get("/metrics", self.get_metrics),
            web.get("/healthz", self.check_liveness),
            web.get("/readyz", self.check_readiness),
        ]

    async def get_status(self, request: web.Request) -> web.Response:
        if request.query:
            await _run_long_poll(request, self._peer.wait_for_round)
        write_error = self._peer.components.context.write_failures.get_error()
        return create_json_response(
            Status.from_view(self._peer.get_status(), self._peer.trainer_error, write_error)
        )

    async def get_overlay(self, request: web.Request) -> web.Response:
        return create_json_response(self._peer.get_overlay())

    async def get_round(self, request: web.Request) -> web.Response:
        async with self._record_slots.acquire(request):
            return create_json_response(await self._peer.get_round(_parse_round(request)))

    async def get_holders(self, request: web.Request) -> web.Response:
        async with self._verification_slots.acquire(request):
            return create_json_response(HolderList(await self._peer.get_holders(_parse_round(request))))

    async def get_record_holders(self, request: web.Request) -> web.Response:
        async with self._verification_slots.acquire(request):
            await self._peer.check_committed(round_number := _parse_round(request))
            components = self._peer.components
            replicas = await components.history.find_replicas(round_number, needs_model=False)
            return create_json_response(HolderList(components.context.roster.list_names(replicas)))

    async def get_symbols(self, request: web.Request) -> web.Response:
        async with self._verification_slots.acquire(request):
            await self._peer.check_committed(round_number := _parse_round(request))
            return create_json_response(
                await self._peer.components.symbol_counter.measure_margin(round_number)
            )

    async def restore_round(self, request: web.Request) -> web.Response:
        async with self._fetch_slots.acquire(request):
            await self._peer.check_committed(round_number := _parse_round(request))
            is_restored = await self._peer.components.restorer.restore_round(round_number)
            return create_json_response(Restoration(is_restored))

    async def get_model(self, request: web.Request) -> web.StreamResponse:
        download = ModelDownload(self._peer, request, _parse_round(request))
        return await download.send_model(self._download_slots, self._fetch_slots)

    async def submit_update(self, request: web.Request) -> web.Response:
        query = read_query(request, ("base_round", "sample_count", "metrics", "base_record_hash"))
        base_round = _parse_base_round(query)
        sample_count = parse_integer(
            "sample_count", query.get("sample_count"), 1, MAX_SAMPLE_COUNT, InvalidUpdateError
        )
        metrics = parse_metrics(query["metrics"]) if "metrics" in query else None
        base_hash = parse_record_hash(query["base_record_hash"]) if "base_record_hash" in query else None
        # A repeated request must get the id of its update, whichever tensors the model has by now.
        replaced_layout = self._peer.find_replaced_layout(base_round)
        layout = replaced_layout or self._peer.layout
        buffer_count = ROUND_BUFFER_COUNT if replaced_layout else PEER_BUFFER_COUNT
        self._peer.components.context.check_memory(layout.buffer_size, buffer_count)
        # Twice the valid size, so that float64 sent for float32 gets the error that names the tensor.
        max_bytes = 2 * (layout.vector_size + len(layout.header)) + 2**20
        with self._explain_replacement(base_round):
            _check_body_size(request.content_length or 0, max_bytes)
        prefix = bytearray()
        while len(prefix) < _PREFIX_BYTES and (chunk := await _read_chunk(request, Slot())):
            prefix += chunk
        retry_key = hash((request.path_qs, bytes(prefix[:_PREFIX_BYTES])))
        async with self._upload_slots.acquire(request, retry_key) as slot:
            with self._explain_replacement(base_round):
                vector = await asyncio.to_thread(
                    layout.decode_delta_file,
                    await _read_body(request, slot, bytes(prefix), max_bytes),
                    may_overwrite=True,
                )
            update_id = await self._peer.submit_update(
                base_round, sample_count, vector, metrics, base_hash, replaced_layout
            )
        return create_json_response(Acknowledgement(update_id), status=202)

    @contextmanager
    def _explain_replacement(self, base_round: int) -> Iterator[None]:
        try:
            yield
        except (InvalidUpdateError, BodyTooLargeError) as error:
            context = self._peer.components.context
            if not context.is_store_open:
                raise UnavailableError(
                    f"the peer is starting, and its store may have a model with other tensors: {error}"
                ) from None
            if base_round > context.ledger.round or context.is_suspended:
                raise UnavailableError(
                    f"this peer does not know round {base_round}, whose model may have other tensors: {error}"
                ) from None
            if base_round >= (round_number := context.roster.last_replacement_round):
                raise
            raise InvalidUpdateError(
                f"round {round_number} has replaced the model of base_round {base_round}, and {error}"
            ) from None

    async def start_training(self, request: web.Request) -> web.Response:
        base_round = await _run_long_poll(
            request, lambda min_round: self._peer.wait_for_training(min_round - 1)
        )
        return create_json_response(TrainingStart(base_round))

    async def skip_round(self, request: web.Request) -> web.Response:
        await self._peer.submit_skip(_parse_base_round(read_query(request, ("base_round",))))
        return web.Response(status=204)

    async def list_held_updates(self, request: web.Request) -> web.Response:
        return create_json_response(HeldUpdateList(await self._peer.list_held_updates()))

    async def get_update(self, request: web.Request) -> web.Response:
        async with self._state_slots.acquire(request):
            return create_json_response(await self._peer.get_update(request.match_info["update_id"]))

    async def get_metrics(self, request: web.Request) -> web.Response:
        if (sites := read_query(request, ("sites",)).get("sites", "own")) not in ("own", "all"):
            raise BadRequestError(f"sites must be own or all, got {sites!r}")
        record_hash = self._peer.components.context.ledger.record.hash
        round_metrics = self._render_round_metrics(record_hash, self._peer.is_quorum_heard(), sites)
        body = generate_latest(self._registry) + round_metrics
        return web.Response(body=body, headers={"Content-Type": CONTENT_TYPE_LATEST})

    async def check_liveness(self, request: web.Request) -> web.Response:
        return web.Response(text="ok\n")

    async def check_readiness(self, request: web.Request) -> web.Response:
        if (state := self._peer.get_status().state) != "active":
            raise UnavailableError(f"the peer is {state}; see `hubfleet status`")
        return web.Response(text="ok\n")


def _check_body_size(size: int, max_bytes: int) -> None:
    if size > max_bytes:
        raise BodyTooLargeError(f"the body exceeds {max_bytes} bytes, the limit for this model")


async def _read_body(request: web.Request, slot: Slot, prefix: bytes, max_bytes: int) -> memoryview:
    """Read the rest of a body with or without Content-Length, up to max_bytes."""
    body = update_buffers.allocate(request.content_length or max_bytes)
    chunk, size = prefix, 0
    while chunk:
        _check_body_size(size + len(chunk), max_bytes)
        body[size : size + len(chunk)] = chunk
        size += len(chunk)
        chunk = await _read_chunk(request, slot)
    return body[:size]


async def _run_long_poll(request: web.Request, wait_for_round: Callable[[int], Awaitable[int]]) -> int | None:
    """Return wait_for_round(min_round), or None after the request's wait."""
    query = read_query(request, ("min_round", "wait"))
    min_round = parse_integer("min_round", query.get("min_round", "0"), 0, MAX_ROUND_NUMBER, BadRequestError)
    with suppress(TimeoutError):
        async with asyncio.timeout(parse_wait_seconds(query.get("wait", "30"))):
            return await wait_for_round(min_round)
    return None


async def _read_chunk(request: web.Request, slot: Slot) -> bytes:
    try:
        return await slot.wait_for_client(request.content.readany(), STALL_TIMEOUT_SECONDS)
    except (ConnectionError, web.RequestPayloadError, HttpProcessingError):
        size = request.content.total_bytes
        raise BadRequestError(f"the body is truncated or malformed after {size} bytes") from None


def _parse_base_round(query: dict[str, str]) -> int:
    return parse_integer("base_round", query.get("base_round"), 0, MAX_ROUND_NUMBER, InvalidUpdateError)


def _parse_round(request: web.Request) -> int:
    return parse_integer("round", request.match_info["round"], 0, MAX_ROUND_NUMBER, NotFoundError)
