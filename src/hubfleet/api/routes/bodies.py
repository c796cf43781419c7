"""The JSON and MessagePack bodies that the route modules share."""

import asyncio
from typing import TypeVar

import msgspec
from aiohttp import web

from hubfleet.api.formats import FORMATS, FORMATS_HEADER, check_formats
from hubfleet.api.schema import BadRequestError, BodyTooLargeError, RequestTimeoutError
from hubfleet.ledger.change import MAX_CHANGE_BYTES

STALL_TIMEOUT_SECONDS = 30.0
MAX_MSGPACK_BYTES = MAX_CHANGE_BYTES + 1024

BodyT = TypeVar("BodyT")


def create_json_response(body: object, status: int = 200) -> web.Response:
    return web.Response(body=msgspec.json.encode(body), status=status, content_type="application/json")


def create_msgpack_response(body: object) -> web.Response:
    return web.Response(body=msgspec.msgpack.encode(body), content_type="application/msgpack")


async def read_msgpack_body(request: web.Request, body_type: type[BodyT]) -> BodyT:
    size = request.content_length
    if size is None:
        raise BadRequestError("the request needs a Content-Length header")
    if size > MAX_MSGPACK_BYTES:
        raise BodyTooLargeError(f"the body can have at most {MAX_MSGPACK_BYTES} bytes, not {size}")
    try:
        async with asyncio.timeout(STALL_TIMEOUT_SECONDS):
            body = await request.content.readexactly(size)
        check_formats(request.headers.get(FORMATS_HEADER), FORMATS)
        return msgspec.msgpack.decode(body, type=body_type)
    except TimeoutError:
        raise RequestTimeoutError(f"the body did not arrive within {STALL_TIMEOUT_SECONDS:g} s") from None
    except (ValueError, EOFError, ConnectionError, RecursionError) as error:
        raise BadRequestError(f"the body is not a valid {body_type.__name__}: {error}") from None
