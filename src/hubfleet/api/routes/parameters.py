"""Strict parsing of the path and query parameters of a request."""

import re
from collections.abc import Collection

import msgspec
from aiohttp import web

from hubfleet.api.schema import MAX_WAIT_SECONDS, BadRequestError
from hubfleet.errors import HubfleetError
from hubfleet.runtime.buffers import DIGEST_SIZE

MAX_ROUND_NUMBER = 2**48

_INTEGER_PATTERN = re.compile(r"-?[0-9]{1,40}")
_RECORD_HASH_PATTERN = re.compile(rf"[0-9a-fA-F]{{{2 * DIGEST_SIZE}}}")
_SECONDS_PATTERN = re.compile(r"[0-9]{1,10}(\.[0-9]{1,20})?")


def read_query(request: web.Request, known_names: Collection[str]) -> dict[str, str]:
    """Return the query parameters. Raises BadRequestError for an unknown or repeated name."""
    query: dict[str, str] = {}
    for name, value in request.query.items():
        if name not in known_names:
            expected_names = ", ".join(known_names) or "none"
            raise BadRequestError(f"unknown query parameter {name!r}; expected {expected_names}")
        if name in query:
            raise BadRequestError(f"query parameter {name} is given more than once")
        query[name] = value
    return query


def parse_integer(
    name: str, text: str | None, minimum: int, maximum: int, range_error: type[HubfleetError]
) -> int:
    """Raises BadRequestError unless text is a decimal integer, and range_error if it is out of range."""
    if text is None:
        raise BadRequestError(f"query parameter {name} is required")
    if not _INTEGER_PATTERN.fullmatch(text):
        raise BadRequestError(f"{name} must be a decimal integer, got {text!r}")
    if not minimum <= int(text) <= maximum:
        raise range_error(f"{name} must be from {minimum} to {maximum}, got {text}")
    return int(text)


def parse_wait_seconds(text: str) -> float:
    if not _SECONDS_PATTERN.fullmatch(text) or float(text) > MAX_WAIT_SECONDS:
        raise BadRequestError(f"wait must be from 0 to {MAX_WAIT_SECONDS:g} seconds, got {text!r}")
    return float(text)


def parse_record_hash(text: str) -> bytes:
    if not _RECORD_HASH_PATTERN.fullmatch(text):
        raise BadRequestError(f"base_record_hash must be {2 * DIGEST_SIZE} hexadecimal digits, got {text!r}")
    return bytes.fromhex(text)


def parse_metrics(text: str) -> dict[str, float]:
    try:
        return msgspec.json.decode(text, type=dict[str, float])
    except (msgspec.DecodeError, UnicodeError) as error:
        raise BadRequestError(f"metrics must be a JSON object of finite numbers: {error}") from None
