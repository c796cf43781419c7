"""Serves the HTTP API: authentication, JSON errors and connection limits."""

import asyncio
import errno
import hmac
import logging
import math
from collections.abc import AsyncIterator, Iterable
from contextlib import asynccontextmanager
from functools import partial
from http import HTTPStatus
from typing import Any

from aiohttp import web
from aiohttp.typedefs import Handler, Middleware

from hubfleet.api.monitoring.access import OVERVIEW_PATH, STATIC_PATHS, derive_dashboard_token
from hubfleet.api.output_watchdog import OutputWatchdog
from hubfleet.api.routes.bodies import create_json_response
from hubfleet.api.routes.core import LONG_POLL_PATHS, PUBLIC_PATHS
from hubfleet.api.routes.parameters import read_query
from hubfleet.api.routes.slots import release_tracebacks
from hubfleet.api.schema import ErrorBody, UnauthorizedError
from hubfleet.errors import HubfleetError
from hubfleet.runtime.rate_limit import RateLimiter
from hubfleet.runtime.tasks import get_time
from hubfleet.transport.absent_address import bind_absent_address

MAX_CONNECTIONS = 512
IDLE_TIMEOUT_SECONDS = 75.0
FIRST_REQUEST_TIMEOUT_SECONDS = 30.0
REQUESTS_PER_SECOND = 1000
ANONYMOUS_REQUESTS_PER_SECOND = 200
"""For all requests without the token together. Each limit allows a burst of one second's requests."""
MAX_DELAY_SECONDS = 2.0
MAX_REQUEST_LINE_BYTES = 72 * 2**10
"""Fits 64 metric names of 64 characters, each escaped as a surrogate pair in JSON and then in the URL."""
_QUERY_ROUTES = frozenset(
    {
        "GET /v1/status",
        "HEAD /v1/status",
        "GET /metrics",
        "GET /v1/ledger/head",
        "GET /v1/members",
        "GET /v1/sites",
        "GET /v1/recovery/survey",
        "POST /v1/updates",
        "POST /v1/skips",
        "POST /v1/training",
        "GET /v1/releases",
        "POST /v1/changes",
    }
)
"""Their handlers call read_query. Any other API route refuses every query parameter."""
_SHUTDOWN_TIMEOUT_SECONDS = 0.05

logger = logging.getLogger(__name__)


@asynccontextmanager
async def serve_api(
    routes: Iterable[web.RouteDef], token: str, host: str, port: int, requires_local_address: bool = True
) -> AsyncIterator[int]:
    """Serve routes until the context exits, and yield the bound port. Raises OSError if binding fails."""
    application = web.Application(middlewares=[_convert_errors, _create_access_check(token), _check_query])
    # aiohttp caches each application for the life of the process, which must not keep an ended Peer and its models.
    definitions = list(routes)

    async def call_handler(index: int, request: web.Request) -> web.StreamResponse:
        return await definitions[index].handler(request)

    application.add_routes(
        [
            web.route(route.method, route.path, partial(call_handler, index), **route.kwargs)
            for index, route in enumerate(definitions)
        ]
    )
    runner = web.AppRunner(application, shutdown_timeout=_SHUTDOWN_TIMEOUT_SECONDS)
    await runner.setup()
    try:
        manager = runner.server
        assert manager is not None
        loop = asyncio.get_running_loop()
        try:
            listener = await loop.create_server(lambda: _Connection(manager), host, port)
        except OSError as error:
            if error.errno != errno.EADDRNOTAVAIL or requires_local_address:
                raise
            family, *_, endpoint = (await loop.getaddrinfo(host, port))[0]
            bound_socket = bind_absent_address("api_address", family, endpoint)
            listener = await loop.create_server(lambda: _Connection(manager), sock=bound_socket)
        try:
            yield listener.sockets[0].getsockname()[1]
        finally:
            listener.close()
    finally:
        await runner.cleanup()
        definitions.clear()


class _Connection(web.RequestHandler):
    """aiohttp's protocol, with a connection limit, and JSON for errors that reach no middleware."""

    def __init__(self, manager: web.Server) -> None:
        super().__init__(
            manager,
            loop=asyncio.get_running_loop(),
            keepalive_timeout=IDLE_TIMEOUT_SECONDS,
            access_log=None,  # type: ignore[arg-type]
            auto_decompress=False,
            max_line_size=MAX_REQUEST_LINE_BYTES,
        )
        self.is_authenticated = False
        self.request_time = get_time()
        self.long_poll: asyncio.Task[Any] | None = None
        """Cancelled with the connection. Any other handler finishes, since its slot bounds work in threads."""
        self.first_request_timer = self._loop.call_later(FIRST_REQUEST_TIMEOUT_SECONDS, self.force_close)
        self._server = manager
        self._watchdog: OutputWatchdog | None = None

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        super().connection_made(transport)
        assert self.transport is not None
        self._watchdog = OutputWatchdog(self.transport)
        others = [
            item
            for item in self._server.connections
            if isinstance(item, _Connection) and item._watchdog and item is not self
        ]
        if len(others) >= MAX_CONNECTIONS:
            min(others, key=lambda item: (item.is_authenticated, item.request_time))._abort_connection()

    def _abort_connection(self) -> None:
        """Unlike force_close, it does not wait until the client has read the pending output."""
        watchdog, self._watchdog = self._watchdog, None
        if watchdog:
            watchdog.abort_transport()

    def connection_lost(self, exc: BaseException | None) -> None:
        self.first_request_timer.cancel()
        self._abort_connection()
        if self.long_poll:
            self.long_poll.cancel()
        super().connection_lost(exc)

    def log_exception(self, *args: object, **kwargs: object) -> None:
        # aiohttp raises this after a complete response, if the shutdown timeout expires in the same loop iteration.
        if not (self._force_close and isinstance(kwargs.get("exc_info"), asyncio.InvalidStateError)):
            super().log_exception(*args, **kwargs)

    def handle_error(
        self,
        request: web.BaseRequest,
        status: int = 500,
        exc: BaseException | None = None,
        message: str | None = None,
    ) -> web.StreamResponse:
        # The parser's exception and message quote the request, and so possibly the token: use neither.
        if status == HTTPStatus.BAD_REQUEST:
            description = "the request is not valid HTTP"
        else:
            logger.error("%s %s failed", request.method, request.path, exc_info=exc)
            description = "the request failed; see the peer's log"
        if request.writer.output_size > 0:
            raise ConnectionError("the response has already started")
        response = _create_error_response(status, description)
        response.force_close()
        return response

    async def finish_response(
        self, request: web.BaseRequest, resp: web.StreamResponse, start_time: float | None
    ) -> tuple[web.StreamResponse, bool]:
        if isinstance(resp, web.Response) and resp.status >= 400 and resp.content_type == "text/plain":
            allowed_methods = resp.headers.get("Allow")
            resp = _create_error_response(resp.status, f"{resp.reason}: {request.method} {request.path!r}")
            if allowed_methods:
                resp.headers["Allow"] = allowed_methods
        return await super().finish_response(request, resp, start_time)


def _create_error_response(status: int, message: str, code: str | None = None) -> web.Response:
    response = create_json_response(ErrorBody(code or HTTPStatus(status).name.lower(), message), status)
    if status == HTTPStatus.UNAUTHORIZED:
        response.headers["WWW-Authenticate"] = "Bearer"
    return response


@web.middleware
async def _convert_errors(request: web.Request, handler: Handler) -> web.StreamResponse:
    try:
        return await handler(request)
    except HubfleetError as error:
        release_tracebacks(error)
        return _create_error_response(error.http_status, str(error), error.code)
    except (ConnectionError, RuntimeError):  # aiohttp raises either for a read from a closed connection.
        if request.transport is not None or request.content.is_eof():
            raise
        return _create_error_response(HTTPStatus.BAD_REQUEST, "the connection closed inside the body")


@web.middleware
async def _check_query(request: web.Request, handler: Handler) -> web.StreamResponse:
    resource = request.match_info.route.resource
    path = resource.canonical if resource is not None else None
    if path is not None and path not in STATIC_PATHS and f"{request.method} {path}" not in _QUERY_ROUTES:
        read_query(request, ())
    return await handler(request)


def _create_access_check(token: str) -> Middleware:
    """A request past its rate limit is delayed, so that a client that polls in a loop sees no error."""
    api_token, dashboard_token = token.encode(), derive_dashboard_token(token).encode()
    limiters = {
        True: RateLimiter(REQUESTS_PER_SECOND, REQUESTS_PER_SECOND),
        False: RateLimiter(ANONYMOUS_REQUESTS_PER_SECOND, ANONYMOUS_REQUESTS_PER_SECOND),
    }
    start_lock = asyncio.Lock()

    @web.middleware
    async def check_access(request: web.Request, handler: Handler) -> web.StreamResponse:
        resource = request.match_info.route.resource
        path = resource.canonical if resource is not None else None
        scheme, _, given_token = request.headers.get("Authorization", "").partition(" ")
        given_bytes = given_token.encode(errors="surrogateescape") if scheme.lower() == "bearer" else b""
        has_token = hmac.compare_digest(given_bytes, api_token)
        connection = request.protocol
        assert isinstance(connection, _Connection)
        connection.first_request_timer.cancel()
        connection.is_authenticated |= has_token
        connection.request_time = get_time()
        connection.long_poll = asyncio.current_task() if path in LONG_POLL_PATHS else None

        limiter, now = limiters[has_token], get_time()
        if (delay := limiter.get_delay(None, now)) > MAX_DELAY_SECONDS:
            response = _create_error_response(
                HTTPStatus.TOO_MANY_REQUESTS, "the request rate exceeds the limit"
            )
            response.headers["Retry-After"] = str(math.ceil(delay))
            response.force_close()
            return response
        limiter.record_event(None, now)
        if delay:
            await asyncio.sleep(delay)

        is_viewer = path == OVERVIEW_PATH and hmac.compare_digest(given_bytes, dashboard_token)
        if not (has_token or is_viewer or path is None or path in PUBLIC_PATHS or path in STATIC_PATHS):
            raise UnauthorizedError(
                "the token is not the api.token of the peer at this address"
                if given_bytes
                else "send the peer's api.token as 'Authorization: Bearer TOKEN'"
            )
        # One handler starts per iteration of the event loop, so that many cannot delay a heartbeat together.
        async with start_lock:
            await asyncio.sleep(0)
        return await handler(request)

    return check_access
